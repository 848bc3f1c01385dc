"""Carries large parcels' states beside the beats, on pipes: TLS connections that each have a thread.

A beat announces each parcel, in order, and the parcels take the pipes in turn. The event loop never touches
their bytes. See journal/state-transport.md.
"""

import asyncio
import contextlib
import itertools
import socket
import ssl
import subprocess
import sys
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, NoReturn, TypeVar

import numpy as np
from cryptography import x509

from enbanc.forest.errors import ProtocolError
from enbanc.sockets import open_socket
from enbanc.wire import address
from enbanc.wire.channel import Channel
from enbanc.wire.identity.certificates import Identity
from enbanc.wire.twins import MAX_ANNOUNCED, PIPE_MARK, PIPES, TICKET_BYTES, Parcel
from enbanc.worker.twins import decrypter
from enbanc.worker.twins.decrypter import SIZE, fill, read_size

STALLED_S = 10.0
"""If an announced parcel gets no further `_STEP` bytes in this time, the link ends."""
_STEP = 4 << 20
_MAX_BLOCK = 64 << 10
_Result = TypeVar("_Result")


@dataclass(slots=True)
class _Load:
    """A parcel's states. The receiver's thread cuts `rest` down as it fills it."""

    rest: memoryview
    done: bool = False


class _Thread:
    """It does all that blocks on one pipe, in order."""

    def __init__(self) -> None:
        self._pool = ThreadPoolExecutor(1, "pipe")
        self.resources = contextlib.ExitStack()

    async def do(self, work: Callable[..., _Result], *arguments: object) -> _Result:
        return await asyncio.get_running_loop().run_in_executor(self._pool, work, *arguments)

    @contextlib.contextmanager
    def serving(self, connection: socket.socket) -> Iterator[None]:
        """At the end the thread is woken, and frees what it has used."""
        self.resources.enter_context(connection)
        try:
            connection.setblocking(True)
            yield
        finally:
            with contextlib.suppress(OSError):  # An SSLSocket's own would let the thread go on without TLS.
                socket.socket.shutdown(connection, socket.SHUT_RDWR)
            self._pool.submit(self.resources.close)
            self._pool.shutdown(wait=False)


class _Pipes:
    """They belong to one connection of beats, and they and it end together."""

    def __init__(self, line: Channel[Any], ticket: bytes) -> None:
        assert line.guard
        self._line, self._credentials, self._ticket = line, line.guard.credentials, ticket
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

    def _name(self, index: int) -> bytes:
        return self._ticket + bytes([index])

    def _check(self, certificate: bytes) -> None:
        """The line checks its peer's role, firm and revocation at every beat, so the same grant will do."""
        peer, own = Identity.of(x509.load_der_x509_certificate(certificate)), self._line.identity
        if (peer.role, peer.name, peer.grant) != (own.role, own.name, own.grant):
            raise ProtocolError(f"the certificate there is {peer.name}'s, and not this twin's")


class Outflow(_Pipes):
    """It dials with its first large parcel, so a model with little state has no pipes."""

    def __init__(self, line: Channel[Any], ticket: bytes, target: str) -> None:
        super().__init__(line, ticket)
        self._target = target

    def divert(self, parcel: Parcel) -> None:
        """Take its states, and leave it to announce them."""
        rest, parcel.piped, parcel.states = memoryview(parcel.states), len(parcel.states), b""
        next(self._turns).put_nowait(_Load(rest))
        for index in range(len(self._tasks), PIPES):
            self._start(index, self._run(index))

    async def _run(self, index: int) -> NoReturn:
        with await open_socket(*address.split(self._target), STALLED_S) as plain:
            plain.sendall(PIPE_MARK + self._name(index))
            tls = self._credentials.client.wrap_socket(plain, do_handshake_on_connect=False)
        with (thread := _Thread()).serving(tls):
            await thread.do(tls.do_handshake)
            self._check(tls.getpeercert(binary_form=True) or b"")
            await thread.do(tls.sendall, SIZE.pack(TICKET_BYTES + 1) + self._name(index))
            while True:
                await thread.do(_write, tls, await self._queues[index].get())


