"""A second, stronger drafter, which checks the first one's guesses before the firms do.

It is told the first drafter's tree, so one pass checks a whole path. The first is told its corrections, and
drafts on from them. A node's drafted scores are a mixture of the two lists, in whichever proportion has
lately named the most verdicts. So one that is no better than the first counts for nothing.
See journal/second-drafter.md.
"""

from collections import Counter

import numpy as np

from enbanc.coordinator.draft_trees import DraftTrees, Nodes
from enbanc.coordinator.policy.briefing import changed_sessions
from enbanc.coordinator.policy.candidates import CANDIDATES, DRAFTED, credit
from enbanc.coordinator.policy.evidence import Evidence, noisy_score
from enbanc.decoding.arrays import F64, I32, I64, Lists, Records
from enbanc.decoding.codes import entry_token
from enbanc.drafter.messages import GUESSES, KINDS, SESSION, Brief
from enbanc.drafter.remote import Remote
from enbanc.forest.arena import grown
from enbanc.forest.trees import NONE
from enbanc.jit import inline_kernel, kernel, lean_kernel
from enbanc.tuning import Tuning

_WEIGHTS = (0.0, 0.5, 0.75, 1.0)
"""The second drafter's parts of the mixtures that compete."""
_MEMORY = 1000
"""About how many verdicts their counts remember."""
_MARGIN = 4
"""By how many verdicts a mixture must beat the first drafter alone."""
_CHECK = np.dtype([("born", np.int64), ("choices", np.int32, len(_WEIGHTS))])
"""The mark of the node that was checked, and each mixture's first guess there."""


@kernel
def _unchecked(nodes: Nodes, evidence: Evidence, checks: Records, among: I64) -> I64:
    """The nodes that have only the first drafter's list, and that some firm has yet to answer for."""
    waiting, count = np.empty(len(among), np.int64), 0
    for node in among:
        belief = evidence.beliefs[node]
        drafted = belief["born"] == nodes.born[node] and belief["guess"] != NONE
        if drafted and belief["missing"] > 0 and checks[node]["born"] != belief["born"]:
            waiting[count], count = node, count + 1
    return waiting[:count]


@inline_kernel
def _choice(evidence: Evidence, node: int, entries: I64, scores: F64, weight: float) -> int:
    best, choice = 0.0, NONE
    for rank in range(len(entries)):
        if weight * scores[rank] > best:
            best, choice = weight * scores[rank], entry_token(entries[rank])
    for place in range(CANDIDATES):
        token, mixed = evidence.tokens[node, place], (1 - weight) * evidence.scores[node, DRAFTED, place]
        for rank in range(len(entries) if mixed > 0 else 0):
            mixed += weight * scores[rank] * (entry_token(entries[rank]) == token)
        if mixed > best:
            best, choice = mixed, token
    return choice


@kernel
def _fold(evidence: Evidence, checks: Records, waiting: I64, lists: Lists, weight: float) -> None:
    scores = np.empty(GUESSES)
    for index, node in enumerate(waiting):
        entries = lists.entries[lists.ends[index] : lists.ends[index + 1]]
        if not len(entries):
            continue
        belief, check = evidence.beliefs[node], checks[node]
        check["born"] = belief["born"]
        for rank in range(len(entries)):
            scores[rank] = noisy_score(belief, entries[rank])
        for number, each in enumerate(_WEIGHTS):
            check["choices"][number] = _choice(evidence, node, entries, scores, each)
        if weight:
            for place in range(CANDIDATES):
                evidence.scores[node, DRAFTED, place] *= 1 - weight
            for rank in range(len(entries)):
                token, score = entry_token(entries[rank]), np.float32(weight * scores[rank])
                credit(evidence.tokens, evidence.scores, node, token, score, np.float32(0))
            belief["kind"], belief["stale"] = belief["kind"] % KINDS + KINDS, 1
            belief["untold"] |= belief["missing"] < 1 or belief["copied"] >= 0


@lean_kernel
def _learn(evidence: Evidence, checks: Records, hits: F64, decided: I64, verdicts: I32) -> int:
    """Returns how many of the nodes the second drafter had a say in."""
    swayed = 0
    for index in range(len(decided)):
        belief, check = evidence.beliefs[decided[index]], checks[decided[index]]
        if check["born"] == belief["born"]:
            swayed += belief["kind"] >= KINDS
            for number in range(len(hits)):
                hits[number] += (check["choices"][number] == verdicts[index]) - hits[number] / _MEMORY
    return swayed


class Checker:
    """One engine's use of a second drafter."""

    def __init__(self, remote: Remote, trees: DraftTrees, counters: Counter[str], tuning: Tuning) -> None:
        self._remote, self._trees, self._counters, self._tuning = remote, trees, counters, tuning
        self._told: Records = np.zeros(0, SESSION)
        self._checked: Records = np.zeros(0, _CHECK)
        self._hits = np.zeros(len(_WEIGHTS))
        self._longest = int(tuning.second_reading_s / max(remote.cost.token_s, 1e-9))
        self._weight = 0.0

    def fold(self, evidence: Evidence, among: I64) -> None:
        """Take in its lists for those nodes, as far as they have come."""
        nodes, checks = self._trees.nodes, self._checks
        waiting = _unchecked(nodes, evidence, checks, among)
        _fold(evidence, checks, waiting, self._remote.lists(nodes.digest[waiting]), self._weight)

    def learn(self, evidence: Evidence, decided: I64) -> None:
        hits, verdicts = self._hits, self._trees.nodes.verdict[decided]
        if not self._weight:  # It can earn a say even with lists that came too late to be of use.
            beliefs = evidence.beliefs[decided]
            late = (beliefs["guess"] != NONE) & (beliefs["born"] != self._checks["born"][decided])
            _fold(evidence, self._checks, decided[late], self._remote.lists(beliefs["digest"][late]), 0.0)
        self._counters["second_drafted"] += _learn(evidence, self._checks, hits, decided, verdicts)
        self._counters["second_drafter_positions"] += self._remote.take_count()
        best = int(hits.argmax())
        self._weight = _WEIGHTS[best if hits[best] > hits[0] + _MARGIN else 0]

    def corrections(self) -> bytes:
        """Its new guesses for the first drafter, if they are to be trusted."""
        return self._remote.take_guesses() if self._weight else b""

    def report(self, shapes: Records, hints: bytes, curves: bytes, drafted: bytes) -> None:
        remote, nodes, trunks = self._remote, self._trees.nodes, self._trees.trunks
        if not remote.listens:
            return
        self._told = told = grown(self._told, len(shapes))
        sessions, tokens = changed_sessions(nodes, trunks, shapes, told, remote.context, self._longest)
        sessions["bar"] *= self._tuning.second_bar
        if (len(sessions) or hints or drafted) and told["size"].any():
            remote.tell(Brief([], sessions.tobytes(), tokens.tobytes(), hints, curves, weaker=drafted))

    def forget(self, slot: int) -> None:
        if slot < len(self._told) and self._told[slot]["size"]:
            self._remote.forget(int(self._told[slot]["handle"]))
            self._told[slot] = 0

    @property
    def _checks(self) -> Records:
        self._checked = grown(self._checked, len(self._trees.nodes.size))
        return self._checked
