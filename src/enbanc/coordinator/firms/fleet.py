"""Keeps the store's list of servers true: who has which number, and who runs, is leaving or is lost.

Any coordinator may make any change, on condition that the server's tenure is still as it saw it. So none can
undo another's, and it does not matter if two take themselves for the steward.
See journal/servers-come-and-go.md.
"""

import asyncio
import time
from collections import defaultdict
from typing import TYPE_CHECKING

import structlog
from msgspec.structs import replace

from enbanc.coordinator.firms import numbering
from enbanc.coordinator.firms.numbering import Occupancy
from enbanc.store.tables.standing import Presence, ServerId, Standing, Tenure
from enbanc.wire.fleet import Apply, Leaving

if TYPE_CHECKING:
    from enbanc.coordinator.firms.links import Links

PERIOD_S = 0.25
_VACANT_S = 1.5
"""By then every coordinator that hears a server has said so in a heartbeat, which we have read."""
_LOST_S = 5.0
"""A server that no coordinator has heard for so long is lost."""
_PATIENCE_S = 10.0
"""A process that has ended may still be said to be heard, by the last heartbeat of a dead coordinator."""
_EXPECTED_S = 600.0
"""A session that needs the cap of a server that was stopped waits so long, in case that was a restart."""
_MARKS = 12
"""Of a server in dispute. It keeps its earlier ones, so that it cannot shed them one restart at a time."""
_log = structlog.get_logger()


