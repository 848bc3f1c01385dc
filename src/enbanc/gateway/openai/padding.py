"""Keeps a request alive that is not streamed, with white space before its JSON."""

import asyncio
import contextlib
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable

import msgspec
from aiohttp import web

from enbanc.domain.events import Done, Queued
from enbanc.gateway.context import GATEWAY, while_authorised
from enbanc.gateway.http.replies import ApiError, reply
from enbanc.gateway.openai.running import Indexed

SILENCE_S = 45.0
"""Proxies give up after 60 s."""
_FAILED = b"error: "
"""Stock clients take any JSON under status 200 for a success, and would resend on a broken connection."""
_HEADERS = {"Content-Type": "application/json", "X-Accel-Buffering": "no"}


async def send(
    request: web.Request,
    events: AsyncIterator[Indexed],
    whole: Callable[[AsyncIterator[Indexed]], Awaitable[object]],
) -> web.StreamResponse:
    """Padding fixes the status at 200, so it begins only once the request has queued or is old.

    After that, an error that the client should meet by sending the request again breaks the connection.
    """
    config = request.app[GATEWAY].config
    padded, every_s = web.StreamResponse(headers=_HEADERS), config.heartbeat_s / 5

    async def padding() -> AsyncGenerator[Indexed, None]:
        wrote_at, gap_s = time.monotonic(), SILENCE_S
        async for index, event in events:
            yield index, event
            if isinstance(event, Queued):
                gap_s = every_s
            if time.monotonic() - wrote_at >= gap_s and not isinstance(event, Done):
                await padded.prepare(request)
                await padded.write(b"\n")
                wrote_at, gap_s = time.monotonic(), every_s

    try:
        try:
            async with while_authorised(request), contextlib.aclosing(padding()) as paced:
                body, lead = await whole(paced), b""
        except ApiError as error:
            if not (padded.prepared and error.status == 410):
                raise
            body, lead = error.body, _FAILED
        if not padded.prepared:
            return reply(body)
        async with asyncio.timeout(config.slow_reader_s):
            await padded.write_eof(lead + msgspec.json.encode(body))
    except Exception as error:
        if not padded.prepared:
            raise
        if request.transport:
            request.transport.abort()
        if not isinstance(error, ApiError | ConnectionError | TimeoutError):
            raise
    return padded
