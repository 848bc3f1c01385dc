"""Chooses a new session's homes.

A session takes one *position* from 0 to 1, which each firm maps to a server by its shares. So where firms are
alike, sessions fall into groups that share all their homes. A long prompt or a stall then holds up only its
own group, and one batch is encoded once for all the firms.
"""

import numpy as np

from enbanc.decoding.arrays import F64, I64
from enbanc.forest.trees import NONE
from enbanc.jit import kernel, lean_kernel

_POSITIONS = 60
_UNBEARABLE = 2.0
"""A session leaves its group at a firm where that server has this multiple of the least burden."""


@lean_kernel
def _column_at(shares: F64, position: float) -> int:
    left, column = position * shares.sum(), NONE
    for at, share in enumerate(shares):
        if share and (column == NONE or left >= 0):
            column, left = at, left - share
    return column


@kernel
def choose(shares: F64, burdens: F64, position: float, loyalty: float) -> I64:
    """At each firm, a column that has a share, or NONE.

    The session gets `position` unless its servers have `loyalty` more burden, as a share, than the best.
    """
    firms, lightest = len(shares), np.full(len(shares), NONE)
    for firm, column in np.ndindex(shares.shape):
        is_lighter = lightest[firm] == NONE or burdens[firm, column] < burdens[firm, lightest[firm]]
        lightest[firm] = column if shares[firm, column] and is_lighter else lightest[firm]
    best, homes, least = lightest.copy(), lightest.copy(), np.inf
    for turn in range(_POSITIONS + 1):
        total = 0.0 if turn else -firms * (loyalty + 1e-9)
        for firm in range(firms):
            if lightest[firm] != NONE:
                column = _column_at(shares[firm], (turn - 0.5) / _POSITIONS if turn else position)
                ratio = burdens[firm, column] / burdens[firm, lightest[firm]]
                homes[firm] = column if ratio < _UNBEARABLE else lightest[firm]
                total += min(ratio, _UNBEARABLE)
        if total < least:
            best[:], least = homes, total
    return best
