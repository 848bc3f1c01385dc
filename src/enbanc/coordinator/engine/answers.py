"""The table of answers: one list for each node and firm. Nothing enters it unchecked."""

from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np

from enbanc.coordinator.engine.trees import Editor, Trees
from enbanc.decoding.arrays import F64, I32, I64, Lists, Records
from enbanc.decoding.codes import MAX_CODE, WHOLE, entry_mass, entry_token
from enbanc.decoding.noise import mix
from enbanc.decoding.proof import within
from enbanc.domain.roster import Roster
from enbanc.jit import kernel, lean_kernel
from enbanc.wire.arena import Arena
from enbanc.wire.errors import ProtocolError
from enbanc.wire.forest import asked
from enbanc.wire.scores import DIGEST_MASK, Columns, decode, model_tag
from enbanc.wire.work import EVERYTHING, Duty

_STALE, _FITS, _CONTRADICTS, _WITHHELD = range(4)


@dataclass(slots=True)
class Source:
    """One server's mirror."""

    firm: int
    server: int
    caps: I64
    """The most entries that it discloses at one position: to a session, and to an audit."""
    mirror: int
    answers: int = 0
    serial: int = 0
    quickest_s: float | None = None
    heard_at: float | None = None
    """None until its snapshot has been sent."""
    warm: bool = False
    duty: Duty = EVERYTHING
    owed: deque[list] = field(default_factory=deque)

    @property
    def late_at(self) -> float:
        return self.owed[0][1] if self.owed else np.inf


@lean_kernel
def _well_formed(lists: Lists, size: int, banned: I32) -> bool:
    """Whether each list names only allowed tokens, with no more than all the probability."""
    for index in range(len(lists.cutoffs)):
        total = 0
        for at in range(lists.ends[index], lists.ends[index + 1]):
            token, code = entry_token(lists.entries[at]), lists.entries[at] & 0xFFFF
            if not (token < size and 0 < code <= MAX_CODE):
                return False
            for control in banned:
                if token == control:
                    return False
            total += entry_mass(lists.entries[at])
        if total > WHOLE + WHOLE // 64 or not 0 <= lists.cutoffs[index] < np.inf:
            return False
    return True


@kernel
def _classify(
    trees: Trees, entries: I64, scores: Columns, serial: int, firm: int, caps: I64, words: int, kinds: I64
) -> bool:
    """Say what each list is to the table. False if any does not answer what its node asked.

    The first row of `caps` is the server's own, and the rest are its firm's.
    """
    ends, listed, cutoffs = scores.lists
    for index in range(len(kinds)):
        number, count = scores.nodes[index], ends[index + 1] - ends[index]
        if not 0 <= number < len(trees.nodes):
            return False
        node, cell = trees.nodes[number], trees.cells[number, firm]
        if node["size"] == 0 or trees.marks[number]["born"] > serial:
            kinds[index] = _STALE
            continue
        slot, level, cutoff = trees.slots[node["slot"]], scores.levels[index], cutoffs[index]
        if node["digest"] & DIGEST_MASK != scores.digests[index] or level > node["level"]:
            return False
        allowed = min(asked(slot, level), caps[0, slot["audit"]])
        if count > allowed or (count < allowed and cutoff and not (slot["reach"] and level == 1)):
            return False
        if cutoff and count >= words and not slot["reach"]:
            return False
        kinds[index] = _FITS
        cut_short = count == allowed < asked(slot, level) and cutoff > 0
        if cut_short and (caps[:, slot["audit"]].max() > allowed or cell["count"] > count):
            kinds[index] = _STALE  # another server of the firm discloses more
        elif cut_short and not slot["reach"]:
            kinds[index] = _WITHHELD
        elif cell["count"] >= 0:
            old, new = entries[cell["start"] :][: cell["count"]], listed[ends[index] : ends[index + 1]]
            if len(old) == count and cell["level"] == level:
                agrees = (old == new).all() and cell["cutoff"] == cutoff
            else:
                key, heat = mix(slot["key"], node["size"]), slot["heat"]
                agrees = within(old, new, cutoff, key, heat) and within(new, old, cell["cutoff"], key, heat)
            kinds[index] = _FITS if agrees else _CONTRADICTS
    return True


