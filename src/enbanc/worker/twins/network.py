"""A server's connections to its twins, and its watch over them.

Each server dials the twins of its cells, at the addresses in its own settings, and sends only there. So its
states go nowhere that the firm has not named, whatever a coordinator says and whoever holds a certificate.

Each is watched by the next in order of number, and its beats to that one say when the next is due. One that
misses that is reported as frozen.
"""

import asyncio
import contextlib
import itertools
import math
import secrets
import socket
import time
from collections.abc import Callable
from functools import partial
from typing import NoReturn

import msgspec
import structlog

from enbanc.config import WorkerConfig
from enbanc.forest.errors import ProtocolError
from enbanc.sockets import accept, addresses_of, open_listeners
from enbanc.tuning import Tuning
from enbanc.wire import address
from enbanc.wire.channel import Channel, Guard
from enbanc.wire.dialling import connect
from enbanc.wire.identity.credentials import Credentials, Role
from enbanc.wire.link import Frozen, Linked
from enbanc.wire.twins import (
    MAX_IN_BEAT,
    MAX_MESSAGE,
    MAX_TWINS,
    TICKET_BYTES,
    Beat,
    Doubt,
    Greeting,
    LinkFault,
    Parcel,
)
from enbanc.worker.twins import bulk
from enbanc.worker.twins.exchange import Exchange
from enbanc.worker.twins.port import Port
from enbanc.worker.twins.search import Search

_INBOX: msgspec.msgpack.Decoder[Greeting | Beat] = msgspec.msgpack.Decoder(Greeting | Beat)
_TIMEOUT_S = 4.0
_IDLE_S = 0.25
"""Between the beats of a server that has no session."""
_LAST_LOOK_S = 0.002
"""Timers fire before sockets are read, so a server that was frozen itself would accuse all its twins."""
_FALSE_S = 0.1
"""An alarm counts as false if the twin is heard within this time of it."""
_RETRY_S = 2.0
_SEEKING_S, _LOOK_UP_S = 0.05, 1.0
"""While a twin is missing: between two rounds of dials, and two look-ups of the names."""
_ADMIT_S = 10.0
_LAST_WORD_S = 2.0
_DOUBTS_IN_GREETING, _MAX_GREETING = 64, 2048
_log = structlog.get_logger()


def watcher_of(server: int, linked: frozenset[int]) -> int:
    return min(linked, key=lambda twin: (twin < server, twin))


