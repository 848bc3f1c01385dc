"""What is known of each node's token before its verdict: the drafter's scores and the firms' so far.

A list is folded into its node's few candidates as it arrives, so little is left to do when a batch is due.
The sums are approximate. They guide drafts, and the proof never sees them.
"""

from typing import NamedTuple

import numpy as np

from enbanc.coordinator.draft_trees import Nodes, Trunks
from enbanc.coordinator.policy.candidates import CANDIDATES, ROWS, credit
from enbanc.decoding.arrays import F32, I32, I64, Flags, Lists, Records
from enbanc.decoding.coarse import floored, least_score
from enbanc.decoding.codes import UNIT, WHOLE, entry_mass, entry_token
from enbanc.decoding.noise import boost, mix
from enbanc.decoding.penalties import drop, penalised_entry, times_in
from enbanc.drafter.messages import GUESSES
from enbanc.forest.arena import grown
from enbanc.forest.trees import NONE
from enbanc.jit import inline_kernel, kernel, lean_kernel, prefetch
from enbanc.pinning import pinned

UNSEEN = -2
_SHORT_LIST = 16
"""Shorter lists blend to other tokens than the drafter's. What they teach would shrink everybody's trees."""

_STREAMS = 4
"""An entry must wait for the one before it in its list, so this many lists are credited in turn."""
_AHEAD = 4
"""Beliefs are prefetched this many lists before they are read."""

BELIEF = np.dtype(
    [
        ("born", np.int64),  # as in the node's mark; otherwise all of this is an earlier node's
        ("digest", np.int64),
        ("key", np.int64),  # of the noise at the node's position
        ("heat", np.int32),
        ("kind", np.int32),  # of sampling; plus KINDS once a second drafter has had a say
        ("missing", np.float32),  # the share of the weight that has yet to answer
        ("earlier", np.float32),  # what that was when the EARLIER scores were kept
        ("weighings", np.int32),  # how many moments those were drawn from
        ("stale", np.int32),  # whether the scores have changed since the chances were set
        ("guess", np.int32),  # the drafter's choice, or NONE until it has been asked
        ("run", np.int32),  # how many tokens in a row, up to this node, rest on the drafter alone
        ("likely", np.float32),  # the chance that the node lies on the final text
        ("untold", np.int32),  # whether the chances hold something that the drafter has not been told
        ("copied", np.int32),  # the token that the session's own text suggests; NONE; or UNSEEN
        ("match", np.int32),  # the class of that match
        ("copy_cell", np.int32),  # of the table by which it was last weighed, or NONE
        ("copy_due", np.float32),  # its chance before that
        ("guesses", np.int32, GUESSES),
        ("chances", np.float32, GUESSES),
    ]
)
CREDIT = np.dtype([("node", np.int32), ("token", np.int32), ("score", np.float32)])


class Evidence(NamedTuple):
    """Each has a row for each node."""

    beliefs: Records
    tokens: I32
    scores: F32

    @staticmethod
    def empty() -> "Evidence":
        tokens, scores = np.zeros((0, CANDIDATES), np.int32), np.zeros((0, ROWS, CANDIDATES), np.float32)
        return pinned(Evidence(np.zeros(0, BELIEF), tokens, scores))


def widened(evidence: Evidence, nodes: int) -> Evidence:
    return pinned(Evidence(*(grown(column, nodes) for column in evidence)))


@inline_kernel
def kind_of(trunks: Trunks, slot: int) -> int:
    heat, cut, short = trunks.heat[slot], trunks.top_p[slot] < UNIT, trunks.k[slot] < _SHORT_LIST
    band = int(heat > 0.55 * UNIT) + int(heat > 0.9 * UNIT)
    return band + 3 * int(cut) + 6 * int(short) + 12 * int(trunks.guide[slot] != 0)


@inline_kernel
def belief_of(nodes: Nodes, trunks: Trunks, evidence: Evidence, node: int) -> np.void:
    belief: np.void = evidence.beliefs[node]
    if belief["born"] != nodes.born[node]:
        slot = nodes.slot[node]
        belief["digest"], belief["key"] = nodes.digest[node], mix(trunks.key[slot], nodes.size[node])
        belief["heat"], belief["kind"] = trunks.heat[slot], kind_of(trunks, slot)
        belief["born"], belief["missing"], belief["guess"] = nodes.born[node], 1, NONE
        belief["weighings"] = belief["stale"] = belief["run"] = 0
        belief["untold"], belief["copied"], belief["copy_cell"] = nodes.forced[node] != NONE, UNSEEN, NONE
        for place in range(CANDIDATES):
            evidence.tokens[node, place] = NONE
            for row in range(ROWS):
                evidence.scores[node, row, place] = 0
        for rank in range(GUESSES):
            belief["guesses"][rank], belief["chances"][rank] = NONE, 0
    return belief


@inline_kernel
def noisy_score(belief: np.void, entry: int) -> float:
    return float(entry_mass(entry) / WHOLE * boost(belief["key"], entry_token(entry), belief["heat"]))


