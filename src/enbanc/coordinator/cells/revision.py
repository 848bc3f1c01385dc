"""The next table of cells, from the last one and from who runs. No clock, socket or await.

A revision takes in newcomers at once. It makes up for a loss at once too, but only by lending the cell a
neighbour. Nobody else moves until the caller says that the loss has lasted, and lets the table `settle`.
"""

import functools
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from enbanc.coordinator.cells.table import Lineup, Table
from enbanc.store.tables.registry import Seated

SERVERS = 3
"""Of each firm in a cell: one for a session's home, one for its copy, and a third for a hearing."""
_FEWEST_HERE = 2
"""A cell with fewer is lent some at once."""
_FEWEST_SERVERS = 2.25
"""Cells merge only below this mean, so that a few lost servers move no coordinator."""
_FEWEST_COORDINATORS = 2
"""So that a dead one's sessions stay with the servers that have read them."""
_GOLDEN = 0.6180339887
"""Its multiples fall evenly between 0 and 1, however many of them there are."""


def revise(
    old: Table,
    coordinators: Mapping[str, str],
    seated: Iterable[Seated],
    *,
    settle: bool = False,
    excused: Collection[tuple[str, int]] = (),
) -> Table:
    """`coordinators` has the address of each living one. If nothing need change, the result is `old`.

    `excused` servers, by firm and number, keep their places even if the table is to `settle`.
    """
    servers = defaultdict[str, set[Seated]](set)
    for server in seated:
        servers[server.firm].add(server)
    lines = {}
    for firm in sorted(old.firms.keys() | servers.keys()):
        line, here = old.firms[firm].line if firm in old.firms else (), {x.number for x in servers[firm]}
        # A firm that is wholly away keeps its line, so that its servers return to their own texts.
        away = [n for n in line if n not in here and (not (settle and here) or (firm, n) in excused)]
        lines[firm] = rearrange(line, here.union(away[len(here.difference(line)) :]))
    count = _count(len(old.cells), len(coordinators), [len(lines[x]) for x in lines if servers[x]], settle)
    firms = {}
    for firm, line in lines.items():
        keeps_spares = not settle and count == len(old.cells) and firm in old.firms
        before = old.firms[firm].members if keeps_spares and line == old.firms[firm].line else None
        firms[firm] = _lineup(line, frozenset(servers[firm]), count, before)
    former = old.lost | {name: cell for cell, names in enumerate(old.cells) for name in names}
    former = former if count == len(old.cells) else {}
    lost = {name: cell for name, cell in former.items() if not (settle or name in coordinators)}
    cells = _cells(old.cells, coordinators.keys(), former, count, settle)
    new = Table(old.version, cells, dict(sorted(coordinators.items())), firms, lost)
    return old if new == old else replace(new, version=old.version + 1)


def rearrange(old: Sequence[int], servers: Collection[int]) -> tuple[int, ...]:
    """Puts these servers in a line, so that those of the `old` line keep close to their positions.

    Newcomers fill the gaps. If the line must then grow or shrink by so many places, it is cut into as many
    stretches, and each gains or loses one. A server that so loses its place fills a gap in another stretch.
    """
    # Neighbouring numbers may share a machine, so they must not be each other's copies.
    new = sorted(set(servers) - set(old), key=lambda number: number * _GOLDEN % 1)
    if not old:
        return tuple(new)
    line = [number if number in servers else new.pop() if new else None for number in old]
    stretches, offset = len(new) or line.count(None), len(old) * _GOLDEN % 1
    displaced: list[int | None] = []
    for stretch in reversed(range(stretches)):
        start, end = len(old) * stretch // stretches, len(old) * (stretch + 1) // stretches
        at = start + int(offset * (end - start))
        if new:
            line.insert(start + round(offset * (end - start)), new.pop(0))
        elif None in line[start:end]:
            del line[line.index(None, start, end)]
        else:
            displaced.append(line.pop(at))
    filled = (displaced.pop() if number is None else number for number in line)
    return tuple(number for number in filled if number is not None)


def _count(old: int, coordinators: int, sizes: Sequence[int], settle: bool) -> int:
    """How many cells. `sizes` are the firms'."""
    most = max(coordinators // _FEWEST_COORDINATORS, 1)
    mean = sum(sizes) / len(sizes) if sizes else SERVERS * old
    best = min(max(int(mean / SERVERS), 1), most)
    if settle and (old > most or mean < _FEWEST_SERVERS * old):
        return best
    return max(old, best)


def _cells(
    old: Sequence[Sequence[str]], living: Collection[str], former: Mapping[str, int], count: int, settle: bool
) -> tuple[tuple[str, ...], ...]:
    """A coordinator keeps to the cell that has its position, unless another has two fewer.

    Within a cell they go by name, so one that restarts gets its own positions again.
    """
    cells: list[list[str]] = [[] for _ in range(count)]
    for cell, names in enumerate(old):
        for at, name in enumerate(names):
            if name in living:
                cells[int((cell + (at + 0.5) / len(names)) / len(old) * count)].append(name)
    for name in sorted(set(living).difference(*old)):
        (cells[former[name]] if name in former else min(cells, key=len)).append(name)
    while settle or count != len(old):
        sizes = [len(cell) for cell in cells]
        if max(sizes) - min(sizes) < 2:
            break
        poor = sizes.index(min(sizes))
        rich = max(range(count), key=lambda cell: (sizes[cell], -abs(cell - poor)))
        cells[poor].append(cells[rich].pop(0 if poor < rich else -1))
    return tuple(tuple(sorted(cell)) for cell in cells)


@functools.lru_cache(256)
def _lineup(
    line: tuple[int, ...], seated: frozenset[Seated], cells: int, before: tuple[frozenset[int], ...] | None
) -> Lineup:
    """With the members from `before`, it lends no more than it must and takes back none that is here.

    Or every server that was late for a moment would make others dial, which makes more of them late.
    """
    here, size, kinds = {server.number for server in seated}, len(line), _kinds(seated)
    members = []
    for cell in range(cells):
        own = set(line[cell * size // cells : -(-(cell + 1) * size // cells)])
        gaps = [abs((at + 0.5) / size - (cell + 0.5) / cells) for at in range(size)]
        # The line's ends are neighbours, or the servers near them would be lent most.
        nearest = [number for _, number in sorted(zip((min(x, 1 - x) for x in gaps), line, strict=True))]
        if before:
            own |= before[cell] & here
        for kind in kinds:
            if own.isdisjoint(kind):
                own.add(next(number for number in nearest if number in kind))
        spares = [number for number in nearest if number in here and number not in own]
        lacking = (_FEWEST_HERE if before else SERVERS) - len(own & here)
        members.append(frozenset(own.union(spares[: max(lacking, 0)])))
    return Lineup(line, frozenset(line) - here, tuple(members))


def _kinds(seated: frozenset[Seated]) -> list[set[int]]:
    """A cell needs one of each set: for each model, those that disclose most, and those that do to audits."""
    kinds = []
    for model in sorted({model for server in seated for model in server.models}):
        holders = [server for server in seated if model in server.models]
        for willing in holders, [server for server in holders if server.audits]:
            if most := max((server.max_entries for server in willing), default=0):
                kinds.append({server.number for server in willing if server.max_entries == most})
    return kinds
