"""Keeps what a coordinator works on in line with the store: its rosters, and the sessions that it owns."""

import asyncio
import time
from collections.abc import Callable, Iterable

import structlog

from enbanc.config import CoordinatorConfig
from enbanc.coordinator.engine import Engine
from enbanc.coordinator.links import Links
from enbanc.coordinator.panel import Panel
from enbanc.coordinator.sessions import Sessions
from enbanc.domain.roster import Roster
from enbanc.domain.session import Session
from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.base import Model
from enbanc.store import Store

_BATCH = 128
_log = structlog.get_logger()


class Intake:
    def __init__(
        self,
        config: CoordinatorConfig,
        store: Store,
        drafter: Model | None,
        links: Links,
        sessions: Sessions,
        on_work: Callable[[], None],
    ) -> None:
        self._config = config
        self._store = store
        self._drafter = drafter
        self._links = links
        self._sessions = sessions
        self._on_work = on_work
        self._wanted: dict[str, None] = {}
        self._asked = asyncio.Event()

    def want(self, sessions: Iterable[str]) -> None:
        """Look at these sessions soon, and start on those that are ours."""
        self._wanted.update(dict.fromkeys(sessions))
        if self._wanted:
            self._asked.set()

    async def adopt(self) -> None:
        """Wait for wanted sessions and start on some. Those that an outage loses return with a sweep."""
        if not self._wanted:
            self._asked.clear()
            await self._asked.wait()
        batch = list(self._wanted)[:_BATCH]
        for name in batch:
            del self._wanted[name]
        for transcript in await self._store.sessions.read_many(batch):
            session = transcript.session
            panel = self._links.panels.get(session.roster)
            if panel and session.open and session.owner == self._config.name:
                self._sessions.adopt(transcript, panel, _started(session))
        self._on_work()

    async def sweep(self) -> None:
        """Catch up with everything that no nudge told us of."""
        name = self._config.name
        before = self._sessions.epochs()
        leases = await self._store.ledger.leases()
        mine = {lease.session: lease.epoch for lease in leases if lease.owner == name}
        now = self._sessions.epochs()
        self._sessions.drop(s for s, epoch in before.items() if s not in mine and now.get(s) == epoch)
        self.want(s for s, epoch in mine.items() if epoch > max(before.get(s, -1), now.get(s, -1)))
        if orphans := [lease for lease in leases if lease.owner is None]:
            await self._store.ledger.transfer(name, orphans)
            self.want(lease.session for lease in orphans)

    async def review_rosters(self) -> None:
        """Hold a panel for the current roster, and for each older one until its sessions have drained."""
        records = await self._store.rosters.all()
        needed = {record.id: record.roster for record in records if record.current or record.open_sessions}
        in_use = {draft.panel.id for draft in self._sessions.held.values()}
        for roster in self._links.panels.keys() - needed.keys() - in_use:
            _log.info("roster drained", roster=roster)
            self._links.remove(roster)
        for roster in needed.keys() - self._links.panels.keys():
            if panel := await self._convene(needed[roster]):
                self._links.add(panel)

    async def _convene(self, roster: Roster) -> Panel | None:
        content = await self._store.rosters.tokenizer(roster.vocabulary.tokenizer)
        if content is None:
            _log.error("the store lacks this roster's tokenizer", roster=roster.id)
            return None
        tokenizer = await asyncio.to_thread(Tokenizer.from_bytes, content)
        drafter = self._drafter
        if drafter and drafter.vocabulary != roster.vocabulary:
            _log.warning("the drafter has another tokenizer, so it is not used", roster=roster.id)
            drafter = None
        _log.info("roster in use", roster=roster.id, firms=len(roster.members))
        engine = Engine(roster, drafter, draft_tokens=self._config.draft_tokens)
        return Panel(roster, tokenizer, engine, time.monotonic())


def _started(session: Session) -> float:
    """When a session began, on our clock. It only sets priority, and a wrong clock sways it little."""
    age = time.time() - session.created_at
    return time.monotonic() - min(max(age, 0.0), 2.0 + session.count / 4)
