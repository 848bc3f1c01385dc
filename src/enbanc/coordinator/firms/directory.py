"""The table of cells as one coordinator acts on it: what it tells each server, and whom it lets go.

A server dials any coordinator at first, and is seated there. That puts it into the table, and it is then told
its own. It keeps a link that the table no longer asks for until the coordinator has released it, which waits
until none of its sessions is there and the servers that take its place have come. So a move pauses nothing.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Protocol

from msgspec.structs import replace

from enbanc.coordinator.cells.table import FEW_COORDINATORS, Table
from enbanc.store.tables.registry import Seated
from enbanc.wire.cells import Cell, Place
from enbanc.wire.link import Hello


class Line(Protocol):
    hello: Hello | None
    cell: Cell | None
    """The last that it was sent."""

    @property
    def seated(self) -> Seated | None: ...

    @property
    def in_use(self) -> bool: ...

    def send(self, message: Cell) -> None: ...


class Directory:
    def __init__(self, name: str = "") -> None:
        """One without a name tells nothing."""
        self.name, self.table, self.fresh = name, Table(), False
        self.cell = 0
        """Ours, or our last."""
        self.place = Place()
        self._members: Mapping[str, frozenset[int]] = {}
        """By firm. It is empty while we have no cell."""
        self._guests = False
        """Whether any server is linked that is not of our cell."""

    def publish(self, table: Table, sound: Sequence[str], servers: Iterable[Line]) -> bool:
        """Once a round. The `sound` of our cell divide its positions. Returns whether the shares change."""
        old, before, was_fresh = self.table, self.place, self.fresh
        self.table, self.fresh, cell = table, True, table.cell_of(self.name)
        if cell is None:
            self._members = {}
        else:
            self.cell, self._members = cell, {firm: x.members[cell] for firm, x in table.firms.items()}
            self.place = Place(*table.range_of(cell, self.name, sound))
        if table != old or self._guests or not was_fresh:
            self._tell(list(servers))
        return table != old or before != self.place

    def lapse(self, servers: Iterable[Line]) -> None:
        """We can no longer keep the table up to date, so the firms must not rely on it alone."""
        self.fresh = False
        for server in servers:
            if server.cell and not server.cell.stale:
                server.cell = replace(server.cell, stale=True)
                server.send(server.cell)

    @property
    def positions(self) -> tuple[float, float]:
        return self.place.start, self.place.end

    def shares(self, firms: Sequence[str]) -> list[dict[int, float]]:
        return [self.table.shares(firm, self.cell, self.positions) if self._members else {} for firm in firms]

    def part(self, firm: str, number: int) -> float:
        """How much of a server our cell has, on average. Each cell has an equal share of every firm."""
        if len(self.table.cells) == 1 or not (members := self._members.get(firm)):
            return 1
        return len(self.table.firms[firm].line) / len(self.table.cells) / len(members) * (number in members)

    @property
    def is_steward(self) -> bool:
        """Whether to make a write that every coordinator would make. In a large cluster only one does."""
        return len(self.table.addresses) <= FEW_COORDINATORS or self.name == min(self.table.addresses)

    def is_guest(self, firm: str, number: int) -> bool:
        return len(self.table.cells) > 1 and number not in self._members.get(firm, ())

    def serves_others(self, firm: str, number: int) -> bool:
        """Whether a server is at work, and only in other cells."""
        if firm not in self._members or number in self._members[firm]:
            return False
        return number in self.table.firms[firm].line and number not in self.table.firms[firm].away

    def comparable(self, echoes: Mapping[str, float], vague_at: float) -> dict[str, float]:
        """A panel's echoes, for just the servers that all our cell should have.

        Whoever does not list a server counts as hearing it. So one that we lack gets `vague_at`, and a guest,
        which the others may well lack, is left out. Nor do we vouch for a firm that has only guests yet.
        """
        firms = {firm: at for firm, at in echoes.items() if "/" not in firm}
        firms |= {firm: min(firms[firm], vague_at) for firm in firms.keys() - self.table.firms.keys()}
        twinned = [firm for firm in firms if len(self._members.get(firm, ())) > 1]
        names = (f"{firm}/{number}" for firm in twinned for number in self._members[firm])
        return firms | {name: echoes.get(name, vague_at) for name in names}

    def has_heirs(self, hello: Hello, servers: Iterable[Line]) -> bool:
        """Whether the servers that the table lends us in place of one that is leaving have come."""
        if len(self.table.cells) == 1 or not self.fresh or hello.firm not in self._members:
            return True
        lineup = self.table.firms[hello.firm]
        known = hello.server in lineup.away or hello.server not in lineup.line
        return known and hello.firm not in self._lacking(servers)

    def describe(self) -> Cell | None:
        table = self.table
        return Cell(self.name, table.version, table.addresses, stale=not self.fresh) if self.name else None

    def greet(self, server: Line, hello: Hello, rival: Line | None) -> bool:
        """Returns whether the connection is spare. `rival` is a live one with the same firm and number."""
        if not self.name:
            return False
        cell = self._cell_for(hello, frozenset())
        doubled = bool(rival and rival.hello and rival.hello.process == hello.process)
        astray = self.serves_others(hello.firm, hello.server) and not cell.own.isdisjoint(hello.linked)
        server.cell = replace(cell, spare=doubled or self.name in hello.linked or astray)
        server.send(server.cell)
        self._guests = True
        return server.cell.spare

    def _lacking(self, servers: Iterable[Line]) -> set[str]:
        """The firms with a server that should be seated here and is not."""
        missing = {
            firm: set(members - self.table.firms[firm].away) for firm, members in self._members.items()
        }
        for server in servers:
            if (seated := server.seated) and seated.firm in missing:
                missing[seated.firm].discard(seated.number)
        return {firm for firm, numbers in missing.items() if numbers}

    def _tell(self, servers: Sequence[Line]) -> None:
        linked = [(server, server.hello) for server in servers if server.hello]
        guests = [(server, x) for server, x in linked if x.server not in self._members.get(x.firm, ())]
        busy = {(hello.firm, hello.server) for server, hello in guests if server.in_use}
        self._guests, lacking = bool(guests), self._lacking(servers)
        for server, hello in linked:
            firm, number = hello.firm, hello.server
            cell = self._cell_for(hello, frozenset(other for its_firm, other in busy if its_firm == firm))
            if self.serves_others(firm, number) and (firm, number) not in busy and firm not in lacking:
                cell = replace(cell, released=True)
            if not server.cell or cell != replace(server.cell, version=cell.version):
                server.cell = cell
                server.send(cell)

    def _cell_for(self, hello: Hello, busy_guests: frozenset[int]) -> Cell:
        """One that has no cell yet stays with us, or with everybody if those are few."""
        table = self.table
        is_small = len(table.cells) == 1 and len(table.addresses) <= FEW_COORDINATORS
        names = table.cells[0] if is_small else table.coordinators_of(hello.firm, hello.server)
        own = frozenset(names or {self.name} & table.addresses.keys())
        twins = self._members.get(hello.firm, frozenset()) | busy_guests
        twins = twins - {hello.server} if hello.server in twins else frozenset()
        cell = Cell(self.name, table.version, table.addresses, own, stale=not (self.fresh and own))
        return cell if is_small else replace(cell, twins=twins)
