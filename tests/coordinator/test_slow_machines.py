"""A coordinator whose processor is slow or shared, but never so starved that it misses its rounds."""

import asyncio

import pytest

from enbanc.coordinator.ownership import vitals
from enbanc.coordinator.ownership.diagnosis import OUTPACED_ROUNDS, Diagnosis
from enbanc.coordinator.ownership.notes import Note
from enbanc.coordinator.ownership.succession import ROUND_S
from enbanc.coordinator.ownership.vitals import Probe, Vitals

LONG = 40


class Machine:
    """Its pace is a multiple of the others'."""

    def __init__(self) -> None:
        self.vitals = Vitals(0, 0, {}, 0, 0)
        self.diagnosis = Diagnosis(self.vitals)

    def is_slow_after(self, rounds: int, pace: float, lag_ms: float, others_ms: float = 8) -> bool:
        others = [Note(lag_s=others_ms / 1e3, pace_s=1e-5)] * 3
        for _ in range(rounds):
            now = self.vitals.at + ROUND_S
            self.vitals = Vitals(now, now, {}, 0, lag_ms / 1e3, pace * 1e-5)
            self.diagnosis.review(self.vitals, others, set())
        return self.diagnosis.note(self.vitals, self.vitals.at).slow


def test_a_slower_machine_that_lags_hands_over_and_stays_out_until_it_is_as_quick_as_the_others() -> None:
    machine = Machine()
    assert machine.is_slow_after(OUTPACED_ROUNDS, pace=1.4, lag_ms=25)
    assert machine.is_slow_after(LONG, pace=1.4, lag_ms=1)
    assert not machine.is_slow_after(LONG, pace=1.1, lag_ms=1)


def test_a_slower_machine_keeps_its_sessions_through_a_burst_of_work() -> None:
    machine = Machine()
    for _ in range(5):
        assert not machine.is_slow_after(12, pace=1.4, lag_ms=40, others_ms=5)
        assert not machine.is_slow_after(12, pace=1.4, lag_ms=17, others_ms=5)


def test_it_helps_again_once_the_others_do_no_better() -> None:
    machine = Machine()
    assert machine.is_slow_after(LONG, pace=1.4, lag_ms=25)
    assert not machine.is_slow_after(LONG, pace=1.4, lag_ms=1, others_ms=20)


def test_neither_a_heavy_load_nor_a_slower_machine_that_keeps_up_moves_anything() -> None:
    assert not Machine().is_slow_after(LONG, pace=1.1, lag_ms=200)
    assert not Machine().is_slow_after(LONG, pace=3, lag_ms=10, others_ms=2)
    assert not Machine().is_slow_after(LONG, pace=1.5, lag_ms=56, others_ms=35)


async def vitals_of_a_busy_loop(monkeypatch, withheld: float, frozen_s: float = 0) -> Vitals:
    """On made-up clocks: each turn of the loop runs for 2 ms, and that share of the time is withheld.

    It ends half a second after the freeze.
    """
    clocks = {"wall": 0.0, "ran": 0.0}

    class Clocks:
        monotonic, process_time = (lambda: clocks["wall"]), (lambda: clocks["ran"])

    async def turn(seconds: float, sleep=asyncio.sleep) -> None:
        ran_s = 0.002 + seconds * (1 - withheld)
        clocks["ran"] += ran_s
        clocks["wall"] += ran_s / (1 - withheld)
        clocks["wall"] += frozen_s * (9.5 <= clocks["wall"] < 10)
        await sleep(0)

    with monkeypatch.context() as patched:
        patched.setattr(vitals, "time", Clocks)
        patched.setattr(vitals, "_time_sample", lambda: 1e-5)
        patched.setattr(vitals, "asyncio", type("Loop", (), {"sleep": turn}))
        probe = Probe(dict, lambda: False)
        running = asyncio.create_task(probe.run())
        while clocks["wall"] < 10 + frozen_s:  # noqa: ASYNC110
            await asyncio.sleep(0)
        running.cancel()
    assert probe.latest.starved_s == pytest.approx(frozen_s, abs=1e-9 + frozen_s / 100)
    return probe.latest


async def test_the_pace_shows_time_withheld_from_a_loop_that_is_never_idle(monkeypatch) -> None:
    paces = [(await vitals_of_a_busy_loop(monkeypatch, withheld)).pace_s for withheld in (0, 0.4)]
    assert paces == pytest.approx([1e-5, 1e-5 / 0.6])


async def test_a_freeze_that_is_over_leaves_neither_lag_nor_a_slow_pace(monkeypatch) -> None:
    thawed = await vitals_of_a_busy_loop(monkeypatch, 0, frozen_s=9)
    assert thawed.lag_s < 0.003
    assert thawed.pace_s == pytest.approx(1e-5)
