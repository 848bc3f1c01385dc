"""Grows and prunes the trees.

Each node has a probability of lying on the final text: the product of the chances along its path.
The chances come from the drafter at first, then from the blend of the firms that have answered,
and last from the verdict. A node is sent to the firms once its probability reaches its session's
bar, and withdrawn when it falls well below. Chains, branches, running ahead of a stalled firm and
rolling back are all this one rule.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from enbanc.coordinator.engine.odds import breadth, discount, set_odds
from enbanc.coordinator.trees import GUESSES, Editor, Trees, edit, spare_nodes, sprout
from enbanc.coordinator.verify.verdicts import Verdicts, verdict_at
from enbanc.decoding.arrays import I64, Batch, Lists, Records
from enbanc.decoding.blend import Blend, Sweep, tally
from enbanc.decoding.codes import entry_mass, entry_token
from enbanc.decoding.noise import boost, mix
from enbanc.jit import kernel, lean_kernel
from enbanc.models.base import Model
from enbanc.wire.forest import NONE, child_of, following
from enbanc.wire.work import DROP

MAX_AHEAD = 128
"""How many tokens a session may run ahead of its last decided one."""

KEEP = 0.2
"""A node is withdrawn when it falls below this fraction of the bar."""
REWEIGH = 0.8
"""A node is weighed again when the missing weight has shrunk to this fraction. It starts at 1."""

TYPICAL = 0.85
"""The drafter is not asked about a node unless a guess with this chance would reach the bar."""
SETTLED, REWEIGH_SETTLED = 0.985, 0.5
"""A node whose leader has this chance waits for more news. Not for its verdict, which a stall holds up."""

_THREADS = min(4, os.cpu_count() or 1)
_THREAD_SHARE = 48
_pool = ThreadPoolExecutor(_THREADS, "draft")


@lean_kernel
def _weigh(
    trees: Trees, blend: Blend, sweep: Sweep, entries: I64, number: int, spread: float, proving: bool
) -> None:
    """Bring a node's chances up to date with the lists that have come."""
    node, mark, cells = trees.nodes[number], trees.marks[number], trees.cells[number]
    if (verdict_at(trees, blend, sweep, entries, number) if proving else mark["verdict"]) >= 0:
        mark["chances"][:] = 0
        mark["guesses"][:] = NONE
        mark["guesses"][0], mark["chances"][0], mark["missing"] = mark["verdict"], 1, 0
        return
    if mark["heard"] < len(cells):
        mark["news"] = 0
    missing = max(1 - mark["weight"] / blend.units.sum(), 0.005)
    if missing <= mark["missing"] * (REWEIGH if mark["chances"][0] < SETTLED else REWEIGH_SETTLED):
        plan = trees.plans[node["slot"]]
        count, _, _ = tally(blend, entries, cells, plan["mode"], mix(plan["key"], node["size"]), plan["heat"])
        discount(blend, count, missing)
        set_odds(mark, blend.tokens, blend.scores, count, missing, spread)
        mark["missing"] = missing


@lean_kernel
def _branch(trees: Trees, number: int) -> None:
    """Give a node every child that is likely enough."""
    node, mark = trees.nodes[number], trees.marks[number]
    plan, run = trees.plans[node["slot"]], mark["run"] + 1 if mark["missing"] == 1 else 0
    for rank in range(GUESSES):
        token, likely = mark["guesses"][rank], mark["likely"] * mark["chances"][rank]
        if likely < plan["bar"] or plan["nodes"] >= plan["quota"] or not spare_nodes(trees):
            break
        if child_of(trees.nodes, number, token) == NONE:
            child = trees.marks[sprout(trees, number, token)]
            child["likely"], child["run"], child["drafted"] = likely, run, run > 0
            plan["nodes"] += 1


@lean_kernel
def _wants_draft(mark: np.void, plan: np.void, size: int) -> bool:
    worth_it = mark["likely"] * TYPICAL >= plan["bar"] and plan["nodes"] < plan["quota"]
    unknown = mark["missing"] == 1 and mark["guess"] == NONE
    return bool(worth_it and unknown and mark["run"] < plan["longest_run"] and size + 1 < plan["draft_limit"])


