"""A worker's copy of one coordinator's trees, and what it has yet to score in them.

A worker wakes with cold caches, where one call to NumPy costs as much as a kernel's walk over all the slots.
So each step is one kernel. See journal/workers-cpu.md.
"""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F64, I32, I64, U8, Flags, Records
from enbanc.decoding.coarse import FINE
from enbanc.forest import varint
from enbanc.forest.arena import grown
from enbanc.forest.changes import unpack_edits, with_changes
from enbanc.forest.errors import ProtocolError
from enbanc.forest.scores import Head, Refinement, model_tag
from enbanc.forest.trees import NONE, Forest, following
from enbanc.forest.work import ADD, DRAFTS, HOME, NO_SOURCE, STAND_IN, Open, Work, unpack_urgencies
from enbanc.jit import kernel, lean_kernel
from enbanc.models.base import Model
from enbanc.worker.effort import Effort
from enbanc.worker.fine_lists import FineLists, any_unrefined
from enbanc.worker.guiding import follow_guides
from enbanc.worker.twins.books import BLANK, BOOK

NOTHING, ROOT, TREE = range(3)
"""How much of a session a pass scores."""
_CLOCK = np.dtype([(name, np.float64) for name in ("put_off_at", "parked_at", "idle_at")])
"""Since when a new text has found no room, when it was last parked, and when it ran out of work; or NaN."""


class Demands(NamedTuple):
    """The arrays are by slot."""

    unscored: I64
    unread: I64
    """The tokens that must be read before those nodes are scored."""
    new: Flags
    held: I64
    """The tokens before those."""
    tokens: int
    """Of both kinds, in all."""
    evicted: int
    """How many of the sessions that this server is to score have no room."""
    awaited: int
    """The tokens that twins owe of the sessions that this server is to score."""


@lean_kernel
def _needs_pass(node: np.void) -> bool:
    """A fine list that is asked for after the coarse one has been kept."""
    return bool(node["scored"] == NONE or node["level"] > max(node["scored"], FINE))


@kernel
def _demands(
    nodes: Records, slots: Records, mine: Flags, waits: Flags, evicted: Flags
) -> tuple[I64, I64, Flags, I64, int, int, int]:
    unscored, unread = np.zeros(len(slots), np.int64), np.zeros(len(slots), np.int64)
    new, held = np.empty(len(slots), np.bool_), np.empty(len(slots), np.int64)
    roomless = awaited = 0
    for node in nodes:
        if node["size"] and _needs_pass(node):
            slot = node["slot"]
            unscored[slot] += mine[slot] or (slots[slot]["opened"] > 0 and node["parent"] == NONE)
    for index, slot in enumerate(slots):
        unread[index], new[index] = max(slot["size"] - 1 - slot["read"], 0), slot["opened"] > 0
        held[index] = slot["read"]
        if evicted[index]:
            unscored[index] = unread[index] = 0
            roomless += mine[index]
        elif waits[index]:
            unscored[index] = unread[index] = 0
            awaited += (slot["size"] - slot["read"]) * mine[index]
    return unscored, unread, new, held, unscored.sum() + unread.sum(), roomless, awaited


@lean_kernel
def _highest_added(edits: I64) -> int:
    highest = 0
    for edit in edits:
        highest = max(highest, edit[3] * (edit[0] == ADD))
    return highest


@kernel
def _survey(slots: Records, roles: U8, in_use: Flags) -> tuple[I64, Flags, int, int, int, int, int]:
    """Brings `in_use` up to date. Returns the slots where it changed, then `Mirror`'s `mine` and counts."""
    changed, mine = np.empty(len(slots), np.int64), np.empty(len(slots), np.bool_)
    changes = sessions = scored = homes = held = taken = 0
    for index, slot in enumerate(slots):
        is_open, mine[index] = slot["size"] > 0, roles[index] >= STAND_IN
        if in_use[index] != is_open:
            in_use[index], changed[changes], changes = is_open, index, changes + 1
        sessions, scored = sessions + is_open, scored + mine[index]
        taken += (slot["size"] + DRAFTS) * is_open
        if roles[index] == HOME:
            homes, held = homes + 1, held + (slot["size"] + DRAFTS) * is_open
    return changed[:changes], mine, sessions, scored, homes, held, taken


