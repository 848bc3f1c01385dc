"""A worker's copy of one coordinator's trees, and what it has yet to score in them."""

import numpy as np

from enbanc.decoding.arrays import I64, Flags, Records
from enbanc.jit import kernel
from enbanc.models.base import Model
from enbanc.wire import varint
from enbanc.wire.errors import ProtocolError
from enbanc.wire.forest import NONE, Forest, following
from enbanc.wire.scores import Head, model_tag
from enbanc.wire.work import ADD, Duty, Open, Work

SLACK = 8
"""How many decided tokens of a twin's session may wait to be read."""
BACKLOG = 3
"""This many batches without an answer mean that the server has stalled."""


@kernel
def _unscored(nodes: Records, slots: Records, trees: Flags, roots: Flags) -> I64:
    wanted, count = np.empty(len(nodes), np.int64), 0
    for index, slot in enumerate(slots):
        ready = slot["size"] and slot["read"] + 1 >= slot["size"]
        node = slot["root"] if ready and (trees[index] or roots[index]) else NONE
        while node != NONE:
            if nodes[node]["scored"] != nodes[node]["level"]:
                nodes[node]["scored"], slot["read"] = nodes[node]["level"], slot["size"]
                wanted[count] = node
                count += 1
            node = following(nodes, slot["root"], node) if trees[index] else NONE
    return wanted[:count]


class Mirror:
    def __init__(self, model: Model, name: int, serial: int) -> None:
        self.model = model
        self.forest = Forest()
        self.duty = Duty()
        self.mine: Flags = np.zeros(0, np.bool_)
        """The slots whose trees this server scores."""
        self.owes = True
        """Whether to answer even with nothing to score: at first, and while it shares the sessions."""
        self._head = Head(name, serial - 1, model_tag(model.fingerprint), 0)
        self._answered = serial

    def follow(self, work: Work) -> None:
        """Make the coordinator's changes, which must be the next in order."""
        if work.serial != self._head.serial + 1:
            raise ProtocolError(f"work {work.serial} came after work {self._head.serial}")
        self.forest.widen(work.nodes, work.slots)
        for opening in work.opens:
            self._open(opening)
            self.forest.slots["opened"][opening.slot] = work.serial if work.mirror is None else 0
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
        self.duty, self.owes = work.duty, self.owes or work.duty.shares > 1
        self.mine = np.arange(len(self.forest.slots)) % work.duty.shares == work.duty.share

    @property
    def stalled(self) -> bool:
        return self._head.serial - self._answered >= BACKLOG and bool(len(self.handles()))

    def ready(self) -> Flags:
        """The slots that need no reading."""
        return np.asarray((self.forest.slots["size"] > 0) & (self.unread() == 0))

    def overdue(self) -> Flags:
        """The new sessions that have waited through a whole backlog, and have yet to be scored."""
        slots = self.forest.slots
        waited = (slots["opened"] > 0) & (slots["opened"] <= self._head.serial - BACKLOG)
        return np.asarray(waited & (slots["read"] < slots["size"]))

    def handles(self) -> I64:
        slots = self.forest.slots
        return np.asarray(slots["handle"][slots["size"] > 0])

    def unread(self) -> I64:
        """For each slot, the tokens to read before its root can be scored, unless they can wait."""
        slots = self.forest.slots
        unread = np.maximum(slots["size"] - 1 - slots["read"], 0)
        return np.asarray(unread * (self.mine | (slots["opened"] > 0) | (unread > SLACK)))

    def claim(self, among: Flags | bool = True) -> I64:
        """Every node that can be scored now and has not been, parents first. They count as scored."""
        nodes, slots = self.forest.nodes, self.forest.slots
        return _unscored(nodes, slots, self.mine & among, (slots["opened"] > 0) & among)

    def next_head(self) -> Head:
        warm = not self.unread()[self.forest.slots["opened"] == 0].any()
        self._head = self._head._replace(number=self._head.number + 1, warm=warm)
        self._answered, self.owes = self._head.serial, False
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
