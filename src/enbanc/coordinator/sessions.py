"""The sessions that a coordinator is writing. No clock, socket or await.

    decided by the engine -> cut at the session's end -> unsaved -> in one append -> acknowledged

Deciding never waits for the store. A session has at most one append out at a time, and whatever is
decided meanwhile goes into its next one.
"""

from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from weakref import WeakSet

from enbanc.coordinator.engine import Decided, Halted
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.placement.states import Event
from enbanc.coordinator.prefix_cache.followers import with_followers
from enbanc.coordinator.prefix_cache.sharing import Sharing
from enbanc.coordinator.timing.stints import Stints
from enbanc.domain.events import Reading
from enbanc.domain.session import FinishReason, Session, Transcript
from enbanc.domain.settings import RULES
from enbanc.domain.text import TextStream
from enbanc.store import Append, Receipt
from enbanc.wire.feed import Queued, SavedTokens
from enbanc.wire.reuse import handle_of

MAX_UNSAVED = 512
"""With this many tokens waiting for the store, a session stops asking the firms for more."""

_COUNTERS = ("opened", "finished", "committed", "dropped_ppm", "commits", "refused", "halted")
_CACHE_COUNTERS = ("prompt_tokens", "cached_tokens")
_FAILURES = {
    "disclosure_cap": "{firm} discloses too few scores for this session's settings",
    "model_failed": "the model of {firm} cannot score this text",
}


@dataclass(slots=True, eq=False)
class _Draft:
    """One session's output, of which `tokens[:sent]` has been handed to the store."""

    session: Session
    panel: Panel
    started: float
    stream: TextStream
    tokens: list[int]
    sent: int
    before: bytes
    """The provenance of the last of those."""
    servers: bytearray = field(default_factory=bytearray)
    waiting: bytes | None = None
    """The `servers` of its append, until that goes to the store."""
    tainted: bool = False
    """Whether a doubt has voided scores that went into its unsaved tokens."""
    dropped: float = 0.0
    finish_reason: FinishReason | None = None
    failure: str | None = None
    blamed: str = ""
    """The firm that has made it rest since its last token."""

    @property
    def size(self) -> int:
        return len(self.session.prompt) + len(self.tokens)

    @property
    def account(self) -> int:
        """A user's bulk work has its own, so that her drafts wait neither behind it nor for its debts."""
        return handle_of(f"bulk of {self.session.user}" if self.session.bulk else self.session.user)