@lean_kernel
def fold_guesses(evidence: Evidence, node: int, lists: Lists, index: int) -> bool:
    """Take in the drafter's list, unless it is empty or the node has had one. Returns whether it did."""
    belief = evidence.beliefs[node]
    if belief["guess"] != NONE or lists.ends[index + 1] <= lists.ends[index]:
        return False
    best, belief["stale"] = 0.0, 1
    for entry in lists.entries[lists.ends[index] : lists.ends[index + 1]]:
        score = noisy_score(belief, entry)
        credit(evidence.tokens, evidence.scores, node, entry_token(entry), np.float32(score), np.float32(0))
        if score > best:
            best, belief["guess"] = score, entry_token(entry)
    belief["untold"] |= belief["missing"] < 1 or belief["copied"] >= 0
    return True


@kernel
def take_guesses(nodes: Nodes, trunks: Trunks, evidence: Evidence, tips: I64, lists: Lists) -> I64:
    """Take in the drafter's lists for `tips`. Returns its first guess at each, or NONE."""
    guesses = np.empty(len(tips), np.int64)
    for index, node in enumerate(tips):
        belief = belief_of(nodes, trunks, evidence, node)
        fold_guesses(evidence, node, lists, index)
        guesses[index] = belief["guess"]
    return guesses


@inline_kernel
def _penalise(nodes: Nodes, trunks: Trunks, node: int, entries: I64) -> None:
    """Round a node's penalties into the entries."""
    slot = nodes.slot[node]
    written = trunks.tokens[trunks.start[slot] + trunks.prompt[slot] : trunks.start[slot] + trunks.size[slot]]
    for at in range(len(entries)):
        token, above = entry_token(entries[at]), node
        times = times_in(written, token)
        while nodes.parent[above] != NONE:
            times, above = times + int(nodes.token[above] == token), nodes.parent[above]
        entries[at] = penalised_entry(entries[at], drop(times, trunks.frequency[slot], trunks.presence[slot]))


@inline_kernel
def _prefetch_candidates(evidence: Evidence, node: int) -> None:
    """A row is as long as a cache line, but may straddle two."""
    for row in range(ROWS + 1):
        prefetch(evidence.scores, (node * ROWS + row) * CANDIDATES)
    for row in range(2):
        prefetch(evidence.tokens, (node + row) * CANDIDATES)


@lean_kernel
def fold_refinement(
    evidence: Evidence, refined: I64, ends: I64, entries: I64, finer: Flags, share: float
) -> None:
    """Add what the coarse lists that these replace had left out. A proof would wait for the last firm."""
    for index, node in enumerate(refined):
        if not finer[index]:
            continue
        belief, listed, best, second = (
            evidence.beliefs[node],
            entries[ends[index] : ends[index + 1]],
            0.0,
            0.0,
        )
        belief["stale"] = belief["untold"] = 1
        for entry in listed:
            score = noisy_score(belief, entry)
            best, second = max(best, score), max(second, min(best, score))
        for entry in listed:
            score = noisy_score(belief, entry)
            score -= noisy_score(belief, floored(entry)) * (score >= least_score(best, second))
            token, heard = entry_token(entry), np.float32(share * score)
            credit(evidence.tokens, evidence.scores, node, token, np.float32(0), heard)


@lean_kernel
def fold_answer(
    nodes: Nodes,
    trunks: Trunks,
    evidence: Evidence,
    scored: I64,
    ends: I64,
    entries: I64,
    first: Flags,
    share: float,
    firms: int,
    spare: Records,
) -> None:
    """Take in the lists that are their firm's first for their node. `spare` has a `CREDIT` for each entry."""
    count = 0
    for index in range(len(scored)):
        prefetch(evidence.beliefs, scored[min(index + _AHEAD, len(scored) - 1)])
        if first[index]:
            _prefetch_candidates(evidence, scored[index])
            belief = belief_of(nodes, trunks, evidence, scored[index])
            complete = nodes.guides[scored[index]] == firms
            belief["missing"], belief["stale"] = 0 if complete else max(belief["missing"] - share, 1e-6), 1
            belief["untold"] = 1
            slot = nodes.slot[scored[index]]
            if trunks.frequency[slot] | trunks.presence[slot]:
                _penalise(nodes, trunks, scored[index], entries[ends[index] : ends[index + 1]])
            for at in range(np.uint64(ends[index]), np.uint64(ends[index + 1])):
                due, entry = spare[np.uint64(count)], entries[at]
                due["node"], due["token"] = scored[index], entry_token(entry)
                due["score"], count = share * noisy_score(belief, entry), count + 1
    stride = (count + _STREAMS - 1) // _STREAMS
    for start in range(stride):
        for at in range(start, count, stride):
            due = spare[np.uint64(at)]
            credit(evidence.tokens, evidence.scores, due["node"], due["token"], np.float32(0), due["score"])
