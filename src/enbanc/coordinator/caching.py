"""Tells the firms' prefix caches what to keep, who may reuse it, and what to erase."""

import asyncio
import contextlib
import secrets
import time
from dataclasses import dataclass, field
from weakref import WeakSet

import numpy as np

from enbanc.coordinator.kinship import Kinship
from enbanc.coordinator.links import Downlink, Links
from enbanc.coordinator.panel import Panel
from enbanc.decoding.arrays import I32
from enbanc.domain.prompts import for_models
from enbanc.domain.turn import Turn
from enbanc.store import Store
from enbanc.wire import varint
from enbanc.wire.channel import encode
from enbanc.wire.prefixes import Prefixes
from enbanc.wire.reuse import IDLE_S, Erased, Published, handle_of

_SECRET = "prefix-cache-secret"
_TOKENS_A_REVIEW = 32_768
"""Of published text to one server, so that a long list never holds up the sessions on its link."""
_LONGEST_PRECEDENT = 1 << 18
"""Tokens. So many fit in one message."""
_CLOCK_SLACK_S = 60.0
"""A tombstone has the time of the gateway that wrote it."""
_MOST_ERASED = 20_000


@dataclass(slots=True)
class _Catalogue:
    """The published texts in one roster's tokens."""

    common: Prefixes[str] = field(default_factory=Prefixes)
    texts: dict[str, I32] = field(default_factory=dict)
    sent: dict[int, set[str]] = field(default_factory=dict)
    """For each seat, the texts that its server has been sent."""


def _new_catalogue(panel: Panel) -> _Catalogue:
    """What a chat template puts before the first message is as common as any published text."""
    catalogue = _Catalogue()
    for turns in [Turn("user", "?")], [Turn("system", "?"), Turn("user", "?")]:
        with contextlib.suppress(ValueError):  # there is no template, or it takes no such conversation
            opening = panel.tokenizer.encode_messages(turns)
            catalogue.common.add(np.array(opening, np.int32), "chat template")
    return catalogue


class Caching:
    def __init__(self, store: Store, links: Links, kinship: Kinship) -> None:
        self._store = store
        self._links = links
        self._kinship = kinship
        self._catalogues: dict[Panel, _Catalogue] = {}
        self._erased: dict[int, float] = {}
        """When we learnt of each recent deletion, oldest first, for servers that were away."""
        self._informed: WeakSet[Downlink] = WeakSet()
        self._deletions_read_at = time.time() - IDLE_S
        self.hurry = asyncio.Event()
        """Set when `review_precedents` should not wait for its next turn."""
        links.on_reuse = kinship.hear

    def notice_rosters(self) -> None:
        if any(panel not in self._catalogues for panel in self._links.panels.values()):
            self.hurry.set()

    def send_tags(self) -> None:
        for panel, tagged in self._kinship.news:
            frames = encode(tagged)
            for seat in panel.seats.values():
                seat.line.write(frames)
        self._kinship.news.clear()

    def erase(self, sessions: list[str]) -> None:
        if handles := [handle for handle in map(handle_of, sessions) if handle not in self._erased]:
            self._erased |= dict.fromkeys(handles, time.monotonic())
            for server in list(self._links.servers.values()):
                server.send(Erased(handles))

    async def review_deletions(self) -> None:
        """A gateway also tells us of each deletion at once, but that message can be lost."""
        began, since = time.time(), self._deletions_read_at - _CLOCK_SLACK_S
        self.erase(await self._store.sessions.deleted_since(since, limit=_MOST_ERASED))
        self._deletions_read_at = began
        oldest = time.monotonic() - IDLE_S - _CLOCK_SLACK_S
        self._erased = {
            handle: at for handle, at in list(self._erased.items())[-_MOST_ERASED:] if at > oldest
        }
        for server in list(self._links.servers.values()):
            if server not in self._informed and self._erased:
                server.send(Erased(list(self._erased)))
            self._informed.add(server)

    async def review_precedents(self) -> None:
        self._kinship.shares.tick(time.monotonic())
        if not self._kinship.secret:
            self._kinship.secret = await self._store.registry.put_once(_SECRET, secrets.token_bytes(32))
        published = await self._store.precedents.ids()
        panels = list(self._links.panels.values())
        self._catalogues = {panel: self._catalogues.get(panel) or _new_catalogue(panel) for panel in panels}
        for panel, catalogue in self._catalogues.items():
            await self._update(catalogue, panel, published)
            self._send_precedents(catalogue, panel)
        self._kinship.set_common({panel.id: each.common for panel, each in self._catalogues.items()})
        self.send_tags()

    async def _update(self, catalogue: _Catalogue, panel: Panel, published: list[str]) -> None:
        for withdrawn in catalogue.texts.keys() - set(published):
            catalogue.common.remove(catalogue.texts.pop(withdrawn), withdrawn)
        for name in published:
            if name not in catalogue.texts and (precedent := await self._store.precedents.get(name)):
                tokens = await asyncio.to_thread(panel.tokenizer.encode, for_models(precedent.text))
                longest = min(panel.roster.context - 1, _LONGEST_PRECEDENT)
                catalogue.texts[name] = np.array(tokens[:longest], np.int32)
                catalogue.common.add(catalogue.texts[name], name)

    def _send_precedents(self, catalogue: _Catalogue, panel: Panel) -> None:
        known, catalogue.sent = catalogue.sent, {}
        for link, seat in list(panel.seats.items()):
            sent = catalogue.sent[link] = known.get(link, set())
            news = [] if link in known else [*map(encode, self._kinship.tagged(panel))]
            news += [encode(Published(seat.lane, name)) for name in sent - catalogue.texts.keys()]
            sent.intersection_update(catalogue.texts)
            allowance = _TOKENS_A_REVIEW
            for name, tokens in catalogue.texts.items() if len(sent) < len(catalogue.texts) else ():
                if name not in sent and allowance > 0:
                    news.append(encode(Published(seat.lane, name, varint.pack(tokens.astype(np.int64)))))
                    sent.add(name)
                    allowance -= len(tokens)
            if news:
                seat.line.write(b"".join(news))
