import re

import pytest

from enbanc.lab.cluster import fetch
from enbanc.lab.conditions import Conditions, Firm
from tests.models.tiny import save_tiny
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
    ]
    async with Witness(cluster) as user:
        transcripts = await user.begin(bodies)
        await until(lambda: transcripts[0].tokens)
        cluster.kill("firm-01/0")
        await user.finish()
        await user.assert_right(transcripts)
    metrics = fetch(f"{cluster.url}/metrics", cluster.manifest.admin_key).decode()
    assert re.search(r"^enbanc_engine_accepted_total\S* [1-9]", metrics, re.MULTILINE)
