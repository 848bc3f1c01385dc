"""Whatever limits a cluster, the gate writes nearly as much as the best fixed limit that keeps the floor."""

import random
import statistics
from collections.abc import Callable

import pytest

from enbanc.config import GatewayConfig
from enbanc.gateway.queue.gate import Gate
from enbanc.tuning import Tuning
from tests.gateway.queue.model import Model

MOST = 240
LIMITS: dict[str, Callable[[int], float]] = {
    "latency": lambda sessions: 1,
    "compute": lambda sessions: 1 + sessions / 60,
    "links": lambda sessions: max(1, sessions / 40),
}
"""How many times as long a token takes as on an idle cluster."""


class Noisy(Model):
    """Each second is quicker or slower for everybody, with a standard deviation of 15%."""

    step_s, spread = 1, 0.15

    def __init__(self, limit: str, idle_speed: float, seed: int = 0, **config) -> None:
        super().__init__(1 / idle_speed, token_s=1e-5, **{"max_sessions": MOST} | config)
        self.limit, self.seed, self.is_reported = LIMITS[limit], seed, limit == "compute"

    def noise(self) -> float:
        return random.Random(f"{self.seed} {int(self.now)}").gauss(1, self.spread)

    def round_s(self, sessions: int) -> float:
        return self.idle_s * self.limit(sessions) / self.noise()

    def reported_s(self) -> float:
        return self.idle_s * (self.limit(1) - 1) / self.noise() * self.is_reported

    def press(self, seconds: int, arrivals_s: int = 80) -> tuple[float, float]:
        """With somebody always waiting: the tokens a second in all, and for one session."""
        before, speeds = self.written, []
        for _ in range(seconds):
            speeds += self.run(1, arrivals_s * (self.gate.waiting < 50))
        return (self.written - before) / seconds, statistics.mean(speeds)


def floor(idle_speed: float) -> float:
    """The mean speed that docs/overload.md promises."""
    return min(13, max(2 / 3 * idle_speed, 10 * (idle_speed > 11)))


def best_fixed_output(limit: str, idle_speed: float) -> float:
    best = max(n for n in range(1, MOST + 1) if idle_speed / LIMITS[limit](n) >= floor(idle_speed) - 1e-9)
    fixed = Noisy(limit, idle_speed, speed_floor=0, max_sessions=best)
    fixed.spread = 0
    fixed.press(10)
    return fixed.press(40)[0]


@pytest.mark.heavy
@pytest.mark.parametrize("first_arrivals_s", [1, 80])
@pytest.mark.parametrize("idle_speed", [2, 5, 9, 12.5, 14, 20, 50])
@pytest.mark.parametrize("limit", LIMITS)
def test_the_gate_writes_nine_tenths_of_what_the_best_fixed_limit_would(
    limit: str, idle_speed: float, first_arrivals_s: int
) -> None:
    assert_nine_tenths(limit, idle_speed, first_arrivals_s)


@pytest.mark.heavy
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_it_keeps_the_speed_whatever_the_noise_after_a_rush(seed: int) -> None:
    assert_nine_tenths("compute", 5, 80, seed)


def assert_nine_tenths(limit: str, idle_speed: float, first_arrivals_s: int, seed: int = 0) -> None:
    model = Noisy(limit, idle_speed, seed)
    model.press(20, first_arrivals_s)
    model.press(round(100 + 2000 / idle_speed))  # until those that came first have ended
    output, speed = model.press(800)
    assert output >= 0.9 * best_fixed_output(limit, idle_speed)
    assert speed >= 0.9 * floor(idle_speed)


@pytest.mark.parametrize(("drafts", "idle_speed"), [(5, 5), (5, 12), (30, 2), (30, 12)])
def test_long_drafts_keep_nobody_out_of_a_slow_cluster_that_has_room(drafts: int, idle_speed: float) -> None:
    model = Noisy("latency", idle_speed)
    for _ in range(drafts):
        model.submit(length=8000)
    model.run(8)
    others = [model.submit(length=8000) for _ in range(20)]
    model.run(60)
    assert all(job.written for job in others)


@pytest.mark.parametrize(("drafts", "idle_speed", "crowd"), [(30, 2, 60), (5, 12, 200)])
def test_a_slow_cluster_that_has_room_tells_nobody_to_wait_five_minutes(
    drafts: int, idle_speed: float, crowd: int
) -> None:
    model = Noisy("latency", idle_speed)
    model.run(120)
    for _ in range(drafts):
        model.submit(length=8000)
    model.run(8)
    last = [model.submit() for _ in range(crowd)][-1]
    while last.began is None:
        model.run(1)
        assert model.gate.wait_s < 300


def test_long_drafts_that_overload_a_cluster_are_joined_by_few_more() -> None:
    model = Noisy("links", 20)
    for _ in range(100):
        model.submit(length=8000)
    model.run(20)
    for _ in range(100):
        model.submit(length=8000)
    model.run(240)
    assert len(model.running()) < 160


def test_a_gate_that_starts_during_an_overload_does_not_admit_the_queue() -> None:
    model = Noisy("links", 20)
    model.press(20, 1)
    model.press(300)
    before, model.gate = len(model.running()), Gate(GatewayConfig(store="unused"), Tuning())
    model.run(1)  # A gateway admits nobody before its first review.
    for _ in range(60):
        model.press(1)
        assert 0.7 * before < len(model.running()) < 1.5 * before


@pytest.mark.parametrize("limit", ["compute", "links"])
def test_a_slow_cluster_that_becomes_quicker_soon_runs_more(limit: str) -> None:
    model = Noisy(limit, 20)
    model.press(20, 1)
    model.press(200)
    before, model.idle_s = len(model.running()), model.idle_s / 2
    model.press(30)
    assert len(model.running()) > 1.7 * before
