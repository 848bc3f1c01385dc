"""The `surge` workload: a burst of long first drafts, beside a bulk job that nothing marks as one."""

import itertools
import random
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from enbanc.lab.bench.rush import Arrivals, Phase
from enbanc.lab.bench.workloads import LastOutput, Length, Precedents, Request

CLERK = "clerk"
_LONG = Length(4000, 0.5, 2000, 8000)
_LONG_WORK = 2.2
"""Such a draft costs the firms about this many of `workday`'s visits, counting tokens read and scored."""
_JOB = 3.5
"""The clerk's requests a second, as a multiple of the capacity. They are `workday`'s first drafts."""


class Surge(Arrivals):
    """`workday`'s visits come at the calm rate throughout. Long drafts make up the rest of the work."""

    def __init__(self, seed: int, precedents: Precedents, phases: Sequence[Phase]) -> None:
        calm, burst, after = phases
        super().__init__(seed, precedents, [calm._replace(ends=after.ends)])
        rng = random.Random(f"surge {seed}")
        self.users = [*self.users, CLERK]
        self._visits, extra = self.lanes, burst.visits_s - calm.visits_s
        self.arrivals += burst._replace(visits_s=extra / _LONG_WORK).times(rng)
        self._drafts = len(self.arrivals)
        self.arrivals += burst._replace(visits_s=_JOB * burst.visits_s / 2).times(rng)
        self.lanes = len(self.arrivals)

    def requests(self, lane: int, last_output: LastOutput = tuple) -> Iterator[Request]:
        if lane < self._visits:
            return super().requests(lane, last_output)
        if lane < self._drafts:
            return itertools.islice(self.visit(lane, self.arrivals[lane], last_output, _LONG), 1)
        return iter([replace(next(super().requests(lane, last_output)), user=CLERK)])
