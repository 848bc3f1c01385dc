"""Gives a firm that is lastingly slower than most a price of its own.

Every commit needs every firm, so the slowest one's time is the scarcest. It is sent only drafts that are
nearly sure, while the others spend their spare time on finding those. The longer its work takes, the surer a
draft must be, whether its model or its link is the cause. Distance and the fixed time of a pass do not
count, since sending less would not shorten them.

A firm's servers are judged together. A long prompt delays one group at every firm, and makes none slower.
"""

import statistics
from collections.abc import Collection

import numpy as np

from enbanc.coordinator.placement.source import Source
from enbanc.decoding.arrays import F64, I64
from enbanc.jit import kernel
from enbanc.tuning import Tuning

_MOST_RISE = 3
"""A backlog counts as at most this multiple of the excess so far, so a brief one leaves no lasting price."""


@kernel
def _first_parts(firms: I64, loads_s: F64, parts: F64, count: int) -> F64:
    """The parts of each firm's quickest servers, up to all the sessions. Only a first answer is awaited."""
    left = np.ones(count)
    for at in np.argsort(loads_s):
        parts[at] = min(parts[at], left[firms[at]])
        left[firms[at]] -= parts[at]
    return parts


class Slowness:
    def __init__(self, firms: int, tuning: Tuning) -> None:
        self._tuning = tuning
        self.prices = np.zeros(firms)
        """The least worth of a draft that each firm is sent. 0 unless it is lastingly slower than most."""
        self._excess_s = np.zeros(firms)
        """How much longer than is allowed its work has lately taken."""
        self._behind_s = np.zeros(firms)
        """For how long that has been so, with no break."""

    def review(self, sources: Collection[Source], usual: float, passed_s: float) -> None:
        """`usual` is the price by which the trees grow. A firm whose own is lower is sent all of them."""
        tuning, firms = self._tuning, [source.firm for source in sources]
        if not firms:
            return
        columns = np.array([(source.lag.usual_s, source.quickest_s or 0, source.part) for source in sources])
        lags_s, quickest_s, parts = columns.T
        own_s = np.maximum(lags_s - quickest_s, 0)
        parts = _first_parts(np.array(firms), own_s, parts.copy(), len(self.prices))
        whole = np.bincount(firms, parts, len(self.prices)).clip(1e-9)
        loads_s = np.bincount(firms, parts * own_s, len(whole)) / whole
        allowed_s = statistics.median_low(loads_s[firms]) + tuning.slack * statistics.median_low(lags_s)
        excess_s = np.maximum(loads_s - allowed_s, 0)
        self._behind_s = (self._behind_s + passed_s) * (excess_s > 0)
        excess_s = np.minimum(excess_s, tuning.excess_s + _MOST_RISE * self._excess_s)
        changes_s = excess_s * ((self._behind_s > tuning.lasting_s) | (self.prices > 0)) - self._excess_s
        memories_s = np.where(changes_s > 0, tuning.slowing_s, tuning.recovering_s)
        self._excess_s -= changes_s * np.expm1(-passed_s / memories_s)
        prices = self._excess_s / (self._excess_s + tuning.excess_s)
        self.prices = prices * (prices > usual)
        for source, price in zip(sources, self.prices[firms].tolist(), strict=True):
            source.price = price
