"""A bad network between a client and a gateway."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Iterable, Iterator
from urllib.parse import urlsplit


class Line:
    """Relays TCP. Each connection is cut once it has carried the next of `allowances` bytes back."""

    def __init__(self, target: str, allowances: Iterable[float]) -> None:
        self.url = ""
        self.connections = 0
        self.down = False
        self._port = urlsplit(target).port
        self._allowances: Iterator[float] = iter(allowances)
        self._writers: set[asyncio.StreamWriter] = set()
        self._deaf: set[asyncio.StreamWriter] = set()

    def cut(self) -> None:
        for writer in self._writers:
            writer.close()

    def deafen(self) -> None:
        """The open connections stay open, and carry nothing more."""
        self._deaf |= self._writers

    async def relay(self, near: asyncio.StreamReader, back: asyncio.StreamWriter) -> None:
        self.connections += 1
        if self.down:
            back.close()
            return
        allowance = next(self._allowances, math.inf)
        far, forth = await asyncio.open_connection("127.0.0.1", self._port)
        self._writers |= {back, forth}
        await asyncio.gather(self._copy(near, forth, math.inf), self._copy(far, back, allowance))
        self._writers -= {back, forth}

    async def _copy(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, left: float) -> None:
        with contextlib.suppress(ConnectionError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                if writer not in self._deaf:
                    writer.write(data[: min(left, len(data))])
                if (left := left - len(data)) <= 0:
                    return


@contextlib.asynccontextmanager
async def line_to(target: str, allowances: Iterable[float] = ()) -> AsyncIterator[Line]:
    line = Line(target, allowances)
    server = await asyncio.start_server(line.relay, "127.0.0.1", 0)
    line.url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    try:
        yield line
    finally:
        server.close()
        line.cut()
