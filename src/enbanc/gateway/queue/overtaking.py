"""How often new sessions pass one that waits, because their users have fewer open than hers."""

import math
from collections import defaultdict

import numpy as np

from enbanc.decoding.arrays import F64
from enbanc.gateway.queue.line import Turn

_MEMORY_S = 20.0
_LEVELS = 64
"""Users with more sessions than this count as equals."""


class Overtaking:
    def __init__(self) -> None:
        self._rates = defaultdict[int | None, tuple[float, F64]](lambda: (-math.inf, np.zeros(_LEVELS + 1)))
        """By user, and under None for all: a time, and the arrivals a second by `Turn.own` at that time."""

    def note(self, turn: Turn, now: float) -> None:
        for user in turn.user, None:
            rates = self._faded(user, now)
            rates[min(turn.own, _LEVELS)] += 1 / _MEMORY_S
            self._rates[user] = now, rates

    def rate(self, turn: Turn, now: float) -> float:
        """Others' sessions a second that would come before this turn."""
        if not turn.own:
            return 0.0
        others = self._faded(None, now) - self._faded(turn.user, now)
        return max(float(others[: min(turn.own, _LEVELS)].sum()), 0)

    def _faded(self, user: int | None, now: float) -> F64:
        then, rates = self._rates[user]
        return rates * (math.exp((then - now) / _MEMORY_S) if then < now else 1)
