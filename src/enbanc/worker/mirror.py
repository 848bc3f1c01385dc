"""A worker's copy of one coordinator's trees, and what it has yet to score in them."""

import numpy as np

from enbanc.decoding.arrays import F64, I64, U8, Flags, Records
from enbanc.forest import varint
from enbanc.forest.arena import grown
from enbanc.forest.errors import ProtocolError
from enbanc.forest.scores import Head, model_tag
from enbanc.forest.trees import NONE, Forest, following
from enbanc.forest.work import ADD, HOME, NO_SOURCE, STAND_IN, Open, Work, unpack_roles, unpack_urgencies
from enbanc.jit import kernel
from enbanc.models.base import Model
from enbanc.wire.leases import DRAFTS
from enbanc.worker.twins.books import BLANK, BOOK


@kernel
def _demands(nodes: Records, slots: Records, mine: Flags, waits: Flags) -> tuple[I64, I64]:
    unscored, unread = np.zeros(len(slots), np.int64), np.zeros(len(slots), np.int64)
    for node in nodes:
        if node["size"] and node["scored"] != node["level"]:
            slot = node["slot"]
            unscored[slot] += mine[slot] or (slots[slot]["opened"] > 0 and node["parent"] == NONE)
    for index, slot in enumerate(slots):
        unread[index] = max(slot["size"] - 1 - slot["read"], 0)
        if waits[index]:
            unscored[index] = unread[index] = 0
    return unscored, unread


@kernel
def _claim(nodes: Records, slots: Records, mine: Flags, served: Flags, drafts: bool) -> I64:
    wanted, count = np.empty(len(nodes), np.int64), 0
    for index, slot in enumerate(slots):
        ready = served[index] and slot["size"] and slot["read"] + 1 >= slot["size"]
        node = slot["root"] if ready and (mine[index] or slot["opened"]) else NONE
        while node != NONE:
            if nodes[node]["scored"] != nodes[node]["level"]:
                nodes[node]["scored"], slot["read"] = nodes[node]["level"], slot["size"]
                wanted[count] = node
                count += 1
            node = following(nodes, slot["root"], node) if mine[index] and drafts else NONE
    return wanted[:count]


class Mirror:
    def __init__(self, model: Model, name: int, serial: int) -> None:
        self.model = model
        self.forest = Forest()
        self.mine: Flags = np.zeros(0, np.bool_)
        """The slots whose trees this server scores. Of the others it scores only a first token."""
        self.sources: U8 = unpack_roles(b"", 0)
        self.books: Records = np.zeros(0, BOOK)
        self.waits: Flags = np.zeros(0, np.bool_)
        """The slots whose states are to come from a twin. They are neither read nor scored."""
        self.behind = 0
        """How many of their tokens are overdue."""
        self.rests = False
        """Whether it only keeps copies, and has needed nothing since it last changed. Passes then skip it."""
        self.homes = 0
        """How many of its sessions have their home here."""
        self.held = 0
        """The room that those take."""
        self.urgencies: F64 = np.zeros(0)
        self.owes = True
        """Whether the coordinator waits for an answer, even if there is nothing to score."""
        self._head = Head(name, serial - 1, model_tag(model.fingerprint), 0)

    @property
    def serial(self) -> int:
        return self._head.serial

    def follow(self, work: Work) -> None:
        """Make the coordinator's changes, which must be the next in order."""
        if work.serial != self._head.serial + 1 + work.skipped:
            raise ProtocolError(f"work {work.serial} came after work {self._head.serial}")
        self.forest.widen(work.nodes, work.slots)
        self.urgencies = unpack_urgencies(work.urgencies, len(self.forest.slots))
        roles = unpack_roles(work.roles, len(self.forest.slots))
        self.sources = unpack_roles(work.sources, len(roles), NO_SOURCE)
        self.books, self.waits = grown(self.books, len(roles)), grown(self.waits, len(roles))
        for opening in work.opens:
            self._open(opening)
            self.books[opening.slot], self.waits[opening.slot] = BLANK, False
            self.forest.slots["opened"][opening.slot] = opening.new
        numbers = varint.unpack(work.edits)
        if len(numbers) % 4:
            raise ProtocolError("an edit is cut short")
        edits = numbers.reshape(-1, 4)
        self._check(edits[edits[:, 0] == ADD, 3])
        self.forest.edit(edits)
        for question in work.follow_ups:
            self._check(np.array(question.named, np.int64))
            self.forest.follow_up(question)
        self._head = self._head._replace(serial=work.serial)
        self.owes, self.rests = self.owes or work.awaited, False
        self.mine, self.homes = roles >= STAND_IN, int(np.count_nonzero(roles == HOME))
        sizes = self.forest.slots["size"][roles == HOME]
        self.held = int((sizes[sizes > 0] + DRAFTS).sum())

    def demands(self) -> tuple[I64, I64]:
        """For each slot, the nodes to score, and the tokens that must be read first."""
        return _demands(self.forest.nodes, self.forest.slots, self.mine, self.waits)

    def awaited(self) -> tuple[int, int]:
        """The tokens that twins owe of the sessions that it is to score: in all, and of those under way."""
        if not (waiting := self.waits & self.mine).any():
            return 0, 0
        slots = self.forest.slots[waiting]
        unread = slots["size"] - slots["read"]
        return int(unread.sum()), int(unread[slots["opened"] == 0].sum())

    def claim(self, served: Flags) -> I64:
        """Every node of those slots that can be scored now and has not been, parents first.

        They count as scored.
        """
        return _claim(self.forest.nodes, self.forest.slots, self.mine, served & ~self.waits, True)

    def claim_roots(self, served: Flags) -> I64:
        """As `claim`, but no drafts."""
        return _claim(self.forest.nodes, self.forest.slots, self.mine, served & ~self.waits, False)

    def next_head(self) -> Head:
        self._head, self.owes = self._head._replace(number=self._head.number + 1), False
        return self._head

    def _open(self, opening: Open) -> None:
        prefix = varint.unpack(opening.prefix)
        self._check(prefix)
        if opening.terms.room > self.model.context:
            raise ProtocolError(f"{opening.terms.room} tokens do not fit the model's context")
        self.forest.open(opening.slot, opening.root, opening.terms, prefix)

    def _check(self, tokens: I64) -> None:
        if tokens.max(initial=0) >= self.model.vocabulary.size:
            raise ProtocolError("a token is not in the vocabulary")
