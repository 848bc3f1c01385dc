"""What gateways learn of this coordinator's servers: each change at once, and figures only if they ask."""

from collections import deque
from collections.abc import Iterable
from operator import attrgetter

from enbanc.coordinator.firms.links import Downlink
from enbanc.wire.feed import FIGURES, RECENT_S, FirmTotals, ServerFigures, ServerNews, ServerStatus

_facts = attrgetter(*(name for name in ServerStatus.__struct_fields__ if name not in FIGURES))
_KEEP_EVERY_S = 1.0


class Reporter:
    def __init__(self) -> None:
        self._told: dict[Downlink, ServerStatus] = {}
        self._past: deque[tuple[float, list[ServerStatus]]] = deque()
        """What was seen at some recent times, oldest first."""
        self._lost: dict[str, FirmTotals] = {}
        """Of the links that have ended, so that a firm's totals never fall."""

    def look(self, links: Iterable[Downlink], now: float) -> ServerNews | None:
        """What has changed since the last look, if anything."""
        before, self._told = self._told, {link: link.status() for link in links}
        news = ServerNews()
        for link, server in self._told.items():
            then = before.pop(link, None)
            if then is None or _facts(then) != _facts(server):
                news.changed.append(server)
        _add(self._lost, before.values())
        news.gone = [(server.firm, server.server) for server in before.values()]
        if not self._past or now - self._past[-1][0] >= _KEEP_EVERY_S:
            self._past.append((now, list(self._told.values())))
        while len(self._past) > 1 and now - self._past[1][0] >= RECENT_S:
            self._past.popleft()
        return news if news.changed or news.gone else None

    def everything(self) -> ServerNews:
        """For a gateway that has just connected. The next look's news builds on it."""
        return ServerNews(list(self._told.values()))

    def figures(self) -> ServerFigures:
        return ServerFigures(list(self._told.values()), self._past[0][1] if self._past else [])

    def totals(self) -> dict[str, FirmTotals]:
        return _add(dict(self._lost), self._told.values())


def _add(totals: dict[str, FirmTotals], servers: Iterable[ServerStatus]) -> dict[str, FirmTotals]:
    for each in servers:
        size, answers, waited_ms, stalls = totals.get(each.firm) or FirmTotals()
        totals[each.firm] = FirmTotals(
            size + each.bytes_in,
            answers + each.answers,
            waited_ms + round(1000 * each.waited_s),
            stalls + each.stalls,
        )
    return totals
