"""A long pass is no silence, until it is overdue."""

import asyncio
import threading
import time

import pytest

from enbanc.domain.settings import Settings
from enbanc.wire.feed import SILENCE_S
from enbanc.worker.node import Worker
from enbanc.worker.passes import Pass
from tests.coordinator.court import Court, until
from tests.worker.test_stopping import worker as worker


@pytest.mark.parametrize(("expected_s", "silent"), [(1000, []), (0.5, ["a"])])
async def test_a_firm_is_silent_only_once_its_pass_is_overdue(
    court: Court, worker: Worker, monkeypatch: pytest.MonkeyPatch, expected_s: float, silent: list[str]
) -> None:
    panel, freed = court.panel, threading.Event()
    monkeypatch.setattr(worker.scorer, "lasts_s", lambda _: expected_s)
    monkeypatch.setattr(Pass, "run", lambda _: freed.wait() and [])
    running = asyncio.create_task(worker.run(asyncio.Event()))
    try:
        await until(lambda: panel.seats)
        [seat] = panel.seats.values()
        panel.engine.open("session", [1, 500, 600], 0, Settings(seed=1), began := time.monotonic())
        for link, payload in panel.engine.step(began).sends:
            panel.send(link, payload, began)
        await until(lambda: seat.line.heard_at > began + SILENCE_S + 0.5)
        await until(lambda: panel.roll_call(seat.line.heard_at)[1] == silent)
    finally:
        freed.set()
        running.cancel()
        await asyncio.wait([running])
