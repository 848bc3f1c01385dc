"""A coordinator process: the sockets, timers and store calls around the engines and the sessions."""

import asyncio
import gc
import socket
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import NoReturn

import structlog

from enbanc.config import ConfigError, CoordinatorConfig
from enbanc.coordinator.audience import Audience, Follower
from enbanc.coordinator.intake import Intake
from enbanc.coordinator.links import Downlink, Links
from enbanc.coordinator.sessions import Sessions
from enbanc.models.base import Model
from enbanc.store import Store, Unavailable
from enbanc.wire import address
from enbanc.wire.feed import Cancel, Commits, Nudge, Status, ToCoordinator
from enbanc.wire.frames import frame

_TICK_S = 0.25
_SWEEP_S = 0.5
_log = structlog.get_logger()


class Coordinator:
    def __init__(self, config: CoordinatorConfig, store: Store, drafter: Model | None) -> None:
        self._config = config
        self._store = store
        self._work = asyncio.Event()
        self._unsaved = asyncio.Event()
        self._changed = False
        self._alarm: asyncio.TimerHandle | None = None
        self._sessions = Sessions()
        self._links = Links(config.link_timeout_s, self._work.set, self._change)
        self._audience = Audience(self._change, self._request)
        self._intake = Intake(config, store, drafter, self._links, self._sessions, self._work.set)

    async def run(self, stop: asyncio.Event) -> None:
        config = self._config
        firms = await _listen("listen", config.listen, lambda: Downlink(self._links))
        feed = await _listen("feed", config.feed, lambda: Follower(self._audience))
        host, port = feed.sockets[0].getsockname()[:2]
        host = config.advertise or (socket.getfqdn() if host in ("0.0.0.0", "::") else host)
        advertised = address.join(host, port)
        _log.info("listening", workers=config.listen, gateways=advertised)
        gc.freeze()
        gc.set_threshold(20_000, 20, 100)  # nearly all garbage here is freed by reference counts
        async with asyncio.TaskGroup() as group:
            jobs = [
                self._steps(),
                self._commits(),
                _repeat(0, self._intake.adopt),
                _repeat(_SWEEP_S, self._intake.review_rosters, self._intake.sweep),
                _repeat(_TICK_S, lambda: self._store.registry.heartbeat(config.name, advertised)),
                self._ticks(),
            ]
            tasks = [group.create_task(job) for job in jobs]
            await stop.wait()
            for task in tasks:
                task.cancel()
        firms.close()
        feed.close()

    async def _steps(self) -> NoReturn:
        """Everything that arrived in one poll of the sockets is handled in one step."""
        while True:
            await self._work.wait()
            self._work.clear()
            self._step()
            if self._sessions.unsaved:
                self._unsaved.set()
            if self._changed:
                self._changed = False
                self._audience.tell(self._status())

    def _step(self) -> None:
        wake_at = []
        for panel in self._links.panels.values():
            now = time.monotonic()
            step = panel.engine.step(now)
            for link, payload in step.sends:
                seat = panel.seats[link]
                seat.line.write(frame(seat.lane, payload))
            for decided in step.decided:
                self._sessions.decided(decided)
            for halted in step.halted:
                firm = panel.firms[halted.firm]
                _log.warning("session halted", session=halted.session, firm=firm, reason=halted.reason)
                self._sessions.halted(halted, now)
            if step.wake_at is not None:
                wake_at.append(step.wake_at)
        if self._alarm:
            self._alarm.cancel()
        if wake_at:
            # Timers round to the nearest millisecond, and one that fires early would only spin.
            delay = min(wake_at) - time.monotonic()
            delay = delay + 0.0005 if delay > 0 else 0
            self._alarm = asyncio.get_running_loop().call_later(delay, self._work.set)

    async def _commits(self) -> NoReturn:
        """Group commit: each write carries all that was decided during the one before."""
        while True:
            await self._unsaved.wait()
            self._unsaved.clear()
            if appends := self._sessions.appends():
                receipt = await self._store.ledger.append(appends)
                if commits := self._sessions.saved(receipt):
                    self._audience.tell(Commits(commits))

    async def _ticks(self) -> NoReturn:
        while True:
            await asyncio.sleep(_TICK_S)
            self._sessions.tick(time.monotonic())
            self._change()

    def _change(self) -> None:
        self._changed = True
        self._work.set()

    def _request(self, message: ToCoordinator) -> None:
        match message:
            case Nudge(session):
                self._intake.want([session])
            case Cancel(session):
                self._sessions.drop([session])
                self._work.set()

    def _status(self) -> Status:
        now = time.monotonic()
        panels = self._links.panels
        calls = {roster: panel.roll_call(now) for roster, panel in panels.items()}
        counters = Counter(self._sessions.counters)
        counters.update(self._links.counters())
        return Status(
            coordinator=self._config.name,
            sessions=len(self._sessions.held),
            absent={roster: absent for roster, (absent, _) in calls.items()},
            silent={roster: silent for roster, (_, silent) in calls.items()},
            paused=self._sessions.paused,
            servers=[server.status() for server in self._links.servers.values()],
            counters=dict(counters),
        )


async def _listen(key: str, where: str, protocol: Callable[[], asyncio.Protocol]) -> asyncio.Server:
    try:
        return await asyncio.get_running_loop().create_server(protocol, *address.split(where), backlog=1024)
    except OSError as error:
        raise ConfigError(f"{key}: cannot listen on {where} ({error}); choose another address") from None


async def _repeat(gap_s: float, *jobs: Callable[[], Awaitable[None]]) -> NoReturn:
    """Run `jobs` over and over, through any outage of the store."""
    complaint = ""
    while True:
        for job in jobs:
            try:
                await job()
            except Unavailable as error:
                if str(error) != complaint:
                    _log.warning("the store is unavailable", reason=str(error))
                complaint = str(error)
        await asyncio.sleep(gap_s)
