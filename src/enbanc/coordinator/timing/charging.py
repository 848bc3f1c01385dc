"""The rule that says whose time a session's wait is."""

import numpy as np

from enbanc.decoding.arrays import F64, I64, Flags
from enbanc.domain.timing import Cause
from enbanc.forest.trees import NONE
from enbanc.jit import lean_kernel

CAUSES = len(Cause)
"""The firms' columns follow theirs."""
PHASES = ("until_half_ms", "until_most_ms", "until_all_ms")
"""Counters of sessions' waits for a token: until half of the firms have answered, then 90%, then all."""
_READING, _COORDINATOR = int(Cause.READING), int(Cause.COORDINATOR)


@lean_kernel
def charge(
    spent: F64,
    counted_at: F64,
    surveyed: I64,
    owed: Flags,
    mute: Flags,
    now: float,
    late_s: float,
    sums: F64,
    phases: F64,
) -> None:
    """`owed` has a row for each surveyed session that has a slot.

    A session waits for the firms that owe its next token: for those of them that are `mute`, if any, or else
    for them all once half have answered. Before that it is in an ordinary round. A firm that is heard is
    never blamed for reading a prompt.
    """
    seated = 0
    for at in range(len(surveyed)):
        row, column, firms = surveyed[at, 0], surveyed[at, 1], len(mute) * (surveyed[at, 2] != NONE)
        own_s = min(now - counted_at[row], late_s)
        rest_s, counted_at[row], owing, unheard = now - counted_at[row] - own_s, now, 0, 0
        for firm in range(firms):
            owing, unheard = owing + owed[seated, firm], unheard + (owed[seated, firm] and mute[firm])
        awaited = unheard if unheard else owing * (2 * owing <= firms and column != _READING)
        if owing and column != _READING:
            phases[(2 * owing <= firms) + (10 * owing <= firms)] += rest_s
        for firm in range(firms if awaited else 0):
            if owed[seated, firm] and (mute[firm] or not unheard):
                spent[row, CAUSES + firm] += rest_s / awaited
                sums[CAUSES + firm] += rest_s / awaited
        for cause, seconds in ((_COORDINATOR, own_s), (column, 0.0 if awaited else rest_s)):
            spent[row, cause] += seconds
            sums[cause] += seconds
        seated += firms > 0


def warm() -> None:
    owed, mute = np.zeros((0, 0), np.bool_), np.zeros(0, np.bool_)
    charge(
        np.zeros((0, 0)),
        np.zeros(0),
        np.zeros((0, 3), np.int64),
        owed,
        mute,
        0.0,
        0.0,
        np.zeros(0),
        np.zeros(0),
    )
