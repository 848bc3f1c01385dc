"""What lies between a dialler and its peer: names, silent addresses, proxies and balancers."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator

import pytest

from enbanc.wire import address

NAME = "twice.test"
SILENT = "127.0.0.2"


@contextlib.contextmanager
def silent_first_address(monkeypatch: pytest.MonkeyPatch, port: int) -> Iterator[str]:
    """A name whose first address drops packets to `port`, and whose second is 127.0.0.1."""
    resolve = socket.getaddrinfo

    def twice(host, port, family=0, type=0, proto=0, flags=0):
        hosts = (SILENT, "127.0.0.1") if host == NAME and not flags & socket.AI_NUMERICHOST else (host,)
        return [found for each in hosts for found in resolve(each, port, family, type, proto, flags)]

    monkeypatch.setattr(socket, "getaddrinfo", twice)
    # Linux drops the packets for a listener whose queue is full.
    with socket.create_server((SILENT, port), backlog=0), socket.create_connection((SILENT, port)):
        yield NAME


@contextlib.asynccontextmanager
async def serving(handle: Callable[..., Awaitable[None]], host: str = "127.0.0.1", port: int = 0):
    tasks = set()

    async def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        tasks.add(asyncio.current_task())
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, asyncio.CancelledError):
            await handle(reader, writer)

    server = await asyncio.start_server(accept, host, port)
    try:
        yield address.join(*server.sockets[0].getsockname())
    finally:
        server.close()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks)


async def splice(reader, writer, target: str, passes: Callable[[], bool] = lambda: True) -> None:
    """While not `passes`, bytes are acknowledged and thrown away, and no end learns that the other left."""

    async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError):
            while data := await source.read(1 << 16):
                if passes():
                    sink.write(data)
        if passes():
            sink.close()

    far_reader, far_writer = await asyncio.open_connection(*address.split(target))
    with contextlib.closing(far_writer):
        await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))


@contextlib.asynccontextmanager
async def proxy(target: str, reply: bytes = b"HTTP/1.1 200 OK\r\n") -> AsyncIterator[tuple[str, list[bytes]]]:
    """Its address and the requests that it got. Every tunnel leads to `target`, and replies come in two."""
    heads: list[bytes] = []

    async def tunnel(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        heads.append(await reader.readuntil(b"\r\n\r\n"))
        writer.write(reply)
        await asyncio.sleep(0.02)
        writer.write(b"Via: a test\r\n\r\n")
        await splice(reader, writer, target)

    async with serving(tunnel) as where:
        yield where, heads
