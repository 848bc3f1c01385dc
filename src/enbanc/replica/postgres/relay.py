"""Brings the primary's log to a slow standby through a local socket, so that one flush saves all that waits.

PostgreSQL's receiver flushes whenever one read leaves a message incomplete, and over TLS a read gets at most
16 kB. So it flushes every 200 kB or so, however far behind it is, and a disk that flushes three times a
second never catches up. From a plain socket it reads until nothing is left. See journal/half-working.md.
"""

import asyncio
import contextlib
import socket
import struct
from collections.abc import AsyncIterator

from enbanc.replica.postgres.disk import Disk
from enbanc.sockets import open_socket
from enbanc.store.postgres.servers import tls
from enbanc.wire import address

PORT = 1
"""Part of the socket's name."""
_ASK_FOR_TLS = struct.pack("!ii", 8, 80877103)
_CONNECT_S = 3.0
_ROOM = 8 << 20
"""Bytes that may wait for the receiver while it flushes. A socket takes only twice `net.core.wmem_max`,
except for root."""
_SO_SNDBUFFORCE = 32


@contextlib.asynccontextmanager
async def relaying(disk: Disk, primary: str) -> AsyncIterator[None]:
    """Whoever opens the socket has the node's identity, so it lies in the private `disk.scratch`."""
    links: set[asyncio.Task[None]] = set()

    def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        links.add(link := asyncio.create_task(_link(disk, primary, reader, writer)))
        link.add_done_callback(links.discard)
        link.add_done_callback(lambda _: writer.transport.abort())

    path = disk.scratch / f".s.PGSQL.{PORT}"
    server = await asyncio.start_unix_server(accept, path)
    try:
        disk.programs.hand_over(path)
        yield
    finally:
        server.close()
        for link in links:
            link.cancel()


async def _link(disk: Disk, primary: str, asked: asyncio.StreamReader, told: asyncio.StreamWriter) -> None:
    """Until either end closes. The receiver itself notices a primary that is silent."""
    host, port = address.split(primary)
    for option in socket.SO_SNDBUF, _SO_SNDBUFFORCE:
        with contextlib.suppress(PermissionError):
            told.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, option, _ROOM)
    told.transport.set_write_buffer_limits(_ROOM)
    with contextlib.suppress(OSError, EOFError), contextlib.ExitStack() as stack:
        async with asyncio.timeout(_CONNECT_S):
            connection = await open_socket(host, port, None)
            log, replies = await asyncio.open_connection(sock=connection, limit=_ROOM)
            stack.callback(replies.transport.abort)
            replies.write(_ASK_FOR_TLS)
            if await log.read(2) != b"S":  # anything more would have bypassed TLS
                return
            await replies.start_tls(tls(disk.identity), server_hostname=host)
        copies = [asyncio.create_task(_copy(log, told)), asyncio.create_task(_copy(asked, replies))]
        for copy in copies:
            stack.callback(copy.cancel)
        await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)


async def _copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError):
        while data := await source.read(_ROOM):
            sink.write(data)
            await sink.drain()