class Twins:
    def __init__(
        self,
        config: WorkerConfig,
        exchange: Exchange,
        tell: Callable[[msgspec.Struct], None],
        wake: Callable[[], None],
        has_sessions: Callable[[], bool],
    ) -> None:
        """`tell` sends to the coordinators, and `wake` has a pass planned."""
        self.alarms = self.false_alarms = 0
        self.config, self._exchange, self._tuning = config, exchange, Tuning()
        self._tell, self._wake, self._has_sessions = tell, wake, has_sessions
        self._port = Port(config.state_us / 1e6)
        self.number = 0
        self._root, self._admitted = b"", asyncio.Event()
        self._search, self._changed = Search(0), asyncio.Event()
        self._calls: dict[str, asyncio.Task[None]] = {}
        """By address."""
        self._unknown: dict[int, str] = {}
        """Why each entry of `twins` last had no address."""
        self.outgoing: dict[int, _Outgoing] = {}
        self.incoming: dict[int, _Incoming] = {}
        self.inflows: dict[bytes, bulk.Inflow] = {}
        """By ticket."""
        self._timer: asyncio.TimerHandle | None = None
        self._promised_until = self._overrun_at = -math.inf
        self._passing = False
        self.unproven = False
        """Whether work between passes may have packed a parcel, and its probe has yet to end."""
        self.on_doubts: Callable[[frozenset[Doubt]], None] = lambda _: None

    def trust(self, firms_root: bytes, number: int) -> None:
        """The root that signs firms' certificates, and this server's number. Coordinators give both."""
        if not self._admitted.is_set():
            wanted, self._search = self._search.wanted, Search(number)
            self._root, self.number, self._search.wanted = firms_root, number, wanted
            self._admitted.set()

    def keep_to(self, twins: frozenset[int] | None) -> None:
        """Have links to these only, or with None to all that the settings lead to."""
        self._search.wanted = None if twins is None else frozenset(n for n in twins if n < MAX_TWINS)
        for number, line in list(self.outgoing.items()):
            if not self._search.wants(number):
                line.close("it has no cell in common with this server")
        self._changed.set()

    async def run(self, credentials: Credentials) -> None:
        if not self.config.twins:
            return
        await self._admitted.wait()
        if self.number >= MAX_TWINS:
            _log.warning(f"only servers numbered under {MAX_TWINS} have twins, so this one reads every text")
            return
        guard = Guard(Credentials(credentials.folder, Role.FIRM, self._root), (Role.FIRM,))
        listeners = await self._listen()
        try:
            async with asyncio.TaskGroup() as group:
                for listener in listeners:
                    group.create_task(self._accept(listener, group, guard))
                await self._seek(group, guard, {address.join(*x.getsockname()[:2]) for x in listeners})
        finally:
            for listener in listeners:
                listener.close()
            for channel in list(self.incoming.values()):
                channel.close("shutting down")

    async def disown(self) -> None:
        """This process has failed its probes."""
        lines = list(self.outgoing.values())
        for line in lines:
            line.send(Beat(doubts=self._exchange.doubts, last=True))
        if lines:
            await asyncio.wait([line.ended for line in lines], timeout=_LAST_WORD_S)

    def greeting(self, ticket: bytes) -> Greeting:
        doubts = itertools.islice(self._exchange.doubts, _DOUBTS_IN_GREETING)
        wanted = self._search.wanted
        return Greeting(self.number, ticket, frozenset(doubts), wanted and wanted.difference(self.outgoing))

    def meet(self, where: str, number: int) -> bool:
        """That twin has answered there. Returns whether a link to it is wanted."""
        self._search.places[where].number = number
        return self._search.wants(number)

    def tell_doubts(self) -> None:
        if doubts := self._exchange.doubts:
            for line in list(self.outgoing.values()):
                line.send(Beat(doubts=doubts))

    def faults(self) -> dict[int, LinkFault]:
        """By twin. One that is itself down or frozen shows here too, and only coordinators can tell that."""
        cut = self._search.lacks(self._exchange.linked) if self.config.twins else set()
        slow = self._exchange.slow(time.monotonic())
        return {number: "cut" if number in cut else "slow" for number in sorted([*cut, *slow])}

    def deliver(self) -> None:
        """Before a pass is planned."""
        for number, parcel, arrived_at in list(self._port.arrived(time.monotonic())):
            try:
                if number in self.incoming:
                    self._exchange.deliver(number, parcel, arrived_at)
            except ProtocolError as error:
                self.incoming[number].close(f"protocol error: {error}")

    def begin_pass(self, lasts_s: float) -> None:
        self._beat(min(lasts_s, self._tuning.longest_beat_s))
        self._passing, self._overrun_at = True, time.monotonic() + lasts_s + max(lasts_s, self._tuning.read_s)

    def end_pass(self) -> None:
        self._passing = False
        if time.monotonic() >= self._promised_until:
            self._renew()

    def flush(self) -> None:
        """Between passes."""
        if self._exchange.has_news(time.monotonic()):
            self._renew()

    def review(self, number: int) -> None:
        """A twin is linked while both connections are open. They end together, since they share the books."""
        is_open = number in self.outgoing and number in self.incoming
        if is_open == (number in self._exchange.linked):
            return
        _log.info("twin linked" if is_open else "twin lost", server=number)
        if is_open:
            self._exchange.link(number)
            self._renew()
        else:
            self._exchange.unlink(number)
            self._port.forget(number)
            for channel in filter(None, (self.outgoing.get(number), self.incoming.get(number))):
                channel.close("its other connection has ended")
        self._tell(Linked(self._exchange.linked))
        self._wake()

    def hear(self, number: int, beat: Beat, now: float) -> None:
        if number not in self._exchange.linked:  # Ours will soon be open too, and it will ask again.
            return
        self._exchange.hear(number, beat, now)
        if beat.wants:
            self._wake()

    def receive(self, number: int, parcels: list[Parcel]) -> None:
        if number in self._exchange.linked:
            self._port.receive(number, Beat(parcels=parcels), time.monotonic())
            if any(len(parcel.states) > MAX_IN_BEAT for parcel in parcels):  # The rest await a beat.
                self._wake()

    def miss(self, number: int) -> bool:
        if linked := number in self._exchange.linked:
            self.alarms += 1
            self._tell(Frozen(number))
        return linked

    async def _listen(self) -> list[socket.socket]:
        complaint = ""
        while True:
            try:
                return await self._open_port()
            except OSError as error:
                if complaint != (complaint := str(error)):
                    _log.error("twins cannot connect, so texts are read twice", reason=complaint)
            await asyncio.sleep(_RETRY_S)

    async def _open_port(self) -> list[socket.socket]:
        """At the entry that a fixed number picks, or else the first free address of this machine."""
        entries, fixed = self.config.twins, self.config.server
        if fixed is not None and fixed < len(entries):
            return await open_listeners(*address.split(entries[fixed]))
        guesses = await self._look_up()
        for where in sorted(guesses, key=lambda where: guesses[where] != self.number):
            with contextlib.suppress(OSError):
                return await open_listeners(*address.split(where))
        raise OSError(f"none of the {len(guesses)} addresses in `twins` is this machine's and free")

    async def _look_up(self) -> dict[str, int | None]:
        """Every address that the settings lead to. An entry's place in a list is a guess at its number."""
        entries = [address.split(entry) for entry in self.config.twins]
        found = await asyncio.gather(*(addresses_of(*entry) for entry in entries), return_exceptions=True)
        guesses: dict[str, int | None] = {}
        for at, ((_, port), hosts) in enumerate(zip(entries, found, strict=True)):
            if isinstance(hosts, BaseException):
                if self._unknown.get(at) != str(hosts):
                    _log.warning("a name in `twins` leads nowhere", reason=str(hosts))
                self._unknown[at] = str(hosts)
                continue
            is_hint = len(hosts) == 1 and len(entries) > 1 and at < MAX_TWINS
            guesses |= {address.join(host, port): at if is_hint else None for host in hosts}
        return guesses

    async def _seek(self, group: asyncio.TaskGroup, guard: Guard, own: set[str]) -> NoReturn:
        search, looked_at = self._search, -math.inf
        while True:
            self._changed.clear()
            seeking = bool(search.lacks(self.outgoing))
            if (seeking or search.wanted is None) and time.monotonic() >= looked_at + _LOOK_UP_S:
                guesses, looked_at = await self._look_up(), time.monotonic()
                others = {where: guess for where, guess in guesses.items() if where not in own}
                search.learn({k: None if v == self.number else v for k, v in others.items()}, self._calls)
            for where in list(search.due(self.outgoing, self._calls, time.monotonic())):
                self._calls[where] = group.create_task(self._call(where, guard))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_SEEKING_S if search.lacks(self.outgoing) else _LOOK_UP_S):
                    await self._changed.wait()

    async def _accept(self, listener: socket.socket, group: asyncio.TaskGroup, guard: Guard) -> NoReturn:
        while True:
            group.create_task(self._admit(await accept(listener), guard))

    async def _admit(self, connection: socket.socket, guard: Guard) -> None:
        with connection:  # Whoever keeps it detaches it.
            try:
                async with asyncio.timeout(_ADMIT_S):
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    if not await bulk.took_pipe(connection, self.inflows):
                        await asyncio.get_running_loop().connect_accepted_socket(
                            lambda: _Incoming(self, guard, self._tuning),
                            socket.socket(fileno=connection.detach()),
                            ssl=guard.credentials.for_twins,
                        )
            except (OSError, ProtocolError) as error:
                _log.debug("a connection to the twins' port is refused", reason=repr(error))

    async def _call(self, where: str, guard: Guard) -> None:
        began, line, backoff = (
            time.monotonic(),
            _Outgoing(self, guard, where),
            self._search.places[where].backoff,
        )
        reason = await connect(where, line)
        backoff.ended(began, time.monotonic(), line)
        if line.number is None or self._search.wants(line.number):
            backoff.complain(where, reason)
        del self._calls[where]
        self._changed.set()

    def _renew(self) -> None:
        """A pass that takes far longer than expected may never end, so the beats stop."""
        if not (self._passing and time.monotonic() >= self._overrun_at):
            self._beat(self._tuning.beat_s if self._passing or self._has_sessions() else _IDLE_S)
        if self._port.is_busy or self._has_sessions():  # A wait for states may have ended.
            self._wake()

    def _beat(self, next_s: float) -> None:
        if self._timer:
            self._timer.cancel()
        if not self._exchange.linked:
            return
        now, watcher = time.monotonic(), watcher_of(self.number, self._exchange.linked)
        proven = not (self._passing or self.unproven)
        for number, beat in list(self._exchange.beats(now, next_s, watcher, parcels=proven)):
            self._port.send(beat, now)
            self.outgoing[number].send_beat(beat)
        self._promised_until = now + next_s
        self._timer = asyncio.get_running_loop().call_later(next_s, self._renew)


