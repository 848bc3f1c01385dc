"""The engine's step: decide what can be decided, admit, draft, send."""

import secrets
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from enbanc.coordinator.engine import duties
from enbanc.coordinator.engine.budget import Budget
from enbanc.coordinator.engine.clock import Clock
from enbanc.coordinator.engine.drafting import tend
from enbanc.coordinator.engine.sources import Source
from enbanc.coordinator.trees import Editor
from enbanc.coordinator.verify.answers import Answers
from enbanc.coordinator.verify.events import Decided, Halted, Reason, Step
from enbanc.coordinator.verify.terms import Arrival, arrive, with_proofs
from enbanc.coordinator.verify.verdicts import Verdicts
from enbanc.decoding.arrays import F64
from enbanc.decoding.rule import Rule
from enbanc.domain.roster import Roster
from enbanc.domain.settings import Settings
from enbanc.models.base import Model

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
)

REST_S = 0.005
"""Between steps that only take in news, so that each handles a batch."""
TENDING = 0.4
"""How far into a round to draft for late answers. The firms are busy then, so nobody waits for it."""
WINDOW = 48_000_000
"""The most entries that drafts may ask of all firms together, which bounds memory and queues."""
LONG_LIST = 1024
"""Sessions with a larger `k` take turns, within a quarter of the window."""


