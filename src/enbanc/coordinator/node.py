"""A coordinator process: the sockets, timers and store calls around the engines and the sessions."""

import asyncio
import contextlib
import gc
import socket
import time
from collections import ChainMap, Counter
from collections.abc import Callable, Coroutine, Iterator
from typing import Any, NoReturn

import structlog

from enbanc.chores import describe
from enbanc.config import ConfigError, CoordinatorConfig
from enbanc.coordinator.audience import Audience, Follower
from enbanc.coordinator.audit.audits import Audits
from enbanc.coordinator.audit.evaluations import Evaluations
from enbanc.coordinator.costs import CostMeter, Own
from enbanc.coordinator.drafter_host.folder import DrafterFolder
from enbanc.coordinator.engine import Engine
from enbanc.coordinator.firms import fleet, vetting
from enbanc.coordinator.firms.door import Door
from enbanc.coordinator.firms.links import Downlink, Links
from enbanc.coordinator.firms.panel import servers_well_at
from enbanc.coordinator.firms.trust import Trust
from enbanc.coordinator.intake import Intake
from enbanc.coordinator.ownership import Membership
from enbanc.coordinator.prefix_cache.caching import Caching
from enbanc.coordinator.repeating import repeat
from enbanc.coordinator.reporting import Reporter
from enbanc.coordinator.sessions import OwnedSessions
from enbanc.coordinator.timing import keeper
from enbanc.memory import return_freed_memory
from enbanc.sockets import open_listeners
from enbanc.store import Append, Damaged, Receipt, Store, StoreError
from enbanc.store.integrity import checking
from enbanc.wire import address
from enbanc.wire.channel import Channel
from enbanc.wire.evaluation import Passage, PassageLoss
from enbanc.wire.feed import (
    Audit,
    AuditResult,
    Cancel,
    Commits,
    Gone,
    Nudge,
    Spenders,
    Status,
    Survey,
    ToCoordinator,
)
from enbanc.wire.identity.credentials import Credentials
from enbanc.wire.ticks import rest

_TICK_S = 0.25
_REVIEW_S = 0.5
_DRAIN_S = 5.0
_SET_ASIDE_S = 10.0
_log = structlog.get_logger()