class _Line(Channel[Greeting | Beat]):
    def __init__(self, twins: Twins, guard: Guard) -> None:
        super().__init__(
            _INBOX, guard, timeout_s=_TIMEOUT_S, max_message=_MAX_GREETING, max_queue=MAX_MESSAGE
        )
        self._twins = twins

    def is_of_firm(self) -> bool:
        if not (own := self.identity.name == self._twins.config.firm):
            self.close(f"the certificate there is {self.identity.name}'s")
        return own


class _Outgoing(_Line):
    def __init__(self, twins: Twins, guard: Guard, where: str) -> None:
        super().__init__(twins, guard)
        self.number: int | None = None
        self._where, self._ticket = where, secrets.token_bytes(TICKET_BYTES)
        self._outflow = bulk.Outflow(self, self._ticket, where)

    def send_beat(self, beat: Beat) -> None:
        for parcel in beat.parcels:
            if len(parcel.states) > MAX_IN_BEAT:
                self._outflow.divert(parcel)
        self.send(beat)

    def on_open(self) -> None:
        if self.is_of_firm():
            self.send(self._twins.greeting(self._ticket))

    def on_message(self, message: Greeting | Beat) -> None:
        if not isinstance(message, Greeting) or self.number is not None:
            raise ProtocolError(f"an unexpected {type(message).__name__}")
        twins, self.number = self._twins, message.server
        if not twins.meet(self._where, self.number) or self.number in twins.outgoing:
            self.close("it is not one that this server lacks")
            return
        twins.outgoing[self.number] = self
        twins.tell_doubts()
        twins.review(self.number)

    def on_close(self, reason: str) -> None:
        self._outflow.close()
        if self.number is not None and self._twins.outgoing.get(self.number) is self:
            del self._twins.outgoing[self.number]
            self._twins.review(self.number)


