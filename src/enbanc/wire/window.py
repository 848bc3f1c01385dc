"""How much bulk may be on its way, so that it fills a link and yet little queues behind it. It has no clock.

The sender marks what it has spent, and the peer acknowledges each mark in order. The window moves to the size
at which a mark takes `target_s` longer than the quickest has. That is LEDBAT's rule (RFC 6817), and it holds
however many connections share the link, since all of them see the one queue.
"""

import math
from collections import deque


class Window:
    def __init__(self, least: int, first: int, most: int, target_s: float) -> None:
        self.size: float = first
        self._least, self._most, self._target_s = least, most, target_s
        self._unacknowledged = self._unmarked = 0
        self._marks: deque[tuple[float, int, bool]] = deque()
        """When each was made, what it covers, and whether the window was then in full use."""
        self._quickest_s = math.inf

    @property
    def room(self) -> int:
        return max(int(self.size) - self._unacknowledged, 0)

    @property
    def wants_mark(self) -> bool:
        """A light use of the link costs few marks.

        What has no mark is never acknowledged, so it must leave room however far the window shrinks.
        """
        return self._unmarked >= min(self.size / 4, self._least)

    def spend(self, amount: int) -> None:
        self._unacknowledged += amount
        self._unmarked += amount

    def mark(self, now: float, amount: int | None = None) -> None:
        """It covers `amount`, or else all that has been spent since the last."""
        amount = self._unmarked if amount is None else amount
        self._marks.append((now, amount, self._unacknowledged >= self.size / 2))
        self._unmarked -= amount

    def acknowledge(self, now: float) -> float:
        """Returns how long the mark took."""
        if not self._marks:
            return 0.0
        marked_at, amount, in_full_use = self._marks.popleft()
        took_s = max(now - marked_at, 1e-6)
        self._unacknowledged, self._quickest_s = self._unacknowledged - amount, min(self._quickest_s, took_s)
        if in_full_use:
            growth = min(max((self._quickest_s + self._target_s) / took_s - 1, -0.5), 1)
            self.size = min(max(self.size + growth * amount, self._least), self._most)
        return took_s
