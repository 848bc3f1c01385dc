"""The speed that admission aims for: the wanted one, unless no number of sessions would reach it.

A far firm, a slow disk or a large model can hold even one session below the floor, and keeping the others out
would then only waste the cluster. What shedding sessions has gained says how quick an idle cluster would be.
"""

import math

_OF_IDLE = 2 / 3
"""The aim is never more than this share of an idle cluster's speed."""
_DOUBLING_S = 120.0
"""What is known of that speed doubles in this time, so that it is measured again."""
_CLEARLY_BELOW = 0.9
_FEWEST_S = 4.0


class Aim:
    def __init__(self, wanted: float) -> None:
        self.wanted = wanted
        self._idle_speed, self._fewest_s = math.inf, 0.0
        self._worst: tuple[float, float] | None = None
        """The sessions and their speed, from which the gain of shedding is measured."""

    @property
    def speed(self) -> float:
        return min(self.wanted, _OF_IDLE * self._idle_speed)

    def note(self, sessions: float, speed: float, output: float, passed_s: float, *, fewest: bool) -> None:
        """`output` is as in `Forecast`, and `fewest` says that no more sessions can be shed."""
        self._fewest_s = (self._fewest_s + passed_s) * fewest
        self._idle_speed *= 2 ** (passed_s / _DOUBLING_S)
        then, speed_then = self._worst or (0.0, math.inf)
        if self._fewest_s >= _FEWEST_S:
            self._idle_speed = output / sessions
        elif speed >= _CLEARLY_BELOW * self.wanted:
            self._worst = None
        elif sessions > then or speed < _CLEARLY_BELOW * speed_then:
            self._worst = sessions, speed
        elif sessions <= then / 2:  # A token's time is taken to grow in a straight line with the sessions.
            idle_s = (then / speed - sessions / speed_then) / (then - sessions)
            self._idle_speed, self._worst = 1 / idle_s if idle_s > 0 else math.inf, None
        self._idle_speed = max(self._idle_speed, speed)
