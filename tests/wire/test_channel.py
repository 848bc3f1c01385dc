import asyncio
import contextlib
import sys
import time
from collections.abc import AsyncIterator

import msgspec
import pytest

from enbanc.wire.channel import Channel
from enbanc.wire.feed import Nudge
from enbanc.wire.frames import CONTROL, PREAMBLE, frame


class Recorder(Channel[Nudge]):
    def __init__(self, timeout_s: float) -> None:
        super().__init__(
            msgspec.msgpack.Decoder(Nudge), timeout_s=timeout_s, max_message=999, max_queue=1 << 20
        )
        self.frames.max_payload = 999
        self.got: asyncio.Queue[object] = asyncio.Queue()

    def on_message(self, message: Nudge) -> None:
        self.got.put_nowait(message)

    def on_payload(self, lane: int, payload: bytes) -> None:
        self.got.put_nowait((lane, payload))


@contextlib.asynccontextmanager
async def connected(timeout_s: float = 60) -> AsyncIterator[tuple[Recorder, asyncio.StreamWriter]]:
    """A channel, and the raw other end of its connection."""
    channel = Recorder(timeout_s)
    async with await asyncio.get_running_loop().create_server(lambda: channel, "127.0.0.1", 0) as server:
        reader, writer = await asyncio.open_connection(*server.sockets[0].getsockname())
        assert await reader.readexactly(len(PREAMBLE)) == PREAMBLE
        writer.write(PREAMBLE)
        yield channel, writer
        channel.close("done")
        writer.transport.abort()


async def test_a_silent_peer_is_dropped() -> None:
    async with connected(timeout_s=0.5) as (channel, _):
        assert "sent nothing" in await channel.ended


async def test_a_frame_slower_than_the_timeout_is_not_silence() -> None:
    async with connected(timeout_s=0.75) as (channel, writer):
        for byte in frame(7, b"x" * 25):
            writer.write(bytes([byte]))
            await asyncio.sleep(0.05)
        assert not channel.ended.done()
        assert await channel.got.get() == (7, b"x" * 25)


async def test_our_own_freeze_is_not_the_peers_silence() -> None:
    async with connected(timeout_s=0.75) as (channel, writer):
        time.sleep(1.2)  # noqa: ASYNC251
        await asyncio.sleep(0.01)
        writer.write(frame(1, b"still here"))
        assert not channel.ended.done()
        assert await channel.got.get() == (1, b"still here")


async def test_nothing_after_a_malformed_message_is_delivered() -> None:
    async with connected() as (channel, writer):
        writer.write(frame(CONTROL, b"\x91" * 900) + frame(1, b"late"))
        assert "malformed" in await channel.ended
        assert channel.got.empty()


async def test_a_peer_that_does_not_read_is_dropped() -> None:
    async with connected() as (channel, _):
        for _ in range(200):
            channel.write(frame(1, bytes(1 << 20)))
        assert "does not read" in await channel.ended


@pytest.mark.skipif(sys.platform != "linux", reason="needs TCP_USER_TIMEOUT")
async def test_a_busy_peer_is_borne_with_but_not_for_ever() -> None:
    async with connected(timeout_s=0.5) as (channel, _):
        channel.bear_with(1.5)
        assert await channel.ended == "the peer sent nothing for 1.5 s"
