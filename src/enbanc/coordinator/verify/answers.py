"""The table of answers: one list for each node and firm. Nothing enters it unchecked.

An answer is checked as it comes, and guides drafts at once. It is filed only when its server has passed a
later probe. Until then the firm still owes those lists, just as if they were on their way.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from enbanc.coordinator.trees import FORMERS, Editor, Trees
from enbanc.coordinator.verify.constraints import breaks_constraint
from enbanc.coordinator.verify.penalty import penalty_at
from enbanc.coordinator.verify.servers import Server
from enbanc.coordinator.verify.states import FAIL, LIST, LISTED, WITHHOLD, move
from enbanc.decoding.arrays import I32, I64, Flags, Records
from enbanc.decoding.coarse import COARSE, DROPPED, FINE
from enbanc.decoding.codes import WHOLE
from enbanc.decoding.noise import mix
from enbanc.decoding.proof import well_formed, within
from enbanc.domain.roster import Roster
from enbanc.forest.errors import ProtocolError
from enbanc.forest.scores import (
    CAPPED,
    MODEL_FAILED,
    SCORED,
    Columns,
    Head,
    Refinement,
    decode,
    model_tag,
    sealed,
)
from enbanc.forest.trees import asked, may_be_coarse
from enbanc.forest.work import MAX_NAMED
from enbanc.jit import inline_kernel, kernel, lean_kernel, prefetch

_INTERIM, _DECLINED, _STALE, _FAILED_HERE, _CONTRADICTS = range(-5, 0)
"""What an answer can be besides an event.

An interim list may help a proof, but the firm still owes one. So it does if one server declines to give
a list, and that is not the firm's last word. A model's failure is not, until `Answers.fail` says so.
"""
_FAULTS = {
    1: "a list is not part of a distribution",
    2: "a list does not answer what was asked",
    3: "the lists are for other prefixes",
    4: "an answer is too late to be checked",
}
_AHEAD = 8
_SPARE, _LEAST_ENTRIES = 4, 1 << 16
"""After a compaction there is room for this multiple of the entries that were kept, and this many more."""
_NO_NODES = np.zeros(0, np.int64)


class Taken(NamedTuple):
    """An answer that has been checked."""

    head: Head
    scores: Columns
    first: Flags
    """For each list, whether it is the firm's first for a live node."""
    refinement: Refinement | None
    finer: Flags
    """For each list of that, whether a live node has so far been guided by the firm's coarse one."""


class Filed(NamedTuple):
    """An answer that has entered the table."""

    serial: int
    scores: Columns
    decisive: bool
    """Whether any of its nodes now has every firm's list, or a refusal."""
    contradicted: I64
    """The nodes for which it contradicts the firm's earlier answer."""
    failed: I64
    """The nodes that this server's model could not score. The firm still owes them."""
    referred: list[int]
    """The slots for which the firm still owes a list that another of its servers may be allowed to give."""


@inline_kernel
def _answers_the_question(scores: Columns, index: int, slot: np.void, cap: int, words: int) -> bool:
    """Where tokens are proven, a list may be as short as its firm likes. A plain one is the whole top K."""
    ends, listed, cutoffs = scores.lists
    count, level, missing = (
        ends[index + 1] - ends[index],
        scores.levels[index],
        scores.remarks[index]["missing"],
    )
    if count > min(asked(slot, level) + MAX_NAMED * (level > FINE), cap):
        return False
    if level == COARSE and not may_be_coarse(slot):
        return False
    if slot["reach"]:
        return bool(0 <= missing < WHOLE)
    for entry in listed[ends[index] : ends[index + 1]]:
        if entry & 0xFFFF == 0:
            return False
    return bool(cutoffs[index] == 0 or count == slot["k"] < words)


