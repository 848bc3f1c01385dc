"""`bench overload`, `burst` and `surge`: open arrivals at multiples of the cluster's capacity."""

import itertools
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from enbanc.lab.bench.client import Attempt
from enbanc.lab.bench.load import Timing
from enbanc.lab.bench.rush import Arrivals, Phase
from enbanc.lab.bench.surge import CLERK, Surge
from enbanc.lab.bench.workloads import Precedents

SHAPES = {
    "overload": ((0.5, 45), (1, 45), (1.5, 45), (3, 45), (10, 45)),
    "burst": ((0.5, 40), (2, 40), (0.5, 130)),
    "surge": ((0.5, 40), (2, 40), (0.5, 130)),
}
"""Each step's multiple of the capacity, and its seconds. What a step leaves waiting stays for the next."""
TIMINGS = {"overload": Timing(0, 225, 0), "burst": Timing(15, 195, 0), "surge": Timing(15, 195, 0)}
"""A third of the way through its window, the burst is at its height."""
_SETTLING_S = 15
"""The start of each step, which is not measured."""
_BIN_S, _AS_BEFORE = 5, 2
"""First tokens are as before once no such span's 90th percentile is over that multiple of the calm one."""
_NEWCOMERS_AFTER_S = 70


class Step(msgspec.Struct, frozen=True):
    multiple: float
    visits_s: float
    tokens_s: float
    slowest_1pct: float
    median: float
    """These two are speeds after the first token, of the sessions that wrote during the step."""
    first_token_s: float
    """The median, of those whose first token came in the step."""
    waiting: int
    """Those with no token at its end."""
    refused: int


class Recovery(msgspec.Struct, frozen=True):
    took_s: float
    """From the end of the burst until first tokens were as before."""
    least_s: float
    """The burst's backlog over the spare capacity, both in tokens that were really written."""


class Curve(msgspec.Struct, frozen=True):
    steps: list[Step]
    recovery: Recovery | None
    newcomers_s: float | None = None
    """After a surge: the 99th percentile of the first tokens of lawyers who have no other session open."""


def phases(name: str, capacity: float) -> list[Phase]:
    ends = itertools.accumulate(seconds for _, seconds in SHAPES[name])
    return [Phase(end - s, end, times * capacity) for (times, s), end in zip(SHAPES[name], ends, strict=True)]


def generate(name: str, capacity: float, seed: int, precedents: Precedents) -> Arrivals:
    return (Surge if name == "surge" else Arrivals)(seed, precedents, phases(name, capacity))


def curve(name: str, capacity: float, records: Sequence[Attempt]) -> Curve:
    each = phases(name, capacity)
    steps = [_step(records, phase, phase.visits_s / capacity) for phase in each]
    newcomers_s = _newcomers_s(records, each[1].ends + _NEWCOMERS_AFTER_S) if name == "surge" else None
    return Curve(steps, _recovery(records, *each) if name == "burst" else None, newcomers_s)


def lines(found: Curve) -> Iterator[str]:
    best = max(step.tokens_s for step in found.steps) or 1
    yield "load  visits/s  tokens/s  of best  slowest 1%  median  first token  waiting  refused"
    for x in found.steps:
        yield (
            f"{x.multiple:4.1f}  {x.visits_s:8.1f}  {x.tokens_s:8,.0f}  {x.tokens_s / best:7.0%}  "
            f"{x.slowest_1pct:10.1f}  {x.median:6.1f}  {x.first_token_s:9.1f} s  "
            f"{x.waiting:7,}  {x.refused:7,}"
        )
    if found.newcomers_s is not None:
        yield f"newcomers from {_NEWCOMERS_AFTER_S} s after it: first token p99 {found.newcomers_s:.1f} s"
    if recovery := found.recovery:
        yield (
            f"first tokens were as before {recovery.took_s:.0f} s after the burst; "
            f"its backlog over the spare capacity is {recovery.least_s:.0f} s"
        )


def _newcomers_s(records: Sequence[Attempt], since: float) -> float:
    waits, open_until = [], dict[str, float]()
    for each in sorted(records, key=lambda each: each.submitted):
        if each.submitted >= since and each.submitted > open_until.get(each.user, -1):
            waits.append(each.first_token_s)
        open_until[each.user] = max(open_until.get(each.user, 0), each.ended or np.inf)
    return float(np.percentile(waits or [np.inf], 99, method="higher"))


def _written_s(records: Sequence[Attempt], begins: float, ends: float) -> float:
    counts = (count for each in records for at, count in each.by_second.items() if begins <= at < ends)
    return sum(counts) / (ends - begins)


def _step(records: Sequence[Attempt], phase: Phase, multiple: float) -> Step:
    begins, ends = phase.begins + _SETTLING_S, phase.ends
    alive = [each for each in filter(Timing(begins, ends - begins).counts, records) if each.user != CLERK]
    begun = [(each, each.first) for each in alive if each.first is not None and each.first < ends]
    speeds = [speed for each, _ in begun if (speed := each.writing_speed) is not None] or [0.0]
    waits = [first - each.submitted for each, first in begun if first >= begins] or [np.inf]
    refused = sum(each.outcome == "refused" for each in alive)
    return Step(
        *(multiple, phase.visits_s, _written_s(records, begins, ends)),
        *(float(np.percentile(speeds, 1, method="lower")), float(np.median(speeds)), float(np.median(waits))),
        *(len(alive) - len(begun) - refused, refused),
    )


def _recovery(records: Sequence[Attempt], calm: Phase, burst: Phase, after: Phase) -> Recovery:
    def slow_first_token(begins: float, ends: float) -> float:
        waits = [(x.first or after.ends) - x.submitted for x in records if begins <= x.submitted < ends]
        return float(np.percentile(waits or [0], 90))

    came = {each.lane: each.submitted for each in sorted(records, key=lambda each: -each.submitted)}

    def asked(begins: float, ends: float) -> int:
        return sum(each.counted for each in records if begins <= came[each.lane] < ends)

    usual, length_s = slow_first_token(_SETTLING_S, calm.ends), burst.ends - burst.begins
    bins = range(int(burst.ends), int(after.ends), _BIN_S)
    late = [at + _BIN_S for at in bins if slow_first_token(at, at + _BIN_S) > _AS_BEFORE * usual]
    capacity = _written_s(records, burst.ends - length_s / 2, burst.ends + length_s / 2)
    spare = capacity - asked(after.begins, after.begins + 2 * length_s) / (2 * length_s)
    backlog = asked(burst.begins, burst.ends) - capacity * length_s
    return Recovery(max(late, default=burst.ends) - burst.ends, backlog / spare if spare > 0 else np.inf)
