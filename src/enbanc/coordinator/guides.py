"""The tokens that are allowed at each node of a guided session, as the coordinator works them out."""

import numpy as np

from enbanc.constraints.guide import Cursor
from enbanc.decoding.allowed import TokenSet
from enbanc.decoding.arrays import I64, U8, Records
from enbanc.forest.trees import NONE, Forest

_LEAST_ROWS = 256


class NodeSets:
    """A node's mark has the row of its set in `bits`, or 0 if it has no constraint."""

    def __init__(self) -> None:
        self.bits: U8 = np.zeros((1, 1), np.uint8)
        self._rows: dict[TokenSet, int] = {}
        self._cursors: dict[int, Cursor] = {}
        """By node. One is left over from an earlier node until this one is marked."""

    def mark(self, forest: Forest, marks: Records, new: I64) -> None:
        """Find the sets of those of these nodes that need one. Their parents must have theirs."""
        nodes = forest.nodes[new]
        lacking = (forest.slots["guide"][nodes["slot"]] != 0) & (marks["allowed"][new] == 0)
        new, nodes, sets = new[lacking], nodes[lacking], []
        columns = (
            new.tolist(),
            nodes["slot"].tolist(),
            nodes["parent"].tolist(),
            nodes["token"].copy()[:, None],
        )
        for node, slot, parent, token in zip(*columns, strict=True):
            follower = forest.followers[slot]
            self._cursors[node] = cursor = (
                follower.at(forest.trunk(slot))
                if parent == NONE
                else follower.guide.after(self._cursors[parent], token)
            )
            sets.append(follower.guide.allowed(cursor))
        if sets:
            if len(self._rows) + len(sets) >= len(self.bits):
                self._make_room(forest, marks, sets)
            marks["allowed"][new] = [self._rows.get(each) or self._add(each) for each in sets]
            marks["lowest"][new] = [each.lowest if each.count else NONE for each in sets]
            marks["forced"][new] = [each.lowest if each.count == 1 else NONE for each in sets]

    def _add(self, tokens: TokenSet) -> int:
        row = self._rows[tokens] = len(self._rows) + 1
        self.bits[row] = tokens.bits
        return row

    def _make_room(self, forest: Forest, marks: Records, more: list[TokenSet]) -> None:
        """Keep only the sets of live nodes."""
        rows, live = marks["allowed"], forest.nodes["size"] > 0
        used, old, moved = set(rows[live].tolist()), self._rows, np.zeros(len(self.bits), np.int32)
        self._rows = {}
        self.bits = np.zeros((2 * (len(used) + len(more)) + _LEAST_ROWS, len(more[0].bits)), np.uint8)
        for tokens, row in old.items():
            if row in used:
                moved[row] = self._add(tokens)
        rows[:] = moved[rows] * live
