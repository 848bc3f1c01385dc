"""How long sessions have lately run, when something other than `max_tokens` ended them.

For each band of lengths it counts the sessions that stopped in it and those that wrote past it
(Kaplan-Meier). Open sessions count for the bands that they have passed, so the estimate does not favour the
short ones.
"""

import numpy as np

from enbanc.decoding.arrays import F64, I64
from enbanc.jit import kernel, lean_kernel

_EDGES = 8 * 1.135 ** np.arange(66)
_MIDDLES = _EDGES / 1.135**0.5
_PRIOR = 0.002
"""The chance of stopping in a band that no session has reached yet. Much more would make every
session look short, and so none."""
_MEMORY = 500
"""About how many sessions each band remembers."""


@lean_kernel
def _count_past(stopped: F64, passed: F64, before: I64, after: I64) -> None:
    for band, edge in enumerate(_EDGES):
        for at in range(len(before)):
            passed[band] += int(before[at] < edge) - int(after[at] < edge)
        fading = min(_MEMORY / (stopped[band] + passed[band]), 1)
        stopped[band], passed[band] = stopped[band] * fading, passed[band] * fading


@kernel
def _forecast(stopped: F64, passed: F64, written: I64, limits: I64) -> tuple[F64, F64]:
    bands, hazards = np.searchsorted(_MIDDLES, limits.max()), stopped / (stopped + passed)
    lengths, chances = np.empty((len(limits), bands + 1)), np.empty((len(limits), bands + 1))
    for row, limit in enumerate(limits):
        surviving = 1.0
        for band in range(bands + 1):
            lengths[row, band] = length = min(_MIDDLES[band], limit) if band < bands else limit
            hazard = 1 if length == limit else hazards[band] * (length > written[row])
            chances[row, band], surviving = hazard * surviving, surviving * (1 - hazard)
    return lengths, chances


class Lengths:
    def __init__(self) -> None:
        self._stopped, self._passed = np.full(len(_EDGES), _PRIOR), np.full(len(_EDGES), 1 - _PRIOR)

    def wrote_past(self, before: I64, after: I64) -> None:
        """Sessions that were known to want more than `before` tokens now want more than `after`."""
        _count_past(self._stopped, self._passed, before, after)

    def stopped(self, length: float) -> None:
        self._stopped[np.searchsorted(_EDGES[:-1], length)] += 1

    def forecast(self, written: I64, limits: I64) -> tuple[F64, F64]:
        """A row for each session: the lengths at which it may end, and their chances, which sum to 1."""
        return _forecast(self._stopped, self._passed, np.ascontiguousarray(written), limits)
