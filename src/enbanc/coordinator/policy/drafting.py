"""All that a policy needs for drafting: the drafter, what is known of each node, and each tree's shape."""

import math
import sys
from collections import Counter

import numpy as np

from enbanc.coordinator.draft_trees import DraftTrees
from enbanc.coordinator.policy.briefing import changed_sessions, fold_late_guesses, new_hints, unguessed
from enbanc.coordinator.policy.checking import Checker
from enbanc.coordinator.policy.close_calls import close_calls
from enbanc.coordinator.policy.copying import Indexes
from enbanc.coordinator.policy.evidence import (
    CREDIT,
    Evidence,
    fold_answer,
    fold_refinement,
    take_guesses,
    widened,
)
from enbanc.coordinator.policy.growth import SHAPE, adopt, extend, survey
from enbanc.coordinator.policy.guiding import only_allowed
from enbanc.coordinator.policy.odds import curves, learn, new_odds
from enbanc.coordinator.policy.questions import questions
from enbanc.coordinator.verify.answers import Taken
from enbanc.decoding.arrays import F32, I64, Lists, Records
from enbanc.drafter.guard import Guarded, no_guesses
from enbanc.drafter.messages import GUESSES, KINDS, SESSION, Brief
from enbanc.drafter.remote import Remote
from enbanc.forest.arena import Runs, grown
from enbanc.forest.trees import NONE
from enbanc.models.base import Model
from enbanc.pinning import pinned
from enbanc.tuning import Tuning

Drafter = Model | Remote
"""A drafter that is cheap enough to call in line, or one that works by itself."""
_BRIEF_EVERY_S = 2e-3
"""The least time between two briefs. Each costs a pass over the nodes."""
_CHAIN_BAR = 0.25
"""Chains have no bar, so this one tells a drafter that works by itself how widely to prepare."""


