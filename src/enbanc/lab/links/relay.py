"""One relayed TCP connection."""

import asyncio
import socket
import time
from collections.abc import Container
from functools import partial
from typing import cast

import h11

from enbanc.lab.links.shaping import Path, Timetable
from enbanc.wire import address

_RECEIVE_BUFFER = 1 << 18


class End(asyncio.Protocol):
    """One socket of a relayed connection. What it reads travels along `path` to its peer.

    It stops reading while a window of bytes is in flight or the peer's socket is full,
    so a sender feels the link as it would a real one.
    """

    peer: "End"

    def __init__(self, path: Path, timetable: Timetable) -> None:
        self._path = path
        self._timetable = timetable
        self._transport: asyncio.Transport | None = None
        self._in_flight = 0
        self._full = False
        self._reading = True

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER)

    def data_received(self, data: bytes) -> None:
        now, size = time.monotonic(), self._path.segment
        for start in range(0, len(data), size):
            self._send(data[start : start + size], now)
        self._in_flight += len(data)
        if self._in_flight >= self._path.window:
            self._regulate()

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self._send(b"", time.monotonic())

    def pause_writing(self) -> None:
        self._full = True
        self.peer._regulate()

    def resume_writing(self) -> None:
        self._full = False
        self.peer._regulate()

    def _send(self, segment: bytes, now: float) -> None:
        """An empty segment is the end of the connection."""
        path = self._path
        arrival = path.cap.send(len(segment), now) + path.delay
        self._timetable.at(arrival, self._arrive if path.shared is None else self._queue, segment)

    def _queue(self, segment: bytes, now: float) -> None:
        assert self._path.shared is not None
        self._timetable.at(self._path.shared.send(len(segment), now), self._arrive, segment)

    def _arrive(self, segment: bytes, _: float) -> None:
        if self._path.blocked:
            self._path.hold(partial(self._deliver, segment))
        else:
            self._deliver(segment)

    def _deliver(self, segment: bytes) -> None:
        self._path.switch.carried += len(segment)
        self._in_flight -= len(segment)
        self.peer._write(segment)
        if not self._reading:
            self._regulate()

    def _write(self, segment: bytes) -> None:
        if self._transport is None or self._transport.is_closing():
            return
        if segment:
            self._transport.write(segment)
        else:
            self._transport.close()

    def _regulate(self) -> None:
        wanted = self._in_flight < self._path.window and not self.peer._full
        if wanted != self._reading and self._transport is not None and not self._transport.is_closing():
            self._reading = wanted
            (self._transport.resume_reading if wanted else self._transport.pause_reading)()


class Caller(End):
    """The firm's end. It is an HTTP proxy, which dials one of `targets` on the firm's behalf.

    It accepts at once, and outside the link, so that asking it costs the firm nothing.
    """

    def __init__(self, up: Path, down: Path, timetable: Timetable, targets: Container[str]) -> None:
        super().__init__(up, timetable)
        self.peer = End(down, timetable)
        self.peer.peer = self
        self._targets = targets
        self._http: h11.Connection | None = h11.Connection(h11.SERVER)
        self._early: list[bytes] | None = []

    def data_received(self, data: bytes) -> None:
        if self._http is None:
            super().data_received(data)
            return
        self._http.receive_data(data)
        try:
            request = self._http.next_event()
        except h11.ProtocolError:
            self._write(b"")
            return
        if not isinstance(request, h11.Request):
            return
        if request.method == b"CONNECT" and (target := request.target.decode()) in self._targets:
            self._http = None
            self._write(b"HTTP/1.1 200 OK\r\n\r\n")
            self._path.hold(partial(self._start_dialling, target))
        else:
            self._write(b"HTTP/1.1 403 Forbidden\r\n\r\n")
            self._write(b"")

    def _start_dialling(self, target: str) -> None:
        self._dialling = asyncio.ensure_future(self._dial(target))

    async def _dial(self, target: str) -> None:
        try:
            await asyncio.get_running_loop().create_connection(lambda: self.peer, *address.split(target))
        except OSError as error:
            self.peer.connection_lost(error)
        early, self._early = self._early or [], None
        for segment in early:
            self._deliver(segment)

    def _deliver(self, segment: bytes) -> None:
        if self._early is None:
            super()._deliver(segment)
        else:
            self._early.append(segment)
