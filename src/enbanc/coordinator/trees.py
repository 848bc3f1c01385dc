"""The coordinator's side of the forest: it edits the trees, and journals each edit for the mirrors."""

from typing import NamedTuple

import numpy as np

from enbanc.constraints.guide import Follower, Guide
from enbanc.coordinator.guides import NodeSets
from enbanc.coordinator.verify.states import AWAITED, FOLLOW_UP, move
from enbanc.decoding.arrays import I32, I64, Records
from enbanc.decoding.blend import SPAN
from enbanc.decoding.coarse import FINE
from enbanc.forest.arena import grown
from enbanc.forest.trees import NONE, Forest, apply
from enbanc.forest.work import ADD, ADVANCE, CLOSE, REFINE, FollowUp, Terms
from enbanc.jit import lean_kernel
from enbanc.pinning import pinned

MARK = np.dtype(
    [
        ("born", np.int64),  # the serial of the work that first named the node
        ("former", np.int64),  # the number of the `FORMER` that had this node's number before, or 0
        ("asked_at", np.float64),
        ("guides", np.int32),  # how many firms have sent a list
        ("heard", np.int32),  # how many have one in the table, where it gets once a probe has vouched for it
        ("refusals", np.int32),  # how many firms have withheld a list or failed
        ("news", np.int32),  # whether a list has come since a proof was last tried
        ("verdict", np.int32),  # the token, once every firm's list decides it
        ("dropped", np.float64),
        ("allowed", np.int32),  # under a constraint, the row of its tokens in `NodeSets`; otherwise 0
        ("lowest", np.int32),  # the first of those tokens
        ("forced", np.int32),  # the same if it is the only one; otherwise NONE
    ]
)
"""What the coordinator knows of a node."""

FORMER = np.dtype([("born", np.int64), ("digest", np.int64), ("former", np.int64)])
"""A node whose number is in use again. A slow answer may still be sealed with its digest."""
FORMERS = 1 << 18
"""So many are remembered, which at full load is over a minute's. They are numbered from 1."""

CELL = np.dtype(
    [
        *SPAN,
        ("missing", np.int64),  # the mass outside the top K, if the firm rebuilt its own row
        ("level", np.int16),  # of the question that the list answers
        ("state", np.int16),  # see verify/states.py
        ("server", np.int16),  # that sent the list
        ("guided", np.int16),  # 1 plus the level of the list by which the firm guides the node, or 0
    ]
)
"""One firm's answer for one node."""

PLAN = np.dtype(
    [
        ("mode", np.int64),
        ("key", np.int64),
        ("heat", np.int64),
        ("prompt", np.int64),
    ]
)
"""How a slot's lists are blended, and the length of its prompt."""

CURSOR = np.dtype(
    [
        ("serial", np.int64),
        ("now", np.float64),
        ("edits", np.int64),
        ("free", np.int64),  # how many nodes `Trees.free` lists
        ("taken", np.int64),  # how many of those have been used since the last flush
        ("formers", np.int64),  # the number of the latest
        ("coarse", np.int64),  # whether new nodes may have coarse lists
    ]
)


class Trees(NamedTuple):
    """Every column, as kernels take them. A view is good until the editor next makes room."""

    nodes: Records
    slots: Records
    tokens: I32
    marks: Records
    cells: Records
    plans: Records
    formers: Records
    free: I64
    journal: I64
    cursor: Records


@lean_kernel
def edit(trees: Trees, kind: int, node: int, first: int, second: int) -> None:
    row = trees.journal[trees.cursor[0]["edits"]]
    row[0], row[1], row[2], row[3] = kind, node, first, second
    if not apply(trees.nodes, trees.slots, trees.tokens, row):
        raise AssertionError("an edit does not fit the trees")
    trees.cursor[0]["edits"] += 1
    if kind == ADVANCE:  # A slow server may not have been sent the node while it was a draft.
        trees.marks[node]["asked_at"] = trees.cursor[0]["now"]


@lean_kernel
def spare_nodes(trees: Trees) -> int:
    return int(trees.cursor[0]["free"] - trees.cursor[0]["taken"])


@lean_kernel
def _new_node(trees: Trees) -> int:
    cursor = trees.cursor[0]
    if not spare_nodes(trees):
        raise AssertionError("no room was made for this node")
    node = trees.free[cursor["taken"]]
    cursor["taken"] += 1
    mark = trees.marks[node]
    cursor["formers"] += 1
    former = trees.formers[cursor["formers"] % FORMERS]
    former["born"], former["digest"], former["former"] = (
        mark["born"],
        trees.nodes[node]["digest"],
        mark["former"],
    )
    mark["former"] = cursor["formers"]
    mark["born"], mark["asked_at"], mark["heard"], mark["guides"] = cursor["serial"], cursor["now"], 0, 0
    mark["news"], mark["verdict"], mark["dropped"], mark["refusals"] = 0, NONE, 0, 0
    mark["allowed"], mark["forced"] = 0, NONE
    for cell in trees.cells[node]:
        cell["count"], cell["level"], cell["state"], cell["guided"] = -1, 0, AWAITED, 0
    return int(node)


