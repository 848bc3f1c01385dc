"""Sessions go on from the states that a lost server handed over, on a running cluster."""

import asyncio

import pytest

from enbanc.coordinator.placement.homes import FEWEST_SESSIONS
from enbanc.lab.bench.gauges import read_metrics
from enbanc.lab.cluster import Cluster
from enbanc.lab.conditions import Conditions, Firm
from enbanc.models.standins import held_out_documents
from tests.promises.witness import PATIENCE_S, Witness, request

pytestmark = pytest.mark.heavy


async def total(cluster: Cluster, name: str, server: str) -> float:
    families = await asyncio.to_thread(lambda: list(read_metrics(cluster)))
    samples = [
        each for family in families if family.name == f"enbanc_server_{name}" for each in family.samples
    ]
    return sum(x.value for x in samples if f"{x.labels['firm']}/{x.labels['server']}" == server)


@pytest.mark.parametrize("models", ["stand-ins", "networks"])
async def test_a_twin_goes_on_from_a_killed_servers_states_with_the_same_tokens(
    tmp_path, start_cluster, models
):
    flags = ["--coordinators", "1"]
    if models == "networks":
        pytest.importorskip("torch")
        from tests.models.tiny import save_tiny

        for firm, architecture in enumerate(["llama", "qwen3"]):
            save_tiny(tmp_path / str(firm), architecture, firm)
            flags += ["--model", str(tmp_path / str(firm))]
    cluster = start_cluster(Conditions((Firm(servers=2, pass_ms=30, position_us=10), Firm())), *flags)
    text, sessions = held_out_documents()[0], 2 * FEWEST_SESSIONS
    bodies = [request(seed, prompt=text[seed * 7 :][:300], max_tokens=400) for seed in range(sessions)]
    async with Witness(cluster) as user, asyncio.timeout(3 * PATIENCE_S):
        transcripts = await user.begin(bodies)
        while await total(cluster, "taken", "firm-00/1") < 20 * sessions:  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        assert any(len(each.tokens) < 400 for each in transcripts)
        cluster.kill("firm-00/0")
        await user.finish()
        await user.assert_right(transcripts)
    assert "the model failed" not in (cluster.directory / "logs" / "firm-00-1.log").read_text()
