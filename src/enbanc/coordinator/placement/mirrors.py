"""Keeps each server's mirror up to date with its own part of the trees.

A mirror holds whole trunks, but only the drafts that its server is to score. A draft is sent once it is worth
that server's price, and stays until it is dropped. A root is always sent, so every session can go on.
"""

from typing import NamedTuple

import numpy as np

from enbanc.coordinator.trees import Editor
from enbanc.decoding.arrays import F32, I64, U8, Records
from enbanc.decoding.coarse import COARSE
from enbanc.forest.trees import NONE, following, may_be_coarse
from enbanc.forest.work import (
    ABSENT,
    ADD,
    ADVANCE,
    CLOSE,
    DROP,
    REFINE,
    STAND_IN,
    FollowUp,
    Guidance,
    Open,
    Tagged,
    Work,
)
from enbanc.jit import kernel, lean_kernel


class Contents(NamedTuple):
    """What a mirror held after the last flush. Servers with equal contents can be sent the same bytes."""

    nodes: bytes = b""
    """For each node: 0 if the mirror lacks it, 2 if it must give a fine list there, and otherwise 1."""
    roots: bytes = b""
    """For each slot, its root plus one, or 0 if the mirror does not hold it."""


class Order(NamedTuple):
    """What a mirror is to hold."""

    roles: bytes
    """One for each slot."""
    price: float
    sources: bytes = b""
    compared: bytes = b""
    """For each slot, whether its lists are compared with a twin's. Coarse ones would blunt that."""


class Update(NamedTuple):
    contents: Contents
    order: Order
    edits: I64
    work: Work
    """Without its edits, roles and sources, which are packed only as it goes."""

    @property
    def is_empty(self) -> bool:
        return not (len(self.edits) or self.work.opens or self.work.follow_ups or self.work.tags)


@lean_kernel
def _put(edits: I64, count: int, kind: int, node: int, first: int, second: int) -> int:
    edits[count, 0], edits[count, 1], edits[count, 2], edits[count, 3] = kind, node, first, second
    return count + 1


@lean_kernel
def _replay(nodes: Records, journal: I64, had: U8, roots: I64, edits: I64) -> int:
    """Pass on what the journal does to the nodes that the mirror had. Returns the number of edits."""
    count = 0
    for row in range(len(journal)):
        kind, node = journal[row, 0], journal[row, 1]
        slot = nodes[node]["slot"]
        if kind in (ADD, REFINE) or roots[slot] == NONE:
            continue
        if kind == ADVANCE:
            if not had[node]:
                count = _put(edits, count, ADD, roots[slot], node, nodes[node]["token"])
            count, roots[slot] = _put(edits, count, ADVANCE, node, 0, 0), node
        elif kind == CLOSE:
            count, roots[slot] = _put(edits, count, CLOSE, node, 0, 0), NONE
        elif had[node]:
            count = _put(edits, count, DROP, node, 0, 0)
    return count


@kernel
def _update(
    nodes: Records,
    slots: Records,
    journal: I64,
    had: U8,
    roots: I64,
    roles: U8,
    compared: U8,
    worth: F32,
    price: float,
) -> tuple[I64, U8, I64]:
    """Returns the edits, the nodes that the mirror then has, and the slots to open. `roots` is updated."""
    edits = np.empty((2 * len(journal) + 2 * len(nodes) + len(slots), 4), np.int64)
    has, opened = np.zeros(len(nodes), np.uint8), np.zeros(len(slots), np.bool_)
    count = _replay(nodes, journal, had, roots, edits)
    for slot in range(len(slots)):
        root = slots[slot]["root"]
        if not slots[slot]["size"] or roles[slot] == ABSENT:
            if roots[slot] != NONE:
                count, roots[slot] = _put(edits, count, CLOSE, root, 0, 0), NONE
            continue
        opened[slot], roots[slot] = roots[slot] == NONE, root
        has[root] = 2 if opened[slot] else max(had[root], 1)
        scores, node = roles[slot] >= STAND_IN, root
        refines = scores and may_be_coarse(slots[slot])
        while node != NONE:
            parent = nodes[node]["parent"]
            if node != root and had[node]:
                has[node] = had[node]
            elif node != root and scores and has[parent] and (price == 0 or worth[node] >= price):
                count, has[node] = _put(edits, count, ADD, parent, node, nodes[node]["token"]), 1
            if has[node] == 1 and refines and (compared[slot] or nodes[node]["level"] != COARSE):
                count, has[node] = _put(edits, count, REFINE, node, 0, 0), 2
            node = following(nodes, root, node)
    return edits[:count], has, np.flatnonzero(opened)


class Updates:
    """The work for each server, just before one flush. Every mirror must be given its update, or none.

    `worth` is, for each node, the highest price at which a server should score it. If it does not
    fit the trees, every draft is sent. `tags` and `retagged` are by slot.
    """

    def __init__(self, editor: Editor, worth: F32, tags: dict[int, Tagged], retagged: set[int]) -> None:
        self._editor, self._worth, self._tags, self._retagged = editor, worth, tags, retagged
        nodes = editor.forest.nodes
        self._followed_up = np.flatnonzero((nodes["level"] > 1) & (nodes["size"] > 0)).tolist()
        self._known: dict[tuple[Contents, bytes, float, bytes], Update] = {}
        self._opens: dict[int, Open] = {}

    def of(self, contents: Contents, order: Order) -> Update:
        """Sources are twins' numbers, which may differ between firms whose work is the same."""
        key = contents, order.roles, order.price, order.compared
        if (update := self._known.get(key)) is None:
            update = self._known[key] = self._work_out(contents, order)
        return update if update.order.sources == order.sources else update._replace(order=order)

    def _work_out(self, contents: Contents, order: Order) -> Update:
        editor, forest = self._editor, self._editor.forest
        nodes, slots, roles = forest.nodes, forest.slots, np.frombuffer(order.roles, np.uint8)
        had = np.frombuffer(contents.nodes.ljust(len(nodes), b"\0"), np.uint8)
        roots = np.frombuffer(contents.roots.ljust(8 * len(slots), b"\0"), np.int64) - 1
        compared = np.frombuffer(order.compared.ljust(len(slots), b"\0"), np.uint8)
        price = order.price if len(self._worth) == len(nodes) else 0.0
        retagged = [slot for slot in self._retagged if roots[slot] != NONE]
        held = set(slots["guide"][roots != NONE].tolist()) if forest.followers else set()
        edits, has, opened = _update(
            nodes, slots, editor.journal, had, roots, roles, compared, self._worth, price
        )
        follow_ups = [
            FollowUp(node, int(nodes[node]["level"]), forest.named(node))
            for node in self._followed_up
            if has[node] and (node in editor.followed_up or not had[node])
        ]
        opens = [self._opening(slot) for slot in opened.tolist()]
        tags = [self._tags[slot] for slot in (*retagged, *opened.tolist()) if slot in self._tags]
        lacking = {
            forest.followers[x.slot].guide for x in opens if x.terms.guide and x.terms.guide not in held
        }
        guides = [Guidance(guide.packed, guide.speller.ends) for guide in lacking]
        work = Work(
            editor.serial,
            None,
            len(nodes),
            len(slots),
            opens,
            follow_ups=follow_ups,
            tags=tags,
            guides=guides,
        )
        return Update(Contents(has.tobytes(), (roots + 1).tobytes()), order, edits.copy(), work)

    def _opening(self, slot: int) -> Open:
        if slot not in self._opens:
            self._opens[slot] = self._editor.forest.opening(slot, new=slot in self._editor.opened)
        return self._opens[slot]
