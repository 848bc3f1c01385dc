"""The cache term: how often each token occurs in a prefix. A trunk is counted once for all its branches."""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, I32, U16
from enbanc.decoding.lanes import LANES
from enbanc.jit import kernel, lean_kernel

_CACHE_ONE_IN = 10
_CACHE_RAMP = 20  # a prefix of this many tokens gives the cache half of its full share


class Counts(NamedTuple):
    by_token: I32
    tokens: U16
    """The trunk's distinct tokens. Both this and `weights` have `LANES` items to spare."""
    weights: F32
    """How often each of those occurs in the trunk."""
    distinct: I32
    """One number."""


def new_counts(size: int) -> Counts:
    tokens, weights = np.zeros(size + LANES, np.uint16), np.zeros(size + LANES, np.float32)
    return Counts(np.zeros(size, np.int32), tokens, weights, np.zeros(1, np.int32))


@kernel
def cache_share(cached: int) -> np.float32:
    """What each of the `cached` tokens of a prefix adds to its own probability."""
    return np.float32(1 / (_CACHE_ONE_IN * (cached + _CACHE_RAMP)))


@lean_kernel
def count_trunk(counts: Counts, trunk: I32) -> None:
    """Forget the last trunk and count this one, but for its first token, which is BOS."""
    by_token, tokens, distinct, cached = counts.by_token, counts.tokens, 0, trunk[1:]
    for at in range(counts.distinct[0]):
        by_token[tokens[at]] = 0
    for at in range(len(cached)):
        token = np.uint32(cached[at])
        if token < len(by_token):
            tokens[np.uint32(distinct)] = token
            distinct += by_token[token] == 0
            by_token[token] += 1
    for at in range(distinct):
        counts.weights[at] = by_token[tokens[at]]
    counts.weights[distinct : distinct + LANES], counts.distinct[0] = 0, distinct


@lean_kernel
def count_branch(counts: Counts, branch: I32, step: int) -> None:
    """Add a branch's tokens to `by_token` with a `step` of 1, and take them out again with -1."""
    for token in branch:
        if np.uint32(token) < len(counts.by_token):
            counts.by_token[token] += step