@kernel
def _survey(trees: Trees, blend: Blend, sweep: Sweep, entries: I64, proving: bool) -> I64:
    """Walk every tree from its root, pruning and branching. Returns the nodes for the drafter."""
    nodes, marks, spread = trees.nodes, trees.marks, breadth(blend.units)
    tips, count = np.empty(len(nodes), np.int64), 0
    for index in range(len(trees.slots)):
        slot, plan = trees.slots[index], trees.plans[index]
        if slot["size"] == 0:
            continue
        number, limit, seen, ahead = slot["root"], min(slot["room"], slot["size"] + MAX_AHEAD), 0, 0.0
        marks[number]["likely"], marks[number]["run"] = 1, 0
        while number != NONE:
            node, mark = nodes[number], marks[number]
            if mark["news"] and (node["child"] != NONE or mark["likely"] >= plan["bar"]):
                _weigh(trees, blend, sweep, entries, number, spread, proving)
            child, wanted = node["child"], 0
            for rank in range(GUESSES):
                wanted += mark["likely"] * mark["chances"][rank] >= plan["bar"]
            while child != NONE:
                likely, sibling = 0.0, nodes[child]["sibling"]
                for rank in range(GUESSES):
                    if mark["guesses"][rank] == nodes[child]["token"]:
                        likely = mark["likely"] * mark["chances"][rank]
                marks[child]["likely"] = likely
                marks[child]["run"] = mark["run"] + 1 if mark["missing"] == 1 else 0
                wanted -= likely >= plan["bar"]
                if likely < plan["bar"] * KEEP:
                    edit(trees, DROP, child, 0, 0)
                child = sibling
            if node["size"] + 1 < limit:
                if wanted:
                    _branch(trees, number)
                elif _wants_draft(mark, plan, node["size"]):
                    tips[count] = number
                    count += 1
            seen, ahead = seen + 1, ahead + mark["likely"]
            number = following(nodes, slot["root"], number)
        plan["nodes"], plan["ahead"] = seen, ahead
    return tips[:count]


@lean_kernel
def _aim(trees: Trees, tips: I64, asks: Records) -> None:
    """Ask the drafter for its best few under each session's noise, whatever the firms are asked for."""
    for index in range(len(tips)):
        ask, plan = asks[index], trees.plans[trees.nodes[tips[index]]["slot"]]
        ask["k"], ask["reach"], ask["key"], ask["heat"] = GUESSES, 0, plan["key"], plan["heat"]


@kernel
def _extend(trees: Trees, blend: Blend, tips: I64, lists: Lists) -> I64:
    """Branch on the drafter's lists. Returns the new nodes that are worth drafting from in turn."""
    further, count = np.empty(len(tips) * GUESSES, np.int64), 0
    for index in range(len(tips)):
        node, mark = trees.nodes[tips[index]], trees.marks[tips[index]]
        plan, size = trees.plans[node["slot"]], lists.ends[index + 1] - lists.ends[index]
        if size == 0:
            continue  # a slow drafter has no guess yet
        key = mix(plan["key"], node["size"])
        for at in range(size):
            entry = lists.entries[lists.ends[index] + at]
            blend.tokens[at] = entry_token(entry)
            blend.scores[at] = entry_mass(entry) * boost(key, entry_token(entry), plan["heat"])
        set_odds(mark, blend.tokens, blend.scores, size, 1.0, 1.0)
        mark["guess"] = mark["guesses"][0]
        _branch(trees, tips[index])
        child = node["child"]
        while child != NONE:
            if _wants_draft(trees.marks[child], plan, node["size"] + 1):
                further[count] = child
                count += 1
            child = trees.nodes[child]["sibling"]
    return further[:count]


def _score(drafter: Model, batch: Batch) -> list[Lists]:
    """Every firm waits while the drafter runs, so a large batch is split between threads."""
    threads = min(_THREADS, len(batch.asks) // _THREAD_SHARE) if drafter.thread_safe else 1
    if threads < 2:
        return [drafter.score(batch)]
    size = -(-len(batch.asks) // threads)
    first, *rest = (Batch(batch.tokens, batch.asks[at : at + size]) for at in range(0, len(batch.asks), size))
    others = _pool.map(drafter.score, rest)
    return [drafter.score(first), *others]


def tend(editor: Editor, verdicts: Verdicts, drafter: Model | None, *, proving: bool) -> int:
    """Fit every tree to its session's bar. Returns how many positions the drafter scored."""
    trees = editor.trees(64 + 2 * len(editor.plans))
    tips = _survey(trees, verdicts.blend, verdicts.sweep, verdicts.entries, proving)
    scored = 0
    while drafter and len(tips):
        batch, trees, further = editor.forest.batch(tips), editor.trees(len(tips) * GUESSES), []
        _aim(trees, tips, batch.asks)
        scored += len(tips)
        for lists in _score(drafter, batch):
            further.append(_extend(trees, verdicts.blend, tips[: len(lists.cutoffs)], lists))
            tips = tips[len(lists.cutoffs) :]
        tips = np.concatenate(further)
    return scored
