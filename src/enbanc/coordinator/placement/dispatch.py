"""The engine's connected servers: what each holds, what it owes, and the work that goes to it."""

import math
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from enbanc.coordinator.placement.homes import Homes
from enbanc.coordinator.placement.loads import SERVER
from enbanc.coordinator.placement.mirrors import Contents, Order, Updates
from enbanc.coordinator.placement.room import Room
from enbanc.coordinator.placement.source import Source
from enbanc.coordinator.trees import Editor
from enbanc.coordinator.verify.answers import Taken
from enbanc.coordinator.verify.servers import Server
from enbanc.decoding.arrays import F32, F64, Records
from enbanc.tuning import Tuning
from enbanc.wire.scores import Head
from enbanc.wire.work import STAND_IN

_INSPECT_S = 0.2
_BELIEVED_S = 2.0
"""A server that holds none of our sessions sends us nothing, so what it last said of its load grows old."""
_OVERDUE_ANSWERS = 3
"""A server with slow passes is overdue only after this many of its usual answers."""


@dataclass(slots=True)
class _Link:
    server: Server
    source: Source
    budget: float
    contents: Contents = field(default_factory=Contents)
    roles: bytes = b""
    heard_at: float | None = None
    """None until its snapshot has been sent."""
    head: Head = field(default_factory=lambda: Head(0, 0, b"", 0, warm=False))
    """Of its last answer."""
    overdue: bool = False


