"""Accepts connections at a least rate, however long the event loop's turns are.

uvloop takes one from each listening descriptor in a turn. Under overload that is fewer than come, and a
cancellation then waits in the kernel behind thousands of new requests, while its session writes for nobody.
"""

import asyncio
import contextlib
import socket
import ssl
import time
from typing import NoReturn

from aiohttp import web

_EVERY_S, _A_SECOND, _MOST = 0.05, 1000, 100


class SteadySite(web.BaseSite):
    def __init__(self, runner: web.AppRunner, listener: socket.socket, tls: ssl.SSLContext | None) -> None:
        """It owns the `listener`."""
        super().__init__(runner, ssl_context=tls)
        self._listener = listener
        self._tasks: set[asyncio.Task[None]] = set()

    @property
    def name(self) -> str:
        return "steady"

    async def start(self) -> None:
        await super().start()
        self._listener.setblocking(False)
        self._accepting = asyncio.create_task(self._accept())

    async def stop(self) -> None:
        self._accepting.cancel()
        self._listener.close()
        await super().stop()

    async def _accept(self) -> NoReturn:
        while True:
            before = time.monotonic()
            await asyncio.sleep(_EVERY_S)
            with contextlib.suppress(OSError):  # Nobody waits, or no file is free.
                for _ in range(min(round(_A_SECOND * (time.monotonic() - before)), _MOST)):
                    task = asyncio.create_task(self._serve(self._listener.accept()[0]))
                    self._tasks.add(task)
                    task.add_done_callback(self._tasks.discard)

    async def _serve(self, connection: socket.socket) -> None:
        if (server := self._runner.server) is None:
            connection.close()
            return
        with contextlib.suppress(OSError):  # The handshake failed, which closes the connection.
            await asyncio.get_running_loop().connect_accepted_socket(
                server, connection, ssl=self._ssl_context
            )
