"""The `rush` workload: `workday` visits that arrive whether or not the earlier ones have ended."""

import random
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from enbanc.lab.bench.workday import Workday
from enbanc.lab.bench.workloads import LastOutput, Precedents, Request

CALM_VISITS_S = 8.0
"""Half of the most that the first release could serve under the reference conditions."""
RUSH_S = 40.0, 55.0
_RUSH_FACTOR = 3
_END_S = 150.0
"""The usual warm-up, window and limit together."""
_USUAL_LANES = 400


class Phase(NamedTuple):
    begins: float
    ends: float
    visits_s: float

    def times(self, rng: random.Random) -> Iterator[float]:
        """Poisson arrivals."""
        at_s = self.begins
        while (at_s := at_s + rng.expovariate(self.visits_s)) < self.ends:
            yield at_s


class Arrivals(Workday):
    """Poisson arrivals, with a lane for each visit. Phases that overlap add up."""

    def __init__(self, seed: int, precedents: Precedents, phases: Iterable[Phase]) -> None:
        rng = random.Random(f"arrivals {seed}")
        self.arrivals = sorted(at_s for phase in phases for at_s in phase.times(rng))
        super().__init__(seed, precedents, len(self.arrivals))

    def requests(self, lane: int, last_output: LastOutput = tuple) -> Iterator[Request]:
        return self.visit(lane, self.arrivals[lane], last_output)


class Rush(Arrivals):
    """The rates are in proportion to `lanes`."""

    def __init__(self, seed: int, precedents: Precedents, lanes: int = _USUAL_LANES) -> None:
        rate = CALM_VISITS_S * lanes / _USUAL_LANES
        super().__init__(
            seed, precedents, [Phase(0, _END_S, rate), Phase(*RUSH_S, (_RUSH_FACTOR - 1) * rate)]
        )