class Dispatch:
    def __init__(self, editor: Editor, tuning: Tuning) -> None:
        self.sources: dict[int, Source] = {}
        self.overdue_at = math.inf
        """When `inspect` may next find that a server has to be stood in for."""
        self._editor, self._tuning, self._homes = editor, tuning, Homes(editor, tuning)
        self._links: dict[int, _Link] = {}
        self._firms: list[list[Server]] = [[] for _ in range(editor.cells.shape[1])]
        self._columns = 1
        self._debts: F64 | None = None
        self._now = self._inspected_at = -math.inf
        self.pressing = False
        """Whether work must go now, whatever the policy says: a server is new or gone, or a session moved."""

    def attach(self, link: int, server: Server, budget: float = math.inf) -> None:
        self.sources[link] = source = Source(server.firm)
        self._links[link] = _Link(server, source, budget)
        self._firms[server.firm] = [x.server for x in self._links.values() if x.server.firm == server.firm]
        self._columns, self._debts, self.pressing = max(self._columns, server.server + 1), None, True

    def detach(self, link: int) -> None:
        """A twin that discloses less could not answer for the firm until now, so it is asked again."""
        if (gone := self._links.pop(link, None)) is None:
            return
        del self.sources[link]
        self._firms[gone.server.firm].remove(gone.server)
        self.pressing |= bool(self._firms[gone.server.firm])
        for twin, other in list(self._links.items()):
            if any(other.server.outranked([gone.server])):
                self.attach(twin, other.server.afresh(), other.budget)

    def server(self, link: int) -> tuple[Server, list[Server]]:
        """A link's server, and all those of its firm."""
        server = self._links[link].server
        return server, self._firms[server.firm]

    def limit(self, link: int, budget: float) -> None:
        if link in self._links:
            self._links[link].budget, self.pressing = budget, True

    @property
    def is_limited(self) -> bool:
        return any(held.budget < math.inf for held in self._links.values())

    def room(self) -> Room:
        """A lost server's sessions are first given their new homes, so that they count there."""
        servers = self._table()
        if self.pressing and self.is_limited:
            self._homes.review(servers)
        return self._homes.room(servers)

    def admit(self, slot: int, tag: int | None, room: Room) -> None:
        self._homes.place(slot, tag, room)

    def hear(self, link: int, taken: Taken, now: float) -> None:
        held = self._links[link]
        held.source.lag.answered(taken.head, now)
        held.source.serial, held.head, self._debts = taken.head.serial, taken.head, None
        if held.heard_at is not None:
            held.heard_at = now
        for slot in taken.referred:
            self._homes.refer(slot, held.server.firm, self._table())

    def owed_since(self, link: int) -> float | None:
        """Since when a server has sent nothing although one of its sessions waits for its firm."""
        if self._debts is None:
            self._debts = self._homes.debts(self._table())[0]
        held = self._links[link]
        asked_at = float(self._debts[held.server.firm, held.server.server])
        return None if asked_at == np.inf or held.heard_at is None else max(asked_at, held.heard_at)

    def inspect(self, now: float) -> list[tuple[int, int]]:
        """A few times a second, look for servers that are frozen, overloaded or faulty.

        Returns each slot and firm at which every server has omitted the root.
        """
        self._now, self._debts = now, None
        if now < min(self._inspected_at + _INSPECT_S, self.overdue_at):
            return []
        self._inspected_at, servers = now, self._table()
        self._debts, omitted = self._homes.debts(servers)
        self.pressing |= bool(len(omitted))
        lost = [(slot, firm) for slot, firm in omitted.tolist() if not self._homes.evict(slot, firm, servers)]
        self.overdue_at = math.inf
        for link, held in self._links.items() if self._columns > 1 else ():
            owed_since = self.owed_since(link)
            since = min(held.source.lag.oldest[1], math.inf if owed_since is None else owed_since)
            if (overdue := now >= (due_at := self._due_at(held, since))) and not held.overdue:
                self.pressing = True
            held.overdue, self.overdue_at = overdue, min(self.overdue_at, math.inf if overdue else due_at)
        if self._columns > 1:
            self._homes.rebalance(self._table())
        return lost

    def send(self, urgencies: bytes, worth: F32, *, awaited: bool) -> list[tuple[int, bytes]]:
        """The work for every server, if there is any. The farthest set the pace, so they go first."""
        editor, servers, self._debts = self._editor, self._table(), None
        roles, updates = self._homes.review(servers), Updates(editor, worth)
        links = sorted(self._links.items(), key=lambda item: -(item[1].source.quickest_s or 0))
        orders = [Order(roles[x.server.firm, x.server.server].tobytes(), x.source.price) for _, x in links]
        due = [updates.of(held.contents, order) for (_, held), order in zip(links, orders, strict=True)]
        recast = any(held.roles != order.roles for (_, held), order in zip(links, orders, strict=True))
        changed = self.pressing or editor.changed or recast or not all(update.is_empty for update in due)
        self.pressing = False
        if not changed:
            return []
        sends, payloads, holding = [], {}, (roles.max(axis=2, initial=0) > 0).tolist()
        sessions = np.count_nonzero(editor.forest.slots["size"])
        parts = (np.count_nonzero(roles >= STAND_IN, axis=2) / max(sessions, 1)).tolist()
        for (link, held), order, update in zip(links, orders, due, strict=True):
            firm, number = held.server.firm, held.server.server
            mirror = held.server.mirror if held.heard_at is None else None
            asked = awaited and holding[firm][number]
            if (key := (id(update), mirror)) not in payloads:
                work = replace(update.work, mirror=mirror, awaited=asked, urgencies=urgencies)
                payloads[key] = work.encode()
            sends.append((link, payloads[key]))
            held.contents, held.roles = update.contents, order.roles
            held.heard_at = held.heard_at if mirror is None else self._now
            held.source.part = parts[firm][number] if sessions else held.source.part
            if asked:
                held.source.lag.asked(editor.serial, self._now)
        if sessions and self._columns > 1:
            self.overdue_at = min(self.overdue_at, self._now + self._tuning.overdue_server_s)
        editor.flush()
        return sends

    def _due_at(self, held: _Link, since: float) -> float:
        if len(self._firms[held.server.firm]) == 1:
            return math.inf
        return since + max(self._tuning.overdue_server_s, _OVERDUE_ANSWERS * held.source.lag.answer_s)

    def _table(self) -> Records:
        table = np.zeros((len(self._firms), self._columns), SERVER)
        for held in self._links.values():
            server, source, head = held.server, held.source, held.head
            fit = head.warm and not (source.late or held.overdue)
            lately = held.heard_at is not None and self._now < held.heard_at + _BELIEVED_S
            load = head.elsewhere * lately, head.token_s
            row = True, fit, head.leaving, head.serial, *source.lag.done, *load, server.caps, held.overdue
            table[server.firm, server.server] = *row, held.budget
        return table