@lean_kernel
def _file(trees: Trees, scores: Columns, kinds: I64, start: int, firm: int, units: int, server: int) -> None:
    """Keep each firm's longest list."""
    ends = scores.lists.ends
    for index in range(len(kinds)):
        cell, mark = trees.cells[scores.nodes[index], firm], trees.marks[scores.nodes[index]]
        if kinds[index] != _FITS or mark["verdict"] >= 0:
            continue
        mark["heard"] += cell["count"] < 0
        mark["weight"] += units * (cell["count"] < 0)
        if (ends[index + 1] - ends[index], scores.levels[index]) > (cell["count"], cell["level"]):
            mark["news"], cell["level"] = 1, scores.levels[index]
            cell["start"], cell["count"] = start + ends[index], ends[index + 1] - ends[index]
            cell["cutoff"], cell["server"] = scores.lists.cutoffs[index], server


@kernel
def _oldest_debts(nodes: Records, marks: Records, cells: Records) -> F64:
    oldest = np.full(cells.shape[1], np.inf)
    for node in range(len(nodes)):
        if nodes[node]["size"] and marks[node]["verdict"] < 0:
            for firm in range(len(oldest)):
                if cells[node, firm]["level"] < nodes[node]["level"]:
                    oldest[firm] = min(oldest[firm], marks[node]["asked_at"])
    return oldest


class Answers:
    def __init__(self, roster: Roster, editor: Editor, counters: dict[str, int]) -> None:
        self._editor = editor
        self._counters = counters
        self._size = roster.vocabulary.size
        self._banned = np.array(roster.vocabulary.banned, np.int32)
        self._models = [model_tag(member.model) for member in roster.members]
        self._words = self._size - len(self._banned)
        self._units = roster.units()
        self._arena = Arena(np.int64)

    @property
    def entries(self) -> I64:
        return self._arena.data

    def take(self, source: Source, payload: bytes, sources: Iterable[Source]) -> tuple[I64, I64]:
        """File a server's answer, or none of it if any part is wrong.

        Returns the slots for which it contradicts the firm's earlier answer, and those for which the
        firm withheld what the rule needs.
        """
        head, scores = decode(payload)
        editor, kinds = self._editor, np.empty(len(scores.nodes), np.int64)
        if head.model != self._models[source.firm]:
            raise ProtocolError("the answer is from another model")
        if (head.mirror, head.number) != (source.mirror, source.answers + 1) or head.serial >= editor.serial:
            raise ProtocolError(f"answer {head.number} is out of order, or for another connection")
        if not _well_formed(scores.lists, self._size, self._banned):
            raise ProtocolError("a list is not part of a distribution")
        caps = np.array([source.caps, *(twin.caps for twin in sources if twin.firm == source.firm)])
        if not _classify(
            editor.trees(), self.entries, scores, head.serial, source.firm, caps, self._words, kinds
        ):
            raise ProtocolError("a list does not answer what was asked")
        source.answers, source.serial, source.warm = head.number, head.serial, head.warm
        listed = scores.lists.entries
        start = self._arena.take(len(listed), self._runs)
        self.entries[start : start + len(listed)] = listed
        _file(editor.trees(), scores, kinds, start, source.firm, self._units[source.firm], source.server)
        self._counters["lists"] += len(kinds)
        self._counters["entries"] += len(scores.lists.entries)
        self._counters["stale"] += int(np.count_nonzero(kinds == _STALE))
        slots = editor.forest.nodes["slot"]
        return slots[scores.nodes[kinds == _CONTRADICTS]], slots[scores.nodes[kinds == _WITHHELD]]

    def oldest_debts(self) -> F64:
        """For each firm, when it was asked the oldest question that it has not answered; or infinity."""
        return _oldest_debts(self._editor.forest.nodes, self._editor.marks, self._editor.cells)

    def _runs(self) -> tuple[I64, I64]:
        cells, live = self._editor.cells, self._editor.forest.nodes["size"] > 0
        return cells.reshape(-1)["start"], (cells["count"] * live[:, None]).ravel()