@lean_kernel
def _agrees(scores: Columns, index: int, entries: I64, cell: np.void, trees: Trees) -> bool:
    """Whether a list and the one in the table can both be true of one row."""
    ends, listed, cutoffs = scores.lists
    old, new = entries[cell["start"] :][: cell["count"]], listed[ends[index] : ends[index + 1]]
    if cell["missing"] != scores.remarks[index]["missing"]:
        return False
    if len(old) == len(new) and cell["level"] == scores.levels[index] == FINE:
        for at in range(len(old)):
            if old[at] != new[at]:
                return False
        return bool(cell["cutoff"] == cutoffs[index])
    node, penalty = trees.nodes[scores.nodes[index]], penalty_at(trees, scores.nodes[index])
    key, heat = mix(trees.slots[node["slot"]]["key"], node["size"]), trees.slots[node["slot"]]["heat"]
    ignored = DROPPED * (min(cell["level"], scores.levels[index]) == COARSE)
    fits = within(old, new, cutoffs[index], ignored, key, heat, penalty)
    return fits and within(new, old, cell["cutoff"], ignored, key, heat, penalty)


@inline_kernel
def _is_stale(trees: Trees, number: int, serial: int) -> bool:
    """Whether the node that an answer to that work meant is gone."""
    return bool(trees.nodes[number]["size"] == 0 or trees.marks[number]["born"] > serial)


@inline_kernel
def _digest_then(trees: Trees, number: int, serial: int) -> tuple[int, bool]:
    """Of the last node with that number as of that work, and whether it is still remembered."""
    born, digest, earlier = (
        trees.marks[number]["born"],
        trees.nodes[number]["digest"],
        trees.marks[number]["former"],
    )
    while born > serial and earlier > max(trees.cursor[0]["formers"] - FORMERS, 0):
        former = trees.formers[earlier % FORMERS]
        born, digest, earlier = former["born"], former["digest"], former["former"]
    return digest, born <= serial


@lean_kernel
def _check(
    trees: Trees,
    scores: Columns,
    serial: int,
    firm: int,
    caps: tuple[int, int],
    size: int,
    banned: I32,
    first: Flags,
) -> int:
    """Returns the lists' fault, or else 0. Those that have a flag in `first` then guide their nodes."""
    if not well_formed(scores.lists, size, banned):
        return 1
    seal = 0
    for number in scores.nodes:
        if not 0 <= number < len(trees.nodes):
            return 2
        # One firm's cells lie a row apart, so none is in the processor's cache.
        prefetch(trees.cells, number * trees.cells.shape[1] + firm)
        digest, is_known = _digest_then(trees, number, serial)
        if not is_known:
            return 4
        seal = sealed(seal, number, digest)
    if seal != scores.seal:
        return 3
    for index, number in enumerate(scores.nodes):
        if _is_stale(trees, number, serial):
            continue
        node, slot = trees.nodes[number], trees.slots[trees.nodes[number]["slot"]]
        if scores.levels[index] > max(node["level"], FINE):
            return 2
        answers = _answers_the_question(scores, index, slot, caps[slot["audit"]], size - len(banned))
        if scores.remarks[index]["outcome"] == SCORED and not answers:
            return 2
    for index, number in enumerate(scores.nodes[: len(first)]):
        if scores.remarks[index]["outcome"] == SCORED and not _is_stale(trees, number, serial):
            cell = trees.cells[number, firm]
            if not cell["guided"]:
                first[index], cell["guided"] = True, 1 + scores.levels[index]
                trees.marks[number]["guides"] += 1
    return 0


@kernel
def _find_finer(trees: Trees, refined: I64, serial: int, firm: int) -> Flags:
    """`Taken.finer`, for nodes that have been checked."""
    finer = np.zeros(len(refined), np.bool_)
    for index, number in enumerate(refined):
        cell = trees.cells[number, firm]
        if not _is_stale(trees, number, serial) and cell["guided"] == 1 + COARSE:
            finer[index], cell["guided"] = True, 1 + FINE
    return finer


@lean_kernel
def _classify(
    trees: Trees,
    entries: I64,
    scores: Columns,
    serial: int,
    firm: int,
    outranked: tuple[bool, bool],
    kinds: I64,
) -> None:
    """Say what each list is to the table."""
    for index, number in enumerate(scores.nodes):
        prefetch(trees.cells, scores.nodes[min(index + _AHEAD, len(kinds) - 1)] * trees.cells.shape[1] + firm)
        if _is_stale(trees, number, serial):
            kinds[index] = _STALE
            continue
        node, cell, outcome = trees.nodes[number], trees.cells[number, firm], scores.remarks[index]["outcome"]
        final = scores.levels[index] >= node["level"] and not outranked[trees.slots[node["slot"]]["audit"]]
        if outcome != SCORED:
            kinds[index] = _DECLINED if not final else WITHHOLD if outcome == CAPPED else _FAILED_HERE
        elif cell["count"] >= 0 and not _agrees(scores, index, entries, cell, trees):
            kinds[index] = _CONTRADICTS
        else:
            kinds[index] = LIST if final or node["level"] <= min(scores.levels[index], FINE) else _INTERIM


