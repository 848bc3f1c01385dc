"""Draws a pass's lists from its rows on several threads.

Each thread makes one call to a kernel. With a call for each row, they queue for the interpreter lock.
"""

from collections.abc import Sequence
from concurrent.futures import Executor

import numpy as np

from enbanc.decoding.arrays import F32, I32, I64, Batch, Lists
from enbanc.decoding.select import Scratch, new_lists, new_scratch, select_position
from enbanc.jit import lean_kernel
from enbanc.models.hf.native import copy

_ROWS_WORTH_A_THREAD = 4


@lean_kernel
def _draw(addresses: I64, batch: Batch, banned: I32, row: F32, scratch: Scratch, lists: Lists) -> None:
    for index in range(len(batch.asks)):
        copy(addresses[index], row.ctypes.data, len(row))  # two positions may share a row
        select_position(row, batch, banned, scratch, lists, index)


class Lister:
    def __init__(self, size: int, threads: int, helpers: Executor) -> None:
        self._size, self._helpers = size, helpers
        self._spaces = [(np.empty(size, np.float32), new_scratch(size)) for _ in range(threads)]

    def draw(self, rows: Sequence[F32], batch: Batch, banned: I32) -> list[Lists]:
        """The lists in order, in a part for each thread."""
        addresses = np.array([row.ctypes.data for row in rows], np.int64)
        step = max(-(-len(rows) // len(self._spaces)), _ROWS_WORTH_A_THREAD)
        shares = [slice(start, start + step) for start in range(0, len(rows), step)]
        parts = [new_lists(batch.asks[share], self._size) for share in shares]
        own, *others = [
            (addresses[share], Batch(batch.tokens, batch.asks[share]), banned, *space, lists)
            for share, space, lists in zip(shares, self._spaces, parts, strict=False)
        ]
        running = [self._helpers.submit(_draw, *call) for call in others]
        _draw(*own)
        for helper in running:
            helper.result()
        return parts
