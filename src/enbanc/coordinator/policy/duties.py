"""Deals the sessions among each firm's servers.

Every server mirrors every tree and keeps its cache warm, so a duty can change with any batch. The servers
that keep up share all the sessions between them, so no session depends on one that is late or cold.
"""

from collections import defaultdict
from collections.abc import Callable, Collection

from enbanc.coordinator.policy.base import Source
from enbanc.wire.work import Duty

FEWEST_SESSIONS = 16
"""With fewer, sharing would save less time than it takes to notice a stall."""


def deal(sources: Collection[Source], sessions: int, is_late: Callable[[Source], bool]) -> None:
    firms = defaultdict(list)
    for source in sorted(sources, key=lambda source: source.server):
        firms[source.firm].append(source)
    for servers in firms.values():
        # Where servers disclose different amounts, only the most generous can settle a close token.
        may_share = sessions >= FEWEST_SESSIONS and all(each.caps == servers[0].caps for each in servers)
        fit = [server for server in servers if may_share and server.warm and not is_late(server)]
        for server in servers:
            # One that is not fit keeps its usual share, so that it catches up soon.
            among = fit if server in fit else servers if fit else [server]
            server.duty = Duty(among.index(server), len(among))
