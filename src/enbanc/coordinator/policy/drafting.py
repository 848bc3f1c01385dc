"""Grows and prunes the trees.

A node's chance of lying on the final text is the product of the chances along its path. It goes to the firms
once that reaches its session's bar, and is withdrawn when it falls well below. Chains, branches, running
ahead of a stalled firm and rolling back are all this one rule.
"""

import numpy as np

from enbanc.coordinator.policy.evidence import DRAFTED, GUESSES, Evidence, belief_of, fold
from enbanc.coordinator.policy.odds import Odds, weigh
from enbanc.coordinator.trees import Editor, Trees, edit, spare_nodes, sprout
from enbanc.decoding.arrays import I64, Lists, Records
from enbanc.jit import kernel, lean_kernel
from enbanc.models.base import Model
from enbanc.wire.forest import NONE, child_of, following
from enbanc.wire.work import DROP

TREE = np.dtype(
    [
        ("bar", np.float64),  # the least chance of a new node
        ("quota", np.int64),  # the most nodes
        ("horizon", np.int64),  # a node of this size or more gets no child
        ("longest_run", np.int64),  # of the drafter's guesses; at 0 it is not asked
        ("nodes", np.int64),
        ("ahead", np.float64),  # how many of the nodes are expected to lie on the final text
    ]
)
"""A slot's limits, which the planner sets, and the state of its tree, which it reads."""


@lean_kernel
def _chance(belief: np.void, token: int) -> float:
    for rank in range(GUESSES):
        if belief["guesses"][rank] == token:
            return float(belief["likely"] * belief["chances"][rank])
    return 0.0


@lean_kernel
def _branch(trees: Trees, evidence: Evidence, tree: np.void, node: int) -> None:
    """Give a node every child that is likely enough."""
    belief = evidence.beliefs[node]
    run = belief["run"] + 1 if belief["missing"] == 1 else 0
    if trees.nodes[node]["size"] >= tree["horizon"] or run > tree["longest_run"]:
        return
    for rank in range(GUESSES):
        token, likely = belief["guesses"][rank], belief["likely"] * belief["chances"][rank]
        if likely < tree["bar"] or tree["nodes"] >= tree["quota"] or not spare_nodes(trees):
            return
        if child_of(trees.nodes, node, token) == NONE:
            child = belief_of(trees, evidence, sprout(trees, node, token))
            child["likely"], child["run"] = likely, run
            tree["nodes"] += 1


@lean_kernel
def _wants_draft(belief: np.void, tree: np.void, size: int) -> bool:
    useful = belief["guess"] == NONE and belief["missing"] > 0 and belief["likely"] >= tree["bar"]
    return bool(useful and tree["longest_run"] and size < tree["horizon"])


@kernel
def survey(trees: Trees, evidence: Evidence, odds: Odds, shapes: Records, keep: float) -> I64:
    """Walk every tree from its root, weighing, pruning and branching. Returns the nodes for the drafter."""
    nodes, tips, count = trees.nodes, np.empty(len(trees.nodes), np.int64), 0
    for index in range(len(trees.slots)):
        if trees.slots[index]["size"] == 0:
            continue
        tree, root = shapes[index], trees.slots[index]["root"]
        first = belief_of(trees, evidence, root)
        first["likely"], first["run"], tree["ahead"], node, seen = 1, 0, 0, root, 0
        while node != NONE:
            belief, verdict = evidence.beliefs[node], trees.marks[node]["verdict"]
            if verdict >= 0:
                belief["chances"][:], belief["guesses"][:] = 0, NONE
                belief["chances"][0], belief["guesses"][0] = 1, verdict
            elif belief["stale"]:
                weigh(trees, evidence, odds, node)
            child = nodes[node]["child"]
            while child != NONE:
                below, sibling = belief_of(trees, evidence, child), nodes[child]["sibling"]
                below["likely"] = _chance(belief, nodes[child]["token"])
                below["run"] = belief["run"] + 1 if belief["missing"] == 1 else 0
                if below["likely"] < tree["bar"] * keep:
                    edit(trees, DROP, child, 0, 0)
                child = sibling
            if _wants_draft(belief, tree, nodes[node]["size"]):
                tips[count], count = node, count + 1
            if trees.marks[node]["refusals"] == 0:  # otherwise the session ends here, if it gets here
                _branch(trees, evidence, tree, node)
            tree["ahead"] += belief["likely"]
            node, seen = following(nodes, root, node), seen + 1
        tree["nodes"] = seen
    return tips[:count]


@kernel
def extend(trees: Trees, evidence: Evidence, odds: Odds, shapes: Records, tips: I64, lists: Lists) -> I64:
    """Branch on the drafter's lists for `tips`. Returns the new nodes that it should guess at in turn."""
    further, count = np.empty(len(tips) * GUESSES, np.int64), 0
    for index, node in enumerate(tips):
        if lists.ends[index + 1] == lists.ends[index]:
            continue  # a slow drafter has no guess yet
        tree, eldest = shapes[trees.nodes[node]["slot"]], trees.nodes[node]["child"]
        evidence.beliefs[node]["guess"] = fold(trees, evidence, node, lists, index, DRAFTED, 1.0)
        weigh(trees, evidence, odds, node)
        _branch(trees, evidence, tree, node)
        child = trees.nodes[node]["child"]
        while child != eldest:  # new children come first
            tree["ahead"] += evidence.beliefs[child]["likely"]
            if _wants_draft(evidence.beliefs[child], tree, trees.nodes[child]["size"]):
                further[count], count = child, count + 1
            child = trees.nodes[child]["sibling"]
    return further[:count]


@lean_kernel
def _aim(nodes: Records, plans: Records, tips: I64, asks: Records, guesses: int) -> None:
    for index in range(len(tips)):
        ask, plan = asks[index], plans[nodes[tips[index]]["slot"]]
        ask["k"], ask["reach"], ask["key"], ask["heat"] = guesses, 0, plan["key"], plan["heat"]


def ask_drafter(drafter: Model, editor: Editor, tips: I64, guesses: int) -> Lists:
    """Its best few tokens after each node, under the session's noise, whatever the firms are asked for."""
    batch = editor.forest.batch(tips)
    _aim(editor.forest.nodes, editor.plans, tips, batch.asks, guesses)
    return drafter.score(batch)
