"""The rows of an n-gram model, found by hashing their context."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import Records
from enbanc.jit import kernel, lean_kernel

ORDER = 4
TOKEN_BITS = 15
MAX_VOCABULARY = 1 << TOKEN_BITS

SLOT = np.dtype(
    [
        ("context", "<i8"),  # a 1 bit, then the context's tokens, oldest first; 0 in an empty slot
        ("start", "<u4"),  # the row is entries[start:][:size]
        ("size", "<u4"),
        ("backoff", "<f4"),  # the share left to the next shorter context
    ]
)
ENTRY = np.dtype([("token", "<u2"), ("share", "<f4")])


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


def hashed(levels: Sequence[Table]) -> Table:
    """One table of all the rows of `levels`. An unseen context leaves everything to a shorter one."""
    slots = np.zeros(sum(len(level.slots) for level in levels) * 3 // 2 + 1, SLOT)
    slots["backoff"] = 1
    entries = np.zeros(0, ENTRY)
    for level in levels:
        rows = level.slots.copy()
        rows["start"] += len(entries)
        _place(rows, slots)
        entries = np.concatenate((entries, level.entries))
    return Table(slots, entries)