class Drafts:
    """A policy sets `bar`, `quota` and `horizon` in `shapes`, calls `grow`, and then reads `ahead`."""

    def __init__(self, trees: DraftTrees, counters: Counter[str], draft_tokens: int, tuning: Tuning) -> None:
        self._trees, self._counters, self._draft_tokens, self._tuning = trees, counters, draft_tokens, tuning
        self._drafter: Guarded | Remote | None = None
        self._checker: Checker | None = None
        self._told: Records = np.zeros(0, SESSION)
        """For each slot, what a remote drafter was last told; size 0 if it does not know the session."""
        self._told_at, self._guessed = -math.inf, 0
        self._has_changed = self._has_grown = False
        """Since the drafter was last told."""
        self._known, self._odds = Evidence.empty(), pinned(new_odds())
        self._indexes = Indexes(int(tuning.longest_match))
        self._texts = Runs()
        """For a drafter that is called in line."""
        self.shapes: Records = np.zeros(0, SHAPE)
        """A row for each slot."""

    @property
    def chances(self) -> F32:
        """For each node, its chance of lying on the final text, as of the last `grow`."""
        return self._evidence.beliefs["likely"]

    def use(self, drafter: Drafter | None) -> None:
        for slot in (slots := np.flatnonzero(self._trees.trunks.size).tolist()):
            self._forget(slot)
        self._drafter = Guarded(drafter) if isinstance(drafter, Model) else drafter
        for slot in slots:
            self._make_room(slot)
        self._odds = pinned(new_odds())
        self._known.beliefs["untold"] = self._known.beliefs["missing"] < 1
        self._has_changed = self._has_grown = True

    def use_second(self, drafter: Remote | None) -> None:
        if self._checker:
            for slot in range(len(self.shapes)):
                self._checker.forget(slot)
        self._checker = Checker(drafter, self._trees, self._counters, self._tuning) if drafter else None

    def admit(self, slot: int) -> None:
        self.shapes = grown(self.shapes, len(self._trees.trunks.size))
        self.shapes[slot], self._told = 0, grown(self._told, len(self.shapes))
        trunks = self._trees.trunks
        self._indexes.renew(slot, trunks.tokens[trunks.start[slot] :][: trunks.size[slot]])
        self._make_room(slot)

    def release(self, slot: int) -> None:
        self._forget(slot)
        if self._checker:
            self._checker.forget(slot)
        self._indexes.renew(slot, self._trees.trunks.tokens[:0])
        self._texts.renew(slot, 0)

    def _make_room(self, slot: int) -> None:
        self._texts.renew(slot, int(self._trees.trunks.room[slot]) * isinstance(self._drafter, Guarded))
        if isinstance(self._drafter, Guarded):
            for guide in self._trees.guides([slot]):
                self._drafter.guide(*guide)

    def _forget(self, slot: int) -> None:
        if self._drafter and (self._told[slot]["size"] or isinstance(self._drafter, Guarded)):
            self._drafter.forget(int(self._trees.trunks.handle[slot]))
        self._told[slot] = 0

    def hear(self, taken: Taken, share: float) -> None:
        """Take in an answer from a firm with that share of the weight."""
        trees, scores = self._trees, taken.scores
        if len(scores.nodes):
            ends, entries, _ = scores.lists
            answer = scores.nodes, ends, entries.copy(), taken.first, share, trees.firms
            fold_answer(trees.nodes, trees.trunks, self._evidence, *answer, np.empty(len(entries), CREDIT))
            self._has_changed = True
        if taken.refinement:
            nodes, _, _, (ends, entries, _), _ = taken.refinement.scores
            fold_refinement(self._evidence, nodes, ends, entries, taken.finer, share)
            self._has_changed = True

    def learn(self, decided: I64) -> None:
        drafted, accepted = learn(self._evidence, self._odds, decided, self._trees.nodes.verdict[decided])
        self._counters.update(drafted=drafted, accepted=accepted)
        if self._checker:
            self._checker.learn(self._evidence, decided)

    def has_news(self) -> bool:
        """Whether guesses have come since the last call that the trees were waiting for."""
        remote = self._drafter
        if not isinstance(remote, Remote) or remote.guessed == self._guessed:
            return False
        self._guessed, nodes = remote.guessed, self._trees.nodes
        self._counters["drafter_positions"] += remote.take_count()
        waiting = unguessed(nodes, self._evidence)
        found = fold_late_guesses(self._evidence, waiting, self._guesses(waiting, GUESSES))
        self._has_changed |= found or self._checker is not None
        return found

    @property
    def report_at(self) -> float:
        """When `report` may next have something to tell."""
        listens = self._drafter.listens if isinstance(self._drafter, Remote) else self._checker is not None
        has_news = listens and self._has_changed and len(self._told)
        return self._told_at + _BRIEF_EVERY_S if has_news else math.inf

    def report(self, now: float) -> None:
        """Tell the drafters that work by themselves what has changed."""
        if now < self.report_at:
            return
        first, checker, nodes, trunks = self._drafter, self._checker, self._trees.nodes, self._trees.trunks
        hints, drafted = new_hints(nodes, trunks, self._evidence, self._odds, self.shapes).tobytes(), b""
        has_told = bool(hints)
        if isinstance(first, Remote):
            limits, untold = (first.context, sys.maxsize), self._told["size"] == 0
            sessions, tokens = changed_sessions(nodes, trunks, self.shapes, self._told, *limits)
            drafted, checked = (first.take_guesses(), checker.corrections()) if checker else (b"", b"")
            if has_told := bool(len(sessions) or hints or checked):
                news = sessions.tobytes(), tokens.tobytes(), hints, self._curves(second=False)
                guides = self._trees.guides(np.flatnonzero(untold & (self._told["size"] > 0)).tolist())
                first.tell(Brief([], *news, stronger=checked, guides=guides))
        if checker:
            checker.report(self.shapes, hints, self._curves(second=True), drafted)
        if has_told:
            self._told_at, self._has_grown = now, False
        self._has_changed = False

    def _curves(self, second: bool) -> bytes:
        kinds = KINDS // 2 if self._trees.allowed is None else KINDS
        return curves(self._odds, second)[:kinds].tobytes() if self._has_grown else b""

    def grow(self) -> None:
        """Drop the drafts that have become unlikely, and add all that reach their bars."""
        trees, odds, shapes = self._trees, self._odds, self.shapes
        self._limit_runs()
        if self._checker:
            self._checker.fold(self._evidence, np.flatnonzero(trees.nodes.size))
        drops, shoots, tips = survey(
            trees.nodes, trees.trunks, self._evidence, odds, shapes, self._tuning.keep
        )
        trees.drop(drops)
        limits = self._tuning.close_missing, self._tuning.close_ratio, self._tuning.close_chance
        trees.refine(close_calls(trees.nodes, self._evidence, *map(float, limits)))
        tips = np.concatenate((tips, self._add(*shoots)))
        tips = tips[np.argsort(trees.nodes.slot[tips], kind="stable")]
        while len(tips):
            lists = self._guesses(tips, GUESSES)
            if self._checker:
                take_guesses(trees.nodes, trees.trunks, self._evidence, tips, lists)
                self._checker.fold(self._evidence, tips)
            shoots = extend(
                trees.nodes, trees.trunks, self._evidence, odds, shapes, tips, lists, self._indexes.search
            )
            tips = self._add(*shoots)

    def lengthen(self, tips: I64) -> None:
        """Give each tip one chain of the drafter's first guesses, however unlikely, up to its horizon."""
        trees, shapes = self._trees, self.shapes
        self._limit_runs()
        shapes["bar"] = _CHAIN_BAR
        for run in range(self._draft_tokens):
            limits = shapes[trees.nodes.slot[tips]]
            if not len(
                tips := tips[(trees.nodes.size[tips] < limits["horizon"]) & (run < limits["longest_run"])]
            ):
                break
            tokens = take_guesses(trees.nodes, trees.trunks, self._evidence, tips, self._guesses(tips, 1))
            tips = trees.add(tips, np.maximum(tokens, trees.nodes.forced[tips]))
            tips = tips[tips != NONE]

    @property
    def _evidence(self) -> Evidence:
        if len(self._known.beliefs) < (nodes := len(self._trees.nodes.size)):
            self._known = widened(self._known, nodes)
        return self._known

    def _limit_runs(self) -> None:
        self.shapes["longest_run"] = self._draft_tokens * (self._trees.slots["audit"] == 0)
        self._has_changed = self._has_grown = True

    def _add(self, parents: I64, tokens: I64, likely: F32) -> I64:
        """Returns the new nodes to guess at."""
        trees, new = self._trees, self._trees.add(parents, tokens)
        return adopt(trees.nodes, trees.trunks, self._evidence, self.shapes, new, likely)

    def _guesses(self, tips: I64, guesses: int) -> Lists:
        lists, allowed = self._drafted(tips, guesses), self._trees.allowed
        return lists if allowed is None else only_allowed(self._trees.nodes, allowed, tips, lists)

    def _drafted(self, tips: I64, guesses: int) -> Lists:
        if self._drafter is None:
            return no_guesses(len(tips))
        nodes, trunks = self._trees.nodes, self._trees.trunks
        if isinstance(self._drafter, Remote):
            return self._drafter.lists(nodes.digest[tips])
        batch = questions(nodes, trunks, self._texts, tips, guesses, self._drafter.context)
        self._counters["drafter_positions"] += len(batch.asks)
        lists = self._drafter.score(batch) if len(batch.asks) else no_guesses(0)
        if len(batch.asks) == len(tips):
            return lists
        fitting = nodes.size[tips] <= self._drafter.context
        return lists._replace(ends=lists.ends[np.append(0, np.cumsum(fitting))])
