"""How long a waiter may be told to expect: her place over the recent starts. No clock, socket or await."""

import numpy as np

from enbanc.decoding.arrays import F64
from enbanc.gateway.queue.line import Line, Turn

_MEMORY_S = 60.0
_LEAST_STARTS, _LEAST_S = 8, 3.0
"""No wait is told from fewer starts, or from those of a shorter time."""
_FEW, _MANY = 4, 16
"""Behind more than a few of her own sessions or of her firm's, their own starts count too. No wait is told
without those if they are many, or a quarter of all that are ahead. Behind more than a few of her
own, it takes at least one of the two."""
_OVERDUE, _STANDING_S = 5, 5.0
"""Nor is one told once the line has stood for this multiple of the time for a place, and for so long."""


class Pace:
    """Of one band's line. A waiter who leaves counts as a start, since those behind her move up."""

    def __init__(self) -> None:
        self._times, self._who = np.zeros(0), np.zeros((2, 0), np.int64)
        """When each left, and its hashed user and firm."""
        self._now = 0.0

    def note(self, now: float, before: Line, line: Line) -> None:
        left = line.follow(before, now)
        recent = (self._times > now - _MEMORY_S) & bool(len(before))
        self._times = np.append(self._times[recent], np.full(left.shape[1], now))
        self._who, self._now = np.hstack((self._who[:, recent], left)), now

    def wait_s(self, place: int, turn: Turn) -> float | None:
        """Others pass a busy user or firm, so she waits at least as long as their own starts suggest."""
        place_s = self._apart_s(self._times)
        if place_s is None or self._now - self._times[-1] > max(_OVERDUE * place_s, _STANDING_S):
            return None
        waits_s = [place * place_s]
        for who, own, ahead in zip(self._who, turn[:2], turn[2:], strict=True):
            if ahead > _FEW and (apart_s := self._apart_s(self._times[who == own])):
                waits_s.append((ahead + 1) * apart_s)
            elif ahead > max(_FEW, min(place / 4, _MANY)):
                return None
        return max(waits_s) if len(waits_s) > 1 or turn.own <= _FEW else None

    def _apart_s(self, times: F64) -> float | None:
        """Those that came first, perhaps many at once, only begin the time."""
        if (starts := np.count_nonzero(times > times[:1].sum())) < _LEAST_STARTS:
            return None
        span_s = float((self._now + times[-1]) / 2 - times[0])
        return span_s / int(starts) if span_s >= _LEAST_S else None
