"""A server's connections to its twins, and its watch over them.

Each server dials every other at the address in its own settings, and sends only there. So its states go
nowhere that the firm has not named, whatever a coordinator says and whoever holds a certificate.

Each is watched by the next in order of number, and its beats to that one say when the next is due. One that
misses that is reported as frozen.
"""

import asyncio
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
from enbanc.sockets import accept, open_listeners
from enbanc.tuning import Tuning
from enbanc.wire import address
from enbanc.wire.channel import Channel, Guard
from enbanc.wire.dialling import dial
from enbanc.wire.identity.credentials import Credentials, Role
from enbanc.wire.link import Frozen, Linked
from enbanc.wire.twins import MAX_IN_BEAT, MAX_MESSAGE, TICKET_BYTES, Beat, Doubt, Greeting, LinkFault, Parcel
from enbanc.worker.twins import bulk
from enbanc.worker.twins.exchange import Exchange
from enbanc.worker.twins.port import Port

_INBOX: msgspec.msgpack.Decoder[Greeting | Beat] = msgspec.msgpack.Decoder(Greeting | Beat)
_TIMEOUT_S = 4.0
_IDLE_S = 0.25
"""Between the beats of a server that has no session."""
_LAST_LOOK_S = 0.002
"""Timers fire before sockets are read, so a server that was frozen itself would accuse all its twins."""
_FALSE_S = 0.1
"""An alarm counts as false if the twin is heard within this time of it."""
_RETRY_S = 2.0
_ADMIT_S = 10.0
_LAST_WORD_S = 2.0
_DOUBTS_IN_GREETING = 64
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
        self._root: asyncio.Queue[bytes] = asyncio.Queue(1)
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

    def trust(self, firms_root: bytes) -> None:
        """The root that signs firms' certificates, which only coordinators have at first."""
        if self._root.empty():
            self._root.put_nowait(firms_root)

    async def run(self, credentials: Credentials) -> None:
        config = self.config
        if not config.twins:
            return
        guard = Guard(Credentials(credentials.folder, Role.FIRM, await self._root.get()), (Role.FIRM,))
        listeners = await self._listen()
        try:
            async with asyncio.TaskGroup() as group:
                for number in set(range(len(config.twins))) - {config.server}:
                    group.create_task(self._dial(number, guard))
                for listener in listeners:
                    group.create_task(self._accept(listener, group, guard))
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
        return Greeting(self.config.server, ticket, frozenset(doubts))

    def tell_doubts(self) -> None:
        if doubts := self._exchange.doubts:
            for line in list(self.outgoing.values()):
                line.send(Beat(doubts=doubts))

    def faults(self) -> dict[int, LinkFault]:
        """By twin. One that is itself down or frozen shows here too, and only coordinators can tell that."""
        cut = set(range(len(self.config.twins))) - {self.config.server} - self._exchange.linked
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
        where, complaint = self.config.twins[self.config.server], ""
        while True:
            try:
                return await open_listeners(*address.split(where))
            except OSError as error:
                if complaint != (complaint := str(error)):
                    _log.error(
                        "twins cannot connect, so texts are read twice", listen=where, reason=complaint
                    )
            await asyncio.sleep(_RETRY_S)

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

    async def _dial(self, number: int, guard: Guard) -> NoReturn:
        await dial(self.config.twins[number], lambda: _Outgoing(self, guard, number))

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
        now, watcher = time.monotonic(), watcher_of(self.config.server, self._exchange.linked)
        proven = not (self._passing or self.unproven)
        for number, beat in list(self._exchange.beats(now, next_s, watcher, parcels=proven)):
            self._port.send(beat, now)
            self.outgoing[number].send_beat(beat)
        self._promised_until = now + next_s
        self._timer = asyncio.get_running_loop().call_later(next_s, self._renew)


class _Line(Channel[Greeting | Beat]):
    def __init__(self, twins: Twins, guard: Guard) -> None:
        super().__init__(_INBOX, guard, timeout_s=_TIMEOUT_S, max_message=1024, max_queue=MAX_MESSAGE)
        self._twins = twins

    def is_of_firm(self) -> bool:
        if not (own := self.identity.name == self._twins.config.firm):
            self.close(f"the certificate there is {self.identity.name}'s")
        return own


class _Outgoing(_Line):
    def __init__(self, twins: Twins, guard: Guard, number: int) -> None:
        super().__init__(twins, guard)
        self._number, self._ticket = number, secrets.token_bytes(TICKET_BYTES)
        self._outflow = bulk.Outflow(self, self._ticket, twins.config.twins[number])

    def send_beat(self, beat: Beat) -> None:
        for parcel in beat.parcels:
            if len(parcel.states) > MAX_IN_BEAT:
                self._outflow.divert(parcel)
        self.send(beat)

    def on_open(self) -> None:
        if self.is_of_firm():
            self.send(self._twins.greeting(self._ticket))

    def on_message(self, message: Greeting | Beat) -> None:
        if message != Greeting(self._number):
            raise ProtocolError(f"server {self._number} is not the one at its address in `twins`")
        self._twins.outgoing[self._number] = self
        self._twins.tell_doubts()
        self._twins.review(self._number)

    def on_close(self, reason: str) -> None:
        self._outflow.close()
        if self._twins.outgoing.get(self._number) is self:
            del self._twins.outgoing[self._number]
            self._twins.review(self._number)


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
        twins, config = self._twins, self._twins.config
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
            case Greeting(number) if self._number is None and config.server != number < len(config.twins):
                twins.on_doubts(message.doubts)
                if former := twins.incoming.get(number):
                    former.close("it has connected again")
                self._number, self.frames.max_message, twins.incoming[number] = number, MAX_MESSAGE, self
                self._ticket = ticket = message.ticket
                self._inflow = twins.inflows[ticket] = bulk.Inflow(
                    self, ticket, partial(twins.receive, number)
                )
                self.send(Greeting(config.server))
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
