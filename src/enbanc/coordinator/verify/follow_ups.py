"""Asks for more where the firms' lists prove nothing: fine lists, then longer ones and named tokens."""

import numpy as np

from enbanc.coordinator.trees import Editor, Trees, refine
from enbanc.coordinator.verify.penalty import penalty_at
from enbanc.coordinator.verify.states import FOLLOW_UP, move
from enbanc.decoding.arrays import I64
from enbanc.decoding.blend import Blend
from enbanc.decoding.coarse import COARSE, FINE
from enbanc.decoding.proof import contenders
from enbanc.forest.trees import NONE
from enbanc.forest.work import FOLLOW_UPS, LEVELS, MAX_NAMED, FollowUp
from enbanc.jit import lean_kernel

INCONCLUSIVE = -2
"""A node's verdict while every firm has answered its latest question, and the answers prove nothing."""

_LONG_LEVEL, _LONG_AT_ONCE = 4, 16
"""From this level on, a firm with a high cap sends thousands of entries. So only a few roots may ask."""


@lean_kernel
def _prepare(trees: Trees, blend: Blend, entries: I64, numbers: I64, named: I64) -> None:
    """Put those nodes' cells in debt, and write each one's contenders into its row of `named`."""
    for index in range(len(numbers)):
        node, mark, cells = (
            trees.nodes[numbers[index]],
            trees.marks[numbers[index]],
            trees.cells[numbers[index]],
        )
        penalty = penalty_at(trees, numbers[index])
        contenders(blend, entries, cells, trees.slots[node["slot"]], node["size"], penalty, named[index])
        mark["verdict"], mark["asked_at"] = NONE, trees.cursor[0]["now"]
        for cell in cells:
            move(cell, mark, FOLLOW_UP)


@lean_kernel
def _refine_coarse(trees: Trees) -> None:
    for number, mark in enumerate(trees.marks):
        if mark["verdict"] == INCONCLUSIVE and trees.nodes[number]["size"]:
            for cell in trees.cells[number]:
                if cell["level"] == COARSE == trees.nodes[number]["level"]:
                    refine(trees, number)
                    break


def follow_up(editor: Editor, blend: Blend, entries: I64) -> None:
    """Put the next question to every inconclusive node, be it a root or a draft.

    An answer replaces the one before, so each follow-up names again what the earlier ones named.
    """
    _refine_coarse(editor.trees())
    numbers = _due(editor)
    found = np.full((len(numbers), MAX_NAMED), NONE, np.int64)
    _prepare(editor.trees(), blend, entries, numbers, found)
    for number, tokens in zip(numbers.tolist(), found.tolist(), strict=True):
        level = max(int(editor.forest.nodes[number]["level"]), FINE) + 1
        named = dict.fromkeys([*editor.forest.named(number), *tokens])
        named.pop(NONE, None)
        editor.follow_up(FollowUp(number, level, list(named)[: FOLLOW_UPS[level - 2][1]]))


def _due(editor: Editor) -> I64:
    nodes = editor.forest.nodes
    numbers = np.flatnonzero(editor.marks["verdict"] == INCONCLUSIVE)
    if not len(numbers):
        return numbers
    numbers = numbers[(nodes["size"][numbers] > 0) & (nodes["level"][numbers] < LEVELS)]
    levels, slots = nodes["level"][numbers], editor.forest.slots
    turns = _LONG_AT_ONCE - np.count_nonzero(nodes["level"][slots["root"][slots["size"] > 0]] >= _LONG_LEVEL)
    first_long = levels + 1 == _LONG_LEVEL
    waiting = numbers[first_long & (nodes["parent"][numbers] == NONE)]
    return np.concatenate((numbers[~first_long], waiting[:turns]))
