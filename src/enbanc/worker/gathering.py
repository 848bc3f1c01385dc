"""Holds a pass briefly, so that the batches of all coordinators share it.

A coordinator sends a batch when the answers to an earlier one come. So those that shared one pass arrive
together for a later one, and the wait is short. One that misses a pass is in the next.
"""


class Gathering:
    def __init__(self) -> None:
        self._busy: set[int] = set()
        """The feeds that have sessions."""
        self._arrived: set[int] = set()
        """Those whose batch waits for a pass."""
        self._since: float | None = None

    def note(self, feed: int, *, awaited: bool) -> None:
        """A feed that has sessions has sent work."""
        self._busy.add(feed)
        if awaited:
            self._arrived.add(feed)

    def leave(self, feed: int) -> None:
        self._busy.discard(feed)
        self._arrived.discard(feed)

    def linger(self, now: float, longest_s: float) -> float:
        """How much longer the next pass should wait."""
        if not self._arrived or self._arrived == self._busy:
            return 0.0
        self._since = now if self._since is None else self._since
        return max(self._since + longest_s - now, 0.0)

    def begin(self) -> None:
        self._arrived.clear()
        self._since = None
