"""Replays a stored session through the live firms, since no machine may hold all their models."""

import asyncio
import contextlib
import math
import secrets
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from enbanc.coordinator.audit.records import Altered, StoredSession, examine
from enbanc.coordinator.engine import Decided, Halted
from enbanc.coordinator.firms.links import Links
from enbanc.coordinator.firms.panel import Panel
from enbanc.domain.session import Session
from enbanc.domain.settings import RULES
from enbanc.domain.text import TextStream
from enbanc.store import Damaged, NoSuchSession, Store, Unavailable
from enbanc.wire.feed import AuditResult, Verdict

_AT_ONCE = 4
_PATIENCE_S = 5.0
_SLOW_S = 60.0
_POLL_S = 0.1
_ROUNDING = 1e-9
"""Far more than adding up the dropped mass in another order can change it."""
_REFUSALS = {
    "audit_refused": "{firm} does not answer audits",
    "disclosure_cap": "{firm} discloses too few scores for an audit of this session",
    "model_failed": "the model of {firm} cannot score this session's text",
    "contradiction": "{firm} gave two different answers for one position",
    "server_away": "the server of {firm} that could answer this audit is away",
    "omission": "{firm} left one position out of its answer",
}


@dataclass(slots=True)
class _Replay:
    session: str
    tokens: list[int]
    panel: Panel
    checked: int = 0
    dropped: float = 0.0
    """Summed over the checked tokens."""
    finding: asyncio.Future[AuditResult | None] = field(default_factory=asyncio.Future)
    """None once every token has been reproduced."""


class Audits:
    def __init__(self, store: Store, links: Links, on_work: Callable[[], None]) -> None:
        self.rosters: Counter[str] = Counter()
        """The rosters that audits need panels for, be they drained or retired."""
        self.replays: dict[str, _Replay] = {}
        """By their names in the engine."""
        self._store = store
        self._links = links
        self._on_work = on_work
        self._turns = asyncio.Semaphore(_AT_ONCE)

    def decided(self, decided: Decided) -> None:
        replay = self.replays[decided.session]
        for token, dropped in zip(decided.tokens, decided.dropped, strict=True):
            if replay.finding.done():
                return
            if token != replay.tokens[replay.checked]:
                detail = f"token {replay.checked} is not the one that the pinned models give"
                replay.finding.set_result(AuditResult(replay.session, "altered", detail, replay.checked))
                return
            replay.checked += 1
            replay.dropped += dropped
        if replay.checked == len(replay.tokens) and not replay.finding.done():
            replay.finding.set_result(None)

    def halted(self, halted: Halted) -> None:
        replay = self.replays[halted.session]
        firm = replay.panel.firms[halted.firm]
        if not replay.finding.done():
            verdict: Verdict = "firm_absent" if halted.reason == "server_away" else "refused"
            detail = _REFUSALS[halted.reason].format(firm=firm)
            replay.finding.set_result(AuditResult(replay.session, verdict, detail, replay.checked, [firm]))

    async def run(self, name: str) -> AuditResult:
        try:
            record = await examine(self._store, name)
        except Altered as error:
            return AuditResult(name, "altered", str(error))
        except (Damaged, NoSuchSession, Unavailable) as error:
            return AuditResult(name, "unavailable", str(error))
        if record.transcript.session.settings.rule not in RULES:
            return AuditResult(
                name, "unavailable", "the session follows another version of the decoding rule"
            )
        roster = record.roster.id
        async with self._turns:
            self.rosters += Counter([roster])
            try:
                for _ in range(int(_PATIENCE_S / _POLL_S)):
                    if panel := self._links.panels.get(roster):
                        return await self._audit(record, panel)
                    await asyncio.sleep(_POLL_S)
                return AuditResult(name, "unavailable", f"roster {roster} cannot be loaded")
            finally:
                self.rosters -= Counter([roster])

    async def _audit(self, record: StoredSession, panel: Panel) -> AuditResult:
        """The text that is shown is always decoded from the tokens, so it needs no check of its own."""
        session, tokens, size = (
            record.transcript.session,
            record.transcript.tokens,
            panel.roster.vocabulary.size,
        )
        stream = TextStream(record.tokenizer, session.prompt, session.settings)
        valid = next((at for at, token in enumerate(tokens) if not 0 <= token < size), len(tokens))
        taken = stream.feed(tokens[:valid]).taken
        replay = _Replay(session.id, tokens[:taken], panel)
        if taken and (finding := await self._replay(replay, session)):
            return finding
        ending = session.finish_reason if session.finish_reason in ("stop", "length") else None
        if (taken, stream.finish_reason) != (len(tokens), ending):
            detail = f"from token {taken} on, the record does not end as the session's settings demand"
            return AuditResult(session.id, "altered", detail, taken)
        if not math.isclose(replay.dropped, session.dropped, abs_tol=_ROUNDING):
            return AuditResult(
                session.id, "altered", "the dropped mass is not what the firms' lists give", taken
            )
        detail = f"the firms reproduced all {taken} tokens, and the prompt, ending and provenance fit them"
        return AuditResult(session.id, "verified", detail, taken, unknown=record.unknown)

    async def _replay(self, replay: _Replay, session: Session) -> AuditResult | None:
        panel, name = replay.panel, f"audit-{secrets.token_hex(8)}"
        self.replays[name] = replay
        settings, all_there_at = replace(session.settings, max_tokens=len(replay.tokens)), time.monotonic()
        panel.engine.open(name, session.prompt, 0, settings, all_there_at, audit=True)
        self._on_work()
        try:
            while True:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_POLL_S):
                        return await asyncio.shield(replay.finding)
                now = time.monotonic()
                if not (absent := panel.roll_call(now)[0]):
                    all_there_at = now
                elif now - all_there_at > (_PATIENCE_S if panel.unseated() else _SLOW_S):
                    return self._excuse(replay, absent)
        finally:
            del self.replays[name]
            panel.engine.close(name)
            self._on_work()

    def _excuse(self, replay: _Replay, absent: list[str]) -> AuditResult:
        """A firm has moved on to another model if each of its servers, connected or not, has said so."""
        held = {(server.firm, model) for server, cap in self._links.caps.items() for model in cap.models}
        lacking = {each.firm for each in replay.panel.roster.members if (each.firm, each.model) not in held}
        connected = {firm for firm, _ in self._links.servers}
        if moved_on := sorted(replay.panel.unseated() & connected & lacking):
            detail = f"the model that wrote this session is no longer served by {', '.join(moved_on)}"
            return AuditResult(replay.session, "model_not_served", detail, replay.checked, moved_on)
        detail = f"there is no answer from {', '.join(absent)}"
        return AuditResult(replay.session, "firm_absent", detail, replay.checked, absent)
