"""Keeps guesses within a session's constraint."""

import numpy as np

from enbanc.coordinator.draft_trees import Nodes
from enbanc.decoding.allowed import has
from enbanc.decoding.arrays import I64, U8, Lists
from enbanc.decoding.codes import entry_token
from enbanc.forest.trees import NONE
from enbanc.jit import inline_kernel, kernel


@inline_kernel
def take_if_sure(nodes: Nodes, node: int, record: np.void) -> bool:
    """If the node's token is decided or forced, make it the only guess of a belief or a hint."""
    token = max(nodes.verdict[node], nodes.forced[node])
    if token >= 0:
        record["chances"][:], record["guesses"][:] = 0, NONE
        record["chances"][0], record["guesses"][0] = 1, token
    return bool(token >= 0)


@kernel
def only_allowed(nodes: Nodes, bits: U8, tips: I64, lists: Lists) -> Lists:
    """A drafter's lists for `tips`, without forbidden tokens. A forced token needs no guess."""
    ends, entries, end = np.zeros(len(tips) + 1, np.int64), np.empty(len(lists.entries), np.int64), 0
    for index, node in enumerate(tips):
        for entry in lists.entries[lists.ends[index] : lists.ends[index + 1]]:
            row, token = nodes.allowed[node], entry_token(entry)
            is_open = nodes.forced[node] == NONE and 0 <= token < 8 * bits.shape[1]
            if end < len(entries) and (not row or (is_open and has(bits[row], token))):
                entries[end], end = entry, end + 1
        ends[index + 1] = end
    return Lists(ends, entries, lists.cutoffs)
