"""The columns that carry a whole pass, so that no token is ever a Python object."""

import array
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Flags = NDArray[np.bool_]
U8 = NDArray[np.uint8]
U16 = NDArray[np.uint16]
I32 = NDArray[np.int32]
I64 = NDArray[np.int64]
F32 = NDArray[np.float32]
F64 = NDArray[np.float64]
Records = NDArray[np.void]

_CACHE_LINE = 64

ASK = np.dtype(
    [
        ("handle", np.int64),  # names the session's cache, and nothing else
        ("trunk", np.int64),  # the prefix is tokens[trunk:][:trunk_size] + tokens[branch:][:branch_size]
        ("trunk_size", np.int64),
        ("branch", np.int64),
        ("branch_size", np.int64),
        ("k", np.int64),  # the most entries to list
        ("top_p", np.int64),  # in units of 1/65536
        ("key", np.int64),  # the session's noise key
        ("heat", np.int64),  # the temperature to rank under, in units of 1/65536; 0 ranks by probability
        ("reach", np.int64),  # list only scores within this factor of the best two's geometric mean, unless 0
        ("frequency", np.int64),  # the penalties to rank under, in units of 1/65536
        ("presence", np.int64),
        ("prompt", np.int64),  # how many of the trunk's first tokens they do not count
        ("allowed", np.int64),  # for `Model.select_allowed`; 0 if the position has no constraint
    ]
)


class Batch(NamedTuple):
    """The positions of one pass. Those of one session are adjacent, parents first, and share a trunk."""

    tokens: I32
    asks: Records

    def prefix(self, position: int) -> I32:
        ask = self.asks[position]
        trunk = self.tokens[ask["trunk"] :][: ask["trunk_size"]]
        return np.concatenate((trunk, self.tokens[ask["branch"] :][: ask["branch_size"]]))


class Lists(NamedTuple):
    """One list for each position. List `i` is `entries[ends[i]:ends[i + 1]]`, in order of token."""

    ends: I64
    entries: I64
    """Each is `token << 16 | code`."""
    cutoffs: F64
    """For each list, a bound on the score of every token left out. Without a reach, their best score."""


def joined(parts: Sequence[Lists]) -> Lists:
    """The lists of all the parts, in order. A part may be a slice of larger arrays."""
    return Lists(
        np.concatenate([[0], *(np.diff(part.ends) for part in parts)]).cumsum(),
        np.concatenate(
            [np.zeros(0, np.int64), *(part.entries[part.ends[0] : part.ends[-1]] for part in parts)]
        ),
        np.concatenate([np.zeros(0), *(part.cutoffs for part in parts)]),
    )


def aligned(size: int) -> I32:
    """Vector stores cost double when they straddle cache lines."""
    memory = np.empty(size + _CACHE_LINE, np.int32)
    return memory[-memory.ctypes.data % _CACHE_LINE // memory.itemsize :][:size]


def token_array(tokens: Sequence[int]) -> I64:
    """Three times as quick as `np.array`. Raises OverflowError for a negative number."""
    return np.frombuffer(array.array("Q", tokens), np.int64)
