"""The table of cells, and what it says of each node.

Every text has a *position* on a line from 0 to 1. The cells divide that line equally, a cell's coordinators
divide its part equally, and each firm's servers divide the whole line equally. So with 2 cells, of a firm's 3
servers the first serves cell 0, the last cell 1, and the middle one gives half of itself to each.
A text's server does not depend on the cells, so it keeps its cache when they change.
"""

from collections.abc import Sequence

import msgspec

Range = tuple[float, float]
FEW_COORDINATORS = 6
"""Every server can afford to dial so many."""
_SLIVER = 0.05
"""A coordinator leaves out a server of which it would have so little. Even one session there would make it
write to that server, and hear from it, in every batch."""


class Lineup(msgspec.Struct, frozen=True, array_like=True):
    """One firm's servers, by number."""

    line: tuple[int, ...]
    """In the order of their positions."""
    away: frozenset[int]
    """Those that no coordinator can use. They keep their places for a while, since most soon return."""
    members: tuple[frozenset[int], ...]
    """For each cell, those whose positions it has, and its spares."""


class Table(msgspec.Struct, frozen=True):
    version: int = 0
    cells: tuple[tuple[str, ...], ...] = ((),)
    """Each one's coordinators, in the order of their positions."""
    addresses: dict[str, str] = {}
    """Where firms reach each of those."""
    firms: dict[str, Lineup] = {}
    lost: dict[str, int] = {}
    """The cells of the coordinators that have lately gone. One that was only slow still has its links."""

    def __post_init__(self) -> None:
        named = sorted(name for cell in self.cells for name in cell)
        if not self.cells or named != sorted(self.addresses):
            raise ValueError("every coordinator must have one cell and an address")
        if not set(self.lost.values()) <= set(range(len(self.cells))):
            raise ValueError("a lost coordinator's cell must exist")
        for each in self.firms.values():
            if len(each.members) != len(self.cells) or each.away.union(*each.members) != set(each.line):
                raise ValueError("every server must have a position and a cell")

    def cell_of(self, coordinator: str) -> int | None:
        return next((at for at, cell in enumerate(self.cells) if coordinator in cell), None)

    def coordinators_of(self, firm: str, number: int) -> list[str]:
        """Those of all the cells that a server serves."""
        cells = zip(self.cells, self.firms[firm].members, strict=True) if firm in self.firms else ()
        return [name for cell, members in cells if number in members for name in cell]

    def range_of(self, cell: int, coordinator: str, among: Sequence[str]) -> Range:
        """Its positions, if those coordinators divide the cell's. One that is not among them has them all."""
        at, parts = (among.index(coordinator), len(among)) if coordinator in among else (0, 1)
        return (cell + at / parts) / len(self.cells), (cell + (at + 1) / parts) / len(self.cells)

    def shares(self, firm: str, cell: int, positions: Range) -> dict[int, float]:
        """How much of these positions each of a firm's servers in the cell has, in the order of the line.

        Those that are here divide the part of one that is away.
        """
        if firm not in self.firms:
            return {}
        lineup, (start, end) = self.firms[firm], positions
        width, shares = 1 / len(lineup.line), {}
        for at, number in enumerate(lineup.line):
            if number in lineup.members[cell]:
                overlap = min(end, (at + 1) * width) - max(start, at * width)
                shares[number] = overlap if overlap >= _SLIVER * min(width, end - start) else 0.0
        if here := shares.keys() - lineup.away:
            extra = sum(shares[number] for number in shares.keys() - here) / len(here)
            shares = {number: share + extra if number in here else 0.0 for number, share in shares.items()}
        return shares
