"""Coarse lists: the head of a firm's first list, with its codes rounded down to 16 steps an octave.

They prove 19 tokens in 20, in a third of the bytes. For the rest the firms send the fine lists that
these were cut from. See journal/protocol-5.md.
"""

import numpy as np

from enbanc.decoding.arrays import F64, I64, Lists, Records
from enbanc.decoding.codes import entry_mass, entry_token
from enbanc.decoding.noise import boost, mix
from enbanc.jit import inline_kernel, kernel

COARSE, FINE = range(2)
"""The first two levels of list. Follow-ups have the higher ones."""
LONGEST = 32
"""Of a fine list that may be cut."""

DROPPED_BITS = 6
DROPPED = (1 << DROPPED_BITS) - 1
"""The bits of a code that are not sent. They are taken to be 0, so a coarse entry's mass is a lower bound."""
WIDEST = 1.0625
"""The true mass is less than this multiple of that, if the code is at least `LEAST_CODE`."""
LEAST_CODE = 16 << 10
_REACH = 3.5
"""A coarse list has the scores within this factor of the geometric mean of the best two."""


@inline_kernel
def floored(entry: int) -> int:
    return entry & ~DROPPED


@inline_kernel
def least_score(best: float, second: float) -> float:
    """That a coarse list has, where these are the best two."""
    return float(np.sqrt(best * second) / _REACH)


@kernel
def coarsened(ends: I64, entries: I64, cutoffs: F64, asks: Records, levels: I64) -> tuple[Lists, I64]:
    """The lists to send, and their levels. Those that were asked for as coarse are cut, if they can be."""
    sent = Lists(np.zeros(len(ends), np.int64), np.empty(ends[-1], np.int64), cutoffs.copy())
    levels, scores, end = levels.copy(), np.empty(LONGEST), 0
    for index, ask in enumerate(asks):
        listed, best, second = entries[ends[index] : ends[index + 1]], 0.0, 0.0
        key = mix(ask["key"], ask["trunk_size"] + ask["branch_size"])
        for at in range(len(listed) if levels[index] == COARSE else 0):
            scores[at] = entry_mass(listed[at]) * boost(key, entry_token(listed[at]), ask["heat"])
            best, second = max(best, scores[at]), max(second, min(best, scores[at]))
        least = least_score(best, second)
        for at in range(len(listed) if levels[index] == COARSE else 0):
            if scores[at] >= least and listed[at] & 0xFFFF < LEAST_CODE:
                levels[index] = FINE
        for at, entry in enumerate(listed):
            if levels[index] != COARSE or scores[at] >= least:
                sent.entries[end], end = floored(entry) if levels[index] == COARSE else entry, end + 1
            else:
                sent.cutoffs[index] = max(sent.cutoffs[index], scores[at])
        sent.ends[index + 1] = end
    return Lists(sent.ends, sent.entries[:end], sent.cutoffs), levels
