"""Replays a stored session through the live firms, since no machine may hold all their models."""

import asyncio
import contextlib
import secrets
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from enbanc.coordinator.engine import Decided, Halted
from enbanc.coordinator.links import Links
from enbanc.coordinator.panel import Panel
from enbanc.domain.session import Transcript
from enbanc.domain.settings import RULE
from enbanc.domain.text import TextStream
from enbanc.store import Store, Unavailable
from enbanc.wire.feed import Finding

_AT_ONCE = 4
_PATIENCE_S = 5.0
_SLOW_S = 60.0
_POLL_S = 0.1
_REFUSALS = {
    "audit_refused": "{firm} does not answer audits",
    "disclosure_cap": "{firm} discloses too few scores for an audit of this session",
    "model_failed": "the model of {firm} cannot score this session's text",
    "contradiction": "{firm} gave two different answers for one position",
}


@dataclass(slots=True)
class _Replay:
    session: str
    tokens: list[int]
    panel: Panel
    checked: int = 0
    finding: asyncio.Future[Finding] = field(default_factory=asyncio.Future)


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
        for token in decided.tokens:
            if replay.finding.done():
                return
            if token != replay.tokens[replay.checked]:
                detail = f"token {replay.checked} is not the one that the pinned models give"
                replay.finding.set_result(Finding(replay.session, "altered", detail, replay.checked))
                return
            replay.checked += 1
        if replay.checked == len(replay.tokens) and not replay.finding.done():
            replay.finding.set_result(_verified(replay.session, replay.checked))

    def halted(self, halted: Halted) -> None:
        replay = self.replays[halted.session]
        firm = replay.panel.firms[halted.firm]
        if not replay.finding.done():
            detail = _REFUSALS[halted.reason].format(firm=firm)
            replay.finding.set_result(Finding(replay.session, "refused", detail, replay.checked, [firm]))

    async def run(self, name: str) -> Finding:
        try:
            transcript = await self._store.sessions.read(name)
            roster = await self._store.rosters.get(transcript.session.roster) if transcript else None
        except Unavailable as error:
            return Finding(name, "unavailable", str(error))
        if transcript is None:
            return Finding(name, "unavailable", "the store holds no such session")
        if roster is None or roster.id != transcript.session.roster:
            return Finding(name, "altered", "the stored roster is not the one that the session names")
        if transcript.session.settings.rule != RULE:
            return Finding(name, "unavailable", "the session follows another version of the decoding rule")
        async with self._turns:
            self.rosters += Counter([roster.id])
            try:
                for _ in range(int(_PATIENCE_S / _POLL_S)):
                    if panel := self._links.panels.get(roster.id):
                        return await self._audit(transcript, panel)
                    await asyncio.sleep(_POLL_S)
                return Finding(name, "unavailable", f"roster {roster.id} cannot be loaded")
            finally:
                self.rosters -= Counter([roster.id])

    async def _audit(self, transcript: Transcript, panel: Panel) -> Finding:
        session, tokens = transcript.session, transcript.tokens
        stream, size = (
            TextStream(panel.tokenizer, session.prompt, session.settings),
            panel.roster.vocabulary.size,
        )
        if not all(0 <= token < size for token in session.prompt):
            return Finding(session.id, "altered", "the prompt holds a token outside the vocabulary")
        valid = next((at for at, token in enumerate(tokens) if not 0 <= token < size), len(tokens))
        taken = stream.feed(tokens[:valid]).taken
        finding = await self._replay(transcript, taken, panel) if taken else _verified(session.id, 0)
        ending = session.finish_reason if session.finish_reason in ("stop", "length") else None
        if finding.verdict == "verified" and (taken, stream.finish_reason) != (len(tokens), ending):
            detail = f"from token {taken} on, the record does not end as the session's settings demand"
            return Finding(session.id, "altered", detail, taken)
        return finding

    async def _replay(self, transcript: Transcript, count: int, panel: Panel) -> Finding:
        session, name = transcript.session, f"audit-{secrets.token_hex(8)}"
        replay = self.replays[name] = _Replay(session.id, transcript.tokens[:count], panel)
        settings, all_there_at = replace(session.settings, max_tokens=count), time.monotonic()
        panel.engine.open(name, session.prompt, 0, settings, all_there_at, audit=True)
        self._on_work()
        try:
            while True:
                with contextlib.suppress(TimeoutError):
                    return await asyncio.wait_for(asyncio.shield(replay.finding), _POLL_S)
                now = time.monotonic()
                if not (absent := panel.roll_call(now)[0]):
                    all_there_at = now
                elif now - all_there_at > (_PATIENCE_S if panel.unseated() else _SLOW_S):
                    return self._excuse(replay, absent)
        finally:
            del self.replays[name]
            panel.engine.close(name)
            self._on_work()

    def _excuse(self, replay: _Replay, absent: list[str]) -> Finding:
        """A firm that is connected but has no seat has moved on to another model."""
        connected = {firm for firm, _ in self._links.servers}
        if moved_on := sorted(replay.panel.unseated() & connected):
            detail = f"the model that wrote this session is no longer served by {', '.join(moved_on)}"
            return Finding(replay.session, "model_not_served", detail, replay.checked, moved_on)
        detail = f"there is no answer from {', '.join(absent)}"
        return Finding(replay.session, "firm_absent", detail, replay.checked, absent)


def _verified(session: str, count: int) -> Finding:
    return Finding(session, "verified", f"the firms reproduced all {count} tokens", count)
