"""Compares a list that comes after its token was decided with the twin's list that decided it.

The first answer of a firm decides, so without this a server that is always the quicker would go unchecked.
"""

from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from enbanc.coordinator.trees import Editor
from enbanc.coordinator.verify.answers import Filed
from enbanc.coordinator.verify.events import Dispute, Evidence
from enbanc.coordinator.verify.servers import Server
from enbanc.decoding.arrays import I64, Records, token_array
from enbanc.decoding.coarse import COARSE, FINE, floored
from enbanc.decoding.noise import mix
from enbanc.forest.arena import grown
from enbanc.forest.scores import SCORED, Columns
from enbanc.forest.work import Terms
from enbanc.jit import inline_kernel, lean_kernel

_POSITIONS = 1 << 14
_KEPT_S = 60.0
"""So many of the latest decided positions are remembered, and for so long."""
_POSITION = np.dtype([("born", np.int64), ("ended", np.int64), ("earlier", np.int64)])
"""The serials of the works that made and ended its node, and the last position that had that node before."""
_LIST = np.dtype(
    [
        ("digest", np.int64, 2),
        ("bits", np.int64, 2),
        ("count", np.int32),
        ("server", np.int16),
        ("level", np.int16),
    ]
)
"""The first two are by level, since a fine list is compared with a coarse one as if it were coarse too.
Answers to follow-ups may differ between sound servers."""


class _Run(NamedTuple):
    first: int
    """The number of its first position, which follows `tokens[:size]`."""
    terms: Terms
    tokens: Sequence[int]
    size: int
    decided_at: float


@inline_kernel
def _summary(entries: I64, level: int) -> tuple[int, int]:
    """A digest of the list, and a number in which each entry sets one bit."""
    digest = bits = 0
    for entry in entries:
        mixed = mix(0, floored(entry) if level == COARSE else entry)
        digest, bits = digest ^ mixed, bits | 1 << (mixed & 63)
    return digest, bits


@inline_kernel
def _agrees(old: np.void, new: I64, level: int) -> bool:
    """Sound lists are heads of one ranking, so the longer has every entry of the shorter."""
    digest, bits = _summary(new, level)
    if len(new) == old["count"]:
        return bool(digest == old["digest"][level])
    return bool(bits | old["bits"][level] == (bits if len(new) > old["count"] else old["bits"][level]))


@lean_kernel
def _note(
    kept: tuple[Records, Records, I64],
    first: int,
    nodes: I64,
    marks: Records,
    cells: Records,
    entries: I64,
    serial: int,
) -> None:
    positions, lists, latest = kept
    for number, node in enumerate(nodes, first):
        position = positions[number % _POSITIONS]
        position["born"], position["ended"], position["earlier"] = marks[node]["born"], serial, latest[node]
        latest[node] = number
        for firm, cell in enumerate(cells[node]):
            own = lists[number % _POSITIONS, firm]
            own["count"], own["server"], own["level"] = cell["count"], cell["server"], cell["level"]
            for level in range(cell["level"] + 1 if cell["level"] <= FINE else 0):
                own["digest"][level], own["bits"][level] = _summary(
                    entries[cell["start"] :][: cell["count"]], level
                )


@lean_kernel
def _contradicted(
    kept: tuple[Records, Records, I64], oldest: int, scores: Columns, serial: int, firm: int
) -> int:
    """The number of a position, or 0."""
    (positions, lists, latest), (ends, entries, _) = kept, scores.lists
    for index, node in enumerate(scores.nodes):
        number = latest[node] if node < len(latest) else 0
        while number >= oldest and positions[number % _POSITIONS]["born"] > serial:
            number = positions[number % _POSITIONS]["earlier"]
        if number >= oldest and serial < positions[number % _POSITIONS]["ended"]:
            old, new = lists[number % _POSITIONS, firm], entries[ends[index] : ends[index + 1]]
            level = scores.levels[index]
            alike = max(level, old["level"]) <= FINE and scores.remarks[index]["outcome"] == SCORED
            if alike and not _agrees(old, new, min(level, old["level"])):
                return int(number)
    return 0


class Latecomers:
    """Positions are numbered from 1, in the order in which they were decided."""

    def __init__(self, editor: Editor) -> None:
        self._editor = editor
        self._positions = np.zeros(_POSITIONS, _POSITION)
        self._lists = np.zeros((_POSITIONS, editor.cells.shape[1]), _LIST)
        self._latest: I64 = np.zeros(0, np.int64)
        """By node."""
        self._runs: deque[_Run] = deque()
        self._next = 1

    def note(self, nodes: I64, entries: I64) -> None:
        """These have just been decided. Call `describe` for each run of them, in order."""
        editor = self._editor
        self._latest = grown(self._latest, len(editor.marks))
        _note(self._kept, self._next, nodes, editor.marks, editor.cells, entries, editor.serial)

    def describe(self, count: int, terms: Terms, tokens: Sequence[int], now: float) -> None:
        """`tokens` is the text before the run, and is to grow by it."""
        self._runs.append(_Run(self._next, terms, tokens, len(tokens), now))
        self._next += count

    def expire(self, now: float) -> None:
        runs = self._runs
        while runs and (runs[0].first < self._next - _POSITIONS or runs[0].decided_at < now - _KEPT_S):
            runs.popleft()

    def disputes(self, server: Server, filed: Filed) -> dict[Dispute, Evidence]:
        oldest = max(self._runs[0].first, self._next - _POSITIONS) if self._runs else self._next
        if not (number := _contradicted(self._kept, oldest, filed.scores, filed.serial, server.firm)):
            return {}
        run = next(run for run in reversed(self._runs) if run.first <= number)
        rival = int(self._lists[number % _POSITIONS, server.firm]["server"])
        prefix = token_array(run.tokens[: run.size + number - run.first])
        return {Dispute(server.firm, frozenset((server.server, rival))): Evidence(run.terms, prefix)}

    @property
    def _kept(self) -> tuple[Records, Records, I64]:
        return self._positions, self._lists, self._latest
