"""States that are packed between passes wait for their probe too."""

import asyncio
import threading
from pathlib import Path
from unittest.mock import MagicMock, Mock

import pytest

from enbanc.config import WorkerConfig
from enbanc.worker.holdings import Holdings
from enbanc.worker.node import Worker
from tests.worker.test_holdings import flat


async def test_a_parcel_that_was_packed_while_idle_leaves_only_after_its_probe(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    config = WorkerConfig(firm="a", identity="", models=["m"], coordinators=["127.0.0.1:1"])
    worker = Worker(config, Mock(folder=tmp_path), Holdings({"m": flat("m")}, 1))
    probing, may_end, parcel = threading.Event(), threading.Event(), MagicMock()
    monkeypatch.setattr(worker._pacer, "_prove", lambda: probing.set() or may_end.wait(60))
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
