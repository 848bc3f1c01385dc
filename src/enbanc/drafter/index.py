"""Finds a prefix's row in a table of fixed size, by its digest. A new row displaces one long unused."""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I64
from enbanc.forest.trees import NONE
from enbanc.jit import inline_kernel, prefetch

_WAYS = 8
"""The rows that one digest may have. Their digests fill a cache line."""


class Index(NamedTuple):
    digests: I64
    used: I64
    """When each row was last wanted, on any rising count; 0 if it is free."""
    handles: I64

    @staticmethod
    def empty(rows: int) -> "Index":
        """`rows` is a power of two."""
        return Index(*(np.zeros(rows, np.int64) for _ in Index._fields))

    def free(self, handle: int) -> I64:
        """Free a session's rows, and return them."""
        rows = np.flatnonzero(self.handles == handle)
        self.digests[rows] = self.used[rows] = self.handles[rows] = 0
        return rows


@inline_kernel
def find(index: Index, digest: int) -> int:
    first = digest & (len(index.digests) - _WAYS)
    for row in range(first, first + _WAYS):
        if index.digests[row] == digest:
            return row
    return NONE


@inline_kernel
def expect(index: Index, digest: int) -> None:
    """Start loading what `find` will read."""
    prefetch(index.digests, digest & (len(index.digests) - _WAYS))
    prefetch(index.digests, digest & (len(index.digests) - _WAYS) | _WAYS - 1)


@inline_kernel
def claim(index: Index, digest: int, handle: int, now: int) -> tuple[int, bool]:
    """The digest's row, and whether it was another's until now."""
    row = find(index, digest)
    new = row == NONE
    if new:
        row = first = digest & (len(index.digests) - _WAYS)
        for other in range(first + 1, first + _WAYS):
            row = other if index.used[other] < index.used[row] else row
    index.digests[row], index.used[row], index.handles[row] = digest, now, handle
    return row, new
