"""Shares, through the store, which servers are in dispute and how much each one discloses."""

import asyncio

from enbanc.coordinator.links import Links
from enbanc.store import Store
from enbanc.store.standing import Cap, ServerId, Standings

PERIOD_S = 0.25


class Vetting:
    def __init__(self, store: Store, links: Links) -> None:
        self.hurry = asyncio.Event()
        self.informed = asyncio.Event()
        """Set once the store has been read. No server may be seated before that."""
        self._standings = Standings(store)
        self._links = links
        self._unsaved: dict[ServerId, str] = {}
        links.on_dispute = self._dispute

    async def review(self) -> None:
        links = self._links
        for server, reason in list(self._unsaved.items()):
            await self._standings.dispute(server, reason)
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
