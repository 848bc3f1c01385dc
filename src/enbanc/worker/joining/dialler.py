"""Keeps one link to every coordinator, whether it is listed or named by another.

While some coordinator says who runs, only those that are missing are sought. Otherwise every listed address
is dialled, and soon every coordinator that is remembered. See journal/one-address.md.
"""

import asyncio
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn

from msgspec.structs import replace

from enbanc.config import WorkerConfig
from enbanc.wire.channel import Channel
from enbanc.wire.dialling import Backoff, connect
from enbanc.wire.link import Coordinators
from enbanc.wire.ticks import until_tick
from enbanc.wire.versions import advice_to_firm
from enbanc.worker.joining.routes import Route, Routes

_SEEKING_S = 0.05
_HEAD_START_S = 1.0
"""What the likeliest routes get before the others are tried, and a dial before another is made beside it."""
_UNWANTED_S = 3.0
"""A route's back-off is forgotten once it has not been wanted for so long."""
_DRAW_HASTE = 4
"""A balancer that led to the wrong coordinator works, so it is dialled this much more often."""


@dataclass(slots=True)
class _Call:
    route: Route
    channel: Channel[Any]
    began: float
    task: asyncio.Task[None] | None = None
    told: Coordinators | None = None

    @property
    def is_over(self) -> bool:
        return self.channel.ended.done() or bool(self.told and self.told.spare)

    @property
    def peer(self) -> str | Route:
        """Two calls with the same are to one coordinator."""
        return self.told.speaker if self.told else self.route


class Dialler:
    def __init__(self, config: WorkerConfig, folder: Path) -> None:
        self.process = secrets.randbits(62) + 1
        self._config = config
        self._routes = Routes(config.coordinators)
        if config.discover:
            self._routes.recall(folder, keep=True)
        self._calls: dict[Channel[Any], _Call] = {}
        self._backoffs: dict[Route, Backoff] = {}
        self._wanted_at: dict[Route, float] = {}

    @property
    def linked(self) -> tuple[str, ...]:
        """The coordinators to which a link works."""
        return tuple(call.told.speaker for call in self._sound() if call.told)

    def hear(self, channel: Channel[Any], told: Coordinators) -> None:
        self._calls[channel].told = told if self._config.discover else replace(told, running=None)
        self._replace(self._calls[channel])
        if running := self._running():
            self._routes.learn(running)
        for call in self._sound():
            if call.told:
                self._routes.led(call.route.address, call.told.speaker)

    async def run(self, make: Callable[[], Channel[Any]]) -> NoReturn:
        async with asyncio.TaskGroup() as group:
            while True:
                for route in self._review(time.monotonic()):
                    call = _Call(route, make(), time.monotonic())
                    self._calls[call.channel] = call
                    call.task = group.create_task(self._call(call, self._backoffs[route]))
                sought = time.monotonic() - max(self._wanted_at.values(), default=0) < _UNWANTED_S
                await asyncio.sleep(_SEEKING_S if sought else until_tick())

    def _sound(self) -> list[_Call]:
        """Those being dialled, and the links that are not silent.

        A silent link stays open while its replacement is dialled. Behind a relay, nothing else tells a lost
        path from a busy coordinator, which answers no new call either until it has spoken on the old link.
        """
        limit_s = self._config.link_timeout_s
        return [call for call in self._calls.values() if call.channel.quiet_s < limit_s and not call.is_over]

    def _replace(self, new: _Call) -> None:
        for old in list(self._calls.values()):
            if old.peer == new.peer and old.channel.quiet_s >= self._config.link_timeout_s:
                old.channel.close("it fell silent, and a new connection works")

    def _running(self) -> dict[str, str] | None:
        """None unless some coordinator knows."""
        lists = [c.told.running for c in self._sound() if c.told and c.told.running is not None]
        return {name: where for each in lists for name, where in each.items()} if lists else None

    def _review(self, now: float) -> list[Route]:
        """Ends the calls that are of no more use, and returns the routes to dial now."""
        self._calls = {key: call for key, call in self._calls.items() if call.task and not call.task.done()}
        for call in self._sound():
            if call.channel.bytes_in:
                self._replace(call)
        wanted = self._wanted(now)
        busy = {call.route for call in self._sound() if call.channel.peer and not call.told}
        for call in self._calls.values():
            if call.task and not call.channel.peer and (call.route in busy or call.route not in wanted):
                call.task.cancel()
        for route, delay_s in wanted.items():
            if now - self._wanted_at.get(route, -_UNWANTED_S) >= _UNWANTED_S:
                self._backoffs[route] = Backoff(due_at=now + delay_s)
            self._wanted_at[route] = now
        busy |= {call.route for call in self._sound() if not call.told and now - call.began < _HEAD_START_S}
        busy |= {call.route for call in self._calls.values() if call.is_over}
        return [route for route in wanted if route not in busy and self._backoffs[route].due_at <= now]

    def _wanted(self, now: float) -> dict[Route, float]:
        """Each with the time that it leaves to likelier ones."""
        routes, sound, running = self._routes, self._sound(), self._running()
        wanted, sought, first_s = {}, set(running or ()), 0.0
        if running is None:
            held = {call.route.address for call in sound if call.told}
            wanted = {Route(target): 0.0 for target in routes.listed if target not in held}
            sought, first_s = set(routes.known), _HEAD_START_S
        for name in sought.intersection(routes.known).difference(self.linked):
            for rank, tier in enumerate(routes.to(name)):
                wanted = dict.fromkeys(tier, first_s + rank * _HEAD_START_S) | wanted
        return wanted

    async def _call(self, call: _Call, backoff: Backoff) -> None:
        hanging = sum(each.route == call.route and not each.channel.peer for each in self._calls.values()) - 1
        target, turn = call.route.address, backoff.failures + hanging
        label = self._routes.label(call.route, turn)
        reason = await connect(target, call.channel, proxy=self._config.proxy, label=label, turn=turn)
        spare = call.told is not None and call.told.spare
        backoff.ended(call.began, time.monotonic(), call.channel, haste=_DRAW_HASTE if spare else 1)
        if not spare:
            backoff.complain(target, advice_to_firm(call.channel) or reason)
