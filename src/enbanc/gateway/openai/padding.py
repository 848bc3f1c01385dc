"""Keeps a request alive that has no answer yet, with white space before its JSON or its stream.

Padding fixes the status at 200, so it begins only once the request has queued or is old.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator

from aiohttp import web
from aiohttp.typedefs import Handler

from enbanc.domain.events import Done, Queued
from enbanc.gateway.context import GATEWAY, while_authorised
from enbanc.gateway.http import sse
from enbanc.gateway.http.replies import reply
from enbanc.gateway.limits.shares import visit
from enbanc.gateway.openai.running import Indexed

OPENED = web.RequestKey("opened", web.StreamResponse)
"""The response, once padding has begun."""
SILENCE_S = 45.0
"""Proxies give up after 60 s."""
_FAILED = b"error: "
"""Stock clients take any JSON under status 200 for a success, and would resend on a broken connection."""
_HEADERS = {"Content-Type": "application/json", "X-Accel-Buffering": "no"}


@contextlib.contextmanager
def while_starting(request: web.Request, *, stream: bool) -> Iterator[None]:
    """Finding the names in a contract can take minutes."""

    async def pad() -> None:
        await asyncio.sleep(0 if OPENED in request else visit().arrived_at + SILENCE_S - time.monotonic())
        while True:
            await _pad(request, stream=stream)
            await asyncio.sleep(_every_s(request))

    padding = asyncio.create_task(pad())
    try:
        yield
    finally:
        padding.cancel()


async def send(
    request: web.Request,
    events: AsyncIterator[Indexed],
    whole: Callable[[AsyncIterator[Indexed]], Awaitable[object]],
) -> web.Response:
    async def padding() -> AsyncGenerator[Indexed, None]:
        due, every_s = visit().arrived_at + SILENCE_S, _every_s(request)
        wrote_at = time.monotonic()
        async for index, event in events:
            yield index, event
            if isinstance(event, Queued) or OPENED in request:
                due = min(due, wrote_at + every_s)
            if time.monotonic() >= due and not isinstance(event, Done):
                await _pad(request, stream=False)
                due = (wrote_at := time.monotonic()) + every_s

    async with while_authorised(request), contextlib.aclosing(padding()) as paced:
        return reply(await whole(paced))


@web.middleware
async def conclude(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Puts a reply after its padding. An error that a resend should meet breaks the connection instead."""
    answer = await handler(request)
    if OPENED not in request or not isinstance(answer, web.Response):
        return answer
    opened, body = request[OPENED], answer.body
    assert isinstance(body, bytes)
    if answer.status >= 400:
        is_json = opened.content_type == _HEADERS["Content-Type"]
        body = _FAILED + body if is_json else b"data: %b\n\n" % body
    if answer.status < 500 and answer.status not in (401, 429):
        with contextlib.suppress(ConnectionError, TimeoutError):
            async with asyncio.timeout(request.app[GATEWAY].config.slow_reader_s):
                await opened.write_eof(body)
            return opened
    if request.transport:
        request.transport.abort()
    return opened


async def _pad(request: web.Request, *, stream: bool) -> None:
    with contextlib.suppress(ConnectionError):
        if OPENED not in request:
            request[OPENED] = web.StreamResponse(headers=sse.HEADERS if stream else _HEADERS)
        await request[OPENED].prepare(request)
        await request[OPENED].write(sse.comment(None) if stream else b"\n")


def _every_s(request: web.Request) -> float:
    return request.app[GATEWAY].config.heartbeat_s / 5
