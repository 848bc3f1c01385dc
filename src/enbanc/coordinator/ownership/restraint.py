"""Ends a circle of takeovers. No clock, socket or await.

Taking sessions over is work, which can make the heir seem slow or cut off, so that it passes them on. One
that did so and soon gets sessions back keeps them through its trouble, four times as long with each turn.
Real faults seldom fall in that pattern, so they move sessions as quickly as ever.
"""

import math

FIRST_ROUNDS = 32
_SOON_ROUNDS = 32
"""Trouble that begins so soon after a takeover, or after the wait that follows it, may be its effect."""
_CALM_ROUNDS = 120
_GROWTH = 4


class Restraint:
    def __init__(self) -> None:
        self._wait = 0
        self._since_taken = self._since_passed_on = math.inf
        self._complaining = False

    @property
    def holds(self) -> bool:
        """Whether we must keep our sessions for now."""
        return self._since_taken < self._wait

    def count_round(self, *, complaining: bool) -> None:
        self._since_taken += 1
        self._since_passed_on += 1
        if complaining and not self._complaining and self._since_taken <= self._wait + _SOON_ROUNDS:
            self._since_passed_on = 0
        self._complaining = complaining

    def took_over(self) -> None:
        if self._since_passed_on <= _GROWTH * self._wait + _CALM_ROUNDS:
            self._wait = max(_GROWTH * self._wait, FIRST_ROUNDS)
        elif self._since_taken > self._wait + _SOON_ROUNDS:
            self._wait = 0
        self._since_taken, self._since_passed_on = 0, math.inf
