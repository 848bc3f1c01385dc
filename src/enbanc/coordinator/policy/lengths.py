"""How long sessions have lately run, when something other than `max_tokens` ended them.

For each band of lengths it counts the sessions that stopped in it and those that wrote past it
(Kaplan-Meier). Open sessions count for the bands that they have passed, so the estimate does not favour the
short ones.
"""

import numpy as np

from enbanc.decoding.arrays import F64, I64

_EDGES = 8 * 1.135 ** np.arange(66)
_MIDDLES = _EDGES / 1.135**0.5
_PRIOR = 0.002
"""The chance of stopping in a band that no session has reached yet. Much more would make every
session look short, and so none."""
_MEMORY = 500
"""About how many sessions each band remembers."""


class Lengths:
    def __init__(self) -> None:
        self._stopped, self._passed = np.full(len(_EDGES), _PRIOR), np.full(len(_EDGES), 1 - _PRIOR)

    def wrote_past(self, before: I64, after: I64) -> None:
        """Sessions that were known to want more than `before` tokens now want more than `after`."""
        self._passed += np.searchsorted(np.sort(before), _EDGES) - np.searchsorted(np.sort(after), _EDGES)
        fading = np.minimum(_MEMORY / (self._stopped + self._passed), 1)
        self._stopped *= fading
        self._passed *= fading

    def stopped(self, length: float) -> None:
        self._stopped[np.searchsorted(_EDGES[:-1], length)] += 1

    def forecast(self, written: I64, limits: I64) -> tuple[F64, F64]:
        """A row for each session: the lengths at which it may end, and their chances, which sum to 1."""
        bands = np.searchsorted(_MIDDLES, limits.max())
        lengths = np.minimum(np.append(_MIDDLES[:bands], np.inf), limits[:, None])
        hazard = np.append(self._stopped[:bands] / (self._stopped + self._passed)[:bands], 1)
        hazards = np.where(lengths == limits[:, None], 1, hazard * (lengths > written[:, None]))
        surviving = np.cumprod(1 - hazards, axis=1)
        hazards[:, 1:] *= surviving[:, :-1]
        return lengths, hazards