class OwnedSessions:
    def __init__(self) -> None:
        self.held: dict[str, _Draft] = {}
        self.unsaved: dict[str, _Draft] = {}
        self.counters = dict.fromkeys(_COUNTERS + _CACHE_COUNTERS, 0)
        self.sharing = Sharing()
        self.stints = Stints()
        self._panels: WeakSet[Panel] = WeakSet()
        """Those at which a session that is no longer held may still be leaving."""

    @property
    def paused(self) -> dict[str, list[str]]:
        """Those that rest, or are trying again and have yet to get a token."""
        return {name: [draft.blamed] for name, draft in self.held.items() if draft.blamed}

    def witnesses(self, silent: Mapping[str, list[str]]) -> dict[str, int]:
        """`Status.rosters`. Sessions that only wait for their turn do not show that the firms answer."""
        counts = Counter(draft.panel for draft in self.held.values())
        awaited = {firm for panel in counts for firm in silent.get(panel.id, ())}
        idle = {roster: 0 for roster, firms in silent.items() if not awaited.isdisjoint(firms)}
        return idle | {x.id: count for x, count in counts.items() if silent.get(x.id) or x.engine.is_writing}

    def queue(self) -> dict[str, Queued]:
        queue, roomless = {}, set().union(*(panel.engine.lacking_room() for panel in self._panels))
        for name, draft in self.held.items():
            engine = draft.panel.engine
            held_back, lacks_room = name in engine.held_back, name in roomless
            if held_back or lacks_room or not draft.tokens:
                queue[name] = Queued(held_back, draft.session.created_at, draft.size, lacks_room)
        return queue

    def reading(self) -> dict[str, Reading]:
        own = {name: each for panel in self._panels for name, each in panel.engine.reading().items()}
        return with_followers(own, [draft.session for draft in self.held.values() if not draft.tokens])

    def epochs(self) -> dict[str, int]:
        return {name: draft.session.epoch for name, draft in self.held.items()}

    def rosters(self) -> set[str]:
        return {draft.panel.id for draft in self.held.values()}

    def adopt(self, transcript: Transcript, panel: Panel, started: float) -> None:
        """Carry on from the last committed token of a session that the store says is ours."""
        session, tokens = transcript.session, list(transcript.tokens)
        if (held := self.held.get(session.id)) and held.session.epoch >= session.epoch:
            return
        self.drop([session.id])
        stream = TextStream(panel.tokenizer, session.prompt, session.settings)
        stream.feed(tokens)
        draft = _Draft(session, panel, started, stream, tokens, len(tokens), transcript.servers)
        self.held[session.id] = draft
        self.stints.begin(session, panel)
        self._panels.add(panel)
        self.counters["opened"] += 1
        if session.settings.rule in RULES:
            self._open(draft, transcript.servers, charged=session.epoch > 1)
        else:
            self._end(draft, "failed", f"this version cannot follow decoding rule {session.settings.rule}")

    def drop(self, sessions: Iterable[str]) -> None:
        """Forget sessions and all their unsaved work."""
        for session in sessions:
            self.surrender([session])
            for panel in self._panels:
                panel.engine.close(session)

    def surrender(self, sessions: Iterable[str]) -> None:
        """As `drop`, but stay open at the firms for a moment, so that a new owner inherits their caches."""
        for session in sessions:
            if draft := self.held.pop(session, None):
                draft.panel.engine.notify(session, Event.SURRENDERED)
                self.unsaved.pop(session, None)
                self.sharing.closed(session)
                self.stints.end(session, len(draft.tokens))

    def decided(self, decided: Decided) -> None:
        draft = self.held.get(decided.session)
        if draft is None or draft.finish_reason:
            return
        tokens = decided.tokens
        if decided.start != len(draft.tokens):
            raise AssertionError(f"tokens decided at {decided.start}, after {len(draft.tokens)}")
        taken = draft.stream.feed(tokens).taken
        draft.tokens += tokens[:taken]
        draft.blamed = ""
        draft.servers += decided.servers[: taken * len(draft.panel.firms)]
        draft.dropped += sum(decided.dropped[:taken])
        self.unsaved[decided.session] = draft
        self.sharing.grew(decided.session)
        if draft.stream.finish_reason:
            self._end(draft, draft.stream.finish_reason)
        elif len(draft.tokens) - draft.sent >= MAX_UNSAVED:
            draft.panel.engine.notify(decided.session, Event.STORE_BEHIND)

    def halted(self, halted: Halted) -> None:
        draft = self.held.get(halted.session)
        if draft is None or draft.finish_reason:
            return
        self.counters["halted"] += 1
        firm = draft.panel.firms[halted.firm]
        if halted.reason not in _FAILURES:
            draft.blamed = firm
            self._open(draft, charged=True)
            draft.panel.engine.notify(halted.session, Event.DISPUTED)
        else:
            self._end(draft, "failed", _FAILURES[halted.reason].format(firm=firm))

    def appends(self) -> list[Append]:
        """Everything unsaved, as one batch. Pass its receipt to `saved` before asking again."""
        appends = []
        for name, draft in self.unsaved.items():
            start, draft.sent = draft.sent, len(draft.tokens)
            cached_tokens = self.sharing.cached_tokens(name) if start == 0 and draft.tokens else 0
            self.counters["prompt_tokens"] += len(draft.session.prompt) if start == 0 and draft.tokens else 0
            self.counters["cached_tokens"] += cached_tokens
            if cached_tokens:
                draft.panel.engine.fairness.refund(draft.account, cached_tokens)
            draft.waiting = bytes(draft.servers)
            appends.append(
                Append(
                    session=name,
                    epoch=draft.session.epoch,
                    start=start,
                    tokens=draft.tokens[start:],
                    servers=draft.waiting,
                    dropped=draft.dropped,
                    finish_reason=draft.finish_reason,
                    failure=draft.failure,
                    cached_tokens=cached_tokens,
                    before=draft.before,
                )
            )
            draft.before = draft.waiting[-len(draft.panel.firms) :] or draft.before
            draft.servers.clear()
            draft.dropped = 0.0
            draft.panel.engine.notify(name, Event.STORE_CAUGHT_UP)
        self.unsaved.clear()
        return appends

    def distrust(self, firm: str) -> None:
        for draft in self.held.values():
            draft.tainted |= firm in draft.panel.firms and bool(draft.waiting or draft.servers)

    def trusted(self, appends: list[Append]) -> list[Append]:
        """Those that may go to the store now. A tainted session is let go, and so is read from it anew."""
        fit = set()
        for name in self._still_held(appends):
            draft = self.held[name]
            if draft.tainted:
                self.surrender([name])
            elif draft.waiting is not None:
                fit.add(name)
            draft.waiting = None
        return [append for append in appends if append.session in fit]

    def saved(self, receipt: Receipt) -> list[SavedTokens]:
        """What clients may now be told. It comes from the store's receipt and from nowhere else."""
        ended = [append for append in receipt.committed if append.finish_reason]
        self.drop(self._still_held(ended))
        self.surrender(self._still_held(receipt.refused))
        self.counters["dropped_ppm"] += round(1e6 * sum(append.dropped for append in receipt.committed))
        self.counters["commits"] += 1
        self.counters["committed"] += sum(len(append.tokens) for append in receipt.committed)
        self.counters["finished"] += len(ended)
        self.counters["refused"] += len(receipt.refused)
        return [
            SavedTokens(append.session, append.start, append.tokens, append.finish_reason is not None)
            for append in receipt.committed
        ]

    def _still_held(self, appends: Iterable[Append]) -> list[str]:
        """The sessions of those appends that were not made under an earlier epoch."""
        held = self.held
        return [a.session for a in appends if a.session in held and held[a.session].session.epoch == a.epoch]

    def _open(self, draft: _Draft, servers: bytes = b"", *, charged: bool) -> None:
        session, tokens = draft.session, draft.tokens
        prefix, user = session.prompt + tokens, draft.account
        draft.panel.engine.open(
            session.id,
            prefix,
            len(tokens),
            session.settings,
            draft.started,
            user=user,
            servers=servers,
            charged=charged,
            bulk=session.bulk,
        )
        self.sharing.opened(session, draft.panel, tokens)

    def _end(self, draft: _Draft, reason: FinishReason, failure: str | None = None) -> None:
        draft.finish_reason, draft.failure, draft.blamed = reason, failure, ""
        draft.panel.engine.close(draft.session.id)
        self.unsaved[draft.session.id] = draft
