"""Remembers the counts of each long text's start, so that a pass need not count a whole contract again."""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I32, I64, Batch, Records
from enbanc.jit import lean_kernel
from enbanc.models.ngram.prefix import Counts, add_counts, clear_counts

_STEP = 2048
"""Tokens. A text is counted afresh once it is this much longer than its head."""


class Heads(NamedTuple):
    """What is already counted of a batch's trunks."""

    entries: Records
    places: I64
    """For each position: the start and end of its entries, and the length of the head that they count."""


class _Head(NamedTuple):
    tokens: I32
    entries: Records


@lean_kernel
def _begins(text: I32, head: I32) -> bool:
    differing = np.int32(len(text) < len(head))
    for at in range(min(len(text), len(head))):
        differing = np.int32(differing | text[at] ^ head[at])
    return not differing


@lean_kernel
def count_trunk(counts: Counts, trunk: I32, entries: Records, head: int) -> None:
    """Make `counts` those of `trunk`, given the entries of its first `head` tokens. BOS is left out."""
    clear_counts(counts)
    for at in range(len(entries)):
        counts.entries[at + 1], counts.places[entries[at]["token"]] = entries[at], at + 1
    counts.size[0] = len(entries) + 1
    add_counts(counts, trunk[max(head, 1) :], 1.0)


class HeadCache:
    """A head is compared with the text at every use, so it cannot go stale. Threads may share it."""

    def __init__(self) -> None:
        self._heads: dict[int, _Head] = {}

    def forget(self, handle: int) -> None:
        self._heads.pop(handle, None)

    def of(self, batch: Batch, counts: Counts) -> Heads:
        """`counts` is working memory."""
        asks, parts, end = batch.asks, [counts.entries[:0].view(np.uint8)], 0
        places, first = np.zeros((len(asks), 3), np.int64), 0
        while (run := _next_long(asks, first))[0] < len(asks):
            first, last, handle, start, size = run
            head = self._head(handle, batch.tokens[start : start + size], counts)
            places[first:last] = end, end + len(head.entries), len(head.tokens)
            parts.append(head.entries.view(np.uint8))  # Numpy joins records one field at a time.
            first, end = last, end + len(head.entries)
        return Heads(np.concatenate(parts).view(counts.entries.dtype) if end else counts.entries, places)

    def _head(self, handle: int, trunk: I32, counts: Counts) -> _Head:
        head = self._heads.get(handle)
        if head is None or not _begins(trunk, head.tokens):
            head = _Head(trunk[:0], counts.entries[:0])
        if len(trunk) - len(head.tokens) >= _STEP:
            count_trunk(counts, trunk, head.entries, len(head.tokens))
            head = self._heads[handle] = _Head(trunk.copy(), counts.entries[1 : counts.size[0]].copy())
        return head


@lean_kernel
def _next_long(asks: Records, first: int) -> tuple[int, int, int, int, int]:
    """The next run of positions that share a long trunk: its ends, and the trunk's handle, start and size."""
    while first < len(asks) and asks[first]["trunk_size"] < 2 * _STEP:
        first += 1
    if first == len(asks):
        return first, first, 0, 0, 0
    ask, last = asks[first], first
    start, size = ask["trunk"], ask["trunk_size"]
    while last < len(asks) and (asks[last]["trunk"], asks[last]["trunk_size"]) == (start, size):
        last += 1
    return first, last, ask["handle"], start, size
