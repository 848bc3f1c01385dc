"""States pass between twins only after all the probes, and never from a server that is accused."""

import asyncio
import contextlib
import threading
import time
from functools import partial
from pathlib import Path
from unittest.mock import MagicMock, Mock

import numpy as np
import pytest

from enbanc.config import WorkerConfig
from enbanc.lab.bench.twins import mirror_of
from enbanc.tuning import Tuning
from enbanc.wire.link import Accused
from enbanc.worker import node
from enbanc.worker.cache import run_chores
from enbanc.worker.effort import Effort
from enbanc.worker.holdings import Holdings
from enbanc.worker.node import Uplink, Worker
from enbanc.worker.twins.exchange import Exchange
from enbanc.worker.watched import Calls, Unsound
from tests.worker.summing import Summing, asking
from tests.worker.test_holdings import flat


async def test_a_parcel_that_was_packed_while_idle_leaves_only_after_its_probe(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    config = WorkerConfig(firm="a", identity="", models=["m"], coordinators=["127.0.0.1:1"])
    worker = Worker(config, Mock(folder=tmp_path), Holdings({"m": flat("m")}))
    probing, may_end, parcel = threading.Event(), threading.Event(), MagicMock()
    monkeypatch.setattr(worker._pacer, "_prove", lambda _: (probing.set(), may_end.wait(60), Calls())[-1])
    monkeypatch.setattr(worker.twins, "_port", Mock())
    line = worker.twins.outgoing[1] = Mock()
    worker.scorer.exchange.link(1)
    twin = worker.scorer.exchange._twins[1]
    twin.unsent.append(0)
    worker.caches.add_chores([lambda: twin.packed.append(parcel)])

    def sent() -> list[object]:
        worker.twins.flush()
        return [each for call in line.send_beat.call_args_list for each in call.args[0].parcels]

    idling = asyncio.create_task(worker._idle(0))
    try:
        assert await asyncio.to_thread(probing.wait, 60)
        assert sent() == []
    finally:
        may_end.set()
        await idling
    assert sent() == [parcel]


class WrongLater(Summing):
    """Its fault spares the first 16 positions, and so the short probe."""

    wrong = False

    def save(self, handle, prefix, start):
        states = super().save(handle, prefix, start)
        return states + np.float32(self.wrong) * (np.arange(start, len(prefix)) >= 16)


@pytest.mark.parametrize("packed", ["while idle", "in a pass"])
@pytest.mark.parametrize("wrong", [False, True])
async def test_no_twin_gets_states_from_a_server_that_would_fail_a_longer_probe(
    tmp_path, wrong, packed
) -> None:
    config = WorkerConfig(firm="a", identity="", models=["m"], coordinators=["127.0.0.1:1"])
    worker = Worker(config, Mock(folder=tmp_path), Holdings({"m": (model := WrongLater())}))
    own, its = (mirror_of(worker.holdings.models[model.fingerprint], at, 1, 100) for at in range(2))
    giver, taker, line = worker.scorer.exchange, Exchange({0: its}, Tuning()), Mock()
    worker.scorer._mirrors[0], worker.twins.outgoing[1], own.forest.slots["read"] = own, line, 99
    giver.link(1)
    taker.link(0)
    taker.take(0, 1)
    giver.hear(1, dict(taker.beats(0, 1, 0))[0], 0)
    model.wrong = wrong

    async def one_pass(chores) -> None:
        worker.twins.flush()
        score = partial(own.model.score, asking({77: np.arange(3, 9, dtype=np.int32)}))
        await worker._pacer.run(partial(run_chores, [score, *chores]), Effort(1), 0, later=True)

    with contextlib.suppress(Unsound):
        if packed == "while idle":
            worker.caches.add_chores(giver.give(0))
            await worker._idle(0)
        else:
            await one_pass(giver.give(0))
            await one_pass([])
    worker.twins.flush()
    sent = [each.shape[0] for call in line.send_beat.call_args_list for each in call.args[0].parcels]
    assert sent == ([] if wrong else [99])


@pytest.mark.parametrize(("accused", "heard", "taken"), [(1, True, 0), (2, True, 99), (2, False, 0)])
async def test_nothing_is_taken_from_an_accused_twin_or_one_that_has_not_heard(
    tmp_path, accused, heard, taken
) -> None:
    config = WorkerConfig(firm="a", identity="", models=["m"], coordinators=["127.0.0.1:1"], server=3)
    worker = Worker(config, Mock(folder=tmp_path), Holdings({"m": (model := Summing())}))
    its, own = (mirror_of(model, at, 1, 100) for at in range(2))
    giver, taker, uplink = Exchange({0: its}, Tuning()), worker.scorer.exchange, Uplink(worker)
    worker.scorer._mirrors[0], worker.routes[0], its.forest.slots["read"] = own, (uplink, 1, "m"), 99
    own.sources = np.ones(1, np.uint8)
    giver.link(3)
    taker.link(1)
    taker.take(now := time.monotonic(), 1)
    giver.hear(3, dict(taker.beats(now, 1, 1))[1], now)
    giver.doubt(frozenset([(accused, 7)] * heard))
    run_chores(giver.give(now))
    uplink.on_message(Accused(accused, 7))
    taker.deliver(1, *dict(giver.beats(now, 1, 3))[3].parcels, now)
    taker.take(now + node._BUSY_S, 1)
    assert taker.taken == taken


@pytest.mark.parametrize("accused", [1, 2])
async def test_an_accused_server_gives_nothing_from_a_silent_coordinators_mirror(tmp_path, accused) -> None:
    config = WorkerConfig(firm="a", identity="", models=["m"], coordinators=["127.0.0.1:1"], server=1)
    worker = Worker(config, Mock(folder=tmp_path), Holdings({"m": (model := Summing())}))
    own, its = (mirror_of(model, at, 1, 100) for at in range(2))
    giver, taker, uplink = worker.scorer.exchange, Exchange({0: its}, Tuning()), Uplink(worker)
    worker.routes[0] = uplink, 1, "m"
    uplink.on_message(Accused(accused, 7))
    worker.scorer._mirrors[0], own.forest.slots["read"] = own, 99
    giver.link(3)
    taker.link(0)
    taker.take(now := time.monotonic(), 1)
    giver.hear(3, dict(taker.beats(now, 1, 0))[0], now)
    assert bool(giver.give(now + node._BUSY_S)) == (accused == 2)
