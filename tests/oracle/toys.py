"""Small made-up models, with the shapes of distribution that break careless code."""

import functools
import zlib
from collections.abc import Callable, Sequence

import numpy as np

from enbanc.decoding.arrays import F32, F64, I32
from enbanc.domain.roster import Member, Roster, Vocabulary
from enbanc.models.base import Model

BANNED = (0, 1)
CONTEXT = 1 << 20

Shape = Callable[[np.random.Generator, int], F64]
SHAPES: dict[str, Shape] = {
    "smooth": lambda random, size: random.random(size),
    "peaked": lambda random, size: np.exp(3 * random.normal(size=size)),
    "vanishing": lambda random, size: np.exp(14 * random.normal(size=size)),
    "flat": lambda _, size: np.ones(size),
    "tied": lambda random, size: 2.0 ** random.integers(3, size=size),
    "nearly_tied": lambda random, size: 1 + random.random(size) / 500,
    "one_hot": lambda random, size: np.eye(1, size, random.integers(size))[0],
    "sparse": lambda random, size: random.permutation(np.arange(size) < 3) * (random.random(size) + 0.01),
}


class Toy(Model):
    """A model whose row is any function of the prefix."""

    def __init__(self, name: str, size: int, row: Callable[[I32], F32]) -> None:
        self.fingerprint = name
        self.vocabulary = Vocabulary("toy", size, 2, BANNED)
        self.context = CONTEXT
        self._row = row

    def probabilities(self, handle: int, prefix: I32) -> F32:
        return self._row(prefix)


def constant(name: str, row: Sequence[float]) -> Toy:
    fixed = (np.array(row) / sum(row)).astype(np.float32)
    return Toy(name, len(row), lambda _: fixed.copy())


def chaotic(name: str, size: int, shape: str, *, banned_mass: bool = False) -> Toy:
    """A change to any token of the prefix gives an unrelated row."""
    return Toy(
        name,
        size,
        lambda prefix: _row(name, size, shape, banned_mass, prefix.astype(np.int32).tobytes()).copy(),
    )


@functools.lru_cache(1 << 15)
def _row(name: str, size: int, shape: str, banned_mass: bool, prefix: bytes) -> F32:
    odds = SHAPES[shape](np.random.default_rng(zlib.crc32(name.encode() + prefix)), size - len(BANNED))
    odds = np.concatenate((np.full(len(BANNED), odds.max() * banned_mass), odds))
    return (odds / odds.sum()).astype(np.float32)


def roster_of(models: Sequence[Model], weights: Sequence[float]) -> Roster:
    seats = enumerate(zip(models, weights, strict=True))
    members = tuple(
        Member(f"firm-{index:02d}", weight, model.fingerprint) for index, (model, weight) in seats
    )
    return Roster(members, models[0].vocabulary, CONTEXT)
