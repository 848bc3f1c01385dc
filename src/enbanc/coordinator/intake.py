"""Loads what a coordinator is to work on from the store: rosters, and the sessions that it owns."""

import asyncio
import itertools
import time
from collections.abc import Callable, Container, Iterable

import structlog

from enbanc.chores import describe
from enbanc.config import CoordinatorConfig
from enbanc.coordinator.audit.records import UNDECODABLE, Altered, require_resumable
from enbanc.coordinator.engine import Engine
from enbanc.coordinator.firms.links import Links
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.policy.drafting import Drafter
from enbanc.coordinator.sessions import OwnedSessions
from enbanc.domain.roster import Roster
from enbanc.domain.session import Session, Transcript
from enbanc.domain.tokenizer import Tokenizer
from enbanc.drafter.remote import Remote
from enbanc.store import Store
from enbanc.store.integrity.inventory import apart

_BATCH = 128
_TOKENS_AT_ONCE = 100_000
"""Starting on so many takes about 10 ms, in which no other session moves."""
_DAMAGED = "the stored record of this session is damaged"
_log = structlog.get_logger()


class Intake:
    def __init__(
        self,
        name: str,
        config: CoordinatorConfig,
        store: Store,
        links: Links,
        sessions: OwnedSessions,
        on_work: Callable[[], None],
        new_engine: Callable[..., Engine] = Engine,
    ) -> None:
        self.drained: set[str] = set()
        """The rosters on which no session waits or can start. An audit may still hold a panel for one."""
        self._name = name
        self._config = config
        self._store = store
        self._drafters: list[Drafter] = []
        self._second_drafter: Remote | None = None
        """The newest for each tokenizer, newest first."""
        self._links = links
        self._sessions = sessions
        self._on_work, self._new_engine = on_work, new_engine
        self._wanted: dict[str, None] = {}
        self._damaged: set[str] = set()
        """The sessions whose records cannot be used, and that have yet to be failed in the store."""
        self._unusable: set[str] = set()
        self._asked = asyncio.Event()

    def want(self, sessions: Iterable[str]) -> None:
        """Look at these sessions soon, and start on those that are ours."""
        self._wanted.update(dict.fromkeys(sessions))
        if self._wanted:
            self._asked.set()

    async def adopt(self) -> None:
        """Wait for wanted sessions and start on some. Those that an outage loses return in the next round."""
        if not (self._wanted or self._damaged):
            self._asked.clear()
            await self._asked.wait()
        while self._damaged:
            await self._store.ledger.fail(self._damaged.pop(), self._name, _DAMAGED)
        batch = list(self._wanted)[:_BATCH]
        for name in batch:
            del self._wanted[name]
        await self._load(batch)

    async def _load(self, names: list[str]) -> None:
        try:
            # One whose rows are lost is left open, since a repair can bring them back.
            parts, _ = await apart(self._store.sessions.read_many, names)
        except UNDECODABLE as error:
            if len(names) == 1:
                self._condemn(names[0], error)
            else:
                await self._load(names[::2])
                await self._load(names[1::2])
        else:
            taken = 0
            for transcript in itertools.chain(*parts):
                if taken >= _TOKENS_AT_ONCE:
                    taken = 0
                    await asyncio.sleep(0)
                self.take([transcript])
                taken += len(transcript.session.prompt)

    def _condemn(self, session: str, error: Exception) -> None:
        reason = str(error) if isinstance(error, Altered) else describe(error)
        _log.error("a session's record is damaged, so it fails", session=session, reason=reason)
        self._sessions.drop([session])
        self._damaged.add(session)
        self._asked.set()

    def take(self, transcripts: Iterable[Transcript]) -> None:
        """Start on those that are ours. If one is out of date, the store will refuse its first append."""
        for transcript in transcripts:
            session = transcript.session
            panel = self._links.panels.get(session.roster)
            if panel and session.open and session.owner == self._name:
                try:
                    require_resumable(transcript, panel.roster)
                    self._sessions.adopt(transcript, panel, _started(session))
                except Exception as error:
                    self._condemn(session.id, error)
        self._on_work()

    async def review_rosters(self, audited: Container[str]) -> None:
        """Hold a panel for the current roster, and for each older one until its sessions have drained.

        `audited` must be a live view, since an audit may take a panel while the store is being read.
        """
        records = await self._store.polled.rosters.all(most_sessions=1)
        self._links.current = next((record.id for record in records if record.current), "")
        self.drained = {record.id for record in records if not (record.current or record.open_sessions)}
        # A roster is named by its content, so one that was altered in the store is never put to use.
        needed = {
            record.id: record.roster
            for record in records
            if (record.current or record.open_sessions or record.id in audited)
            and record.roster.id == record.id
        }
        self._links.require(needed.values())
        for roster in self._links.panels.keys() - needed.keys() - self._sessions.rosters():
            _log.info("roster drained", roster=roster)
            self._links.remove(roster)
        for roster in needed.keys() - self._links.panels.keys():
            if panel := await self._convene(needed[roster]):
                self._links.add(panel)

    def use_drafter(self, new: Drafter) -> None:
        """Draft with it from now on, for every roster that has its tokenizer."""
        others = [old for old in self._drafters if not old.vocabulary.shares_tokens(new.vocabulary)]
        self._drafters = [new, *others]
        for panel in self._links.panels.values():
            if self._drafter_for(panel.id, panel.tokenizer) is new:
                panel.engine.use_drafter(new)

    def use_second_drafter(self, new: Drafter) -> None:
        assert isinstance(new, Remote), "it always has a process of its own"
        self._second_drafter = new
        for panel in self._links.panels.values():
            self._offer_second_drafter(panel)

    def _offer_second_drafter(self, panel: Panel) -> None:
        if (drafter := self._second_drafter) and panel.tokenizer.suits(drafter.vocabulary):
            _log.info("second drafter in use", roster=panel.id, drafter=drafter.fingerprint)
            panel.engine.use_second_drafter(drafter)
        elif drafter:
            _log.warning("the second drafter has another tokenizer, so it is not used", roster=panel.id)

    def _drafter_for(self, roster: str, tokenizer: Tokenizer) -> Drafter | None:
        for drafter in self._drafters:
            if tokenizer.suits(drafter.vocabulary):
                _log.info("drafter in use", roster=roster, drafter=drafter.fingerprint)
                return drafter
            _log.warning("the drafter has another tokenizer, so it is not used", roster=roster)
        return None

    async def _convene(self, roster: Roster) -> Panel | None:
        content = await self._store.rosters.tokenizer(roster.vocabulary.tokenizer)
        try:
            if content is None:
                raise ValueError("the store lacks it")
            tokenizer = await asyncio.to_thread(Tokenizer.from_bytes, content)
        except ValueError as error:
            if roster.id not in self._unusable:
                _log.error("this roster's tokenizer cannot be loaded", roster=roster.id, reason=str(error))
            self._unusable.add(roster.id)
            return None
        drafter = self._drafter_for(roster.id, tokenizer)
        _log.info("roster in use", roster=roster.id, firms=len(roster.members))
        draft_tokens, policy = self._config.draft_tokens, self._config.policy
        engine = self._new_engine(
            roster, drafter, draft_tokens=draft_tokens, policy=policy, pieces=tokenizer.pieces
        )
        panel = Panel(roster, tokenizer, engine, time.monotonic())
        self._offer_second_drafter(panel)
        return panel


def _started(session: Session) -> float:
    """When a session began, on our clock. It only sets priority, and a wrong clock sways it little.

    Speed could never make up for a wait in the queue, so that does not count.
    """
    if session.epoch and not session.count:
        return time.monotonic()
    age = time.time() - session.created_at
    return time.monotonic() - min(max(age, 0.0), 2.0 + session.count / 4)
