"""The built-in workloads, by name."""

from enbanc.lab.bench.rush import Rush
from enbanc.lab.bench.workday import Workday
from enbanc.lab.bench.workloads import SHAPES, Generated, Precedents

_VISITS = {"workday": Workday, "rush": Rush}
NAMES = (*SHAPES, *_VISITS)


def generate(name: str, seed: int, precedents: Precedents, lanes: int | None = None) -> Generated | Workday:
    if name in SHAPES:
        return Generated(SHAPES[name], seed, precedents, lanes)
    return _VISITS[name](seed, precedents) if lanes is None else _VISITS[name](seed, precedents, lanes)
