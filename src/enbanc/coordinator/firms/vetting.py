"""Shares, through the store, which servers are in dispute and how much each one discloses.

Until a dispute is settled, the firm's servers hold it too, and tell every coordinator that could use them.
So neither a coordinator's death nor a restore of the store ends it. See journal/lasting-disputes.md.
"""

import asyncio
import math
import secrets
import time
from collections import defaultdict
from collections.abc import Iterable

import msgspec
import structlog

from enbanc.coordinator.firms.hearings import Hearings
from enbanc.coordinator.firms.links import DisputeCase, Links
from enbanc.store import Store
from enbanc.store.tables.standing import Cap, ServerId, Standing, Standings, StandingWatch, Tenure
from enbanc.wire.link import Accused, Hello, Settled
from enbanc.wire.twins import Doubt

PERIOD_S = 0.25
_FRESH_S = 1.0
_MOST_HEARD = 64
"""Of a server that is out already, so that a firm cannot fill the store with them."""
_HEARSAY = "a coordinator has found this server in dispute, and its log says why"
_DISSENT = "it scored a disputed position otherwise than most of its firm's servers"
_log = structlog.get_logger()


class Vetting:
    def __init__(self, store: Store, links: Links) -> None:
        self.hurry = asyncio.Event()
        self.caps_changed = asyncio.Event()
        self.informed = asyncio.Event()
        """Set once the store has been read. No server may be seated before that."""
        self._standings = Standings(store)
        self._watch = StandingWatch(store.database.read_urgently)
        self._stored = Standing({}, {}, {})
        self._hellos: list[Hello | None] | None = None
        """The servers', while the latest reading had all their caps."""
        self._links = links
        self._unsaved: dict[tuple[ServerId, int], str] = {}
        """The reasons, by server and dispute."""
        self._known: defaultdict[ServerId, set[int]] = defaultdict(set)
        self._held: set[tuple[ServerId, int]] = set()
        """The disputes that servers hold, until we have told them that one is settled."""
        self._new_caps: dict[ServerId, Cap] = {}
        """Those that the latest reading lacked."""
        self._read_at = -math.inf
        """When the latest reading that has ended was begun."""
        self._read = asyncio.Event()
        self._hearings = Hearings(links)
        self._cases: asyncio.Queue[tuple[DisputeCase, dict[ServerId, int]]] = asyncio.Queue()
        """Each with the numbers of its parties' disputes."""
        self._acquitted: list[tuple[ServerId, int]] = []
        self._doubts: defaultdict[ServerId, list[int]] = defaultdict(list)
        """Those that servers have told of, until they are saved. Other cells learn of them from the store."""
        links.on_dispute, links.on_accused, links.on_doubts = self._dispute, self._accuse, self._doubt

    async def announce(self) -> None:
        """For servers that have connected since. It is apart from `review`, which waits for the store."""
        for server, number in self._held:
            self._tell(server.firm, Accused(server.number, number))

    async def catch_up(self) -> None:
        """Returns once we know every dispute that the store had a second before the call."""
        since = time.monotonic() - _FRESH_S
        if self._read_at < since:
            _log.info("commits wait until the disputes have been read")
        while self._read_at < since:
            self.hurry.set()
            self._read.clear()
            await self._read.wait()

    async def review(self) -> None:
        links = self._links
        for (server, number), reason in list(self._unsaved.items()):
            await self._standings.dispute(server, reason, number, overrule=reason != _HEARSAY)
            del self._unsaved[server, number]
        for server, numbers in list(self._doubts.items()):
            saved = numbers.copy()
            await self._standings.note_doubts(server, saved)
            if numbers == saved:
                del self._doubts[server]
        while self._acquitted and self._acquitted[0] not in self._unsaved:
            await self._standings.acquit(*self._acquitted[0])
            del self._acquitted[0]
        earlier = [] if self.informed.is_set() else await self._standings.all_disputes()
        began = time.monotonic()
        stored = await self._watch.read()
        await self._reconcile(stored)
        if links.tenures != stored.tenures:
            for server, tenure in (dict.fromkeys(links.tenures, Tenure()) | stored.tenures).items():
                links.note_tenure(server, tenure, began)
        links.fleet.note(stored)
        for server, number in earlier:
            links.doubt(server.firm, [(server.number, number)])
        links.suspend(self._reasons() | stored.disputes)
        links.vetted(began)
        self._read_at = began
        self._read.set()
        self._expect(stored.caps)
        self._stored = stored
        self.informed.set()
        for server in stored.disputes:
            # A restored store may not know the process. Then trust would not make it restart.
            link, tenure = links.servers.get(server), stored.tenures.get(server, Tenure())
            hello = link.hello if link else None
            if hello and hello.has_served and hello.process not in tenure.seated + tenure.spent:
                await self._standings.take_number(server, hello.process, (), hello.marks)

    async def save_caps(self) -> None:
        """It is apart from `review`, for which commits wait."""
        while self._new_caps:
            await self._standings.note_cap(*self._new_caps.popitem())

    async def hold_hearing(self) -> None:
        """For the next dispute that was found here. A party that it does not acquit awaits the operator."""
        case, numbers = await self._cases.get()
        if ruling := await self._hearings.hold(case):
            _log.info("a hearing has ended", faulty=" ".join(map(str, ruling.dissenters)) or "none was shown")
            self._dispute(dict.fromkeys(ruling.dissenters - self._links.disputed.keys(), _DISSENT))
            self._links.suspend(self._reasons() | self._links.disputed)
            self._acquitted += [(server, numbers[server]) for server in ruling.acquitted]
            self.hurry.set()

    def _dispute(self, reasons: dict[ServerId, str], case: DisputeCase | None = None) -> None:
        numbers = {server: secrets.randbits(63) for server in reasons}
        for server, reason in reasons.items():
            self._note(server, numbers[server], reason)
        if case:
            self._cases.put_nowait((case, numbers))

    def _accuse(self, firm: str, accusations: Iterable[Accused]) -> None:
        """Whoever hears of one saves it too, since its finder may die first."""
        for accused in accusations:
            server, number = ServerId(firm, accused.server), accused.dispute
            if number in self._known[server]:
                self._held.add((server, number))
            elif len(self._known[server]) < _MOST_HEARD or server not in self._links.disputed:
                self._note(server, number, _HEARSAY)
        self._links.suspend(self._reasons() | self._links.disputed)

    def _doubt(self, firm: str, news: frozenset[Doubt]) -> None:
        for server, number in news:
            self._doubts[ServerId(firm, server)].append(number)
        self.hurry.set()

    def _expect(self, stored: dict[ServerId, Cap]) -> None:
        links = self._links
        hellos = [link.hello for link in links.servers.values()]
        if stored is self._stored.caps and hellos == self._hellos:
            return
        present = {
            ServerId(*server): Cap(hello.max_entries, hello.audits, frozenset(x.model for x in hello.offers))
            for server, hello in zip(links.servers, hellos, strict=True)
            if hello
        }
        links.expect(stored | present)
        self._new_caps = dict(present.items() - stored.items())
        self._hellos = None if self._new_caps else hellos
        if self._new_caps:
            self.caps_changed.set()

    async def _reconcile(self, stored: Standing) -> None:
        """A dispute that servers hold and the store does not is either settled, or was lost by a restore."""
        if stored.tenures is not self._stored.tenures:
            for server, tenure in stored.tenures.items():
                if tenure.disputes:
                    self._known[server].update(tenure.disputes)
        gone = {each for each in self._held - self._unsaved.keys() if each[0] not in stored.disputes}
        settled = await self._standings.settled_among(gone) if gone else set()
        for server, number in gone:
            if (server, number) in settled:
                self._held.remove((server, number))
                self._tell(server.firm, Settled(Accused(server.number, number)))
            else:
                self._note(server, number, _HEARSAY)

    def _note(self, server: ServerId, number: int, reason: str) -> None:
        self._unsaved[server, number] = reason
        self._known[server].add(number)
        self._held.add((server, number))
        self._links.doubt(server.firm, [(server.number, number)])
        self._tell(server.firm, Accused(server.number, number))
        self.hurry.set()

    def _reasons(self) -> dict[ServerId, str]:
        return {server: reason for (server, _), reason in self._unsaved.items()}

    def _tell(self, firm: str, message: msgspec.Struct) -> None:
        for (its_firm, _), server in self._links.servers.items():
            if its_firm == firm:
                server.send(message)