@kernel
def _claim(
    nodes: Records, slots: Records, flags: tuple[Flags, Flags, Flags], depths: I64, reads: I64
) -> tuple[I64, I64, I64, int, int, int, int]:
    """Returns the columns of the nodes, and then an `Effort`."""
    (mine, waits, parked), wanted = flags, np.empty((3, len(nodes)), np.int64)
    count = context = pairs = restored = 0
    for index, slot in enumerate(slots):
        held, first = slot["read"] - reads[index], count
        ready = depths[index] and not waits[index] and slot["size"] and slot["read"] + 1 >= slot["size"]
        node = slot["root"] if ready and (mine[index] or slot["opened"]) else NONE
        while node != NONE:
            if _needs_pass(nodes[node]):
                nodes[node]["scored"], slot["read"] = nodes[node]["level"], slot["size"]
                wanted[0, count] = node
                wanted[1, count], wanted[2, count] = nodes[node]["digest"], nodes[node]["level"]
                count, pairs = count + 1, pairs + nodes[node]["size"] - 1
            node = following(nodes, slot["root"], node) if mine[index] and depths[index] == TREE else NONE
        if reads[index] or count > first:
            context, pairs = context + held, pairs + reads[index] * (2 * held + reads[index] - 1) // 2
            restored, parked[index] = restored + held * parked[index], False
    return (
        wanted[0, :count],
        wanted[1, :count],
        wanted[2, :count],
        count + reads.sum(),
        context,
        pairs,
        restored,
    )