@lean_kernel
def _file(trees: Trees, scores: Columns, kinds: I64, start: int, firm: int, server: int) -> bool:
    """Make the transitions, and return `Filed.decisive`.

    A cell keeps the list that proves most: of the top level, then with the lowest cut-off, then the longest.
    Length alone would not do, since named tokens can make a capped server's list as long as a whole row.
    """
    ends, decisive = scores.lists.ends, False
    for index in range(len(kinds)):
        cell, mark, kind = (
            trees.cells[scores.nodes[index], firm],
            trees.marks[scores.nodes[index]],
            kinds[index],
        )
        if kind in (_DECLINED, _STALE, _FAILED_HERE, _CONTRADICTS) or mark["verdict"] >= 0:
            continue
        if kind != _INTERIM:
            mark["news"] |= cell["state"] != LISTED
            move(cell, mark, kind)
        level, count = scores.levels[index], ends[index + 1] - ends[index]
        offered = level, -scores.lists.cutoffs[index], count
        better = cell["count"] < 0 or offered > (cell["level"], -cell["cutoff"], cell["count"])
        if kind in (LIST, _INTERIM) and better:
            mark["heard"] += cell["count"] < 0
            mark["news"], cell["level"], cell["server"] = 1, level, server
            cell["start"], cell["count"] = start + ends[index], count
            cell["cutoff"], cell["missing"] = scores.lists.cutoffs[index], scores.remarks[index]["missing"]
        decisive |= mark["heard"] == trees.cells.shape[1] or mark["refusals"] > 0
    return decisive


@lean_kernel
def _enter(
    trees: Trees,
    entries: I64,
    start: int,
    scores: Columns,
    sender: tuple[int, int, int],
    outranked: tuple[bool, bool],
    kinds: I64,
) -> tuple[bool, int, int]:
    """All the filing of an answer's columns, in one call because each costs as much as a few dozen lists.

    Returns `Filed.decisive`, and how many lists were stale and how many are amiss.
    """
    (firm, server, serial), listed = sender, scores.lists.entries
    _classify(trees, entries, scores, serial, firm, outranked, kinds)
    room, stale, amiss = entries[start:], 0, 0
    for at in range(len(listed)):
        room[at] = listed[at]
    for kind in kinds:
        stale, amiss = stale + (kind == _STALE), amiss + (kind in (_FAILED_HERE, _CONTRADICTS))
    return _file(trees, scores, kinds, start, firm, server), stale, amiss


@kernel
def _compact(nodes: Records, cells: Records, old: I64, wanted: int) -> tuple[I64, int]:
    """Move the lists of the live nodes to the start of a new array. Returns it, and where they end."""
    live, kept, end = np.flatnonzero(nodes["size"]), 0, 0
    for node in live:
        for cell in cells[node]:
            kept += max(cell["count"], 0)
    new = np.empty(_SPARE * (kept + wanted) + _LEAST_ENTRIES, np.int64)
    for node in live:
        for cell in cells[node]:
            if cell["count"] > 0:
                start, cell["start"] = np.uint64(cell["start"]), end
                for at in range(np.uint64(cell["count"])):
                    new[np.uint64(end) + at] = old[start + at]
                end += cell["count"]
    return new, end


