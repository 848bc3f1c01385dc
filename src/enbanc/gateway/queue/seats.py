"""Whether a cell has room for one more session. No clock, socket or await.

time for a token = (idle_s + sessions * session_s) / (1 - the share of the time that goes to reading)
"""

import math
from bisect import insort
from collections import Counter
from dataclasses import dataclass, field

from enbanc.store.tables.queue import Open
from enbanc.wire.costs import Costs

LEAST_SESSIONS = 4
"""So many may always run in a cell."""
FEW_TOKENS = 256
"""A request with no more to read, such as a further question about a contract, needs only a seat."""
READING_S = 4.0
"""A prompt's reading counts as spread over about this long."""
MOST_PARKED = 16
"""Of those that a coordinator keeps waiting, for room or for one user's share. The rest stay in the store."""
_LONG_S, _BACKLOG_S = 0.5, 10.0
"""Servers read a long text in turns with the writing, so only the first of its time counts as reading.
Such texts start while the backlog of them is under the second, and shorter ones pass them meanwhile."""
_OF_IDLE = 2 / 3
"""The share of an idle cluster's speed that is kept where the wanted speed would leave it nearly idle."""
_LEAST_CARRIED = 16
"""The sessions that any coordinator and its links are taken to bear."""


def kept_s(idle_s: float, floor: float, wanted: float) -> float:
    """The time for a token that sessions keep, on a cluster where a lone one's would take `idle_s`."""
    if not (floor and idle_s):
        return math.inf
    return 1 / min(wanted, max(_OF_IDLE / idle_s, floor * (1.1 * floor * idle_s < 1)))


@dataclass
class Cell:
    """What one band of sessions takes of a cell."""

    costs: Costs = field(default_factory=Costs)
    read_s: float = 0.0
    """The reading that has been admitted, fading over `READING_S`."""
    backlog_s: float = 0.0
    """The reading of the long texts that have no token yet."""
    writers: Counter[str | None] = field(default_factory=Counter)
    """By coordinator."""
    cramped: list[int] = field(default_factory=list)
    """The sizes, in order, of the sessions that await a firm's memory. They hold no seat."""

    def charge(self, session: Open, weight: float) -> None:
        self.read_s += weight * min(session.unread * self.costs.read_s, _LONG_S)

    def add(self, session: Open, *, cramped: bool) -> None:
        if cramped:
            insort(self.cramped, session.size)
            return
        self.writers[session.owner] += 1
        if not session.count and (reading_s := session.unread * self.costs.read_s) > _LONG_S:
            self.backlog_s += reading_s

    def seats(self, token_s: float) -> float:
        """How many usual sessions it holds. Their prompts cost about as much as their writing."""
        costs = self.costs
        return (token_s - costs.idle_s) / (2 * costs.session_s) if costs.session_s else math.inf

    def carries(self, owner: str | None, carried: float, token_s: float) -> bool:
        """Whether that coordinator and its links could bear one more."""
        return not carried or self.writers[owner] + 1 <= max(carried * token_s, _LEAST_CARRIED)

    @property
    def largest(self) -> float:
        """The longest text that may join those that await memory."""
        return self.cramped[MOST_PARKED - 1] - 1 if len(self.cramped) >= MOST_PARKED else math.inf

    def most_unread(self, token_s: float) -> float:
        """The most that a new session may have to read, if all are to keep this pace. -1 if it has no seat.

        Those that need only a seat must leave a third of what sessions may take, or no new text would start.
        """
        costs, sessions, reading = self.costs, self.writers.total(), self.read_s / READING_S
        if sessions < LEAST_SESSIONS or token_s == math.inf:
            return math.inf
        spare = 1 - (costs.idle_s + (sessions + 1) * costs.session_s) / token_s
        if spare < reading:
            return FEW_TOKENS if spare >= (1 - costs.idle_s / token_s) / 3 else -1
        return math.inf if self.backlog_s < _BACKLOG_S else _LONG_S / costs.read_s
