"""The built-in workloads, by name."""

from enbanc.lab.bench.workday import Workday
from enbanc.lab.bench.workloads import SHAPES, Generated, Precedents

NAMES = (*SHAPES, "workday")


def generate(name: str, seed: int, precedents: Precedents, lanes: int | None = None) -> Generated | Workday:
    if name in SHAPES:
        return Generated(SHAPES[name], seed, precedents, lanes)
    return Workday(seed, precedents) if lanes is None else Workday(seed, precedents, lanes)
