"""Which servers a status tells of. With hundreds of them, most have no news for any one coordinator."""

from collections.abc import Collection

from enbanc.coordinator.firms.links import FEW_LINKS, Downlink
from enbanc.wire.feed import ServerState, ServerStatus

_TURNS = 12
"""Among many servers, an idle one is told of in one status out of so many."""


class Bulletin:
    def __init__(self) -> None:
        self._told: dict[Downlink, ServerState] = {}
        self._turn, self._told_at = 0, 0.0

    def forget(self) -> None:
        """A server or a gateway has come or gone, so the next status must be whole."""
        self._told = {}

    @property
    def is_partial(self) -> bool:
        """Of the next `news`."""
        return bool(self._told)

    def news(self, servers: Collection[Downlink], now: float) -> list[ServerStatus]:
        turns, since, news = _TURNS if len(servers) > FEW_LINKS else 1, self._told_at, []
        self._turn, self._told_at, partial = self._turn + 1, now, self.is_partial
        for turn, server in enumerate(servers, self._turn):
            if turn % turns == 0 or server.payload_at > since or server.state != self._told.get(server):
                news.append(status := server.status(with_offers=not partial))
                self._told[server] = status.state
        return news
