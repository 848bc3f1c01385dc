"""Whether the link to a twin keeps up with the states that are sent on it. It has no clock."""

from collections import deque

_LATE_S = 0.2
"""A parcel is late once it has been on its way for this long. On a full link the window keeps it at more."""
_RECENT_S, _SLOW_S = 4.0, 2.0
"""The link is slow if, within the first time, some parcel was late for the second."""


class Transit:
    def __init__(self) -> None:
        self._late: deque[tuple[float, float]] = deque(maxlen=64)
        """The latest periods for which some parcel was late. They do not overlap."""

    def note(self, arrived_at: float, took_s: float) -> None:
        if took_s > _LATE_S:
            since = arrived_at - took_s + _LATE_S
            while self._late and self._late[-1][1] >= since:
                since = min(since, self._late.pop()[0])
            self._late.append((since, arrived_at))

    def is_slow(self, now: float) -> bool:
        return sum(max(until - max(since, now - _RECENT_S), 0) for since, until in self._late) >= _SLOW_S
