"""What decides whether a server's answer counts: who it is, what it discloses, and which mirror it holds."""

import secrets
from collections.abc import Iterable
from dataclasses import dataclass, field

from enbanc.forest.scores import Columns

Caps = tuple[int, int]
"""The most distinct tokens that a server discloses at one position: to a session, and to an audit."""


def caps_of(max_entries: int, *, audits: bool) -> Caps:
    return max_entries, max_entries if audits else 0


@dataclass(slots=True, eq=False)
class Server:
    firm: int
    server: int
    caps: Caps
    mirror: int = field(default_factory=lambda: secrets.randbits(63))
    answers: int = 0
    """How many answers have come from this mirror."""
    unproven: tuple[int, Columns] | None = None
    """The serial and lists of its last answer, if that awaits the next. They are lost with the mirror."""
    former_mirrors: frozenset[int] = frozenset()
    """Earlier mirrors on the same connection, whose last answers may still be on their way."""

    def afresh(self) -> "Server":
        """The same connection with a new mirror, which starts from a snapshot."""
        return Server(self.firm, self.server, self.caps, former_mirrors=self.former_mirrors | {self.mirror})

    def outranked(self, servers: Iterable["Server"]) -> tuple[bool, bool]:
        """Whether another server of the firm discloses more: to a session, and to an audit.

        If so, this one cannot withhold or end a follow-up for the firm. So when the other one goes, this
        one must get a new mirror, and with it every open question again.
        """
        to_session = to_audit = False
        for twin in servers:
            if twin.firm == self.firm and twin.caps != self.caps:
                to_session |= twin.caps[0] > self.caps[0]
                to_audit |= twin.caps[1] > self.caps[1]
        return to_session, to_audit