class Coordinator:
    def __init__(
        self,
        name: str,
        config: CoordinatorConfig,
        credentials: Credentials,
        store: Store,
        drafters: DrafterFolder | None,
        second_drafters: DrafterFolder | None = None,
        new_engine: Callable[..., Engine] = Engine,
    ) -> None:
        self._name = name
        self._config = config
        self._credentials = credentials
        self._store = store
        self._drafters, self._second_drafters = drafters, second_drafters
        self._work = asyncio.Event()
        self._unsaved = asyncio.Event()
        self._changed, self._reporter, self._meter = False, Reporter(), CostMeter()
        self._alarm: asyncio.TimerHandle | None = None
        self._group = asyncio.TaskGroup()
        self._tasks: set[asyncio.Task[None]] = set()
        self._sessions = sessions = OwnedSessions()
        self._trust = Trust(store, credentials)
        self._links = links = Links(self._trust, config.link_timeout_s, self._work.set, self._change)
        self._audience = Audience(credentials, self._greet, self._request)
        self._vetting = vetting.Vetting(store, links)
        links.on_distrust = sessions.distrust
        self._audits = Audits(store, links, self._work.set)
        self._evaluations = Evaluations(links)
        self._intake = Intake(name, config, store, links, sessions, self._work.set, new_engine)
        self._caching = Caching(store, links, sessions.sharing)
        self._timekeeper = keeper.Timekeeper(
            store, links, self._audience, sessions, drafters, second_drafters
        )
        self._membership = Membership(name, config.store, links, sessions, self._intake)

    async def run(self, stop: asyncio.Event) -> None:
        config, credentials = self._config, self._credentials
        with contextlib.suppress(StoreError):  # without the store, nobody is seated anyway
            await self._trust.review_revocations()
        with _explained("listen", config.listen):
            firms = await open_listeners(*address.split(config.listen))
        with _explained("feed", config.feed):
            feed = await asyncio.get_running_loop().create_server(
                lambda: Follower(self._audience),
                *address.split(config.feed),
                ssl=credentials.for_gateways,
                ssl_handshake_timeout=10,
            )
        for_gateways = _published(feed.sockets[0].getsockname(), config.advertise)
        for_firms = config.address or _published(firms[0].getsockname(), config.advertise)
        _log.info("listening", workers=for_firms, gateways=for_gateways)
        gc.freeze()
        gc.set_threshold(20_000, 20, 100)  # nearly all garbage here is freed by reference counts
        async with self._group:
            for job in (self._steps(), self._commits(), self._ticks(), return_freed_memory()):
                self._start(job)
            door = self._start(Door(lambda: Downlink(self._links), credentials.for_firms).run(firms))
            if self._drafters:
                self._start(self._drafters.watch(self._intake.use_drafter, self._work.set))
            if self._second_drafters:
                self._start(self._second_drafters.watch(self._intake.use_second_drafter, self._work.set))
            self._start(repeat(0, self._intake.adopt))
            self._start(repeat(0, self._timekeeper.run))
            self._start(repeat(keeper.SAVE_S, self._timekeeper.save))
            self._start(repeat(vetting.PERIOD_S, self._vetting.review, self._vetting.hurry))
            self._start(repeat(vetting.PERIOD_S, self._vetting.announce))
            self._start(repeat(fleet.PERIOD_S, self._links.fleet.review, self._links.fleet.hurry))
            self._start(repeat(0, self._vetting.hold_hearing))
            self._start(repeat(vetting.PERIOD_S, self._vetting.save_caps, self._vetting.caps_changed))
            self._start(repeat(_REVIEW_S, self._review))
            self._start(repeat(_REVIEW_S, self._caching.review_deletions))
            self._start(repeat(_REVIEW_S, self._caching.review_precedents, self._caching.hurry))
            self._start(self._membership.run(for_gateways, for_firms))
            await stop.wait()
            await self._drain()
            door.cancel()
            feed.close()
            channels: list[Channel[Any]] = [*self._audience.followers, *self._links.servers.values()]
            for channel in channels:
                channel.close("shutting down", flush=True)
            for task in self._tasks:
                task.cancel()
        with contextlib.suppress(StoreError, TimeoutError):
            async with asyncio.timeout(1.0):
                await self._store.registry.remove(self._name)
                await self._timekeeper.save(every_s=0)

    def _start(self, job: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._group.create_task(job)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _drain(self) -> None:
        """Keep writing until the other coordinators have taken our sessions, if any of them can."""
        _log.info("draining", sessions=len(self._sessions.held))
        self._membership.drain()
        self._change()
        deadline = time.monotonic() + _DRAIN_S
        while self._membership.awaiting_heirs and time.monotonic() < deadline:  # noqa: ASYNC110
            await asyncio.sleep(0.05)

    async def _review(self) -> None:
        await self._trust.review_revocations()
        await self._vetting.informed.wait()
        await self._intake.review_rosters(ChainMap(self._audits.rosters, self._evaluations.rosters))
        self._caching.notice_rosters()

    async def _steps(self) -> NoReturn:
        """Everything that arrived in one poll of the sockets is handled in one step."""
        polled_at = 0.0
        while True:
            await self._work.wait()
            self._work.clear()
            poll_at = self._step(polled_at)
            if self._sessions.unsaved:
                self._unsaved.set()
            if self._changed:
                self._changed = False
                if news := self._reporter.look(self._links.servers.values(), time.monotonic()):
                    self._audience.tell(news, self._status())
                else:
                    self._audience.tell(self._status())
            polled_at = await rest(poll_at)

    def _step(self, polled_at: float) -> float:
        """Returns until when the sockets may be left alone."""
        wake_at, polls_s, audited = [], [0.0], self._audits.replays
        for panel in self._links.panels.values():
            now = time.monotonic()
            step = panel.engine.step(now)
            for link, payload in step.sends:
                panel.send(link, payload, now)
            for decided in step.decided:
                (self._audits if decided.session in audited else self._sessions).decided(decided)
            for halted in step.halted:
                firm = panel.firms[halted.firm]
                _log.warning("session halted", session=halted.session, firm=firm, reason=halted.reason)
                if halted.session in audited:
                    self._audits.halted(halted)
                else:
                    self._sessions.halted(halted)
            polls_s.append(step.poll_s)
            if step.wake_at is not None:
                wake_at.append(step.wake_at)
        if self._alarm:
            self._alarm.cancel()
        if wake_at:
            # Timers round to the nearest millisecond, and one that fires early would only spin.
            delay = min(wake_at) - time.monotonic()
            delay = delay + 0.0005 if delay > 0 else 0
            self._alarm = asyncio.get_running_loop().call_later(delay, self._work.set)
        return min([polled_at + max(polls_s), *wake_at])

    async def _commits(self) -> NoReturn:
        """Group commit: each write carries all that was decided during the one before."""
        while True:
            await self._unsaved.wait()
            self._unsaved.clear()
            if appends := self._sessions.appends():
                await self._vetting.catch_up()
            if appends := self._sessions.trusted(appends):
                heeded = list(map(str, self._links.disputed))
                self._timekeeper.writing = time.monotonic(), appends
                receipt = await self._store.ledger.append(appends, heeded)
                self._timekeeper.writing = None
                if commits := self._sessions.saved(receipt):
                    self._audience.tell(Commits(commits))
                for append, error in receipt.damaged:
                    self._start(self._set_aside(append, error))

    async def _set_aside(self, append: Append, error: Damaged) -> None:
        """The session rests, and is then read from the store anew, in case that has been repaired."""
        _log.error("the store cannot take a session's tokens", session=append.session, reason=str(error))
        with contextlib.suppress(StoreError):
            await checking.revise(self._store.database, [], [f"session {append.session} cannot be written"])
        await asyncio.sleep(_SET_ASIDE_S)
        self._sessions.saved(Receipt([], [append]))

    async def _ticks(self) -> NoReturn:
        while True:
            await asyncio.sleep(_TICK_S)
            self._change()

    def _greet(self, gateway: Follower) -> None:
        gateway.send(self._reporter.everything())
        self._change()

    def _change(self) -> None:
        self._changed = True
        self._work.set()

    def _request(self, gateway: Follower, message: ToCoordinator) -> None:
        match message:
            case Nudge(session):
                self._intake.want([session])
            case Cancel(session, deleted):
                self._caching.erase([session] if deleted else [])
                self._sessions.drop([session])
                self._work.set()
            case Gone(name):
                self._membership.gone(name)
            case Spenders():
                for panel in self._links.panels.values():
                    panel.engine.fairness.overhear(message, time.monotonic())
            case Survey():
                gateway.send(self._reporter.figures())
            case Audit(session):
                self._start(self._audit(gateway, session))
            case Passage():
                self._start(self._evaluate(gateway, message))

    async def _evaluate(self, gateway: Follower, passage: Passage) -> None:
        try:
            loss = await self._evaluations.run(passage)
        except Exception as error:
            _log.error("an evaluation failed", error=describe(error))
            loss = PassageLoss(passage.number, refusal="firm_unavailable")
        gateway.send(loss)

    async def _audit(self, gateway: Follower, session: str) -> None:
        try:
            finding = await self._audits.run(session)
        except Exception as error:
            _log.error("an audit failed", session=session, error=describe(error))
            finding = AuditResult(
                session, "unavailable", f"the audit failed; the log of {self._name} says why"
            )
        _log.info("audited", session=session, verdict=finding.verdict, checked=finding.checked)
        gateway.send(finding)

    def _status(self) -> Status:
        now = time.monotonic()
        panels = self._links.panels
        well_at = servers_well_at(panels.values())
        calls = {roster: panel.roll_call(now, well_at) for roster, panel in panels.items()}
        calls = {roster: call for roster, call in calls.items() if roster not in self._intake.drained}
        silent = {roster: firms for roster, (_, firms) in calls.items()}
        counters = Counter(self._sessions.counters)
        counters.update(self._links.counters())
        counters.update(self._timekeeper.counters)
        spending = sum((panel.engine.fairness.spending(now) for panel in panels.values()), Counter[int]())
        serving = (server for link in self._links.servers.values() for server in link.for_costs())
        own = Own(len(self._sessions.held), time.thread_time(), self._membership.lag_s)
        return Status(
            coordinator=self._name,
            sessions=len(self._sessions.held),
            absent={roster: absent for roster, (absent, _) in calls.items()},
            silent=silent,
            paused=self._sessions.paused,
            reading=(reading := self._sessions.reading()),
            queue={name: each for name, each in self._sessions.queue().items() if name not in reading},
            standing=sum((panel.standing() for panel in panels.values()), Counter[str]()),
            spending=spending,
            cell=self._links.directory.cell,
            place=self._links.directory.place,
            firms=self._reporter.totals(),
            counters=dict(counters),
            costs=self._meter.note(now, serving, counters, own),
            rosters=self._sessions.witnesses(silent),
            spent=self._timekeeper.spent,
            draining=self._membership.draining,
            fit=self._membership.fit,
            lag_s=self._membership.lag_s,
            moved=dict(self._membership.moved),
            gateways=self._audience.heard,
            stranded=self._audience.stranded,
            other_versions=self._links.other_versions.recent | self._audience.other_versions.recent,
            expires_at=self._credentials.identity.expires_at,
        )


def _published(bound: tuple[str, int], advertise: str | None) -> str:
    host, port = bound[:2]
    return address.join(advertise or (socket.getfqdn() if host in ("0.0.0.0", "::") else host), port)


@contextlib.contextmanager
def _explained(key: str, where: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise ConfigError(f"{key}: cannot listen on {where} ({error}); choose another address") from None
