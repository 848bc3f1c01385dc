"""What a drafter that is called in line is asked. It gets a copy of each text, so it can harm none."""

import numpy as np

from enbanc.coordinator.draft_trees import Nodes, Trunks
from enbanc.decoding.arrays import ASK, I32, I64, Batch, Records
from enbanc.forest.arena import Runs
from enbanc.jit import kernel, lean_kernel


@lean_kernel
def _depths(nodes: Nodes, trunks: Trunks, tips: I64) -> int:
    total = 0
    for tip in tips:
        total += nodes.size[tip] - trunks.size[nodes.slot[tip]]
    return total


@kernel
def _spell(
    nodes: Nodes,
    trunks: Trunks,
    tips: I64,
    guesses: int,
    context: int,
    copies: Records,
    tokens: I32,
    end: int,
) -> Records:
    tips = tips[nodes.size[tips] <= context]
    asks = np.zeros(len(tips), ASK)
    for index, tip in enumerate(tips):
        slot = nodes.slot[tip]
        ask, copy, node, depth = asks[index], copies[slot], tip, nodes.size[tip] - trunks.size[slot]
        for at in range(copy["filled"], trunks.size[slot]):
            tokens[copy["start"] + at] = trunks.tokens[trunks.start[slot] + at]
        copy["filled"] = trunks.size[slot]
        ask["handle"], ask["trunk"], ask["trunk_size"] = trunks.handle[slot], copy["start"], trunks.size[slot]
        ask["branch"], ask["branch_size"], ask["k"] = end, depth, guesses
        ask["top_p"], ask["key"], ask["heat"] = trunks.top_p[slot], trunks.key[slot], trunks.heat[slot]
        ask["frequency"], ask["presence"] = trunks.frequency[slot], trunks.presence[slot]
        ask["prompt"] = trunks.prompt[slot]
        for at in range(end + depth - 1, end - 1, -1):
            tokens[at], node = nodes.token[node], nodes.parent[node]
        end += depth
    return asks


def questions(nodes: Nodes, trunks: Trunks, copies: Runs, tips: I64, guesses: int, context: int) -> Batch:
    """Asks for the best few tokens after each node that fits `context`, under the session's noise.

    `copies` has room for each slot's text, and is given only the tokens that it lacks.
    """
    branches = copies.spare(_depths(nodes, trunks, tips))
    asks = _spell(nodes, trunks, tips, guesses, context, copies.rows, copies.data, branches)
    return Batch(copies.data, asks)
