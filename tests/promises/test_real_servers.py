"""Real networks, whose caches of keys and values a lost server takes with it."""

import asyncio
import re

import numpy as np
import pytest

from enbanc.lab.cluster import fetch
from enbanc.lab.conditions import Conditions, Firm
from tests.models.tiny import save_tiny
from tests.promises.witness import Witness, request, until

pytest.importorskip("torch")
pytestmark = pytest.mark.heavy


def by_server(cluster, metric):
    text = fetch(f"{cluster.url}/metrics", cluster.manifest.admin_key).decode()
    found = re.findall(rf"^enbanc_server_{metric}(\S+) (\S+)", text, re.MULTILINE)
    return [float(value) for _, value in sorted(found)]


async def test_every_token_equals_the_reference_while_servers_are_killed(tmp_path, start_cluster):
    flags = ["--servers-per-firm", "2"]
    for firm in range(2):
        save_tiny(tmp_path / str(firm), seed=firm)
        flags += ["--model", str(tmp_path / str(firm))]
    cluster = start_cluster(Conditions((Firm(weight=3, pass_ms=15), Firm(pass_ms=15))), *flags)
    precedent = "The Tenant shall keep the Premises in good repair. " * 8
    async with Witness(cluster) as user:
        transcripts = []
        # The second lot is lost by the servers that carried the first, to those that came back empty.
        for lot, victims in enumerate([("firm-00/0", "firm-01/1"), ("firm-00/1", "firm-01/0")]):
            await until(lambda: sum(by_server(cluster, "up")) == 4)
            before = by_server(cluster, "scored_total")
            bodies = [request(8 * lot + at, prompt=f"{precedent}{at}.", max_tokens=300) for at in range(8)]
            running = await user.begin(bodies)
            await until(lambda running=running: all(len(each.tokens) > 40 for each in running))
            assert all(np.subtract(by_server(cluster, "scored_total"), before) > 0)
            assert not any(each.done for each in running)
            await asyncio.gather(*(asyncio.to_thread(cluster.kill, name) for name in victims))
            await user.finish()
            transcripts += running
        await user.assert_right(transcripts)