class Engine:
    def __init__(self, roster: Roster, drafter: Model | None, *, draft_tokens: int = 24) -> None:
        self.counters = dict.fromkeys(COUNTERS, 0)
        self._roster = roster
        self._drafter = drafter if drafter and drafter.vocabulary.size == roster.vocabulary.size else None
        self._draft_tokens = draft_tokens
        self._window = WINDOW // max(len(roster.members), 24)
        self._editor = Editor(len(roster.members))
        self._answers = Answers(roster, self._editor, self.counters)
        self._verdicts = Verdicts(roster, self._editor, self._answers, self.counters)
        self._sources: dict[int, Source] = {}
        self._arrivals: dict[str, Arrival] = {}
        self._slots: dict[str, int] = {}
        self._names: dict[int, str] = {}
        self._halted: list[Halted] = []
        self._debts: F64 | None = None
        self._clock = Clock(roster.units())
        self._origin = secrets.randbits(63)
        self._budget = Budget(self._window)
        self._news = False
        """Whether anything has happened since the last step that acted."""
        self._held = False
        """Whether that step's edits, or new duties, are waiting for the clock."""
        self._rested_at = self._tended_at = self._proved_at = -np.inf
        self._newcomers = False
        """Whether any session has yet to get its bar."""

    @property
    def sessions(self) -> int:
        return len(self._slots) + len(self._arrivals)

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
    ) -> None:
        """Go on from `prefix`: the prompt and the `done` tokens already written."""
        self.close(session)
        if done >= settings.max_tokens:
            return
        rule = Rule.of(settings, self._roster.vocabulary.size)
        arrival = arrive(session, np.array(prefix, np.int64), done, settings.max_tokens, rule, audit=audit)
        plan, room = arrival.plan, arrival.terms.room
        plan["started"], plan["user"] = started, user
        if self._drafter and not audit:
            plan["longest_run"], plan["draft_limit"] = self._draft_tokens, min(room, self._drafter.context)
        self._arrivals[session] = arrival
        self._news = True

    def close(self, session: str) -> None:
        self._arrivals.pop(session, None)
        if (slot := self._slots.pop(session, None)) is not None:
            del self._names[slot]
            if self._drafter:
                self._drafter.forget(int(self._editor.forest.slots[slot]["handle"]))
            if self._editor.forest.slots[slot]["size"]:
                self._editor.close(slot)
            self._news = True

    def attach(self, link: int, firm: int, server: int, *, max_entries: int, audits: bool) -> None:
        self._sources[link] = Source(firm, server, (max_entries, max_entries if audits else 0))
        self._news = True

    def detach(self, link: int) -> None:
        """A twin that discloses less could not answer for the firm until now, so it is asked again."""
        if (gone := self._sources.pop(link, None)) is None:
            return
        self._news = True
        for twin, source in self._sources.items():
            if any(source.outranked([gone])):
                self._sources[twin] = source.afresh()

    def expect(self, link: int, quickest_s: float | None) -> None:
        """Note the least time in which a server can answer."""
        if source := self._sources.get(link):
            source.quickest_s = quickest_s

    def receive(self, link: int, payload: bytes, now: float) -> None:
        source = self._sources[link]
        if not (taken := self._answers.take(source, payload, self._sources.values())):
            return
        head, contradicted = taken
        source.hear(head)
        if source.heard_at is not None:
            source.heard_at = now
        self._debts, self._news = None, True
        for slot in contradicted:
            self._halt(slot, source.firm, "contradiction")

    def step(self, now: float) -> Step:
        """Act on all that has happened: decide, admit, draft and, if the clock says so, send.

        While the firms wait for the next batch, proofs wait for them in turn, for up to half a round.
        """
        sources = self._sources.values()
        drafting, sending = self._clock.read(sources, now)
        sending |= any(source.heard_at is None for source in sources)
        self._held |= now >= duties.review_at(sources)
        if not ((self._news and now >= self._rested_at) or (self._held and sending)):
            return Step([], [], [], self._wake_at())
        self._editor.set_time(now)
        hurried = drafting and now < self._proved_at + self._clock.period / 2
        decided = [] if hurried else self._decide(now)
        self._budget.note(len(self._slots), sum(len(run.tokens) for run in decided), now)
        self._admit()
        if drafting or sending or now >= self._tended_at + TENDING * self._clock.period:
            self._tend(now, hurried)
        halted, self._halted, self._debts = self._halted, [], None
        self._news = hurried
        self._held, self._rested_at = not sending, now + REST_S
        return Step(self._send(now) if sending else [], decided, halted, self._wake_at())

    def owed_since(self, link: int) -> float | None:
        """Since when a server has sent nothing although its firm owes an answer."""
        if self._debts is None:
            self._debts = self._answers.oldest_debts()
        source = self._sources[link]
        asked_at = float(self._debts[source.firm])
        return None if asked_at == np.inf or source.heard_at is None else max(asked_at, source.heard_at)

    def _wake_at(self) -> float | None:
        send_at = self._clock.deadline if self._held else duties.review_at(self._sources.values())
        wake_at = min(send_at, self._rested_at if self._news else np.inf)
        return wake_at if wake_at < np.inf else None

    def _decide(self, now: float) -> list[Decided]:
        self._proved_at = now
        decided, slots = self._verdicts.advance(self._names), self._editor.forest.slots
        for run in decided:
            if not slots[self._slots[run.session]]["size"]:
                self.close(run.session)
        for slot, firm, reason in self._verdicts.dead_ends():
            if reason == "disclosure_cap" and not slots[slot]["reach"]:  # a plain k above the firm's cap
                session, arrival = self._names[slot], with_proofs(self._editor, slot)
                self.close(session)
                self._arrivals[session] = arrival
            else:
                self._halt(slot, firm, reason)
        return decided

    def _tend(self, now: float, hurried: bool) -> None:
        if self._budget.stuck:
            return
        editor, self._tended_at = self._editor, now
        if self._newcomers or not hurried:
            self._newcomers = False
            self._budget.set_bars(editor.forest.slots, editor.plans, self._clock.load, now)
        self.counters["drafter_positions"] += tend(editor, self._verdicts, self._drafter, proving=not hurried)

    def _admit(self) -> None:
        slots = self._editor.forest.slots
        long_lists = int(slots["k"][(slots["size"] > 0) & (slots["k"] > LONG_LIST)].sum())
        for session, arrival in list(self._arrivals.items()):
            if arrival.terms.k > LONG_LIST:
                if long_lists >= self._window // 4:
                    continue
                long_lists += arrival.terms.k
            slot = self._editor.open(*self._arrivals.pop(session))
            self._slots[session], self._names[slot], self._newcomers = slot, session, True

    def _send(self, now: float) -> list[tuple[int, bytes]]:
        """The servers that made the quorum set the pace, so they go first, and the farthest of them first."""
        editor, clock, sources, sends = self._editor, self._clock, self._sources.values(), []
        order = sorted(
            (not clock.has_heard(s), -(s.heard_at or 0), link) for link, s in self._sources.items()
        )
        self._verdicts.follow_up()
        added = editor.added()
        clock.start(sources, editor.serial if added else None, now)
        self.counters["batches"] += added > 0
        self.counters["nodes"] += added
        self._budget.spend(added)
        payloads = {}
        if changes := editor.flush(even_empty=duties.deal(sources, len(self._slots), now)):
            duties.charge(sources, changes.serial, added > 0, clock.period, now)
            changes = replace(changes, origin=self._origin, turns=clock.turns)
            payloads = {duty: replace(changes, duty=duty).encode() for duty in {s.duty for s in sources}}
        for *_, link in order:
            source = self._sources[link]
            if source.heard_at is None:
                source.heard_at = now
                sends.append((link, editor.snapshot(source.mirror).encode()))
            elif payloads:
                sends.append((link, payloads[source.duty]))
        return sends

    def _halt(self, slot: int, firm: int, reason: Reason) -> None:
        if session := self._names.get(slot):
            self._halted.append(Halted(session, firm, reason))
            self.close(session)
