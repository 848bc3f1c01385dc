"""What is known of each node's token before its verdict: the drafter's scores and the firms' so far.

A list is folded into its node's few candidates as it arrives, so little is left to do when a batch is due.
The sums are approximate. They guide drafts, and the proof never sees them.
"""

from typing import NamedTuple

import numpy as np

from enbanc.coordinator.draft_trees import Nodes, Trunks
from enbanc.decoding.arrays import F32, I32, I64, Flags, Lists, Records
from enbanc.decoding.codes import UNIT, WHOLE, entry_mass, entry_token
from enbanc.decoding.noise import boost, mix
from enbanc.decoding.penalties import drop, penalised_entry, times_in
from enbanc.drafter.messages import GUESSES
from enbanc.jit import inline_kernel, kernel, lean_kernel
from enbanc.wire.arena import grown
from enbanc.wire.forest import NONE

CANDIDATES = 16
UNSEEN = -2

DRAFTED, HEARD, LOUDEST, EARLIER = range(4)
"""A candidate's scores: the drafter's; the weighted sum of the firms' so far; the largest part of that
sum; and what the firms' scores suggested at one earlier moment, kept to learn from."""

BELIEF = np.dtype(
    [
        ("born", np.int64),  # as in the node's mark; otherwise all of this is an earlier node's
        ("digest", np.int64),
        ("key", np.int64),  # of the noise at the node's position
        ("heat", np.int32),
        ("kind", np.int32),  # of sampling
        ("missing", np.float32),  # the share of the weight that has yet to answer
        ("earlier", np.float32),  # what that was when the EARLIER scores were kept
        ("weighings", np.int32),  # how many moments those were drawn from
        ("weakest", np.float32),  # no candidate has less than this in all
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


class Evidence(NamedTuple):
    """Each has a row for each node."""

    beliefs: Records
    tokens: I32
    scores: F32

    @staticmethod
    def empty() -> "Evidence":
        tokens, scores = np.zeros((0, CANDIDATES), np.int32), np.zeros((0, 4, CANDIDATES), np.float32)
        return Evidence(np.zeros(0, BELIEF), tokens, scores)

    def widened(self, nodes: int) -> "Evidence":
        return self if nodes <= len(self.beliefs) else Evidence(*(grown(column, nodes) for column in self))


@inline_kernel
def kind_of(heat: int, top_p: int) -> int:
    return int(heat > 0.55 * UNIT) + int(heat > 0.9 * UNIT) + 3 * int(top_p < UNIT)


@inline_kernel
def belief_of(nodes: Nodes, trunks: Trunks, evidence: Evidence, node: int) -> np.void:
    belief: np.void = evidence.beliefs[node]
    if belief["born"] != nodes.born[node]:
        slot = nodes.slot[node]
        belief["digest"], belief["key"] = nodes.digest[node], mix(trunks.key[slot], nodes.size[node])
        belief["heat"], belief["kind"] = trunks.heat[slot], kind_of(trunks.heat[slot], trunks.top_p[slot])
        belief["born"], belief["missing"], belief["guess"] = nodes.born[node], 1, NONE
        belief["weighings"] = belief["stale"] = belief["run"] = 0
        belief["weakest"], belief["untold"], belief["copied"], belief["copy_cell"] = 0, 0, UNSEEN, NONE
        for place in range(CANDIDATES):
            evidence.tokens[node, place] = NONE
            for row in range(4):
                evidence.scores[node, row, place] = 0
        for rank in range(GUESSES):
            belief["guesses"][rank], belief["chances"][rank] = NONE, 0
    return belief


@lean_kernel
def _place_of(evidence: Evidence, node: int, token: int, score: float) -> int:
    """The token's place among the candidates. A new one displaces the weakest, or else gets NONE."""
    beliefs, tokens, scores = evidence
    found = np.int32(0)
    for place in range(CANDIDATES):
        found += np.int32(place + 1) if tokens[node, place] == np.int32(token) else np.int32(0)
    if found or score <= beliefs[node]["weakest"]:
        return int(found - 1)
    weakest, least = 0, np.inf
    for place in range(CANDIDATES):
        total = scores[node, DRAFTED, place] + scores[node, HEARD, place]
        if total < least:
            weakest, least = place, total
    beliefs[node]["weakest"] = least
    if score <= least:
        return NONE
    tokens[node, weakest] = token
    for row in range(4):
        scores[node, row, weakest] = 0
    return weakest


@lean_kernel
def _fold(evidence: Evidence, node: int, lists: Lists, index: int, row: int, share: float) -> int:
    """Add `share` of list number `index` to that row of a node's scores. Returns the list's best token."""
    belief, scores = evidence.beliefs[node], evidence.scores
    key, heat, best, best_score = belief["key"], belief["heat"], NONE, 0.0
    for at in range(lists.ends[index], lists.ends[index + 1]):
        token = entry_token(lists.entries[at])
        score = share / WHOLE * entry_mass(lists.entries[at]) * boost(key, token, heat)
        if score > best_score:
            best, best_score = token, score
        place = _place_of(evidence, node, token, score)
        if place != NONE:
            scores[node, row, place] += score
            if row == HEARD:
                scores[node, LOUDEST, place] = max(scores[node, LOUDEST, place], score)
    return best


@lean_kernel
def fold_guesses(evidence: Evidence, node: int, lists: Lists, index: int) -> bool:
    """Take in the drafter's list, unless it is empty or the node has had one. Returns whether it did."""
    belief = evidence.beliefs[node]
    if belief["guess"] != NONE or lists.ends[index + 1] <= lists.ends[index]:
        return False
    belief["guess"], belief["stale"] = _fold(evidence, node, lists, index, DRAFTED, 1.0), 1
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
    """Round a node's penalties into the entries. The table of answers has its own copy of them."""
    slot = nodes.slot[node]
    written = trunks.tokens[trunks.start[slot] + trunks.prompt[slot] : trunks.start[slot] + trunks.size[slot]]
    for at in range(len(entries)):
        token, above = entry_token(entries[at]), node
        times = times_in(written, token)
        while nodes.parent[above] != NONE:
            times, above = times + int(nodes.token[above] == token), nodes.parent[above]
        entries[at] = penalised_entry(entries[at], drop(times, trunks.frequency[slot], trunks.presence[slot]))


@lean_kernel
def fold_answer(
    nodes: Nodes,
    trunks: Trunks,
    evidence: Evidence,
    scored: I64,
    lists: Lists,
    first: Flags,
    share: float,
    firms: int,
) -> None:
    """Take in the lists that are their firm's first for their node."""
    for index in range(len(scored)):
        if first[index]:
            belief = belief_of(nodes, trunks, evidence, scored[index])
            complete = nodes.heard[scored[index]] == firms
            belief["missing"], belief["stale"] = 0 if complete else max(belief["missing"] - share, 1e-6), 1
            belief["untold"] = 1
            slot = nodes.slot[scored[index]]
            if trunks.frequency[slot] | trunks.presence[slot]:
                _penalise(
                    nodes, trunks, scored[index], lists.entries[lists.ends[index] : lists.ends[index + 1]]
                )
            _fold(evidence, scored[index], lists, index, HEARD, share)
