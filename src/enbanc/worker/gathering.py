"""Decides which coordinators share a pass, and holds it until each of them has sent its batch.

A coordinator sends its next batch when the answers to its last come. So those that share one pass
arrive together for the next, and the wait is short. They form one group unless most ask for two that
take turns. Every worker makes the same two, from the coordinators' names.
"""

from dataclasses import dataclass

from enbanc.wire.work import Work

LINGER_S = 0.09
"""The longest wait, or a whole pass if that is longer. It outlasts a round trip, so that a coordinator
that has fallen out of step is held until the others come round again."""
_PATIENCE = 2
"""A coordinator that has missed this many of its group's passes is no longer waited for."""


@dataclass(slots=True)
class _Member:
    origin: int
    turns: bool
    patience: int = _PATIENCE


class Gathering:
    def __init__(self) -> None:
        self._members: dict[int, _Member] = {}
        self._sent: dict[int, None] = {}
        """The members whose work waits for a pass, earliest first."""
        self._since: float | None = None

    def note(self, feed: int, work: Work) -> None:
        """A feed has sent work, and has sessions that will need more."""
        self._members[feed] = _Member(work.origin, work.turns)
        self._since = self._since if self._sent else None
        self._sent[feed] = None

    def leave(self, feed: int) -> None:
        self._members.pop(feed, None)
        self._sent.pop(feed, None)

    @property
    def turns(self) -> bool:
        return 2 * sum(member.turns for member in self._members.values()) > len(self._members)

    def linger(self, now: float, pass_s: float, *, standby: bool = False) -> float:
        """How much longer the next pass should wait. Work on `standby` is worth no pass of its own."""
        if (self._next_group() or (self._members.keys() if standby else set())) <= self._sent.keys():
            return 0.0
        self._since = now if self._since is None else self._since
        return max(self._since + max(LINGER_S, pass_s) - now, 0.0)

    def begin(self) -> set[int]:
        """Start the next group's pass. Returns the feeds whose turn it is not."""
        group, self._since = self._next_group(), None
        others = self._members.keys() - group if group else set()
        for feed in group:
            self._members[feed].patience -= feed not in self._sent
            self._sent.pop(feed, None)
            if not self._members[feed].patience:
                self.leave(feed)
        return others

    def _next_group(self) -> set[int]:
        """The group of the feed that has waited longest."""
        if not self._sent:
            return set()
        feeds = sorted(self._members, key=lambda feed: self._members[feed].origin)
        if not self.turns:
            return set(feeds)
        return set(feeds[feeds.index(next(iter(self._sent))) % 2 :: 2])
