"""Keeps several coordinators in step, by holding a pass until each has sent its batch.

A coordinator sends its next batch when the answers to its last come. So those that share one pass
arrive together for the next, and the wait is short once they are in step.
"""

import math

LINGER_S = 0.04
"""The longest wait, or half the last pass if that is longer."""
_PATIENT_PASSES = 2
"""A coordinator that has missed this many passes is no longer waited for."""


class Gathering:
    def __init__(self) -> None:
        self._sent: set[int] = set()
        self._expected: dict[int, int] = {}
        """For each feed that asks to be waited for, how many more passes it may miss."""
        self._since = math.inf

    def note(self, feed: int, *, wait_for_it: bool) -> None:
        """A feed has sent work."""
        self._sent.add(feed)
        self._expected[feed] = _PATIENT_PASSES * wait_for_it

    def linger(self, now: float, last_pass_s: float) -> float:
        """How much longer the next pass should wait."""
        awaited = {feed for feed, passes in self._expected.items() if passes}
        if not self._sent & awaited or awaited <= self._sent:
            return 0.0
        self._since = min(self._since, now)
        return max(self._since + max(LINGER_S, last_pass_s / 2) - now, 0.0)

    def begin(self) -> None:
        """The next pass is being fixed."""
        if self._sent:
            missed = {feed: passes - (feed not in self._sent) for feed, passes in self._expected.items()}
            self._expected = {feed: passes for feed, passes in missed.items() if passes > 0}
        self._sent, self._since = set(), math.inf
