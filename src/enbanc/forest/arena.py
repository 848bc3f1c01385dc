"""Runs of numbers in one array, so that kernels can reach all of them."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from enbanc.decoding.arrays import I32, I64, Records
from enbanc.jit import kernel

_SMALLEST = 1 << 16
_RUN = np.dtype([("start", np.int64), ("size", np.int64), ("filled", np.int64)])


@kernel
def _move(old: NDArray[Any], new: NDArray[Any], starts: I64, sizes: I64) -> int:
    end = 0
    for run in range(len(starts)):
        if sizes[run] > 0:
            source, target = old[starts[run] :], new[end:]  # Only plain indices are vectorized.
            for at in range(sizes[run]):
                target[at] = source[at]
            starts[run] = end
            end += sizes[run]
    return end


class Arena:
    """Space is never reused in place, so a reader on another thread may keep an old `data`."""

    def __init__(self, dtype: DTypeLike) -> None:
        self.data: NDArray[Any] = np.empty(0, dtype)
        self._end = 0

    def take(self, size: int, runs: Callable[[], tuple[I64, I64]]) -> int:
        """Where `size` new numbers may go.

        When the array is full, `runs` gives the starts and sizes of what is in use. Those runs move
        to a new array, and their starts are updated in place.
        """
        if self._end + size >= len(self.data):
            starts, sizes = runs()
            sizes = np.maximum(sizes, 0, dtype=np.int64)
            data = np.empty(_SMALLEST + 3 * (int(sizes.sum()) + size), self.data.dtype)
            moved = np.array(starts)
            self._end = _move(self.data, data, moved, sizes)
            starts[:] = moved
            self.data = data
        self._end += size
        return self._end - size


class Runs:
    """An arena with a run for each slot. How far one is `filled` is for its user to keep."""

    def __init__(self) -> None:
        self.rows: Records = np.zeros(0, _RUN)
        self._arena = Arena(np.int32)

    @property
    def data(self) -> I32:
        return self._arena.data

    def renew(self, slot: int, size: int) -> I32:
        """Give a slot a new run in place of its last. Other runs may move."""
        self.rows = grown(self.rows, slot + 1)
        start = self.spare(size)
        self.rows[slot] = start, size, 0
        return self.data[start : start + size]

    def spare(self, size: int) -> int:
        """Where `size` numbers may go until the next call."""
        return self._arena.take(size, lambda: (self.rows["start"], self.rows["size"]))


def grown(array: NDArray[Any], length: int) -> NDArray[Any]:
    """`array`, with zeros added if it has fewer than `length` rows."""
    if length <= len(array):
        return array
    larger = np.zeros((length, *array.shape[1:]), array.dtype)
    larger[: len(array)] = array
    return larger
