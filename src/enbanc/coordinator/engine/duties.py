"""Deals the sessions among each firm's servers.

Every server mirrors every tree and keeps its cache warm, so a duty can change with any batch. The
servers that keep up share the sessions. One that is late or still reading is left out of the deal and
asked for everything, so no session ever depends on it alone.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable

import numpy as np

from enbanc.coordinator.engine.answers import Source
from enbanc.wire.work import Duty

FEWEST_SESSIONS = 16
"""With fewer, sharing would save less time than it takes to notice a stall."""
LATE = 1.5
"""A server is late when a batch has waited for it this many rounds."""


def deal(sources: Collection[Source], sessions: int, place: tuple[int, int], now: float) -> bool:
    """Set each server's duty. Returns whether any has changed."""
    firms, changed = defaultdict(list), False
    for source in sorted(sources, key=lambda source: source.server):
        firms[source.firm].append(source)
    for servers in firms.values():
        # Where servers disclose different amounts, only the most generous can settle a close token.
        alike = all((server.caps == servers[0].caps).all() for server in servers[1:])
        sharing = [s for s in servers if alike and sessions >= FEWEST_SESSIONS and s.warm and now < s.late_at]
        for server in servers:
            duty = Duty(twinned=len(servers) > 1)
            if server in sharing and len(sharing) > 1:
                duty = _share(sharing.index(server), len(sharing), *place)
            server.duty, changed = duty, changed or duty != server.duty
    return changed


def _share(server: int, servers: int, coordinator: int, coordinators: int) -> Duty:
    """Where the numbers allow, each coordinator has one server, which halves the answers that it waits for."""
    if coordinators % servers:
        return Duty(server, servers, twinned=True, relied_on=True)
    chosen = server == coordinator % servers
    return Duty(int(not chosen), 1, twinned=True, relied_on=chosen)


def charge(sources: Iterable[Source], serial: int, drafts: bool, period: float, now: float) -> None:
    """Note who owes an answer to that work: all if it has drafts, and any server that shares."""
    for source in sources:
        if ((drafts and source.duty.part) or source.duty.relied_on) and now < source.late_at:
            source.owed.append((serial, now + LATE * max(period, source.quickest_s or 0)))


def review_at(sources: Iterable[Source]) -> float:
    """When to deal again, unless a server that shares the sessions answers first."""
    return min((source.late_at for source in sources if source.duty.relied_on), default=np.inf)