class Inflow(_Pipes):
    def __init__(self, line: Channel[Any], ticket: bytes, arrive: Callable[[list[Parcel]], None]) -> None:
        """`arrive` gets whole parcels, in the order of their beats."""
        super().__init__(line, ticket)
        self._arrive = arrive
        self._waiting: deque[tuple[Parcel, _Load | None]] = deque()
        self._announced = 0
        self._lacking, self._lacking_since = -1, 0.0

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
        self._hand_on()
        if self._waiting and (first := self._waiting[0][1]):
            if self._lacking != len(first.rest):
                self._lacking, self._lacking_since = len(first.rest), now
            elif now - self._lacking_since > STALLED_S:
                raise ProtocolError(f"a twin's states have stood still for {STALLED_S:g} s")

    def adopt(self, index: int, plain: socket.socket) -> None:
        if index >= PIPES or index in self._tasks:
            raise ProtocolError(f"pipe {index} is not wanted")
        self._start(index, self._run(index, socket.socket(fileno=plain.detach())))

    async def _run(self, index: int, plain: socket.socket) -> NoReturn:
        own, its = socket.socketpair()
        with (thread := _Thread()).serving(own):
            for each in (plain, its):
                thread.resources.enter_context(each)
            await thread.do(self._start_decrypter, plain, its, thread.resources)
            self._check(await thread.do(_read_block, own))
            if await thread.do(_read_block, own) != self._name(index):  # The first copy came in the clear.
                raise ProtocolError("a pipe belongs to another link")
            while True:
                load = await self._queues[index].get()
                await thread.do(_read, own, load)
                load.done = True
                del load  # An idle pipe must not keep an erased session's states.
                self._hand_on()

    def _start_decrypter(
        self, plain: socket.socket, output: socket.socket, until: contextlib.ExitStack
    ) -> None:
        """It ends when the other end of `output` does, and not with the terminal's interrupt."""
        arguments = [str(self._credentials.folder), self._credentials.firms_root_pem.decode()]
        command = [sys.executable, "-P", "-m", decrypter.__name__, *arguments]
        with plain, output:
            process = subprocess.Popen(command, stdin=plain.fileno(), stdout=output.fileno(), process_group=0)
        until.callback(process.wait)
        until.callback(process.kill)

    def _hand_on(self) -> None:
        whole = []
        while self._waiting and ((load := self._waiting[0][1]) is None or load.done):
            whole.append(parcel := self._waiting.popleft()[0])
            self._announced -= len(parcel.states)
        if whole:
            self._lacking = -1
            self._arrive(whole)


async def took_pipe(plain: socket.socket, inflows: dict[bytes, Inflow]) -> bool:
    """Give a new pipe to the inflow whose ticket it shows. Any other connection is left unread."""
    loop, readable, shown = asyncio.get_running_loop(), asyncio.Event(), b""
    loop.add_reader(plain.fileno(), readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(plain.fileno())
    if plain.recv(1, socket.MSG_PEEK) != PIPE_MARK:
        return False
    while (lacking := TICKET_BYTES + 2 - len(shown)) and (more := await loop.sock_recv(plain, lacking)):
        shown += more
    if lacking or shown[1:-1] not in inflows:
        raise ProtocolError("a pipe belongs to no link")
    inflows[shown[1:-1]].adopt(shown[-1], plain)
    return True


def _write(tls: ssl.SSLSocket, load: _Load) -> None:
    tls.sendall(SIZE.pack(len(load.rest)))
    tls.sendall(load.rest)


def _read(source: socket.socket, load: _Load) -> None:
    if read_size(source) != len(load.rest):
        raise ProtocolError("a twin's states are not of the size that it announced")
    while load.rest:
        fill(source, load.rest[:_STEP], socket.MSG_WAITALL)
        load.rest = load.rest[_STEP:]


def _read_block(source: socket.socket) -> bytes:
    if (size := read_size(source)) > _MAX_BLOCK:
        raise ProtocolError("a pipe's greeting is too long")
    return bytes(fill(source, memoryview(bytearray(size))))
