"""The engine's step: decide what can be decided, admit, draft, send."""

import hashlib
import secrets
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from enbanc.coordinator.engine.answers import Answers, Source
from enbanc.coordinator.engine.drafting import draft
from enbanc.coordinator.engine.events import Decided, Halted, Reason, Step
from enbanc.coordinator.engine.trees import Editor
from enbanc.coordinator.engine.verdicts import Verdicts
from enbanc.decoding.arrays import F64, I64
from enbanc.decoding.blend import EXACT, RENORMALIZE
from enbanc.decoding.rule import Rule
from enbanc.domain.roster import Roster
from enbanc.domain.settings import Settings
from enbanc.models.base import Model
from enbanc.wire.work import Terms

COUNTERS = ("tokens", "drafted", "accepted", "rounds", "nodes", "lists", "entries", "stale", "follow_ups")

FIRST_LIST, REACH = 32, 15
"""Under `exact`, a first list is at most this long, and holds scores within this factor of its best."""
WINDOW = 48_000_000
"""The most entries that drafts may ask of all firms together, which bounds memory and queues."""
LONG_LIST = 1024
"""Sessions with a larger `k` take turns, within a quarter of the window."""


class Arrival(NamedTuple):
    terms: Terms
    rule: Rule
    prefix: I64
    done: int


class Engine:
    def __init__(self, roster: Roster, drafter: Model | None, *, draft_tokens: int = 8) -> None:
        self.counters = dict.fromkeys(COUNTERS, 0)
        self._roster = roster
        self._drafter = drafter if drafter and drafter.vocabulary == roster.vocabulary else None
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
    ) -> None:
        """Go on from `prefix`: the prompt and the `done` tokens already written."""
        self.close(session)
        if done >= settings.max_tokens:
            return
        rule = Rule.of(settings, self._roster.vocabulary.size)
        handle = int.from_bytes(hashlib.sha256(session.encode()).digest()[:8], "little", signed=True)
        room = len(prefix) - done + settings.max_tokens
        if rule.mode == EXACT and audit:
            rule = rule._replace(mode=RENORMALIZE, k=self._roster.vocabulary.size)
        if rule.mode == EXACT:
            terms = Terms(
                handle, room, min(rule.k, FIRST_LIST), rule.top_p, rule.key, rule.heat, REACH, audit=0
            )
        else:
            terms = Terms(handle, room, rule.k, rule.top_p, key=0, heat=0, reach=0, audit=int(audit))
        self._arrivals[session] = Arrival(terms, rule, np.array(prefix, np.int64), done)

    def close(self, session: str) -> None:
        self._arrivals.pop(session, None)
        if (slot := self._slots.pop(session, None)) is not None:
            del self._names[slot]
            if self._editor.forest.slots[slot]["size"]:
                self._editor.close(slot)

    def attach(self, link: int, firm: int, server: int, *, max_entries: int, audits: bool) -> None:
        caps = np.array([max_entries, max_entries if audits else 0])
        self._sources[link] = Source(firm, server, caps, mirror=secrets.randbits(63))

    def detach(self, link: int) -> None:
        self._sources.pop(link, None)

    def receive(self, link: int, payload: bytes, now: float) -> None:
        source = self._sources[link]
        contradicted, withheld = self._answers.take(source, payload)
        if source.heard_at is not None:
            source.heard_at = now
        self._debts = None
        for slot in contradicted:
            self._halt(slot, source.firm, "contradiction")
        for slot in withheld:
            refused = self._editor.forest.slots[slot]["audit"] and not source.caps[1]
            self._halt(slot, source.firm, "audit_refused" if refused else "disclosure_cap")

    def step(self, now: float) -> Step:
        self._editor.set_time(now)
        decided: list[Decided] = []
        if self._round_is_over():
            decided = self._verdicts.advance(self._names)
            for run in decided:
                if not self._editor.forest.slots[self._slots[run.session]]["size"]:
                    self.close(run.session)
            for slot, firm in self._verdicts.withheld():
                self._halt(slot, firm, "disclosure_cap")
            self._admit()
            if self._drafter and self._slots:
                draft(self._editor, self._drafter, self._draft_tokens, self._window)
            self.counters["nodes"] += int(np.count_nonzero(self._editor.forest.nodes["size"]))
        halted, self._halted, self._debts = self._halted, [], None
        return Step(self._send(now), decided, halted, None)

    def owed_since(self, link: int) -> float | None:
        """Since when a server has sent nothing although its firm owes an answer."""
        if self._debts is None:
            self._debts = self._answers.oldest_debts()
        source = self._sources[link]
        asked_at = float(self._debts[source.firm])
        return None if asked_at == np.inf or source.heard_at is None else max(asked_at, source.heard_at)

    def _round_is_over(self) -> bool:
        live = self._editor.forest.nodes["size"] > 0
        return bool((self._editor.marks["heard"][live] == len(self._roster.members)).all())

    def _admit(self) -> None:
        slots = self._editor.forest.slots
        long_lists = int(slots["k"][(slots["size"] > 0) & (slots["k"] > LONG_LIST)].sum())
        for session, arrival in list(self._arrivals.items()):
            if arrival.terms.k > LONG_LIST:
                if long_lists >= self._window // 4:
                    continue
                long_lists += arrival.terms.k
            slot = self._editor.open(*self._arrivals.pop(session))
            self._slots[session], self._names[slot] = slot, session

    def _send(self, now: float) -> list[tuple[int, bytes]]:
        changes, sends = self._editor.flush(), []
        for link, source in self._sources.items():
            if source.heard_at is None:
                source.heard_at = now
                sends.append((link, self._editor.snapshot(source.mirror)))
            elif changes:
                sends.append((link, changes))
        return sends

    def _halt(self, slot: int, firm: int, reason: Reason) -> None:
        if session := self._names.get(slot):
            self._halted.append(Halted(session, firm, reason))
            self.close(session)
