"""Tells the firms' prefix caches what to keep and what to erase."""

import asyncio
import time
from weakref import WeakSet

import numpy as np

from enbanc.coordinator.firms.links import Downlink, Links
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.prefix_cache.sharing import Sharing
from enbanc.forest import varint
from enbanc.store import Store
from enbanc.tagging.catalogue import Catalogue
from enbanc.tagging.tags import shared_secret
from enbanc.wire.reuse import IDLE_S, Published, handle_of

_TOKENS_A_REVIEW = 32_768
"""Of published text to one server, so that a long list for many servers never holds up the coordinator."""
_CLOCK_SLACK_S = 60.0
"""A tombstone has the time of the gateway that wrote it."""
_SAME_QUESTION_S = 10.0
"""A poll is cheaper if it asks what the last one did."""
_MOST_ERASED = 20_000


class Caching:
    def __init__(self, store: Store, links: Links, sharing: Sharing) -> None:
        self._store = store
        self._links = links
        self._sharing = sharing
        self._catalogues: dict[Panel, Catalogue] = {}
        self._sent: dict[Catalogue, dict[int, set[str]]] = {}
        """For each seat, the texts that its server has been sent."""
        self._erased: dict[int, float] = {}
        """When we learnt of each recent deletion, oldest first, for servers that were away."""
        self._informed: WeakSet[Downlink] = WeakSet()
        self._deletions_read_at = time.time() - IDLE_S
        self.hurry = asyncio.Event()
        """Set when `review_precedents` should not wait for its next turn."""
        links.on_reuse = sharing.hear

    def notice_rosters(self) -> None:
        if any(panel not in self._catalogues for panel in self._links.panels.values()):
            self.hurry.set()

    def erase(self, sessions: list[str]) -> None:
        if handles := [handle for handle in map(handle_of, sessions) if handle not in self._erased]:
            self._erased |= dict.fromkeys(handles, time.monotonic())
            for server in list(self._links.servers.values()):
                server.erase(handles)

    async def review_deletions(self) -> None:
        """A gateway also tells us of each deletion at once, but that message can be lost."""
        began, since = time.time(), self._deletions_read_at - _CLOCK_SLACK_S
        since -= since % _SAME_QUESTION_S
        self.erase(await self._store.polled.sessions.deleted_since(since, limit=_MOST_ERASED))
        self._deletions_read_at = began
        oldest = time.monotonic() - IDLE_S - _CLOCK_SLACK_S
        self._erased = {
            handle: at for handle, at in list(self._erased.items())[-_MOST_ERASED:] if at > oldest
        }
        for server in list(self._links.servers.values()):
            if server not in self._informed and self._erased:
                server.erase(list(self._erased))
            self._informed.add(server)

    async def review_precedents(self) -> None:
        self._sharing.shares.tick(time.monotonic())
        if not self._sharing.secret:
            self._sharing.secret = await shared_secret(self._store)
        published = await self._store.polled.precedents.ids()
        panels = list(self._links.panels.values())
        self._catalogues = {
            panel: self._catalogues.get(panel) or Catalogue(panel.tokenizer, panel.roster.context)
            for panel in panels
        }
        self._sent = {catalogue: self._sent.get(catalogue, {}) for catalogue in self._catalogues.values()}
        for panel, catalogue in self._catalogues.items():
            await catalogue.update(self._store.precedents, published)
            self._send_precedents(catalogue, panel)
        self._sharing.set_common({panel.id: each.common for panel, each in self._catalogues.items()})

    def _send_precedents(self, catalogue: Catalogue, panel: Panel) -> None:
        known, self._sent[catalogue] = self._sent[catalogue], {}
        for link, seat in list(panel.seats.items()):
            sent = self._sent[catalogue][link] = known.get(link, set())
            news = [Published(seat.lane, name) for name in sent - catalogue.texts.keys()]
            sent.intersection_update(catalogue.texts)
            publisher = seat.line.publishers[seat.lane]
            allowance = 0 if publisher.is_busy else _TOKENS_A_REVIEW
            for name, tokens in catalogue.texts.items() if len(sent) < len(catalogue.texts) else ():
                if name not in sent and allowance > 0:
                    news.append(Published(seat.lane, name, varint.pack(tokens.astype(np.int64))))
                    sent.add(name)
                    allowance -= len(tokens)
            publisher.add(news)
