"""Several batches as one call of a model, and its lists cut apart again."""

import itertools
from collections.abc import Iterator, Sequence

import numpy as np

from enbanc.decoding.arrays import I32, Batch, Lists, Records
from enbanc.jit import kernel


@kernel
def _gather(tokens: I32, asks: Records, start: int) -> I32:
    """The tokens that `asks` use, which are made to point at them as if they lay from `start` on."""
    size = 0
    for at, ask in enumerate(asks):
        shares = at and (ask["trunk"], ask["trunk_size"]) == (
            asks[at - 1]["trunk"],
            asks[at - 1]["trunk_size"],
        )
        size += ask["branch_size"] + (0 if shares else ask["trunk_size"])
    used, end, trunk, moved = np.empty(size, np.int32), 0, (-1, -1), 0
    for ask in asks:
        if (ask["trunk"], ask["trunk_size"]) != trunk:
            trunk, moved = (ask["trunk"], ask["trunk_size"]), end
            source, target = tokens[ask["trunk"] :], used[end:]  # Only plain indices are vectorized.
            for at in range(ask["trunk_size"]):
                target[at] = source[at]
            end += ask["trunk_size"]
        for at in range(ask["branch_size"]):
            used[end + at] = tokens[ask["branch"] + at]
        ask["trunk"], ask["branch"], end = start + moved, start + end, end + ask["branch_size"]
    return used


def merged(batches: Sequence[Batch]) -> Batch:
    """No two of them may have a handle in common."""
    asks, tokens = np.empty(sum(len(batch.asks) for batch in batches), batches[0].asks.dtype), list[I32]()
    first = 0
    for batch in batches:
        own = asks[first : (first := first + len(batch.asks))]
        own[:] = batch.asks
        tokens.append(_gather(batch.tokens, own, sum(map(len, tokens))))
    return Batch(np.concatenate(tokens), asks)


def split(lists: Lists, counts: Sequence[int]) -> Iterator[Lists]:
    """Runs of so many lists."""
    if len(lists.cutoffs) != sum(counts):
        raise ValueError("there is not one list for each position")
    for start, end in itertools.pairwise(itertools.accumulate(counts, initial=0)):
        ends = lists.ends[start : end + 1]
        yield Lists(ends - ends[0], lists.entries[ends[0] : ends[-1]], lists.cutoffs[start:end])