class Mirror:
    def __init__(self, model: Model, name: int, serial: int) -> None:
        self.model = model
        self.forest = Forest()
        self.mine: Flags = np.zeros(0, np.bool_)
        """The slots whose trees this server scores. Of the others it scores only a first token."""
        self.roles: U8 = np.zeros(0, np.uint8)
        self.sources: U8 = np.zeros(0, np.uint8)
        self.books: Records = np.zeros(0, BOOK)
        self.waits: Flags = np.zeros(0, np.bool_)
        """The slots whose states are to come from a twin. They are neither read nor scored."""
        self.parked: Flags = np.zeros(0, np.bool_)
        """The slots whose states must be brought back before they are served."""
        self._has_parked = False
        self.evicted: Flags = np.zeros(0, np.bool_)
        """The slots for whose states there is no room. They are neither read nor scored."""
        self.clocks: Records = np.zeros(0, _CLOCK)
        self.behind = 0
        """How many of their tokens are overdue."""
        self.rests = False
        """Whether it only keeps copies, and has needed nothing since it last changed. Passes then skip it."""
        self.in_use: Flags = np.zeros(0, np.bool_)
        """By slot, as of the last work that it followed to the end."""
        self.changed: list[int] = []
        """The slots that this work opened or closed."""
        self.sessions = self.scored = self.homes = 0
        """How many sessions it has, how many this server scores, and how many have their home here."""
        self.held = self.taken = 0
        """The room that those ask for, and that all its sessions do."""
        self.urgencies: F64 = np.zeros(0)
        self.fine_lists = FineLists()
        self._is_awaited, self._is_unrefined = True, False
        self._head = Head(name, serial - 1, model_tag(model.fingerprint), 0)

    @property
    def serial(self) -> int:
        return self._head.serial

    @property
    def owes(self) -> bool:
        """Whether the coordinator waits for an answer, even if there is nothing to score."""
        return self._is_awaited or self._is_unrefined

    def volunteer(self) -> None:
        """Answer in the next pass, although nothing is asked."""
        self._is_awaited, self.rests = True, False

    def follow(self, work: Work) -> None:
        """Make the coordinator's changes, which must be the next in order."""
        if work.serial != self._head.serial + 1 + work.skipped:
            raise ProtocolError(f"work {work.serial} came after work {self._head.serial}")
        self.forest.widen(work.nodes, work.slots)
        self.roles = roles = with_changes(self.roles, work.roles, len(self.forest.slots), HOME)
        self.sources = with_changes(self.sources, work.sources, len(roles), NO_SOURCE)
        self.urgencies = unpack_urgencies(work.urgencies, roles, self.sources)
        if len(roles) > len(self.books):
            columns = self.books, self.waits, self.parked, self.evicted, self.clocks
            longer = (grown(each, len(roles)) for each in columns)
            self.books, self.waits, self.parked, self.evicted, self.clocks = longer
        for opening in work.opens:
            self._open(opening)
            self.books[opening.slot], self.waits[opening.slot] = BLANK, False
            self.clocks[opening.slot] = np.nan
            self.forest.slots["opened"][opening.slot] = opening.new
        edits = unpack_edits(work.edits)
        self._check(_highest_added(edits))
        kept = self.forest.slots["read"][self.parked] if self._has_parked else None
        self.forest.edit(edits)
        if kept is not None:  # A draft that was scored before its text was parked is no longer read.
            self.forest.slots["read"][self.parked] = kept
        follow_guides(self.forest, work, self.model)
        for question in work.follow_ups:
            self._check(max(question.named, default=0))
            self.forest.follow_up(question)
        self._head = self._head._replace(serial=work.serial)
        self._is_awaited, self.rests = self._is_awaited or work.awaited, False
        self._is_unrefined = any_unrefined(self.forest.nodes)
        survey = _survey(self.forest.slots, roles, in_use := grown(self.in_use, len(roles)))
        changed, self.mine, self.sessions, self.scored, self.homes, self.held, self.taken = survey
        self.evicted[changed] = False
        self.in_use, self.changed = in_use, changed.tolist()

    def demands(self) -> Demands:
        return Demands(*_demands(self.forest.nodes, self.forest.slots, self.mine, self.waits, self.evicted))

    def park(self, slot: int) -> tuple[int, I32]:
        """Returns its handle and the text to keep. Scored drafts are lost, so as many tokens are unread."""
        row, nodes = self.forest.slots[slot], self.forest.nodes
        kept, self.parked[slot] = self.forest.trunk(slot)[: row["read"]], True
        lost = np.count_nonzero((nodes["slot"] == slot) & (nodes["size"] > 0) & (nodes["scored"] != NONE))
        row["read"], self._has_parked = max(row["read"] - lost, 0), True
        return int(row["handle"]), kept

    def claim(self, depths: I64, reads: I64) -> tuple[tuple[I64, I64, I64], Effort]:
        """Every node to those depths that can be scored now and has not been, with its digest and level.

        Parents come first. They count as scored. The effort includes the `reads` that have just been made.
        """
        flags = self.mine, self.waits | self.evicted, self.parked
        found = _claim(self.forest.nodes, self.forest.slots, flags, depths, reads)
        return found[:3], Effort(*found[3:])

    def next_head(self, *, unproven: bool) -> Head:
        """An `unproven` answer needs another after it, to vouch for it."""
        self._head, self._is_awaited = self._head._replace(number=self._head.number + 1), unproven
        return self._head

    def refinement(self, head: Head) -> Refinement | None:
        """To go with that answer: the fine lists that are asked for, and that it leaves vouched for."""
        if not self._is_unrefined:
            return None
        scores, self._is_unrefined = self.fine_lists.take(self.forest.nodes, head.number - head.unproven)
        return Refinement(self.serial, scores) if len(scores.nodes) else None

    def _open(self, opening: Open) -> None:
        prefix = varint.unpack(opening.prefix)
        self._check(prefix.max(initial=0))
        if opening.terms.room > self.model.context:
            raise ProtocolError(f"{opening.terms.room} tokens do not fit the model's context")
        self.forest.open(opening.slot, opening.root, opening.terms, prefix)

    def _check(self, token: int) -> None:
        if token >= self.model.vocabulary.size:
            raise ProtocolError("a token is not in the vocabulary")
