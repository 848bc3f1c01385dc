"""Deals the sessions among each firm's servers.

Every server mirrors every tree and keeps its cache warm, so a duty can change with any batch. The
servers that keep up share the sessions. One that is late or still reading is left out of the deal and
asked for everything, so a firm always has a server on each session.
"""

from collections import defaultdict
from collections.abc import Collection

import numpy as np

from enbanc.coordinator.engine.answers import Source
from enbanc.wire.work import EVERYTHING, Duty

FEWEST_SESSIONS = 16
"""With fewer, sharing would save less time than it takes to notice a stall."""
LATE = 1.5
"""A server is late when a batch has waited for it this many rounds."""
TWIN = 0.15


class Duties:
    def __init__(self) -> None:
        self.review_at = np.inf
        """When a server that shares the sessions will be late, unless it answers."""

    def deal(self, sources: Collection[Source], sessions: int, now: float) -> bool:
        """Set each server's duty. Returns whether any has changed."""
        firms, before = defaultdict(list), [source.duty for source in sources]
        for source in sorted(sources, key=lambda source: source.server):
            source.duty = EVERYTHING
            firms[source.firm].append(source)
        for servers in firms.values() if sessions >= FEWEST_SESSIONS else ():
            fit = [server for server in servers if server.warm and now < server.late_at]
            # A list that is cut short is set aside for the server that discloses more, so that must be asked.
            if len(fit) > 1 and all((server.caps == servers[0].caps).all() for server in servers):
                for share, server in enumerate(fit):
                    server.duty = Duty(share, len(fit))
        return before != [source.duty for source in sources]

    def expect(self, sources: Collection[Source], serial: int, drafts: bool, now: float, period: float) -> None:
        """The work of that serial goes out. It is answered if it has drafts, or by a server that shares."""
        for source in sources:
            if (drafts or source.duty != EVERYTHING) and now < source.late_at:
                source.owed.append([serial, now + LATE * period])
        self.look(sources)

    def heard(self, source: Source, sources: Collection[Source], now: float, period: float) -> None:
        while source.owed and source.owed[0][0] <= source.serial:
            source.owed.popleft()
        for twin in sources:
            if twin.firm == source.firm and twin.owed and twin.owed[0][0] <= source.serial:
                twin.owed[0][1] = min(twin.owed[0][1], now + TWIN * period)
        self.look(sources)

    def look(self, sources: Collection[Source]) -> None:
        self.review_at = min((s.late_at for s in sources if s.duty != EVERYTHING), default=np.inf)
