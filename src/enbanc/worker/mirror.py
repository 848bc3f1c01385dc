"""A worker's copy of one coordinator's trees, and what it has yet to score in them."""

import numpy as np

from enbanc.decoding.arrays import I32, I64, Records
from enbanc.jit import kernel
from enbanc.models.base import Model
from enbanc.wire import varint
from enbanc.wire.errors import ProtocolError
from enbanc.wire.forest import NONE, Forest, following
from enbanc.wire.scores import Head, model_tag
from enbanc.wire.work import ADD, EVERYTHING, Open, Work


SLACK = 8
"""How many decided tokens of another server's session may wait to be read."""
ENDING = 0
OVERDUE = 3
LASTS = 300


@kernel
def _unscored(nodes: Records, slots: Records, mine: I64, among: I64) -> I64:
    wanted, count = np.empty(len(nodes), np.int64), 0
    for index, slot in enumerate(slots):
        ready = among[index] and slot["size"] and slot["read"] + 1 >= slot["size"]
        node = slot["root"] if ready and (mine[index] or slot["size"] == slot["first"]) else NONE
        while node != NONE:
            if nodes[node]["scored"] != nodes[node]["level"]:
                nodes[node]["scored"], slot["read"] = nodes[node]["level"], slot["size"]
                wanted[count] = node
                count += 1
            node = following(nodes, slot["root"], node) if mine[index] else NONE
    return wanted[:count]


class Mirror:
    def __init__(self, model: Model, name: int, serial: int) -> None:
        self.model = model
        self.forest = Forest()
        self.owes = True
        """Whether to answer even with nothing to score. A new mirror shows whether it is warm, and
        one that shares the sessions shows that it keeps up."""
        self._duty = EVERYTHING
        self._answered = serial
        self._head = Head(name, serial - 1, model_tag(model.fingerprint), 0)

    def follow(self, work: Work) -> None:
        """Make the coordinator's changes, which must be the next in order."""
        if work.serial != self._head.serial + 1:
            raise ProtocolError(f"work {work.serial} came after work {self._head.serial}")
        self.forest.widen(work.nodes, work.slots)
        for opening in work.opens:
            self._open(opening)
            if work.mirror is None:
                self.forest.slots["opened"][opening.slot] = work.serial
                self.forest.slots["first"][opening.slot] = self.forest.slots["size"][opening.slot]
        numbers = varint.unpack(work.edits)
        if len(numbers) % 4:
            raise ProtocolError("an edit is cut short")
        edits = numbers.reshape(-1, 4)
        self._check(edits[edits[:, 0] == ADD, 3])
        self.forest.edit(edits)
        self._head = self._head._replace(serial=work.serial)
        self._duty = work.duty
        self.owes |= work.duty != EVERYTHING

    def mine(self) -> I64:
        """Which slots this server is to score."""
        slots = self.forest.slots
        return (np.arange(len(slots)) % self._duty.shares == self._duty.share) | (slots["room"] - slots["size"] <= ENDING)

    def awaited(self) -> tuple[I64, I64]:
        slots, nodes, old = self.forest.slots, self.forest.nodes, self._head.serial - OVERDUE
        firsts, lasts = np.zeros(len(slots), bool), np.zeros(len(slots), bool)
        if self._answered <= old:
            firsts = (slots["size"] > 0) & (slots["size"] == slots["first"]) & (slots["opened"] <= old + 1) & (slots["read"] < slots["size"])
            if LASTS:
                lasts[nodes["slot"][(nodes["size"] + 1 == slots["room"][nodes["slot"]]) & (nodes["scored"] == 0)]] = True
            if LASTS > 1:
                lasts |= (slots["size"] > 0) & (slots["room"] - slots["first"] <= LASTS)
        return firsts, lasts

    def handles(self) -> I64:
        slots = self.forest.slots
        return np.asarray(slots["handle"][slots["size"] > 0])

    def cached(self, handle: int) -> I32:
        """What the model has read of a session here, which may be nothing."""
        slots = self.forest.slots
        for slot in np.flatnonzero((slots["handle"] == handle) & (slots["size"] > 0)).tolist():
            return self.forest.trunk(slot)[: slots[slot]["read"]]
        return self.forest.tokens[:0]

    def unread(self) -> I64:
        """For each slot, the tokens to read before its root can be scored."""
        slots = self.forest.slots
        unread = np.maximum(slots["size"] - 1 - slots["read"], 0)
        return np.asarray(unread * (self.mine() | (slots["size"] == slots["first"]) | (unread > SLACK)))

    def claim(self, only=None) -> I64:
        """Every node that can be scored now and has not been, parents first. They count as scored."""
        if only:
            return _unscored(self.forest.nodes, self.forest.slots, only[1], only[0] | only[1])
        return _unscored(self.forest.nodes, self.forest.slots, self.mine(), self.forest.slots["size"] > 0)

    def next_head(self) -> Head:
        slots = self.forest.slots
        self._answered = self._head.serial
        warm = not self.unread()[slots["size"] > slots["first"]].any()
        self._head, self.owes = self._head._replace(number=self._head.number + 1, warm=warm), False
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
