"""All that a policy needs for drafting: the drafter, what is known of each node, and each tree's shape."""

import math
from collections import Counter

import numpy as np

from enbanc.coordinator.draft_trees import DraftTrees
from enbanc.coordinator.policy.evidence import GUESSES, Evidence, fold_answer, take_guesses
from enbanc.coordinator.policy.growth import SHAPE, Shoots, adopt, extend, questions, survey
from enbanc.coordinator.policy.odds import learn, new_odds
from enbanc.coordinator.verify.answers import Taken
from enbanc.decoding.arrays import F32, I64, Lists, Records
from enbanc.drafter.guard import Guarded, no_guesses
from enbanc.models.base import Model
from enbanc.tuning import Tuning
from enbanc.wire.arena import grown
from enbanc.wire.forest import NONE

Drafter = Model


class Drafts:
    """A policy sets `bar`, `quota` and `horizon` in `shapes`, calls `grow`, and then reads `ahead`."""

    def __init__(self, trees: DraftTrees, counters: Counter[str], draft_tokens: int, tuning: Tuning) -> None:
        self._trees, self._counters, self._draft_tokens, self._tuning = trees, counters, draft_tokens, tuning
        self._drafter: Guarded | None = None
        self._known, self._odds = Evidence.empty(), new_odds()
        self._recent = np.zeros(int(tuning.longest_match), np.int32)
        self.shapes: Records = np.zeros(0, SHAPE)
        """A row for each slot."""

    @property
    def chances(self) -> F32:
        """For each node, its chance of lying on the final text, as of the last `grow`."""
        return self._evidence.beliefs["likely"]

    def use(self, drafter: Drafter | None) -> None:
        self._drafter, self._odds = Guarded(drafter) if drafter else None, new_odds()

    def admit(self, slot: int) -> None:
        self.shapes = grown(self.shapes, len(self._trees.trunks.size))
        self.shapes[slot] = 0

    def release(self, slot: int) -> None:
        if self._drafter:
            self._drafter.forget(int(self._trees.trunks.handle[slot]))

    def hear(self, taken: Taken, share: float) -> None:
        """Take in an answer from a firm with that share of the weight."""
        trees, scores = self._trees, taken.scores
        if len(scores.nodes):
            answer = scores.nodes, scores.lists, taken.first, share, trees.firms
            fold_answer(trees.nodes, trees.trunks, self._evidence, *answer)

    def learn(self, decided: I64) -> None:
        drafted, accepted = learn(self._evidence, self._odds, decided, self._trees.nodes.verdict[decided])
        self._counters.update(drafted=drafted, accepted=accepted)

    def has_news(self) -> bool:
        """Whether guesses have come since the last call that the trees were waiting for."""
        return False

    def report(self, now: float) -> float:
        """Tell a drafter that works by itself what has changed. Returns when to call again, or infinity."""
        return math.inf

    def grow(self) -> None:
        """Drop the drafts that have become unlikely, and add all that reach their bars."""
        trees, odds, shapes = self._trees, self._odds, self.shapes
        self._limit_runs()
        drops, shoots, tips = survey(
            trees.nodes, trees.trunks, self._evidence, odds, shapes, self._tuning.keep
        )
        trees.drop(drops)
        tips = np.concatenate((tips, self._add(shoots)))
        tips = tips[np.argsort(trees.nodes.slot[tips], kind="stable")]
        while len(tips):
            lists = self._guesses(tips, GUESSES)
            tips = self._add(
                extend(trees.nodes, trees.trunks, self._evidence, odds, shapes, tips, lists, self._recent)
            )

    def lengthen(self, tips: I64) -> None:
        """Give each tip one chain of the drafter's first guesses, however unlikely, up to its horizon."""
        trees, shapes = self._trees, self.shapes
        self._limit_runs()
        for run in range(self._draft_tokens):
            limits = shapes[trees.nodes.slot[tips]]
            if not len(
                tips := tips[(trees.nodes.size[tips] < limits["horizon"]) & (run < limits["longest_run"])]
            ):
                break
            tokens = take_guesses(trees.nodes, trees.trunks, self._evidence, tips, self._guesses(tips, 1))
            tips = trees.add(tips, tokens)
            tips = tips[tips != NONE]

    @property
    def _evidence(self) -> Evidence:
        self._known = self._known.widened(len(self._trees.nodes.size))
        return self._known

    def _limit_runs(self) -> None:
        self.shapes["longest_run"] = self._draft_tokens * (self._trees.slots["audit"] == 0)

    def _add(self, shoots: Shoots) -> I64:
        """Returns the new nodes to guess at."""
        trees, new = self._trees, self._trees.add(shoots.parents, shoots.tokens)
        return adopt(trees.nodes, trees.trunks, self._evidence, self.shapes, new, shoots.likely)

    def _guesses(self, tips: I64, guesses: int) -> Lists:
        if self._drafter is None:
            return no_guesses(len(tips))
        nodes, trunks = self._trees.nodes, self._trees.trunks
        fitting = nodes.size[tips] <= self._drafter.context
        if not fitting.all():
            lists = self._guesses(tips[fitting], guesses) if fitting.any() else no_guesses(0)
            return lists._replace(ends=lists.ends[np.append(0, np.cumsum(fitting))])
        self._counters["drafter_positions"] += len(tips)
        return self._drafter.score(questions(nodes, trunks, tips, guesses))
