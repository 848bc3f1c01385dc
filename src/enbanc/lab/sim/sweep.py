"""Random clusters in which some firms are slower, each against the same cluster with all of them that slow.

Making a firm faster must never make the consortium slower, and no session may starve.
"""

import random
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from enbanc.lab.bench.load import Timing
from enbanc.lab.bench.report import BenchReport
from enbanc.lab.bench.workloads import Generated, Length, Shape
from enbanc.lab.conditions import Conditions, Firm, reference
from enbanc.lab.sim import run
from enbanc.lab.sim.world import Scenario, Slowdown
from enbanc.models.standins import public_model

LEAST_RATIO = 0.9
MOST_FIRMS = 8
_LANES, _POSITION_US = 60, 40
"""A small cluster that is about as loaded as `peak` makes the reference."""
_TIMING = Timing(warm_up_s=15, window_s=45, limit_s=30)
_SLOWER = {"pass_ms": (40, 160), "position_us": (80, 400), "rtt_ms": (80, 300), "link_mbit_s": (0.5, 3)}
_PROMPTS = {"short": Length(30, 0.7, 1, 400), "usual": Shape.prompt, "long": Length(1200, 0.7, 300, 4000)}


@dataclass(frozen=True)
class Case:
    seed: int
    description: str
    shape: Shape
    uneven: Scenario
    all_slow: Scenario


class SweepResult(NamedTuple):
    case: Case
    uneven: BenchReport
    all_slow: BenchReport

    @property
    def ratio(self) -> float:
        return self.uneven.slowest_1pct / max(self.all_slow.slowest_1pct, 1e-9)

    @property
    def starved(self) -> int:
        """The sessions that got less than half of what the slowest of the all-slow cluster did."""
        least = min(session.speed for session in self.all_slow.sessions)
        return sum(session.speed <= least / 2 for session in self.uneven.sessions)

    @property
    def holds(self) -> bool:
        return self.ratio >= LEAST_RATIO and not self.starved

    def __str__(self) -> str:
        speeds = f"{self.uneven.slowest_1pct:5.1f} against {self.all_slow.slowest_1pct:5.1f} tokens/s"
        verdict = "holds" if self.holds else f"FAILS, {self.starved} starved"
        return f"seed {self.case.seed:3}: {speeds}, {verdict}: {self.case.description}"


def draw(seed: int) -> Case:
    rng = random.Random(f"sweep {seed}")
    count, spread = rng.randint(4, MOST_FIRMS), rng.choice((0, 1))
    usual = tuple(
        replace(firm, position_us=_POSITION_US, weight=rng.lognormvariate(0, spread))
        for firm in reference(count).firms
    )
    changes = {
        firm: {name: round(rng.uniform(*_SLOWER[name]), 1) for name in rng.sample(sorted(_SLOWER), ways)}
        for firm in rng.sample(range(count), rng.choice((1, 1, 2, count // 2, count - 1)))
        for ways in [rng.choice((1, 1, 2))]
    }
    slower = Conditions(tuple(replace(firm, **changes.get(at, {})) for at, firm in enumerate(usual)))
    all_slow = Conditions(tuple(_as_slow_as(firm, slower) for firm in usual))
    prompts, at_s = rng.choice(sorted(_PROMPTS)), rng.choice((0, 0, rng.uniform(*_TIMING.window)))

    def scenario(conditions: Conditions) -> Scenario:
        before, slowdown = (Conditions(usual), Slowdown(at_s, conditions)) if at_s else (conditions, None)
        return Scenario(before, _TIMING, coordinators=2, seed=seed, slowdown=slowdown, speed_floor=0)

    description = f"{count} firms, {'uneven' if spread else 'even'} weights, {prompts} prompts, {changes}"
    description += f" from {at_s:.0f} s" if at_s else ""
    return Case(seed, description, Shape(_LANES, _PROMPTS[prompts]), scenario(slower), scenario(all_slow))


def play(case: Case) -> SweepResult:
    codes = run.recording(run.Trial("peak", None, public_model(), Scenario(reference(MOST_FIRMS))))
    codes = codes[[*range(len(case.uneven.conditions.firms)), -1]]
    workload = Generated(case.shape, case.seed, run.precedents())
    return SweepResult(case, *(run.play(each, codes, workload)[0] for each in (case.uneven, case.all_slow)))


def _as_slow_as(firm: Firm, others: Conditions) -> Firm:
    """A firm that is no quicker in any way than one that was changed."""
    worst = {
        name: (min if name == "link_mbit_s" else max)(getattr(other, name) for other in others.firms)
        for name in _SLOWER
    }
    if worst["rtt_ms"] < _SLOWER["rtt_ms"][0]:
        del worst["rtt_ms"]
    return replace(firm, **worst)
