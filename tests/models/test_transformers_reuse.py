"""Real keys and values through the prefix cache, on a running cluster."""

import pytest

from enbanc.lab.bench.gauges import read_metrics
from enbanc.lab.conditions import plain
from enbanc.models.standins import held_out_documents
from tests.models.tiny import TEMPLATE, add_conventions, save_tiny
from tests.promises.witness import Witness, request

pytest.importorskip("torch")
pytestmark = pytest.mark.heavy


async def test_reuse_and_waiting_for_room_change_no_token(tmp_path, start_cluster, monkeypatch):
    flags = ["--coordinators", "1"]
    for firm, architecture in enumerate(["llama", "qwen3"]):
        save_tiny(tmp_path / str(firm), architecture, firm, num_hidden_layers=4)
        add_conventions(tmp_path / str(firm), "Write as a careful solicitor would. " * 12 + TEMPLATE)
        flags += ["--model", str(tmp_path / str(firm))]
    monkeypatch.setenv("ENBANC_KV_CACHE_MIB", "1")
    cluster = start_cluster(plain(2), *flags)
    prompt = held_out_documents()[0][:600]
    chats = [[{"role": "user", "content": words}] for words in ("Draft a lease", "Draft a licence")]
    async with Witness(cluster) as user:
        transcripts = await user.write([request(0, prompt=prompt)])
        transcripts += await user.write([request(seed, prompt=prompt) for seed in range(1, 13)])
        for messages in chats:
            transcripts += await user.write([request(0, prompt=None, messages=messages, max_tokens=4)])
        await user.assert_right(transcripts)
        first, *retries, lease, licence = [await user.session(each) for each in transcripts]
    assert {retry["cached_tokens"] for retry in retries} == {first["prompt_tokens"] - 1}
    assert lease["prompt_tokens"] > 200
    assert (first["cached_tokens"], licence["cached_tokens"]) == (0, 0)
    [waits] = [family for family in read_metrics(cluster) if family.name == "enbanc_engine_space_waits"]
    assert waits.samples[0].value > 0
