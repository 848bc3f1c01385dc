"""The sessions at one moment, as the status and the metrics both show them."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from enbanc.gateway.queue.gate import Gate
from enbanc.wire.feed import Status


class Gauges(NamedTuple):
    """Fields of a `Point`."""

    sessions: int = 0
    paused: int = 0
    queued: int = 0
    queued_tokens: int = 0
    held_back: int = 0
    wait_s: float = 0.0

    @classmethod
    def of(cls, statuses: Sequence[Status], gate: Gate) -> "Gauges":
        unread = [each for status in statuses for each in status.queue.values()]
        waiting_tokens = sum(each.unread for each in gate.waiters.sessions.values())
        return cls(
            sessions=sum(status.sessions for status in statuses) if statuses else gate.running,
            paused=paused(statuses),
            queued=len(unread) + gate.waiting,
            queued_tokens=sum(each.tokens for each in unread) + waiting_tokens,
            held_back=sum(each.held_back for each in unread) + gate.bulk.waiting,
            wait_s=gate.wait_s,
        )


def paused(statuses: Iterable[Status]) -> int:
    """The sessions of rosters that lack a firm, and those paused for a reason of their own."""
    total = 0
    for status in statuses:
        lacking = sum(count for roster, count in status.rosters.items() if status.silent.get(roster))
        total += min(status.sessions, lacking + len(status.paused))
    return total
