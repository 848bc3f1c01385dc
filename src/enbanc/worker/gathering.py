"""Holds a pass until every coordinator has sent its batch.

A coordinator sends its next batch when the answers to its last come. So those that share one pass
arrive together for the next, and the wait is short. It pays only while passes are small. Large ones
start at once, so the coordinators take turns, and one's answers travel during the other's pass.
"""

from dataclasses import dataclass

from enbanc.worker.meter import Meter

LINGER_S = 0.09
"""The longest wait, or a whole pass if that is longer. It outlasts a round trip, so that a coordinator
that has fallen out of step is held until the others come round again."""
ENOUGH = 1.6
"""A pass does not wait once its nodes would take this multiple of its fixed time, or of 20 ms."""
_PATIENCE = 2
"""A coordinator that has missed this many passes is no longer waited for."""


@dataclass(slots=True)
class _Member:
    pacing: bool
    sent: bool = True
    patience: int = _PATIENCE


class Gathering:
    def __init__(self) -> None:
        self._members: dict[int, _Member] = {}
        self._since: float | None = None
        self._nodes = 0

    def note(self, feed: int, nodes: int, *, pacing: bool) -> None:
        """A feed has sent that many nodes, and has sessions that will need more."""
        self._nodes += nodes
        self._members[feed] = _Member(pacing)

    def leave(self, feed: int) -> None:
        self._members.pop(feed, None)

    def linger(self, now: float, meter: Meter) -> float:
        """How much longer the next pass should wait."""
        enough = self._nodes * meter.token_s >= ENOUGH * max(meter.fixed_s, 0.02)
        if enough or len({member.sent for member in self._members.values()}) < 2:
            return 0.0
        self._since = now if self._since is None else self._since
        return max(self._since + max(LINGER_S, meter.usual_s) - now, 0.0)

    def begin(self) -> bool:
        """Start a pass. Returns whether the coordinators' next round waits for it."""
        self._since, self._nodes, members = None, 0, self._members
        if not any(member.sent for member in members.values()):
            return False
        awaited = any(member.pacing and member.sent for member in members.values())
        for feed, member in list(members.items()):
            member.patience, member.sent = member.patience - (not member.sent), False
            if not member.patience:
                del members[feed]
        return awaited