class Answers:
    def __init__(self, roster: Roster, editor: Editor, counters: dict[str, int]) -> None:
        self._editor = editor
        self._counters = counters
        self._size = roster.vocabulary.size
        self._banned = np.array(roster.vocabulary.banned, np.int32)
        self._models = [model_tag(member.model) for member in roster.members]
        self.entries: I64 = np.empty(0, np.int64)
        """Of every list. A cell says where its own lie."""
        self._end = 0

    def take(self, server: Server, payload: bytes) -> Taken | None:
        """Check a server's answer, and change nothing if any part is wrong.

        Returns None if it is for a mirror that has been replaced.
        """
        head, scores, refinement = decode(payload)
        if head.mirror in server.former_mirrors:
            return None
        if head.model != self._models[server.firm]:
            raise ProtocolError("the answer is from another model")
        in_order = head.serial <= (refinement or head).serial < self._editor.serial
        if (head.mirror, head.number) != (server.mirror, server.answers + 1) or not in_order:
            raise ProtocolError(f"answer {head.number} is out of order, or for another connection")
        first = np.zeros(len(scores.nodes), np.bool_)
        if refinement:
            self._check(server, *refinement, first[:0])
            self._counters["refined"] += len(refinement.scores.nodes)
        if len(first):
            self._check(server, head.serial, scores, first)
        server.answers = head.number
        self._counters["lists"] += len(first)
        finer = first[:0]
        if refinement:
            finer = _find_finer(self._editor.trees(), refinement.scores.nodes, refinement.serial, server.firm)
        return Taken(head, scores, first, refinement, finer)

    def file(self, server: Server, taken: Taken, servers: Iterable[Server]) -> Iterator[Filed]:
        """File what `taken` vouches for: the answer before it, itself unless unproven, and its refinement."""
        own = (taken.head.serial, taken.scores) if len(taken.first) else None
        earlier, server.unproven = server.unproven, own if taken.head.unproven else None
        for each in earlier, None if taken.head.unproven else own, taken.refinement:
            if each:
                yield self._file(server, *each, server.outranked(servers))

    def _check(self, server: Server, serial: int, scores: Columns, first: Flags) -> None:
        editor, limits = self._editor, (server.caps, self._size, self._banned)
        if editor.forest.followers and breaks_constraint(editor.trees(), editor.sets.bits, scores, serial):
            raise ProtocolError("a list has a token that its session's constraint forbids")
        if fault := _check(self._editor.trees(), scores, serial, server.firm, *limits, first):
            raise ProtocolError(_FAULTS[fault])
        self._counters["entries"] += len(scores.lists.entries)

    def _file(self, server: Server, serial: int, scores: Columns, outranked: tuple[bool, bool]) -> Filed:
        editor, total, kinds = self._editor, len(scores.lists.entries), np.empty(len(scores.nodes), np.int64)
        if self._end + total >= len(self.entries):
            self.entries, self._end = _compact(editor.forest.nodes, editor.cells, self.entries, total)
        start, self._end = self._end, self._end + total
        sender = server.firm, server.server, serial
        decisive, stale, amiss = _enter(editor.trees(), self.entries, start, scores, sender, outranked, kinds)
        self._counters["stale"] += stale
        if not (amiss or any(outranked)):
            return Filed(serial, scores, decisive, _NO_NODES, _NO_NODES, [])
        slots = editor.forest.nodes["slot"][scores.nodes]
        unpaid = ((kinds == _INTERIM) | (kinds == _DECLINED)) & (scores.levels != COARSE)  # No cap cut those.
        referred = slots[unpaid].tolist() if any(outranked) else []
        contradicted = scores.nodes[kinds == _CONTRADICTS]
        failed = scores.nodes[(kinds != _STALE) & (scores.remarks["outcome"] == MODEL_FAILED)]
        return Filed(serial, scores, decisive, contradicted, failed, list(set(referred)))

    def fail(self, node: int, firm: int) -> None:
        """None of the firm's servers can score a node."""
        self._move(node, firm, FAIL)

    def make_do(self, node: int, firm: int) -> bool:
        """Take an interim list for the firm's answer, if there is one for the node's latest question."""
        cell = self._editor.cells[node, firm]
        if found := bool(cell["count"] >= 0 and cell["level"] >= self._editor.forest.nodes[node]["level"]):
            self._editor.marks[node]["news"] = 1
            self._move(node, firm, LIST)
        return found

    def _move(self, node: int, firm: int, event: int) -> None:
        cell, mark = self._editor.cells[node, firm], self._editor.marks[node]
        move.py_func(cell, mark, event)  # type: ignore[attr-defined]  # too rare to load a kernel for
