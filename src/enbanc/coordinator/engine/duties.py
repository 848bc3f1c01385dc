"""Deals the sessions among each firm's servers.

Every server mirrors every tree and keeps its cache warm, so a duty can change with any batch. The
servers that keep up share the sessions. One that is late or still reading is left out of the deal and
asked for everything, so no session ever depends on it alone.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable

import numpy as np

from enbanc.coordinator.engine.sources import Source
from enbanc.wire.work import Duty

FEWEST_SESSIONS = 16
"""With fewer, sharing would save less time than it takes to notice a stall."""
LATE = 1.5
"""A server is late when a batch has waited for it this many rounds."""


def deal(sources: Collection[Source], sessions: int, now: float) -> bool:
    """Set each server's duty. Returns whether any has changed."""
    firms, changed = defaultdict(list), False
    for source in sorted(sources, key=lambda source: source.server):
        firms[source.firm].append(source)
    for servers in firms.values():
        # Where servers disclose different amounts, only the most generous can settle a close token.
        alike = all(server.caps == servers[0].caps for server in servers[1:])
        sharing = [s for s in servers if alike and sessions >= FEWEST_SESSIONS and s.warm and now < s.late_at]
        for server in servers:
            share, shares = (sharing.index(server), len(sharing)) if server in sharing else (0, 1)
            duty = Duty(share, shares, twinned=len(servers) > 1)
            server.duty, changed = duty, changed or duty != server.duty
    return changed


def charge(sources: Iterable[Source], serial: int, drafts: bool, period: float, now: float) -> None:
    """Note who owes an answer to that work: all if it has drafts, and any server that shares."""
    for source in sources:
        if (drafts or source.duty.shares > 1) and now < source.late_at:
            source.owed.append((serial, now + LATE * max(period, source.quickest_s or 0)))


def review_at(sources: Iterable[Source]) -> float:
    """When to deal again, unless a server that shares the sessions answers first."""
    return min((source.late_at for source in sources if source.duty.shares > 1), default=np.inf)
