"""Accepts the firms' connections, and shakes hands with a few at a time, the newest first.

A handshake takes milliseconds, and a server waits two seconds for it before it dials again. If hundreds were
begun together, as after a restart, each would end too late, and for ever. See journal/five-times.md.
"""

import asyncio
import contextlib
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import NoReturn

from enbanc.sockets import accept

_AT_ONCE = 16
_TURN_S = 0.3
"""A slower handshake goes on, but no longer keeps another waiting."""
_HANDSHAKE_S = 10.0
_MOST_WAITING, _STALE_S = 1024, 2.0


class Door:
    def __init__(self, make: Callable[[], asyncio.Protocol], tls: ssl.SSLContext) -> None:
        self._make, self._tls = make, tls
        self._waiting: deque[tuple[socket.socket, float]] = deque()
        self._knocked = asyncio.Event()

    async def run(self, listeners: Sequence[socket.socket]) -> None:
        """Until it is cancelled, which closes the listeners."""
        try:
            async with asyncio.TaskGroup() as group:
                for listener in listeners:
                    group.create_task(self._queue(listener))
                for _ in range(_AT_ONCE):
                    group.create_task(self._take_turns(group))
        finally:
            for each in (*listeners, *(connection for connection, _ in self._waiting)):
                each.close()

    async def _queue(self, listener: socket.socket) -> NoReturn:
        while True:
            self._waiting.append((await accept(listener), time.monotonic()))
            if len(self._waiting) > _MOST_WAITING:
                self._waiting.popleft()[0].close()
            self._knocked.set()

    async def _take_turns(self, group: asyncio.TaskGroup) -> NoReturn:
        while True:
            while not self._waiting:
                self._knocked.clear()
                await self._knocked.wait()
            connection, arrived_at = self._waiting.pop()
            if time.monotonic() - arrived_at > _STALE_S:
                connection.close()
            else:
                await asyncio.wait([group.create_task(self._greet(connection))], timeout=_TURN_S)

    async def _greet(self, connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await asyncio.get_running_loop().connect_accepted_socket(
                self._make,
                socket.socket(fileno=connection.detach()),
                ssl=self._tls,
                ssl_handshake_timeout=_HANDSHAKE_S,
            )
