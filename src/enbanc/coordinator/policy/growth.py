"""Chooses the drafts to add and to drop.

A node's chance of lying on the final text is the product of the chances along its path. It goes to the firms
once that reaches its session's bar, and is withdrawn when it falls well below. Chains, branches, running
ahead of a stalled firm and rolling back are all this one rule.
"""

import numpy as np

from enbanc.coordinator.draft_trees import Nodes, Trunks, child_with
from enbanc.coordinator.policy.copying import Search, find_copy
from enbanc.coordinator.policy.evidence import Evidence, belief_of, fold_guesses
from enbanc.coordinator.policy.guiding import take_if_sure
from enbanc.coordinator.policy.odds import Odds, weigh
from enbanc.decoding.arrays import F32, I64, Lists, Records
from enbanc.drafter.messages import GUESSES
from enbanc.forest.trees import NONE
from enbanc.jit import inline_kernel, kernel

SHAPE = np.dtype(
    [
        ("bar", np.float64),  # the least chance of a new node
        ("quota", np.int64),  # the most nodes
        ("horizon", np.int64),  # a node of this size or more gets no child
        ("longest_run", np.int64),  # of guesses that no firm has answered for; at 0 none is made
        ("nodes", np.int64),
        ("ahead", np.float64),  # how many of the nodes are expected to lie on the final text
    ]
)
"""A slot's limits, which the policy sets, and the state of its tree, which it reads."""


Shoots = tuple[I64, I64, F32]
"""Children to add: each one's parent, token and chance. A kernel returns a plain tuple sooner."""


@kernel
def _room_for(count: int) -> Shoots:
    return np.empty(count, np.int64), np.empty(count, np.int64), np.empty(count, np.float32)


@kernel
def _first(shoots: Shoots, count: int) -> Shoots:
    return shoots[0][:count], shoots[1][:count], shoots[2][:count]


@inline_kernel
def _chance(belief: np.void, token: int) -> float:
    for rank in range(GUESSES):
        if belief["guesses"][rank] == token:
            return float(belief["likely"] * belief["chances"][rank])
    return 0.0


@inline_kernel
def _run_below(belief: np.void) -> int:
    return int(belief["run"] + 1) if belief["missing"] == 1 else 0


@inline_kernel
def _branch(nodes: Nodes, belief: np.void, shape: np.void, node: int, shoots: Shoots, count: int) -> int:
    """Add to the `count` shoots every child that the node lacks and that is likely enough."""
    if nodes.size[node] >= shape["horizon"] or _run_below(belief) > shape["longest_run"]:
        return count
    for rank in range(0 if nodes.refusals[node] else GUESSES):  # After a refusal the session ends here.
        token, likely = belief["guesses"][rank], belief["likely"] * belief["chances"][rank]
        if likely < shape["bar"] or shape["nodes"] >= shape["quota"]:
            break
        if child_with(nodes, node, token) == NONE:
            shoots[0][count], shoots[1][count], shoots[2][count] = node, token, likely
            count, shape["nodes"] = count + 1, shape["nodes"] + 1
    return count


@inline_kernel
def _wants_guesses(belief: np.void, shape: np.void, size: int) -> bool:
    useful = belief["guess"] == NONE and belief["missing"] > 0 and belief["likely"] >= shape["bar"]
    return bool(useful and shape["longest_run"] and size < shape["horizon"])


@kernel
def survey(
    nodes: Nodes, trunks: Trunks, evidence: Evidence, odds: Odds, shapes: Records, keep: float
) -> tuple[I64, Shoots, I64]:
    """Weigh every tree from its root. Returns the nodes to drop, those to add, and those to guess at."""
    work = np.empty((3, len(nodes.size)), np.int64)
    stack, drops, tips = work[0], work[1], work[2]
    shoots, dropped, added, wanting = _room_for(len(nodes.size) * GUESSES), 0, 0, 0
    for slot in np.flatnonzero(trunks.size):
        shape, root = shapes[slot], belief_of(nodes, trunks, evidence, trunks.root[slot])
        root["likely"], root["run"], shape["ahead"], stack[0] = 1, 0, 0, trunks.root[slot]
        depth, kept = 1, -added
        while depth:
            depth, kept, node = depth - 1, kept + 1, stack[depth - 1]
            belief = evidence.beliefs[node]
            if not take_if_sure(nodes, node, belief) and belief["stale"]:
                weigh(evidence, odds, node, True)
            child = nodes.child[node]
            while child != NONE:
                below = belief_of(nodes, trunks, evidence, child)
                below["likely"], below["run"] = _chance(belief, nodes.token[child]), _run_below(belief)
                if below["likely"] < shape["bar"] * keep:
                    drops[dropped], dropped = child, dropped + 1
                else:
                    stack[depth], depth = child, depth + 1
                child = nodes.sibling[child]
            if nodes.forced[node] == NONE and _wants_guesses(belief, shape, nodes.size[node]):
                tips[wanting], wanting = node, wanting + 1
            added = _branch(nodes, belief, shape, node, shoots, added)
            shape["ahead"] += belief["likely"]
        shape["nodes"] = kept + added
    return drops[:dropped], _first(shoots, added), tips[:wanting]


@kernel
def adopt(nodes: Nodes, trunks: Trunks, evidence: Evidence, shapes: Records, new: I64, likely: F32) -> I64:
    """Note the chances of nodes that have just been added. Returns those to guess at."""
    tips, count = np.empty(len(new), np.int64), 0
    for index, node in enumerate(new):
        if node != NONE:
            belief, shape = belief_of(nodes, trunks, evidence, node), shapes[nodes.slot[node]]
            belief["likely"], belief["run"] = likely[index], _run_below(evidence.beliefs[nodes.parent[node]])
            shape["ahead"] += belief["likely"]
            if _wants_guesses(belief, shape, nodes.size[node]):
                tips[count], count = node, count + 1
    return tips[:count]


@kernel
def extend(
    nodes: Nodes,
    trunks: Trunks,
    evidence: Evidence,
    odds: Odds,
    shapes: Records,
    tips: I64,
    lists: Lists,
    search: Search,
) -> Shoots:
    """Branch on the drafter's lists for `tips`, and on copies. A list is empty if there is no guess yet."""
    shoots, count = _room_for(len(tips) * GUESSES), 0
    for index, node in enumerate(tips):
        belief = evidence.beliefs[node]
        if not take_if_sure(nodes, node, belief):
            find_copy(nodes, trunks, belief, node, search)
            if not (fold_guesses(evidence, node, lists, index) or belief["stale"]):
                continue
            weigh(evidence, odds, node, True)
        count = _branch(nodes, belief, shapes[nodes.slot[node]], node, shoots, count)
    return _first(shoots, count)
