"""The nucleus of an n-gram model's row, found without writing out the tokens that nothing names."""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, I32, I64
from enbanc.decoding.codes import code_of, mass_of
from enbanc.decoding.nucleus import BANDS, Head, collect, cut, mass_from, needed_mass, total_mass
from enbanc.jit import lean_kernel
from enbanc.models.ngram.mixture import Mixture


class Ranking(NamedTuple):
    """The unigram's distinct values, largest first. Counts are small integers, so there are few."""

    values: F32
    sizes: I64
    tokens: I32
    """The tokens that have each value in turn."""


def rank(unigram: F32) -> Ranking:
    negated, sizes = np.unique(-unigram, return_counts=True)
    return Ranking(-negated, sizes, np.argsort(-unigram, kind="stable").astype(np.int32))


@lean_kernel
def _unnamed_mass(ranking: Ranking, named: I32, unigram: F32, base: np.float32, spare: F32) -> int:
    total = 0
    for at in range(len(ranking.values)):
        total += ranking.sizes[at] * mass_of(code_of(base * ranking.values[at]))
    for at in range(len(named)):
        spare[at] = base * unigram[np.uint32(named[at])]
    return total - total_mass(spare[: len(named)])


@lean_kernel
def sparse_nucleus(
    head: Head, mixture: Mixture, count: int, ranking: Ranking, unigram: F32, base: np.float32, top_p: int
) -> int:
    """As `decoding.nucleus.nucleus`, for the `count` tokens of `name_all`."""
    named, row = mixture.tokens[:count], mixture.probabilities[:count]
    needed = needed_mass(
        total_mass(row) + _unnamed_mass(ranking, named, unigram, base, head.probabilities), top_p
    )
    start = size = mass = value = ranked = 0
    for band in range(len(BANDS) - 1):
        start, size = size, collect(head, size, row, named, band)
        while value < len(ranking.values):
            probability = np.float32(base * ranking.values[value])
            if probability.view(np.int32) < BANDS[band + 1]:
                break
            each = mass_of(code_of(probability))
            for token in ranking.tokens[ranked : ranked + ranking.sizes[value]]:
                head.tokens[np.uint32(size)], head.masses[np.uint32(size)] = token, each
                size += mixture.seats[np.uint32(token)] == 0
            value, ranked = value + 1, ranked + ranking.sizes[value]
        mass += mass_from(head.masses[start:size], 0)
        if mass >= needed:
            break
    return cut(head, start, size, needed)
