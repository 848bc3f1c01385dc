"""All that a policy gets of the trees: it can read them, add and drop drafts, and ask for fine lists.

So no slip in a policy can write a verdict, a firm's answer or a trunk. Numba lets a kernel write to the
records of a read-only array, but not to its numbers, so each column is handed over by itself.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from enbanc.coordinator.trees import MARK, PLAN, Editor, Trees, edit, refine, sprout
from enbanc.decoding.allowed import has
from enbanc.decoding.arrays import I32, I64, U8, Records
from enbanc.decoding.coarse import COARSE
from enbanc.forest.trees import NONE, child_of
from enbanc.forest.work import DROP
from enbanc.jit import inline_kernel, kernel, lean_kernel
from enbanc.pinning import pinned


class Nodes(NamedTuple):
    """Columns of the forest's `NODE` and of the coordinator's `MARK`."""

    digest: I64
    size: I32
    slot: I32
    token: I32
    parent: I32
    child: I32
    sibling: I32
    level: I32
    born: I64
    guides: I32
    refusals: I32
    verdict: I32
    allowed: I32
    forced: I32


class Trunks(NamedTuple):
    """Columns of `SLOT` and `PLAN`. A slot's text is `tokens[start:][:size]`."""

    root: I64
    size: I64
    room: I64
    start: I64
    handle: I64
    k: I64
    top_p: I64
    key: I64
    heat: I64
    frequency: I64
    presence: I64
    prompt: I64
    guide: I64
    tokens: I32


@inline_kernel
def child_with(nodes: Nodes, parent: int, token: int) -> int:
    node = nodes.child[parent]
    while node != NONE and nodes.token[node] != token:
        node = nodes.sibling[node]
    return int(node)


@kernel
def _add(trees: Trees, parents: I64, tokens: I64, vocabulary: int, bits: U8) -> I64:
    children = np.full(len(parents), NONE)
    for index in range(len(parents)):
        parent, token = parents[index], tokens[index]
        if 0 <= parent < len(trees.nodes) and 0 <= token < vocabulary:
            node = trees.nodes[parent]
            fits = 0 < node["size"] < trees.slots[node["slot"]]["room"] - 1
            row = trees.marks[parent]["allowed"]
            if fits and row:
                fits = has(bits[row], token)
            if fits and child_of(trees.nodes, parent, token) == NONE:
                children[index] = sprout(trees, parent, token)
    return children


@lean_kernel
def _drop(trees: Trees, drafts: I64) -> None:
    for node in drafts:
        if 0 <= node < len(trees.nodes) and trees.nodes[node]["size"] and trees.nodes[node]["parent"] != NONE:
            edit(trees, DROP, node, 0, 0)


@lean_kernel
def _refine(trees: Trees, nodes: I64) -> None:
    for node in nodes:
        is_live = 0 <= node < len(trees.nodes) and trees.nodes[node]["size"] > 0
        if is_live and trees.marks[node]["verdict"] == NONE and trees.nodes[node]["level"] == COARSE:
            refine(trees, node)


def _read_only(array: NDArray[Any]) -> NDArray[Any]:
    """Unlike a view with its flag cleared, this one cannot be made writable again."""
    return np.asarray(array.data.toreadonly())


class DraftTrees:
    def __init__(self, editor: Editor, vocabulary: int) -> None:
        self.__editor, self.__vocabulary = editor, vocabulary
        editor.trees(2)  # A column of one row would be contiguous, and kernels would be compiled anew for it.
        self.firms: int = editor.cells.shape[1]
        self.__nodes: tuple[object, Nodes] | None = None
        self.__trunks: tuple[object, object, Trunks] | None = None

    @property
    def slots(self) -> Records:
        """A copy."""
        return self.__editor.forest.slots.copy()

    @property
    def plans(self) -> Records:
        """A copy."""
        return self.__editor.plans.copy()

    @property
    def nodes(self) -> Nodes:
        """They follow every edit until a node or a slot is next added."""
        nodes, marks = self.__editor.forest.nodes, self.__editor.marks
        if self.__nodes is None or self.__nodes[0] is not nodes:
            columns = ((marks if name in (MARK.names or ()) else nodes)[name] for name in Nodes._fields)
            self.__nodes = nodes, pinned(Nodes(*map(_read_only, columns)))
        return self.__nodes[1]

    @property
    def trunks(self) -> Trunks:
        """They follow every edit until a slot is next opened."""
        forest, plans = self.__editor.forest, self.__editor.plans
        slots, tokens = forest.slots, forest.tokens
        if self.__trunks is None or self.__trunks[0] is not slots or self.__trunks[1] is not tokens:
            columns = ((plans if name in (PLAN.names or ()) else slots)[name] for name in Trunks._fields[:-1])
            trunks = Trunks(*map(_read_only, (*columns, tokens)))
            self.__trunks = slots, tokens, pinned(trunks)
        return self.__trunks[2]

    @property
    def allowed(self) -> U8 | None:
        """Sets of tokens, by a node's `allowed`, until one is next added. None with no guided session."""
        return _read_only(self.__editor.sets.bits) if self.__editor.forest.followers else None

    def guides(self, slots: Iterable[int]) -> list[tuple[int, bytes, int]]:
        """Of those slots that have a constraint, as a drafter is told them."""
        followers, rows = self.__editor.forest.followers, self.__editor.forest.slots
        guided = filter(followers.__contains__, slots)
        return [
            (int(rows[at]["handle"]), followers[at].guide.packed, int(rows[at]["prompt"])) for at in guided
        ]

    def add(self, parents: I64, tokens: I64) -> I64:
        """Give each parent a child with that token. Returns the children; NONE where one does not fit."""
        if len(parents) != len(tokens):
            raise ValueError("each parent needs one token")
        editor = self.__editor
        children = _add(editor.trees(len(parents)), parents, tokens, self.__vocabulary, editor.sets.bits)
        editor.find_allowed(children)
        return children

    def refine(self, nodes: I64) -> None:
        """Ask for these nodes' fine lists now, unless their coarse ones have been tried already."""
        _refine(self.__editor.trees(), nodes)

    def drop(self, drafts: I64) -> None:
        """Withdraw these nodes and their descendants. A root stays."""
        _drop(self.__editor.trees(), drafts)
