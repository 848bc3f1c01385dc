"""Shares, through the store, which servers are in dispute and how much each one discloses.

Until the store has a dispute, word of it goes through the server, which reaches all who could use it.
"""

import asyncio
import secrets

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
        self._unsaved: dict[ServerId, tuple[str, int]] = {}
        """Each one's reason, and its dispute's number."""
        self._known: set[tuple[ServerId, int]] = set()
        links.on_dispute, links.on_accused = self._dispute, self._accuse

    async def announce(self) -> None:
        """Apart from `review`, which waits for the store."""
        for server in self._unsaved.keys() & self._links.servers.keys():
            self._links.servers[server].send(Accused(self._unsaved[server][1]))

    async def review(self) -> None:
        links = self._links
        for server, (reason, number) in list(self._unsaved.items()):
            await self._standings.dispute(server, reason, number, overrule=reason != _HEARSAY)
            del self._unsaved[server]
        stored = await self._standings.read()
        links.suspend(stored.disputes | {server: reason for server, (reason, _) in self._unsaved.items()})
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
        for server, reason in reasons.items():
            self._note(server, reason, secrets.randbits(63))

    def _accuse(self, server: ServerId, number: int) -> None:
        """Whoever hears of it saves it too, since its finder may die first."""
        if (server, number) not in self._known and server not in self._links.disputed:
            self._note(server, _HEARSAY, number)
            self._links.suspend(self._links.disputed | {server: _HEARSAY})

    def _note(self, server: ServerId, reason: str, number: int) -> None:
        self._unsaved[server] = reason, number
        self._known.add((server, number))
        self.hurry.set()
