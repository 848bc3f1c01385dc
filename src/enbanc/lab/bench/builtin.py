"""The built-in workloads, by name."""

from enbanc.lab.bench.contracts import RAMP_S, Contracts
from enbanc.lab.bench.load import Timing
from enbanc.lab.bench.rush import Rush
from enbanc.lab.bench.workday import Workday
from enbanc.lab.bench.workloads import SHAPES, Generated, Precedents, Workload

_VISITS: dict[str, type[Workday | Contracts]] = {"workday": Workday, "rush": Rush, "contracts": Contracts}
NAMES = (*SHAPES, *_VISITS)
TIMINGS = dict.fromkeys(NAMES, Timing()) | {"contracts": Timing(RAMP_S, limit_s=60)}
"""The longest contract takes 18.5 s to read under `long-context`. Its limit is over three times that."""


def generate(name: str, seed: int, precedents: Precedents, lanes: int | None = None) -> Workload:
    if name in SHAPES:
        return Generated(SHAPES[name], seed, precedents, lanes)
    return _VISITS[name](seed, precedents) if lanes is None else _VISITS[name](seed, precedents, lanes)
