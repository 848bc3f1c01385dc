"""Digests of a model's weights, and of states that are parked, cached or on their way to a twin."""

import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from enbanc.decoding.arrays import U8
from enbanc.jit import kernel
from enbanc.models.base import Saved, States

_Digests = NDArray[np.uint64]


class DamagedStates(ValueError):
    """They are not what the model gave. Their text must be read again."""


@kernel
def _weighed(rows: NDArray[np.uint32]) -> _Digests:
    """Each place has its own odd weight, so any change to one word shows, and nearly any to several."""
    digests = np.empty(len(rows), np.uint64)
    for index in range(len(rows)):
        row, total = rows[index], np.uint64(0)
        for at in range(len(row)):
            weight = np.uint32((at + 1) * 0x9E3779B1)
            total += np.uint64(row[at]) * np.uint64(np.uint32(weight ^ weight >> 15 | 1))
        digests[index] = total
    return digests


def bytes_of(states: States) -> U8:
    return np.ascontiguousarray(states).reshape(-1).view(np.uint8)


def _digests(states: States) -> _Digests:
    rows = bytes_of(states).reshape(len(states), states[:1].nbytes)
    words = rows.astype(np.uint32) if rows.shape[1] % 4 or not rows.size else rows.view(np.uint32)
    words.flags.writeable = False  # as a parcel's are, so that one kernel serves both
    return _weighed(words)


def digest_of(states: States) -> int:
    return zlib.crc32(_digests(states).astype("<u8").tobytes())


def digest_of_weights(arrays: Sequence[NDArray[Any]]) -> bytes:
    """Nothing is copied but each array's last odd bytes."""
    digests = []
    for whole in map(bytes_of, arrays):
        edge = len(whole) - len(whole) % 4
        digests += [_digests(part[None]).tobytes() for part in (whole[:edge], whole[edge:]) if len(part)]
    return b"".join(digests)


@dataclass(frozen=True, slots=True)
class Sealed:
    """States with a digest for each token. Those in a back end's own form cannot be read, and have none."""

    _states: Saved
    _digests: _Digests | None

    @classmethod
    def of(cls, states: Saved) -> Self:
        readable = isinstance(states, np.ndarray) and not states.dtype.hasobject
        return cls(states, _digests(states) if readable else None)

    def __len__(self) -> int:
        return len(self._states)

    def __getitem__(self, tokens: slice) -> "Sealed":
        return Sealed(self._states[tokens], None if self._digests is None else self._digests[tokens])

    def copy(self) -> "Sealed":
        return Sealed(self._states.copy(), None if self._digests is None else self._digests.copy())

    def opened(self) -> Saved:
        if self._digests is not None and not np.array_equal(_digests(self._states), self._digests):
            raise DamagedStates("states changed after the model had given them")
        return self._states