@lean_kernel
def sprout(trees: Trees, parent: int, token: int) -> int:
    node = _new_node(trees)
    edit(trees, ADD, parent, node, token)
    if not trees.cursor[0]["coarse"]:
        trees.nodes[node]["level"] = FINE
    return node


@lean_kernel
def refine(trees: Trees, node: int) -> None:
    """Ask for a coarse node's fine lists. A firm that has given its own already owes nothing."""
    mark = trees.marks[node]
    edit(trees, REFINE, node, 0, 0)
    mark["verdict"], mark["asked_at"] = NONE, trees.cursor[0]["now"]
    for cell in trees.cells[node]:
        if cell["level"] < FINE:
            move(cell, mark, FOLLOW_UP)


class Editor:
    """A node or slot is reused only after the work that freed it has gone out."""

    def __init__(self, firms: int) -> None:
        self.forest = Forest()
        self.marks: Records = np.zeros(0, MARK)
        self.cells: Records = np.zeros((0, firms), CELL)
        self.plans: Records = np.zeros(0, PLAN)
        self.sets = NodeSets()
        self._formers: Records = np.zeros(FORMERS, FORMER)
        self._free: I64 = np.zeros(0, np.int64)
        self._free_slots: list[int] = []
        self._journal: I64 = np.zeros((0, 4), np.int64)
        self._cursor: Records = np.zeros(1, CURSOR)
        self._cursor["serial"] = 1
        self._position: np.void = self._cursor[0]
        self._trees: Trees | None = None
        self.opened: set[int] = set()
        self.followed_up: set[int] = set()
        """The slots opened and the nodes followed up since the last flush."""

    @property
    def serial(self) -> int:
        """Of the work that is being put together."""
        return int(self._position["serial"])

    @property
    def journal(self) -> I64:
        """The edits since the last flush."""
        return self._journal[: self._position["edits"]]

    @property
    def changed(self) -> bool:
        return bool(len(self.journal) or self.opened or self.followed_up)

    def added(self) -> int:
        """How many nodes it adds, and does not drop again."""
        return int(np.count_nonzero(self.forest.nodes["size"][self._free[: self._position["taken"]]]))

    def set_time(self, now: float) -> None:
        self._position["now"] = now

    def allow_coarse(self, *, coarse: bool) -> None:
        """For the nodes that are added from now on."""
        self._position["coarse"] = coarse

    def trees(self, room: int = 0) -> Trees:
        """The columns, with room for that many new nodes."""
        forest = self.forest
        if room and self._position["free"] - self._position["taken"] < room:
            self._widen(len(forest.nodes) + max(room, len(forest.nodes) // 4), len(forest.slots))
        if self._trees is None or self._trees.tokens is not forest.tokens:
            own = self.marks, self.cells, self.plans, self._formers, self._free, self._journal, self._cursor
            self._trees = pinned(Trees(forest.nodes, forest.slots, forest.tokens, *own))
        return self._trees

    def open(self, terms: Terms, prefix: I64, plan: Records, guide: Guide | None = None) -> int:
        if not self._free_slots:
            self._widen(len(self.forest.nodes), len(self.forest.slots) * 3 // 2 + 4)
        slot, root = self._free_slots.pop(), _new_node(self.trees(1))
        self.forest.open(slot, root, terms, prefix)
        self.plans[slot] = plan
        self.opened.add(slot)
        if guide:
            self.forest.followers[slot] = Follower(guide, terms.prompt)
            self.find_allowed(np.array([root]))
        return slot

    def find_allowed(self, new: I64) -> None:
        """Every node of a guided session must come here before it is sent or given a child."""
        if self.forest.followers:
            self.sets.mark(self.forest, self.marks, new[new != NONE])

    def forget_guide(self, slot: int) -> None:
        """Its session has ended."""
        if self.forest.followers.pop(slot, None) and not self.forest.followers:
            self.sets, self.marks["allowed"] = NodeSets(), 0

    def close(self, slot: int) -> None:
        edit(self.trees(), CLOSE, self.forest.slots[slot]["root"], 0, 0)

    def follow_up(self, question: FollowUp) -> None:
        self.forest.follow_up(question)
        self.followed_up.add(question.node)

    def flush(self) -> None:
        """Every mirror has been sent the changes so far."""
        self.opened, self.followed_up = set(), set()
        free, position = np.flatnonzero(self.forest.nodes["size"] == 0), self._position
        position["serial"] += 1
        position["edits"] = position["taken"] = 0
        self._free[: len(free)], position["free"] = free, len(free)
        self._free_slots = np.flatnonzero(self.forest.slots["size"] == 0)[::-1].tolist()

    def _widen(self, nodes: int, slots: int) -> None:
        new, self._free, self._trees = np.arange(len(self.marks), nodes), grown(self._free, nodes), None
        self._free[self._position["free"] :][: len(new)] = new
        self._position["free"] += len(new)
        self._free_slots[:0] = reversed(range(len(self.plans), slots))
        self.forest.widen(nodes, slots)
        self.marks, self.cells = grown(self.marks, nodes), grown(self.cells, nodes)
        self.plans = grown(self.plans, slots)
        self._journal = grown(self._journal, 4 * nodes + 2 * slots)
