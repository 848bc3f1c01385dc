"""Carries large parcels' states beside the beats, on pipes: TLS connections that each have a thread.

A beat announces each parcel, in order, and the parcels take the pipes in turn. So a pipe carries nothing but
states, straight from the sender's array into the receiver's. See journal/state-transport.md.
"""

import asyncio
import contextlib
import itertools
import socket
import ssl
from collections import deque
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, NoReturn, TypeVar

import numpy as np
from cryptography import x509

from enbanc.sockets import open_socket
from enbanc.wire import address
from enbanc.wire.certificates import Identity
from enbanc.wire.channel import Channel
from enbanc.wire.errors import ProtocolError
from enbanc.wire.twins import MAX_ANNOUNCED, PIPE_MARK, PIPES, TICKET_BYTES, Parcel

OPEN_S = 5.0
STALLED_S = 5.0
_Result = TypeVar("_Result")


@dataclass(slots=True)
class _Load:
    """The part of a parcel's states that has yet to pass. Its pipe's thread cuts it down."""

    rest: memoryview
    done: bool = False


class _Pipes:
    """They belong to one connection of beats, and they and it end together."""

    def __init__(self, line: Channel[Any]) -> None:
        self._line = line
        self._queues: list[asyncio.Queue[_Load]] = [asyncio.Queue() for _ in range(PIPES)]
        self._turns = itertools.cycle(self._queues)
        self._tasks: dict[int, asyncio.Task[None]] = {}

    def close(self) -> None:
        for task in self._tasks.values():
            task.cancel()

    def _start(self, index: int, pipe: Coroutine[None, None, None]) -> None:
        def ended(task: asyncio.Task[None]) -> None:
            if not task.cancelled():
                self._line.close(f"a pipe for states has ended: {task.exception()!r}")

        self._tasks[index] = asyncio.create_task(pipe)
        self._tasks[index].add_done_callback(ended)

    def _check(self, tls: ssl.SSLSocket) -> None:
        """The line checks its peer's role, firm and revocation at every beat, so the same grant will do."""
        peer = Identity.of(x509.load_der_x509_certificate(tls.getpeercert(binary_form=True) or b""))
        own = self._line.identity
        if (peer.role, peer.name, peer.grant) != (own.role, own.name, own.grant):
            raise ProtocolError(f"the certificate there is {peer.name}'s, and not this twin's")

    async def _carry(
        self, index: int, tls: ssl.SSLSocket, move: Callable[[ssl.SSLSocket, _Load], None]
    ) -> NoReturn:
        loop, thread = asyncio.get_running_loop(), ThreadPoolExecutor(1, "pipe")
        try:
            tls.setblocking(True)
            while True:
                load = await self._queues[index].get()
                await loop.run_in_executor(thread, move, tls, load)
                load.done = True
                del load  # An idle pipe must not keep an erased session's states.
                self._moved()
        finally:
            with contextlib.suppress(OSError):  # `tls.shutdown` would let the thread go on without TLS.
                socket.socket.shutdown(tls, socket.SHUT_RDWR)
            thread.submit(tls.close)
            thread.shutdown(wait=False)

    def _moved(self) -> None:
        pass


class Outflow(_Pipes):
    """It dials with its first large parcel, so a model with little state has no pipes."""

    def __init__(self, line: Channel[Any], target: str, context: ssl.SSLContext, ticket: bytes) -> None:
        super().__init__(line)
        self._target, self._context, self._ticket = target, context, ticket

    def divert(self, parcel: Parcel) -> None:
        """Take its states, and leave it to announce them."""
        rest, parcel.piped, parcel.states = memoryview(parcel.states), len(parcel.states), b""
        next(self._turns).put_nowait(_Load(rest))
        for index in range(len(self._tasks), PIPES):
            self._start(index, self._run(index))

    async def _run(self, index: int) -> None:
        with contextlib.ExitStack() as unless_open:
            async with asyncio.timeout(OPEN_S):
                plain = unless_open.enter_context(await open_socket(*address.split(self._target), None))
                plain.send(PIPE_MARK)
                tls = self._context.wrap_socket(plain, do_handshake_on_connect=False)
                await _when_ready(unless_open.enter_context(tls), tls.do_handshake)
                self._check(tls)
                await _when_ready(tls, lambda: tls.send(self._ticket + bytes([index])))
                if await _when_ready(tls, lambda: tls.recv(1)) != PIPE_MARK:
                    raise ProtocolError("the server there does not know this link")
            unless_open.pop_all()
        await self._carry(index, tls, _write)


