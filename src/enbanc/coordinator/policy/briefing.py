"""What a drafter in a process of its own is told, so that it works where the text is likely to go."""

import numpy as np

from enbanc.coordinator.draft_trees import Nodes, Trunks
from enbanc.coordinator.policy.evidence import Evidence, fold_guesses, kind_of
from enbanc.coordinator.policy.guiding import take_if_sure
from enbanc.coordinator.policy.odds import Odds, weigh
from enbanc.decoding.arrays import I32, I64, Lists, Records
from enbanc.drafter.messages import GUESSES, HINT, SESSION
from enbanc.forest.trees import NONE
from enbanc.jit import kernel, lean_kernel


@kernel
def changed_sessions(
    nodes: Nodes, trunks: Trunks, shapes: Records, told: Records, context: int, longest: int
) -> tuple[Records, I32]:
    """The sessions that differ from `told`, which is brought up to date, and their new tokens.

    One that is new to `told` is left out if its text has over `longest` tokens.
    """
    sessions, count, end = np.empty(len(told), SESSION), 0, 0
    tokens = np.empty(np.maximum(trunks.size[: len(told)] - told["size"], 0).sum(), np.int32)
    for slot in np.flatnonzero(trunks.size):
        session, shape, size = told[slot], shapes[slot], trunks.size[slot]
        horizon = min(shape["horizon"], context + 1) if shape["longest_run"] else 0
        same = (session["size"], session["bar"], session["horizon"]) == (size, shape["bar"], horizon)
        if same or not (session["size"] or (horizon and size <= longest)):
            continue
        for at in range(trunks.start[slot] + session["size"], trunks.start[slot] + size):
            tokens[end], end = trunks.tokens[at], end + 1
        session["size"], session["bar"], session["horizon"] = size, shape["bar"], horizon
        session["handle"], session["room"] = trunks.handle[slot], trunks.room[slot]
        session["key"], session["heat"] = trunks.key[slot], trunks.heat[slot]
        session["top_p"], session["kind"] = trunks.top_p[slot], kind_of(trunks, int(slot))
        session["frequency"], session["presence"] = trunks.frequency[slot], trunks.presence[slot]
        session["prompt"] = trunks.prompt[slot]
        session["digest"] = nodes.digest[trunks.root[slot]]
        sessions[count], count = session, count + 1
    return sessions[:count], tokens[:end]


@kernel
def new_hints(nodes: Nodes, trunks: Trunks, evidence: Evidence, odds: Odds, shapes: Records) -> Records:
    """The chances that firms' answers or a copy have changed since they were last told."""
    hints, count = np.empty(len(nodes.size), HINT), 0
    for node in np.flatnonzero(nodes.size):
        belief, slot = evidence.beliefs[node], nodes.slot[node]
        if belief["untold"] and belief["born"] == nodes.born[node] and shapes[slot]["longest_run"]:
            if belief["stale"] and max(nodes.verdict[node], nodes.forced[node]) < 0:
                weigh(evidence, odds, int(node), False)
            hint, belief["untold"], count = hints[count], 0, count + 1
            hint["digest"], hint["handle"] = belief["digest"], trunks.handle[slot]
            for rank in range(GUESSES):
                hint["guesses"][rank], hint["chances"][rank] = (
                    belief["guesses"][rank],
                    belief["chances"][rank],
                )
            take_if_sure(nodes, int(node), hint)
    return hints[:count]


@kernel
def unguessed(nodes: Nodes, evidence: Evidence) -> I64:
    """The nodes that the drafter's list would still tell something about."""
    waiting, count = np.flatnonzero(nodes.size), 0
    for node in waiting:
        belief = evidence.beliefs[node]
        if belief["born"] == nodes.born[node] and belief["guess"] == NONE and belief["missing"] > 0:
            waiting[count], count = node, count + 1
    return waiting[:count]


@lean_kernel
def fold_late_guesses(evidence: Evidence, waiting: I64, lists: Lists) -> bool:
    """Returns whether any of the nodes had a list."""
    found = False
    for index in range(len(waiting)):
        found |= fold_guesses(evidence, waiting[index], lists, index)
    return found
