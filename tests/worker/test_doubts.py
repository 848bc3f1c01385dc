"""Word of a failed probe or a dispute outlives the processes that had it, and costs no more than it must."""

import asyncio
import time
from unittest.mock import Mock

import pytest

from enbanc.config import WorkerConfig
from enbanc.coordinator.firms.vetting import Vetting
from enbanc.domain.settings import Settings
from enbanc.lab.bench.twins import mirror_of
from enbanc.wire.identity.credentials import Credentials, Role
from enbanc.wire.link import Accused, Settled
from enbanc.worker import node
from enbanc.worker.holdings import Holdings
from tests.coordinator.court import Court, until
from tests.engine.rig import Rig
from tests.worker.summing import Summing
from tests.worker.test_watched import Failing


def server(credentials: Credentials, coordinator: str, model: Failing | None = None) -> node.Worker:
    config = WorkerConfig(firm="a", server=0, identity="", models=["m"], coordinators=[coordinator])
    return node.Worker(config, credentials, Holdings({"m": model or Failing()}))


@pytest.mark.parametrize("doubt", ["a failed probe", "a dispute that the store has lost"])
async def test_a_servers_next_process_repeats_a_doubt_before_it_is_seated(court: Court, monkeypatch, doubt):
    monkeypatch.setattr(node, "_PROBE_S", 0.25)
    monkeypatch.setattr(node.Dialler, "_review", lambda *_: [])  # It is cut off.
    credentials = court.issue(Role.FIRM, "a")
    first = server(credentials, court.address, model := Failing())
    if doubt == "a failed probe":
        failing = asyncio.create_task(first.run(asyncio.Event()))
        await until(lambda: first._report.pass_s)
        model.wrong = True
        await asyncio.gather(failing, return_exceptions=True)
    else:
        for message in Accused(1, 7), Settled(Accused(1, 7)):
            node.Uplink(first).on_message(message)
    monkeypatch.undo()
    seats_when_distrusted = []
    court.links.on_distrust = lambda _: seats_when_distrusted.append(len(court.panel.seats))
    running = asyncio.create_task(server(credentials, court.address).run(asyncio.Event()))
    try:
        await until(lambda: court.links.servers)
        await Vetting(court.store, court.links).review()
        await until(lambda: court.panel.seats)
        assert seats_when_distrusted == [0]
        assert court.links.doubts["a"] == first.scorer.exchange.doubts
    finally:
        running.cancel()


def test_the_lists_of_a_firm_that_is_away_decide_no_token_until_it_returns():
    rig, prompt, settings = Rig((1, 2)), [3, 4, 5], Settings(seed=1, max_tokens=1)
    rig.engine.open("session", prompt, 0, settings, 0.0)
    rig.run(links=[0], steps=20)
    rig.engine.detach(0)
    rig.run(links=[1], steps=20)
    assert not rig.decided
    assert rig.stalled(0) == {"session": [0]}
    rig.connect(0)
    rig.run()
    assert rig.written["session"] == rig.expected(prompt, settings)


async def test_a_twin_that_keeps_failing_cannot_keep_a_text_from_being_read(court: Court):
    worker = server(court.issue(Role.FIRM, "a"), court.address)
    exchange, worker.caches.forget_sessions = worker.scorer.exchange, (forget := Mock())
    for process, taken in enumerate([5, 0, 0, 5]):
        exchange.taken += taken
        worker.doubt(frozenset([(1, process)]))
    assert forget.call_count == 2
    now, spells = time.monotonic(), []
    mirror = worker.scorer._mirrors[0] = mirror_of(Summing(), 0, 1, 100)
    for handle in 7, 7, 7, 8, 8:  # The first text ends in the third spell.
        mirror.forest.slots["handle"] = handle
        for _ in "a dispute", "a failed probe":
            exchange.shun(1, now)
        spells.append(round((ends_at := exchange._shunned_until[1]) - now))
        now = ends_at
    assert spells == [60, 120, 240, 60, 120]
