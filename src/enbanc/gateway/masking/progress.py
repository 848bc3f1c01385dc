"""Tells a client how far the search for names is, while it waits for a preview."""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any

import msgspec
from aiohttp import web

from enbanc.domain.request import RequestError
from enbanc.gateway.http import sse
from enbanc.gateway.http.replies import ApiError, reply
from enbanc.gateway.masking.previews import Preview, Progress

_EVERY_S = 0.5


async def answer(
    request: web.Request, preview: Callable[[Progress], Coroutine[Any, Any, Preview]]
) -> web.StreamResponse:
    """The preview as JSON, unless it takes a while and the client accepts events."""
    progress = Progress()
    if "text/event-stream" not in request.headers.get("Accept", ""):
        return reply(await preview(progress))
    work = asyncio.create_task(preview(progress))

    async def events() -> AsyncIterator[bytes]:
        while not work.done():
            yield _frame(b"progress", progress)
            await asyncio.wait([work], timeout=_EVERY_S)
        try:
            yield _frame(b"preview", work.result())
        except RequestError as error:
            raise ApiError(400, error.code, str(error), error.param) from None

    def farewell(reason: ApiError) -> bytes:
        return b"" if work.done() and not work.exception() else _frame(b"error", reason.body)

    try:
        await asyncio.wait([work], timeout=_EVERY_S)
        return reply(work.result()) if work.done() else await sse.send(request, events(), bytes, farewell)
    finally:
        work.cancel()


def _frame(event: bytes, data: object) -> bytes:
    return b"event: %b\ndata: %b\n\n" % (event, msgspec.json.encode(data))
