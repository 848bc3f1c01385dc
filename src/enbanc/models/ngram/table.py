"""The rows of an n-gram model, found by hashing their context."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from enbanc.decoding.arrays import Records
from enbanc.jit import kernel, lean_kernel

ORDER = 4
_NARROW_BITS, _WIDE_BITS = 15, 20
"""Small vocabularies are stored narrow, so that more of a table stays in the processor's caches."""
MAX_VOCABULARY = 1 << _WIDE_BITS

SLOT = np.dtype(
    [
        ("context", "<i8"),  # a 1 bit, then the context's tokens, oldest first; 0 in an empty slot
        ("start", "<u4"),  # the row is entries[start:][:size]
        ("size", "<u4"),
        ("backoff", "<f4"),  # the share left to the next shorter context
    ]
)


@kernel
def token_bits(size: int) -> int:
    """The bits that each token takes in a context, for a vocabulary of that size."""
    return _NARROW_BITS if size <= 1 << _NARROW_BITS else _WIDE_BITS


def token_type(size: int) -> np.dtype[Any]:
    """Holds any token of a vocabulary of that size, and any count of distinct tokens."""
    return np.dtype("<u2" if size <= 1 << _NARROW_BITS else "<u4")


def entry_type(size: int) -> np.dtype[np.void]:
    return np.dtype([("token", token_type(size)), ("share", "<f4")])


class Table(NamedTuple):
    """Every context seen in training, with the tokens that followed it."""

    slots: Records
    entries: Records


@kernel
def home_slot(context: int, slots: int) -> int:
    """Where the search for `context` starts, among that many slots."""
    mixed = np.uint64(context) * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(32)
    return int(np.int64(mixed * np.uint64(slots) >> np.uint64(32)))


@lean_kernel
def find(slots: Records, context: int) -> int:
    """The slot that holds `context`, or the empty one where it would go."""
    slot = home_slot(context, len(slots))
    while slots[slot]["context"] != context and slots[slot]["context"] != 0:
        slot = slot + 1 if slot + 1 < len(slots) else 0
    return slot


@kernel
def _place(rows: Records, slots: Records) -> None:
    for row in range(len(rows)):
        slots[find(slots, rows[row]["context"])] = rows[row]


def hashed(levels: Sequence[Table], size: int) -> Table:
    """One table of all the rows of `levels`, for a vocabulary of that size.

    An unseen context leaves everything to a shorter one.
    """
    slots = np.zeros(sum(len(level.slots) for level in levels) * 3 // 2 + 1, SLOT)
    slots["backoff"] = 1
    entries = np.zeros(0, entry_type(size))
    for level in levels:
        rows = level.slots.copy()
        rows["start"] += len(entries)
        _place(rows, slots)
        entries = np.concatenate((entries, level.entries))
    return Table(slots, entries)