class Inflow(_Pipes):
    def __init__(self, line: Channel[Any], arrive: Callable[[list[Parcel]], None]) -> None:
        """`arrive` gets whole parcels, in the order of their beats."""
        super().__init__(line)
        self._arrive = arrive
        self._waiting: deque[tuple[Parcel, _Load | None]] = deque()
        self._announced = 0
        self._progress, self._progress_at = (0, 0), 0.0

    def expect(self, parcels: list[Parcel], now: float) -> None:
        """With every beat. A small parcel waits for the large ones before it."""
        for parcel in parcels:
            self._announced += parcel.piped or len(parcel.states)
            if self._announced > MAX_ANNOUNCED:
                raise ProtocolError("a twin sends more states than its window holds")
            load = None
            if parcel.piped:
                parcel.states = np.empty(parcel.piped, np.uint8).data
                next(self._turns).put_nowait(load := _Load(parcel.states))
            self._waiting.append((parcel, load))
        self._moved()
        if self._waiting and (first := self._waiting[0][1]):
            if self._progress != (progress := (id(first), len(first.rest))):
                self._progress, self._progress_at = progress, now
            elif now - self._progress_at > STALLED_S:
                raise ProtocolError(f"no byte of a twin's states has come for {STALLED_S:g} s")

    def adopt(self, index: int, tls: ssl.SSLSocket) -> None:
        self._check(tls)
        if index >= PIPES or index in self._tasks:
            raise ProtocolError(f"pipe {index} is not wanted")
        tls.send(PIPE_MARK)
        self._start(index, self._carry(index, tls, _read))

    def _moved(self) -> None:
        whole = []
        while self._waiting and ((load := self._waiting[0][1]) is None or load.done):
            whole.append(parcel := self._waiting.popleft()[0])
            self._announced -= len(parcel.states)
        if whole:
            self._progress = 0, 0
            self._arrive(whole)


async def is_pipe(plain: socket.socket) -> bool:
    """Of a connection that has just been accepted. Otherwise it is for beats."""
    return await _when_ready(plain, lambda: plain.recv(1, socket.MSG_PEEK)) == PIPE_MARK


async def admit(plain: socket.socket, context: ssl.SSLContext, inflows: dict[bytes, Inflow]) -> None:
    """Give a pipe to the inflow whose ticket it shows. No thread is spent on a stranger."""
    plain.recv(1)
    tls = context.wrap_socket(plain, server_side=True, do_handshake_on_connect=False)
    try:
        await _when_ready(tls, tls.do_handshake)
        shown = await _when_ready(tls, lambda: tls.recv(TICKET_BYTES + 1))
        if shown[:-1] not in inflows:
            raise ProtocolError("a pipe belongs to no link")
        inflows[shown[:-1]].adopt(shown[-1], tls)
    except BaseException:
        tls.close()
        raise


async def _when_ready(connection: socket.socket, attempt: Callable[[], _Result]) -> _Result:
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    while True:
        try:
            return attempt()
        except (ssl.SSLWantReadError, BlockingIOError):
            watch, unwatch = loop.add_reader, loop.remove_reader
        except ssl.SSLWantWriteError:
            watch, unwatch = loop.add_writer, loop.remove_writer
        ready.clear()
        watch(connection.fileno(), ready.set)
        try:
            await ready.wait()
        finally:
            unwatch(connection.fileno())


def _write(tls: ssl.SSLSocket, load: _Load) -> None:
    tls.sendall(load.rest)


def _read(tls: ssl.SSLSocket, load: _Load) -> None:
    while load.rest:
        if not (size := tls.recv_into(load.rest)):
            raise ConnectionError("the twin hung up")
        load.rest = load.rest[size:]
