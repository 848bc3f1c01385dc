import re

import pytest

from enbanc.lab.cluster import fetch
from enbanc.lab.conditions import Conditions, Firm, plain
from tests.models.tiny import add_conventions, save_tiny
from tests.promises.witness import Witness, request, until

pytest.importorskip("torch")
pytestmark = pytest.mark.heavy


async def test_a_cluster_of_networks_equals_the_reference_also_through_a_lost_cache(tmp_path, start_cluster):
    save_tiny(tmp_path / "drafter")
    flags = ["--drafter", str(tmp_path / "drafter")]
    for firm, (architecture, seed) in enumerate([("llama", 0), ("qwen3", 1), ("gpt2", 2)]):
        save_tiny(tmp_path / str(firm), architecture, seed)
        flags += ["--model", str(tmp_path / str(firm))]
    cluster = start_cluster(Conditions((Firm(weight=3), Firm(weight=1), Firm(weight=1, pass_ms=30))), *flags)
    bodies = [
        request(0, max_tokens=300),
        request(1, reconstruction="renormalize", k=8, top_p=0.9),
        request(2, reconstruction="uniform", k=64, temperature=1.5),
        request(3, prompt="§ 4.2 “Énergie” 株式会社 🙂 " * 15, temperature=0),
        request(4, max_tokens=200, frequency_penalty=0.5, presence_penalty=1),
        request(5, frequency_penalty=-0.2, temperature=1.5),
    ]
    async with Witness(cluster) as user:
        transcripts = await user.begin(bodies)
        await until(lambda: transcripts[0].tokens)
        cluster.kill("firm-01/0")
        await user.finish()
        await user.assert_right(transcripts)
    metrics = fetch(f"{cluster.url}/metrics", cluster.manifest.admin_key).decode()
    assert re.search(r"^enbanc_engine_accepted_total\S* [1-9]", metrics, re.MULTILINE)


async def test_a_base_and_an_instruct_model_blend_under_the_rosters_conventions(tmp_path, start_cluster):
    base, instruct = tmp_path / "base", tmp_path / "instruct"
    save_tiny(base, seed=0)
    save_tiny(instruct, seed=1)
    add_conventions(instruct)
    flags = ["--model", str(base), "--model", str(instruct), "--drafter", str(base)]
    cluster = start_cluster(plain(2), *flags)
    messages = [{"role": "user", "content": "Draft <end> a clause"}, {"role": "assistant", "content": "The "}]
    long = {"temperature": 2, "max_tokens": 900, "ignore_eos": False}
    bodies = [request(seed, prompt=None, messages=messages, **long) for seed in range(6)]
    bodies.append(request(0, reconstruction="uniform", k=32, **long))
    async with Witness(cluster) as user:
        transcripts = await user.begin(bodies)
        await user.finish()
        await user.assert_right(transcripts)
        assert {0, 1} <= {transcript.tokens[-1] for transcript in transcripts}
        assert (await user.session(transcripts[0]))["messages"] == messages
