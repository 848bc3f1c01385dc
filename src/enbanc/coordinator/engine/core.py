"""The engine's step: verify what has come, let the policy plan, and send."""

import math
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from enbanc.coordinator.draft_trees import DraftTrees
from enbanc.coordinator.placement.dispatch import Dispatch
from enbanc.coordinator.placement.lag import Lag
from enbanc.coordinator.policy import POLICIES
from enbanc.coordinator.policy.base import Setting
from enbanc.coordinator.policy.drafting import Drafter, Drafts
from enbanc.coordinator.policy.fairness import Fairness
from enbanc.coordinator.policy.planner import window
from enbanc.coordinator.trees import Editor
from enbanc.coordinator.verify.answers import Answers
from enbanc.coordinator.verify.events import Decided, Halted, Reason, Step
from enbanc.coordinator.verify.servers import Server
from enbanc.coordinator.verify.terms import Arrival, arrive, as_it_stands, with_proofs
from enbanc.coordinator.verify.verdicts import Verdicts
from enbanc.decoding.rule import Rule
from enbanc.domain.roster import Roster
from enbanc.domain.settings import Settings
from enbanc.tuning import Tuning

COUNTERS = (
    "tokens",
    "drafted",
    "accepted",
    "rounds",
    "batches",
    "nodes",
    "lists",
    "entries",
    "stale",
    "follow_ups",
    "drafter_positions",
    "parked",
)

LONG_LIST = 1024
"""Sessions with a larger `k` take turns, within a quarter of the entries that may be asked of a firm."""


class _Asker(NamedTuple):
    started: float
    user: int
    tag: int | None


