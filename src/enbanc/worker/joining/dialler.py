"""Keeps one link to each coordinator of this server's cells, whether it is listed or named by another.

While some coordinator says which those are, only the missing ones are sought. Otherwise the listed addresses
are dialled, and soon the coordinators that are remembered: all of a few, but of many only some at a time.
See journal/one-address.md and journal/cells.md.
"""

import asyncio
import secrets
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn, TypeVar

from enbanc.config import WorkerConfig
from enbanc.wire.cells import Cell
from enbanc.wire.channel import Channel
from enbanc.wire.dialling import Backoff, connect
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
_MOST_DIALS = 8
"""At once. If a server that is short of time began thirty handshakes together, each would end too late."""
_FEW, _AT_A_TIME = 6, 2
"""Of more than the first number of strangers, so many are tried together. If every server dialled every
coordinator of a large cluster, no link would hold."""
_TURN_S, _PATIENT_TURN_S = 1.0, 5.0
"""Between two strangers. The second is for a server whose coordinators only lack the store."""
_Stranger = TypeVar("_Stranger", str, Route)


@dataclass(slots=True)
class _Call:
    route: Route
    channel: Channel[Any]
    began: float
    task: asyncio.Task[None] | None = None
    told: Cell | None = None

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
        self._own: frozenset[str] = frozenset()
        """The coordinators of its cells, as last told."""
        self._informed_at = 0.0
        """When some link last had a fresh table, or else when dialling began."""
        self.twins: frozenset[int] | None = None
        """The firm's servers that it shares sessions with, or None if that may be any."""

    @property
    def linked(self) -> tuple[str, ...]:
        """The coordinators to which a link works."""
        return tuple(call.told.speaker for call in self._sound() if call.told)

    def hear(self, channel: Channel[Any], told: Cell) -> None:
        self._calls[channel].told = told
        self._replace(self._calls[channel])
        if newest := self._newest():
            self._routes.learn({name: where for each in newest for name, where in each.running.items()})
        twins = [call.told.twins for call in self._sound() if call.told and call.told.own]
        if twins:
            self.twins = None if None in twins else frozenset().union(*filter(None, twins))
        for call in self._sound():
            if call.told:
                self._routes.led(call.route.address, call.told.speaker)

    async def run(self, make: Callable[[], Channel[Any]]) -> NoReturn:
        self._informed_at = time.monotonic()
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

    def _newest(self) -> list[Cell]:
        """The words of those that have the latest table, and can keep it up to date."""
        fresh = [call.told for call in self._sound() if call.told and not call.told.stale]
        return [told for told in fresh if told.version == max(each.version for each in fresh)]

    def _leave(self) -> None:
        """Ends the links that their coordinators have released, once one of its own can take their place."""
        told = [(call, call.told) for call in self._sound() if call.told]
        if any(each.speaker in self._own and not each.stale for _, each in told):
            for call, each in told:
                if each.released and each.speaker not in self._own:
                    call.channel.close("it serves another cell")

    def _review(self, now: float) -> list[Route]:
        """Ends the calls that are of no more use, and returns the routes to dial now."""
        self._calls = {key: call for key, call in self._calls.items() if call.task and not call.task.done()}
        for call in self._sound():
            if call.channel.bytes_in:
                self._replace(call)
        if newest := self._newest():
            self._own, self._informed_at = frozenset().union(*(told.own for told in newest)), now
            self._leave()
        wanted = self._wanted(now, informed=bool(newest))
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
        due = [route for route in wanted if route not in busy and self._backoffs[route].due_at <= now]
        due.sort(key=lambda route: (self._backoffs[route].failures, self._backoffs[route].due_at))
        return due[: max(_MOST_DIALS - sum(not call.channel.peer for call in self._sound()), 0)]

    def _wanted(self, now: float, *, informed: bool) -> dict[Route, float]:
        """Each with the time that it leaves to likelier ones."""
        routes, linked, discovers = self._routes, self.linked, self._config.discover
        held = {call.route.address for call in self._sound() if call.told}
        free = [target for target in routes.listed if target not in held]
        wanted, sought, first_s = {}, self._own.difference(linked), 0.0
        if not informed:
            wanted = dict.fromkeys(map(Route, self._some(free, now, patient=bool(linked))), 0.0)
            strangers = routes.known.keys() - self._own - set(linked) if discovers else ()
            sought = sought.union(self._some(strangers, now, patient=bool(linked)))
            first_s = max(self._informed_at + _HEAD_START_S - now, 0.0)
        for name in sought.intersection(routes.known):
            tiers = routes.to(name) if discovers else [routes.listed_to(name, free)]
            for rank, tier in enumerate(tiers):
                wanted = dict.fromkeys(self._some(tier, now), first_s + rank * _HEAD_START_S) | wanted
        return wanted

    def _some(self, strangers: Iterable[_Stranger], now: float, *, patient: bool = False) -> list[_Stranger]:
        """Those whose turn it is. Each server begins at another."""
        if len(strangers := sorted(strangers)) <= _FEW:
            return strangers
        if patient and (
            now - self._informed_at < _PATIENT_TURN_S or len(self.linked) > len(self._own) + _FEW
        ):
            return []
        turn = self.process + int(now / (_PATIENT_TURN_S if patient else _TURN_S))
        return [strangers[(turn + at) % len(strangers)] for at in range(_AT_A_TIME)]

    async def _call(self, call: _Call, backoff: Backoff) -> None:
        hanging = sum(each.route == call.route and not each.channel.peer for each in self._calls.values()) - 1
        target, turn = call.route.address, backoff.failures + hanging
        label = self._routes.label(call.route, turn)
        reason = await connect(target, call.channel, proxy=self._config.proxy, label=label, turn=turn)
        spare = call.told is not None and call.told.spare
        backoff.ended(call.began, time.monotonic(), call.channel, haste=_DRAW_HASTE if spare else 1)
        if spare and call.told and self._is_stranger(call.told.speaker, call.route):
            backoff.due_at += _PATIENT_TURN_S
        if not (spare or (call.told and call.told.released)):
            backoff.complain(target, advice_to_firm(call.channel) or reason)

    def _is_stranger(self, speaker: str, route: Route) -> bool:
        """Whether the call was for any coordinator, and one of another cell has answered."""
        return bool(self._own) and self._own.isdisjoint((speaker, route.seeking))
