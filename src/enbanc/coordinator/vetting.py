"""Shares, through the store, which servers are in dispute and how much each one discloses."""

import asyncio
import time

import structlog

from enbanc.coordinator.hearings import KEEP_S, Evidence, Hearing, witness_for
from enbanc.coordinator.links import Links
from enbanc.store import Store
from enbanc.store.standing import Cap, Charges, ServerId, Standings

PERIOD_S = 0.25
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
        links.on_dispute = self._dispute

    async def review(self) -> None:
        links = self._links
        for (server, rival), story in list(self._unsaved.items()):
            await self._standings.dispute(server, story, rival)
            del self._unsaved[server, rival]
        stored = await self._standings.read()
        for (server, rival), story in self._unsaved.items():
            stored.disputes.setdefault(server, {})[rival] = story
        links.suspend({server: "; ".join(sorted(each.values())) for server, each in stored.disputes.items()})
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