class Engine:
    def __init__(
        self,
        roster: Roster,
        drafter: Drafter | None,
        *,
        draft_tokens: int = 64,
        policy: str = "planner",
        tuning: Tuning | None = None,
    ) -> None:
        self.counters = Counter(dict.fromkeys(COUNTERS, 0))
        self._roster = roster
        self._editor = Editor(len(roster.members))
        self._answers = Answers(roster, self._editor, self.counters)
        self._verdicts = Verdicts(roster, self._editor, self._answers, self.counters)
        units, tuning = roster.units(), tuning or Tuning()
        self._dispatch = Dispatch(self._editor, tuning)
        shares, sources = [unit / sum(units) for unit in units], self._dispatch.sources.values()
        trees = DraftTrees(self._editor, roster.vocabulary.size)
        self.fairness = Fairness(self._editor, tuning)
        self._drafts = Drafts(trees, self.counters, draft_tokens, tuning)
        self._policy = POLICIES[policy](Setting(trees, self._drafts, shares, sources, tuning, self.fairness))
        self.use_drafter(drafter)
        self._askers: dict[str, _Asker] = {}
        self._arrivals: dict[str, Arrival] = {}
        self._slots: dict[str, int] = {}
        self._names: dict[int, str] = {}
        self.held_back: set[str] = set()
        """The sessions that wait because their users are over their shares."""
        self._halted: list[Halted] = []
        self._unverified = False
        """Whether an answer has come that may decide or end a session."""

    @property
    def sessions(self) -> int:
        return len(self._askers)

    def use_drafter(self, drafter: Drafter | None) -> None:
        """Draft with this model from now on. Open sessions carry on."""
        fits = drafter is not None and drafter.vocabulary.size == self._roster.vocabulary.size
        self._drafts.use(drafter if fits else None)

    def open(
        self,
        session: str,
        prefix: Sequence[int],
        done: int,
        settings: Settings,
        started: float,
        *,
        audit: bool = False,
        user: int = 0,
        tag: int | None = None,
    ) -> None:
        """Go on from `prefix`: the prompt and `done` written tokens. `tag` is the prefix cache's."""
        self.close(session)
        if done < settings.max_tokens:
            rule, tokens = Rule.of(settings, self._roster.vocabulary.size), np.array(prefix, np.int64)
            arrival = arrive(session, tokens, done, settings.max_tokens, rule, audit=audit)
            self._queue(session, arrival, _Asker(started, user, tag))

    def close(self, session: str) -> None:
        if asker := self._askers.pop(session, None):
            self.fairness.leave(asker.user, self._slots.get(session))
        self._arrivals.pop(session, None)
        self.held_back.discard(session)
        if (slot := self._slots.pop(session, None)) is not None:
            del self._names[slot]
            self._drafts.release(slot)
            self._policy.release(slot)
            if self._editor.forest.slots[slot]["size"]:
                self._editor.close(slot)
            self._policy.wanted = True

    def attach(self, link: int, firm: int, server: int, *, max_entries: int, audits: bool) -> None:
        self._dispatch.attach(link, Server(firm, server, (max_entries, max_entries if audits else 0)))

    def detach(self, link: int) -> None:
        self._dispatch.detach(link)
        self._policy.wanted = True

    def expect(self, link: int, quickest_s: float | None) -> None:
        """Note the least time in which a server can answer."""
        if source := self._dispatch.sources.get(link):
            source.quickest_s = quickest_s

    def lag(self, link: int) -> Lag | None:
        source = self._dispatch.sources.get(link)
        return source.lag if source else None

    def receive(self, link: int, payload: bytes, now: float) -> None:
        (server, twins), source = self._dispatch.server(link), self._dispatch.sources[link]
        if (taken := self._answers.take(server, payload, twins)) is None:
            return
        self._drafts.hear(taken, self._policy.setting.shares[server.firm])
        self._policy.hear(source, taken, now)
        self.fairness.hear(taken)
        self._dispatch.hear(link, taken, now)
        self._unverified |= taken.decisive
        self._policy.wanted |= bool(taken.referred)
        for slot in taken.contradicted:
            self._halt(slot, server.firm, "contradiction")

    def step(self, now: float) -> Step:
        """Act on all that has happened. A new mirror gets its snapshot without waiting for the policy."""
        self._editor.set_time(now)
        decided = self._verify(now) if self._unverified else []
        for slot, firm in self._dispatch.inspect(now):
            self._halt(slot, firm, "omission")
        self._policy.wanted |= bool(self.held_back) and now >= self.fairness.review_at
        self._policy.wanted |= self._drafts.has_news()
        sends, send_at = [], self._policy.send_at(now)
        if now >= send_at or self._dispatch.pressing:
            sends, self._policy.wanted = self._send(now), False
            send_at = self._policy.send_at(now)
        if self.held_back and not self._policy.wanted:
            send_at = min(send_at, self.fairness.review_at)
        halted, self._halted = self._halted, []
        wake_at = min(send_at, self._drafts.report(now), self._dispatch.overdue_at)
        return Step(sends, decided, halted, wake_at if wake_at < math.inf else None)

    def owed_since(self, link: int) -> float | None:
        """Since when a server has sent nothing although one of its sessions waits for its firm."""
        return self._dispatch.owed_since(link)

    def _queue(self, session: str, arrival: Arrival, asker: _Asker) -> None:
        self._arrivals[session], self._askers[session], self._policy.wanted = arrival, asker, True
        self.fairness.enter(asker.user)

    def _requeue(self, slot: int, arrival: Arrival) -> None:
        session = self._names[slot]
        asker = self._askers[session]
        self.close(session)
        self._queue(session, arrival, asker)

    def _verify(self, now: float) -> list[Decided]:
        self._unverified, self._policy.wanted = False, True
        decided, nodes = self._verdicts.advance(self._names)
        if decided:
            self._drafts.learn(nodes)
            self._policy.learn(nodes, now)
        slots = self._editor.forest.slots
        for run in decided:
            if not slots[self._slots[run.session]]["size"]:
                self.close(run.session)
        for slot, firm, reason in self._verdicts.dead_ends():
            if reason == "disclosure_cap" and not slots[slot]["reach"]:  # a plain k above the firm's cap
                self._requeue(slot, with_proofs(self._editor, slot))
            else:
                self._halt(slot, firm, reason)
        return decided

    def _admit(self, now: float) -> None:
        for slot in self.fairness.review(now, self._policy.load):
            self._requeue(slot, as_it_stands(self._editor, slot))
            self.counters["parked"] += 1
        slots, indebted = self._editor.forest.slots, set()
        long_lists = int(slots["k"][(slots["size"] > 0) & (slots["k"] > LONG_LIST)].sum())
        for session, arrival in list(self._arrivals.items()):
            started, user, tag = self._askers[session]
            if user in indebted or self.fairness.must_wait(user):
                indebted.add(user)
                self.held_back.add(session)
                continue
            if arrival.terms.k > LONG_LIST:
                if long_lists >= window(len(self._roster.members)) // 4:
                    continue
                long_lists += arrival.terms.k
            slot = self._editor.open(*self._arrivals.pop(session))
            self._slots[session], self._names[slot] = slot, session
            self.fairness.seat(slot, user, arrival)
            self._drafts.admit(slot)
            self._dispatch.admit(slot, tag)
            # A wait that she brought on herself does not make the session urgent.
            self._policy.admit(slot, now if session in self.held_back else started, now)
            self.held_back.discard(session)

    def _send(self, now: float) -> list[tuple[int, bytes]]:
        self._admit(now)
        plan = self._policy.plan(now)
        self._verdicts.follow_up()
        added = self._editor.added()
        if awaited := bool(added or self._editor.followed_up):
            self._policy.sent(self._editor.serial, added, now)
            self.counters.update(batches=1, nodes=added)
        return self._dispatch.send(*plan, awaited=awaited)

    def _halt(self, slot: int, firm: int, reason: Reason) -> None:
        if session := self._names.get(slot):
            self._halted.append(Halted(session, firm, reason))
            self.close(session)
