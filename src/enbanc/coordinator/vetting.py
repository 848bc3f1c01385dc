"""Shares, through the store, which servers are in dispute and how much each one discloses.

Until the store has a dispute, word of it goes through the server, which reaches all who could use it.
"""

import asyncio

from enbanc.coordinator.links import Links
from enbanc.store import Store
from enbanc.store.standing import Cap, ServerId, Standings
from enbanc.wire.link import Accused

PERIOD_S = 0.25
_HEARSAY = "a coordinator has found this server in dispute, and its log says why"


class Vetting:
    def __init__(self, store: Store, links: Links) -> None:
        self.hurry = asyncio.Event()
        self.informed = asyncio.Event()
        """Set once the store has been read. No server may be seated before that."""
        self._standings = Standings(store)
        self._links = links
        self._unsaved: dict[ServerId, str] = {}
        links.on_dispute, links.on_accused = self._dispute, self._accuse

    async def announce(self) -> None:
        """Apart from `review`, which waits for the store."""
        for server in self._unsaved.keys() & self._links.servers.keys():
            self._links.servers[server].send(Accused())

    async def review(self) -> None:
        links = self._links
        for server, reason in list(self._unsaved.items()):
            await self._standings.dispute(server, reason, overrule=reason != _HEARSAY)
            del self._unsaved[server]
        stored = await self._standings.read()
        links.suspend(stored.disputes | self._unsaved)
        present = {
            ServerId(*server): Cap(hello.max_entries, hello.audits, frozenset(x.model for x in hello.offers))
            for server, link in links.servers.items()
            if (hello := link.hello)
        }
        links.expect(stored.caps | present)
        self.informed.set()
        for server, cap in present.items() - stored.caps.items():
            await self._standings.note_cap(server, cap)

    def _dispute(self, reasons: dict[ServerId, str]) -> None:
        self._unsaved |= reasons
        self.hurry.set()

    def _accuse(self, server: ServerId) -> None:
        """Whoever hears of it saves it too, since its finder may die first."""
        if server not in self._links.disputed:
            self._dispute({server: _HEARSAY})
            self._links.suspend(self._links.disputed | {server: _HEARSAY})
