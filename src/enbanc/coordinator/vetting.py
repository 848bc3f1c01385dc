"""Shares, through the store, which servers are in dispute and how much each one discloses.

Until the store has a dispute, word of it goes through the server, which reaches all who could use it.
"""

import asyncio
import time

import structlog

from enbanc.coordinator.hearings import KEEP_S, Evidence, Hearing, witness_for
from enbanc.coordinator.links import Links
from enbanc.store import Store
from enbanc.store.standing import Cap, Charges, ServerId, Standings
from enbanc.wire.link import Accused

PERIOD_S = 0.25
_HEARSAY_S = 2.0
"""Word of a dispute stands until the store has been read this long after the last repeat of it."""
_HEARSAY = "another coordinator has found this server in dispute, and has yet to tell the store"
_log = structlog.get_logger()


class Vetting:
    def __init__(self, store: Store, links: Links) -> None:
        self.hurry = asyncio.Event()
        self.informed = asyncio.Event()
        """Set once the store has been read. No server may be seated before that."""
        self._standings = Standings(store)
        self._links = links
        self._unsaved: dict[tuple[ServerId, int], str] = {}
        self._evidence: dict[tuple[ServerId, int], Evidence] = {}
        """Both are by a server and its rival's number."""
        self._accused_at: dict[ServerId, float] = {}
        links.on_dispute, links.on_accused = self._dispute, self._accuse

    async def announce(self) -> None:
        """Apart from `review`, which waits for the store."""
        for server in {server for server, _ in self._unsaved} & self._links.servers.keys():
            self._links.servers[server].send(Accused())

    async def review(self) -> None:
        links = self._links
        for (server, rival), story in list(self._unsaved.items()):
            await self._standings.dispute(server, story, rival)
            del self._unsaved[server, rival]
        since = time.monotonic() - _HEARSAY_S
        stored = await self._standings.read()
        self._accused_at = {server: at for server, at in self._accused_at.items() if at > since}
        for (server, rival), story in self._unsaved.items():
            stored.disputes.setdefault(server, {})[rival] = story
        stories = {server: "; ".join(sorted(each.values())) for server, each in stored.disputes.items()}
        links.suspend(dict.fromkeys(self._accused_at, _HEARSAY) | stories)
        present = {
            ServerId(*server): Cap(hello.max_entries, hello.audits, frozenset(x.model for x in hello.offers))
            for server, link in links.servers.items()
            if (hello := link.hello)
        }
        links.expect(stored.caps | present)
        await self._hear(stored.disputes)
        self.informed.set()
        for server, cap in present.items() - stored.caps.items():
            await self._standings.note_cap(server, cap)

    async def _hear(self, disputes: dict[ServerId, Charges]) -> None:
        now, hearings, cleared = time.monotonic(), {}, []
        for (server, rival), evidence in list(self._evidence.items()):
            if rival not in disputes.get(server, ()) or now - evidence.at > KEEP_S:
                del self._evidence[server, rival]
            elif witness := witness_for(server, rival, disputes):
                hearing = self._links.hearings.get(server)
                if hearing is None or witness not in hearing.servers:
                    hearing = Hearing(server, witness, evidence, now)
                hearings[server] = hearing
                cleared += [(server, rival, witness)] * hearing.agreed
        self._links.hold(hearings)
        for hearing in hearings.values():
            hearing.step(now)
        for server, rival, witness in cleared:
            await self._standings.clear(server, rival)
            _log.info("server cleared", server=str(server), agrees_with=str(witness))
            self.hurry.set()

    def _dispute(self, server: ServerId, rival: int, story: str, evidence: Evidence) -> None:
        self._unsaved[server, rival], self._evidence[server, rival] = story, evidence
        self.hurry.set()

    def _accuse(self, server: ServerId) -> None:
        self._accused_at[server] = time.monotonic()
        self._links.suspend({server: _HEARSAY} | self._links.disputed)