class _Incoming(_Line):
    def __init__(self, twins: Twins, guard: Guard, tuning: Tuning) -> None:
        super().__init__(twins, guard)
        self._grace_s = tuning.beat_grace_s
        self._number: int | None = None
        self._ticket = b""
        self._inflow: bulk.Inflow | None = None
        self._alarm: asyncio.TimerHandle | None = None
        self._missed_at = -math.inf

    def on_open(self) -> None:
        self.is_of_firm()

    def on_message(self, message: Greeting | Beat) -> None:
        twins = self._twins
        match message:
            case Beat(doubts=doubts) if doubts and self._number is not None:
                twins.on_doubts(doubts)
                if message.last:
                    self.close("it has failed its probes")
            case Beat(next_s) if self._number is not None and self._inflow:
                twins.false_alarms += self.heard_at - self._missed_at < _FALSE_S
                self._missed_at = -math.inf
                twins.hear(self._number, message, self.heard_at)
                self._inflow.expect(message.parcels, self.heard_at)
                if next_s is not None:
                    self._expect(next_s + self._grace_s)
                elif self._alarm:
                    self._alarm.cancel()
            case Greeting(number, seeks=seeks) if self._number is None:
                twins.on_doubts(message.doubts)
                if number == twins.number or not (seeks is None or twins.number in seeks):
                    self.send(Greeting(twins.number))
                    self.close("it seeks another", flush=True)
                    return
                if former := twins.incoming.get(number):
                    former.close("it has connected again")
                self._number, self.frames.max_message, twins.incoming[number] = number, MAX_MESSAGE, self
                self._ticket = ticket = message.ticket
                self._inflow = twins.inflows[ticket] = bulk.Inflow(
                    self, ticket, partial(twins.receive, number)
                )
                self.send(Greeting(twins.number))
                twins.review(number)
            case _:
                raise ProtocolError(f"an unexpected {type(message).__name__}")

    def on_close(self, reason: str) -> None:
        if self._alarm:
            self._alarm.cancel()
        if self._number is not None and self._inflow:
            self._inflow.close()
            del self._twins.incoming[self._number]
            self._twins.inflows.pop(self._ticket, None)
            self._twins.review(self._number)

    def _expect(self, within_s: float, *, last: bool = False) -> None:
        if self._alarm:
            self._alarm.cancel()
        self._alarm = asyncio.get_running_loop().call_later(within_s, self._look, last)

    def _look(self, last: bool) -> None:
        """A beat that is on its way behind its own states is not missed."""
        assert self._number is not None
        if self.frames.is_amid_frame and (left_s := self.heard_at + self._grace_s - time.monotonic()) > 0:
            self._expect(left_s)
        elif not last:
            self._expect(_LAST_LOOK_S, last=True)
        elif self._twins.miss(self._number):
            self._missed_at = time.monotonic()
