"""A long pass is no silence, until it is overdue."""

import asyncio
import threading
import time

import pytest

from enbanc.domain.settings import Settings
from enbanc.wire.feed import SILENCE_S
from enbanc.worker.long_passes import excused_s
from enbanc.worker.node import Worker
from enbanc.worker.passes import Pass
from tests.coordinator.court import Court, until
from tests.worker.test_stopping import worker as worker


@pytest.mark.parametrize(
    ("expected_s", "shortest_s", "silent"), [(1000, 0, []), (0.5, 0, ["a"]), (1000, 35, ["a"])]
)
async def test_a_firm_is_silent_only_once_its_pass_is_overdue(
    court: Court,
    worker: Worker,
    monkeypatch: pytest.MonkeyPatch,
    expected_s: float,
    shortest_s: float,
    silent: list[str],
) -> None:
    panel, freed = court.panel, threading.Event()
    monkeypatch.setattr(worker.scorer, "lasts_s", lambda _: expected_s)
    monkeypatch.setattr(Pass, "run", lambda _: freed.wait() and [])
    running = asyncio.create_task(worker.run(asyncio.Event()))
    try:
        await until(lambda: panel.seats)
        [seat] = panel.seats.values()
        worker._pacer.shortest_s = shortest_s
        panel.engine.open("session", [1, 500, 600], 0, Settings(seed=1), began := time.monotonic())
        for link, payload in panel.engine.step(began).sends:
            panel.send(link, payload, began)
        await until(lambda: seat.line.heard_at > began + SILENCE_S + 0.5)
        await until(lambda: panel.roll_call(seat.line.heard_at)[1] == silent)
    finally:
        freed.set()
        running.cancel()
        await asyncio.wait([running])


def test_a_model_that_never_answers_in_time_has_no_excuse() -> None:
    assert excused_s(expected_s=35, read=2, shortest_s=35) == 0


def test_a_model_that_has_come_to_expect_its_hangs_is_named_within_ten_seconds() -> None:
    assert excused_s(expected_s=35, read=2, shortest_s=0.1) + SILENCE_S < 10


def test_a_pass_that_is_long_for_its_reading_has_all_its_time() -> None:
    assert excused_s(expected_s=40, read=2000, shortest_s=0.02) == 120
