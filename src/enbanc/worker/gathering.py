"""Holds a pass briefly, so that the batches of all coordinators share it.

A coordinator sends a batch when the answers to an earlier one come. So those that shared one pass arrive
together for a later one, and the wait is short. One that misses a pass is in the next.
"""

_WORTH_WAITING = 0.25
"""The wait is whole while this share of the sessions is missing, and shorter for fewer. A coordinator that
has one session here is not in step with the others, and would otherwise hold up every pass."""
_SMOOTHING, _LONGEST_LULL_S = 0.25, 0.2


class Gathering:
    def __init__(self) -> None:
        self._sessions: dict[int, int] = {}
        """For each feed, how many sessions this server scores."""
        self._arrived: set[int] = set()
        """Those whose batch waits for a pass."""
        self._since: float | None = None
        self._idle_since: float | None = None
        """When it last had nothing to do but a probe, if no batch has come since."""
        self._has_begun = False
        """Whether a pass has, since then."""
        self._lull_s = 0.0
        """How long a batch has lately taken to come after that."""

    def note(self, feed: int, sessions: int, now: float = 0.0, *, awaited: bool) -> None:
        """A feed that has sessions has sent work."""
        self._sessions[feed] = sessions
        if awaited:
            self._arrived.add(feed)
        if awaited and self._idle_since is not None:
            self._lull_s += _SMOOTHING * (min(now - self._idle_since, _LONGEST_LULL_S) - self._lull_s)
            self._idle_since = None

    def leave(self, feed: int) -> None:
        self._sessions.pop(feed, None)
        self._arrived.discard(feed)

    def linger(self, now: float, longest_s: float) -> float:
        """How much longer the next pass should wait."""
        missing = sum(count for feed, count in self._sessions.items() if feed not in self._arrived)
        if not (self._arrived and missing):
            return 0.0
        longest_s *= min(missing / sum(self._sessions.values()) / _WORTH_WAITING, 1)
        self._since = now if self._since is None else self._since
        return max(self._since + longest_s - now, 0.0)

    def lull(self, now: float, longest_s: float) -> float:
        """How much longer a probe should wait for a batch to go in. By itself it would hold up that batch."""
        if self._arrived:
            return 0.0
        if self._idle_since is None or self._has_begun:
            self._idle_since, self._has_begun = now, False
        return max(self._idle_since + longest_s - now, 0.0) if self._lull_s < longest_s else 0.0

    def begin(self) -> None:
        self._arrived.clear()
        self._since, self._has_begun = None, True
