"""Server-sent events on a socket."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator, Callable
from typing import TypeVar

import msgspec
from aiohttp import web

from enbanc.domain.events import Queued, Reading
from enbanc.gateway.context import GATEWAY, while_authorised
from enbanc.gateway.http.replies import ApiError, draining
from enbanc.gateway.limits.shares import visit

_Event = TypeVar("_Event")
_NEVER_BLOCKS = 8192
_LOOKS = 12
_MOST_UNSENT = 32768
"""Bytes in the kernel. Left alone, it takes megabytes for a client that does not read."""
HEADERS = {"Content-Type": "text/event-stream; charset=utf-8", "X-Accel-Buffering": "no"}
_ESCAPES = {end.encode(): b"\\u%04x" % ord(end) for end in "\x85\u2028\u2029"}
"""JSON and the standard allow these inside a line, but httpx and other clients end the line there."""


def comment(event: object) -> bytes:
    """A heartbeat, in place of an event that the client would not understand."""
    if isinstance(event, Queued | Reading):
        return b": %b %b\n\n" % (type(event).__name__.lower().encode(), msgspec.json.encode(event))
    return b": waiting\n\n"


async def send(
    request: web.Request,
    events: AsyncIterator[_Event],
    render: Callable[[_Event], bytes],
    farewell: Callable[[ApiError], bytes] = lambda _: b"",
    opening: bytes = b"",
    opened: web.StreamResponse | None = None,
) -> web.StreamResponse:
    """Write the opening, the events as they come, and the farewell. A client that stops reading is cut off.

    The farewell is told why the events stopped, in case that was before their end.
    """
    patience_s = request.app[GATEWAY].config.slow_reader_s
    mine = visit()
    mine.step_aside()
    response = web.StreamResponse(headers=HEADERS) if opened is None else opened
    transport = request.transport
    if transport is None or transport.is_closing():
        return response
    transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, _MOST_UNSENT)
    transport.set_write_buffer_limits(2 * _NEVER_BLOCKS)

    async def write(frame: bytes) -> None:
        # Timers are not free, so only a write that may fill the buffer gets one.
        if transport.get_write_buffer_size() + len(frame) < _NEVER_BLOCKS:
            await response.write(frame)
        else:
            async with _while_read(transport, patience_s):
                await response.write(frame)

    with contextlib.suppress(ConnectionError):
        await response.prepare(request)
        try:
            reason = draining()
            try:
                async with while_authorised(request):
                    await write(opening)
                    async for event in events:
                        await write(_escaped(render(event)))
                        await mine.pace()
            except ApiError as error:
                reason = error
            async with _while_read(transport, patience_s):
                await response.write_eof(farewell(reason))
        except TimeoutError:
            transport.abort()
        except Exception:
            transport.abort()
            raise
    return response


@contextlib.asynccontextmanager
async def _while_read(transport: asyncio.Transport, patience_s: float) -> AsyncIterator[None]:
    """Raises TimeoutError once the client has taken nothing for `patience_s`."""
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def look(before: int, idle: int) -> None:
        nonlocal timer
        unsent = transport.get_write_buffer_size()
        if (idle := idle + 1 if unsent >= before else 0) < _LOOKS:
            timer = loop.call_later(patience_s / _LOOKS, look, unsent, idle)
        else:
            limit.reschedule(0)

    async with asyncio.timeout(None) as limit:
        timer = loop.call_later(patience_s / _LOOKS, look, 0, 0)
        try:
            yield
        finally:
            timer.cancel()


def _escaped(frame: bytes) -> bytes:
    if not frame.isascii():
        for end, escape in _ESCAPES.items():
            frame = frame.replace(end, escape)
    return frame
