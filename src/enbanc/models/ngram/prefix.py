"""The cache term: how often each token occurs in a prefix. Few counts change between positions."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from enbanc.decoding.arrays import I32, Records
from enbanc.decoding.lanes import LANES
from enbanc.jit import inline_kernel, kernel, lean_kernel
from enbanc.models.ngram.table import entry_type, token_type

_CACHE_ONE_IN = 10
_CACHE_RAMP = 20  # a prefix of this many tokens gives the cache half of its full share


class Counts(NamedTuple):
    entries: Records
    """A row whose shares are counts. The first entry stands for every token that has none."""
    places: NDArray[Any]
    """Each token's entry."""
    size: I32
    """One number: how many entries are in use. The others have a share of 0."""


def new_counts(size: int) -> Counts:
    entries = np.zeros(size + LANES, entry_type(size))
    return Counts(entries, np.zeros(size, token_type(size)), np.ones(1, np.int32))


@kernel
def cache_share(cached: int) -> np.float32:
    """What each of the `cached` tokens of a prefix adds to its own probability."""
    return np.float32(1 / (_CACHE_ONE_IN * (cached + _CACHE_RAMP)))


@lean_kernel
def clear_counts(counts: Counts) -> None:
    for entry in counts.entries[: counts.size[0]]:
        counts.places[entry["token"]], entry["share"] = 0, 0
    counts.size[0] = 1


@lean_kernel
def add_counts(counts: Counts, tokens: I32, step: float) -> None:
    """Count each of `tokens` with a `step` of 1, or take them out again with -1."""
    entries, places, size = counts.entries, counts.places, np.uint32(counts.size[0])
    for at in range(len(tokens)):
        token = np.uint32(tokens[at])
        if token < len(places):
            place = np.uint32(places[token] if places[token] else size)
            places[token], entries[place]["token"], size = place, token, np.uint32(size + (place == size))
            entries[place]["share"] += np.float32(step)
    counts.size[0] = size


@inline_kernel
def change_branch(counts: Counts, old: I32, new: I32) -> None:
    shared, differing = min(len(old), len(new)), 0
    for at in range(shared):
        differing |= old[at] ^ new[at]
    if differing:
        shared = 0
        while old[shared] == new[shared]:
            shared += 1
    add_counts(counts, old[shared:], -1.0)
    add_counts(counts, new[shared:], 1.0)