class Fleet:
    def __init__(self, links: "Links") -> None:
        self.hurry = asyncio.Event()
        self._links, self._standings = links, links.trust.standings
        self._standing, self._read_at = Standing({}, {}, {}), time.monotonic()
        self._firms: dict[str, dict[int, Tenure]] = {}
        """The tenures of the servers that have served and are not forgotten."""
        self._awaited: dict[int, ServerId] = {}
        """The processes that should be heard."""
        self._unheard_since: dict[int, float] = {}
        self._leaving: dict[ServerId, int] = {}
        """The processes that have told us so, until the store knows."""
        self._departed: list[ServerId] = []
        """Those that have left, and whose caps still count."""
        self._replaced: list[ServerId] = []
        self._turns: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    def note(self, standing: Standing) -> None:
        """After each reading of the store."""
        now, before, self._standing = time.monotonic(), self._standing, standing
        if now - self._read_at > _VACANT_S:  # Nobody could tell us whom they heard meanwhile.
            self._unheard_since.clear()
        self._read_at = now
        is_same = standing.tenures is before.tenures and standing.caps is before.caps
        if is_same and standing.disputes.keys() == before.disputes.keys():
            return
        self._firms, self._awaited, self._departed = defaultdict(dict), {}, []
        for server, tenure in standing.tenures.items():
            self._awaited |= dict.fromkeys(tenure.occupants, server)
            if server in standing.caps and tenure.presence != "left" and tenure.occupants:
                self._firms[server.firm][server.number] = tenure
            elif server in standing.caps and not tenure.occupants and server not in standing.disputes:
                self._departed.append(server)
        self._replaced = [
            ServerId(firm, number) for firm, own in self._firms.items() for number in numbering.replaced(own)
        ]

    def hear_leaving(self, server: ServerId, process: int) -> None:
        self._leaving[server] = process
        self.hurry.set()

    async def allot(self, firm: str, applicant: Apply) -> int:
        """Raises ValueError if the firm has no number left, or if a new one would end a dispute."""
        began = time.monotonic()
        while True:
            async with self._turns[firm]:
                patient = time.monotonic() - began < _PATIENCE_S
                number = await self._try_to_allot(firm, applicant, patient)
            if number is not None:
                return number
            if not patient:
                raise ValueError(f"all {len(numbering.NUMBERS)} of its numbers are in use, or lately were")
            await asyncio.sleep(PERIOD_S)

    async def review(self) -> None:
        links, heard = self._links, self._heard()
        for server, process in list(self._leaving.items()):
            await self._standings.note_leaving(server, process)
            if self._leaving[server] == process:
                del self._leaving[server]
            if link := links.servers.get(server):
                link.send(Leaving())
        for name, link in list(links.servers.items()):
            tenure = self._standing.tenures.get(server := ServerId(*name), Tenure())
            if not (hello := link.hello) or hello.process not in heard:
                continue
            if hello.process == tenure.holder and tenure.presence in ("left", "lost"):
                await self._change(server, tenure, "leaving" if link.is_leaving else "joined")
            elif link.is_refused and heard.isdisjoint(tenure.occupants):  # Its settings name the number.
                applicant = Apply(hello.process, hello.marks)
                await self._reserve(server, tenure, applicant, is_disputed=server in links.disputed)
        silences = {process: self._unheard_s(process) for process in self._awaited.keys() - heard}
        self._unheard_since = {process: self._unheard_since[process] for process in silences}
        if not links.directory.is_steward:  # Dozens that made one write at once would queue for its row.
            return
        for server, silent_s in [(self._awaited[process], each) for process, each in silences.items()]:
            await self._miss(server, silent_s, heard)
        for server in self._replaced:
            await self._change(server, self._standing.tenures.get(server, Tenure()), "left", only="lost")
        for server in self._departed:
            tenure = self._standing.tenures.get(server, Tenure())
            if not tenure.occupants and time.time() > tenure.left_at + _EXPECTED_S:
                await self._standings.forget_cap(server)

    def _heard(self) -> frozenset[int]:
        return self._links.elsewhere | self._links.processes()

    def _unheard_s(self, process: int) -> float:
        now = time.monotonic()
        return now - self._unheard_since.setdefault(process, now)

    def _occupancy(self, tenure: Tenure, heard: frozenset[int], here: frozenset[int]) -> Occupancy:
        if not heard.isdisjoint(tenure.occupants):
            for process in tenure.occupants & heard:
                self._unheard_since.pop(process, None)
            return "heard" if here.isdisjoint(tenure.occupants) else "here"
        silences = [self._unheard_s(process) for process in tenure.occupants]
        return "unsure" if min(silences, default=_VACANT_S) < _VACANT_S else "vacant"

    async def _try_to_allot(self, firm: str, applicant: Apply, patient: bool) -> int | None:
        while True:
            stored = await self._standings.of_firm(firm)
            heard, here = self._heard(), self._links.processes()
            tenures = {server.number: tenure for server, tenure in stored.tenures.items()}
            occupancy = {number: self._occupancy(tenure, heard, here) for number, tenure in tenures.items()}
            disputed = {n for other, n in (*stored.disputes, *self._links.disputed) if other == firm}
            number = numbering.choose(applicant, tenures, occupancy, disputed, time.time(), patient=patient)
            if number is None or applicant.process in (old := tenures.get(number, Tenure())).occupants:
                return number
            own = None if number in disputed else numbering.displaced(applicant, tenures, disputed)
            if own is not None:
                raise ValueError(f"it is in dispute as {firm}/{own}, and another server has that number now")
            if await self._reserve(ServerId(firm, number), old, applicant, is_disputed=number in disputed):
                return number

    async def _reserve(self, server: ServerId, old: Tenure, applicant: Apply, *, is_disputed: bool) -> bool:
        marks = dict.fromkeys(applicant.marks + old.marks * is_disputed)
        new = replace(old, allotted=applicant.process, marks=tuple(marks)[:_MARKS])
        if not old.occupants:
            is_back = numbering.kinship(applicant, server.number, old)
            new = replace(new, presence="left", came_at=old.came_at if is_back else time.time())
        return await self._standings.swap(server, old, new)

    async def _miss(self, server: ServerId, silent_s: float, heard: frozenset[int]) -> None:
        """One of its occupants has been silent for so long."""
        tenure = self._standing.tenures.get(server, Tenure())
        if tenure.allotted is not None and tenure.allotted not in heard:
            if self._unheard_s(tenure.allotted) >= _LOST_S:  # It ended before it served.
                presence = tenure.presence if tenure.latest else "left"
                await self._standings.swap(server, tenure, replace(tenure, allotted=None, presence=presence))
        elif tenure.latest in heard or self._read_at < time.monotonic() - _VACANT_S:
            return
        elif tenure.presence == "leaving" and silent_s >= _VACANT_S:
            await self._change(server, tenure, "left")
        elif tenure.presence == "joined" and silent_s >= _LOST_S:
            if server not in self._standing.caps:  # An earlier release's operator has forgotten it.
                await self._change(server, tenure, "left")
                return
            twins = [each for n, each in self._firms[server.firm].items() if n != server.number]
            strength = 1 + numbering.strength(twins, time.time() - silent_s - _VACANT_S)
            if await self._standings.swap(
                server, tenure, replace(tenure, presence="lost", strength=strength)
            ):
                _log.warning("server lost", server=str(server))

    async def _change(self, server: ServerId, old: Tenure, presence: Presence, only: str = "") -> None:
        if only in ("", old.presence):
            left_at = time.time() if presence == "left" else old.left_at
            await self._standings.swap(server, old, replace(old, presence=presence, left_at=left_at))
