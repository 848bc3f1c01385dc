"""A Word file as a precedent. Another process reads it, since a small file can unpack to gigabytes."""

import asyncio
import contextlib
import sys
from asyncio.subprocess import DEVNULL, PIPE
from weakref import WeakValueDictionary

import msgspec
from aiohttp import web

from enbanc.domain.published import as_if_published, with_published_start
from enbanc.domain.request import RequestError
from enbanc.gateway.context import GATEWAY, caller, upload
from enbanc.gateway.http.replies import reply

routes = web.RouteTableDef()

_MOST_BYTES = 10 << 20
_TOO_LARGE = "save the file without its pictures, or copy the clauses that matter"
_READING_S = 60.0
_READERS = web.AppKey("readers", asyncio.Semaphore)
_turns: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()


class DocumentText(msgspec.Struct):
    """The `text` that Word shows, and `remarks` for the reader on what was left out or rearranged."""

    text: str
    remarks: list[str]


@routes.post("/v1/documents/text")
async def read(request: web.Request) -> web.Response:
    user = await caller(request)
    async with _turns.setdefault(user.id, asyncio.Lock()):
        content = await upload(request, _MOST_BYTES, _TOO_LARGE)
        async with request.app[_READERS]:
            document = await _text(content)
    if (joined := as_if_published(document.text)) != document.text:
        published = await request.app[GATEWAY].store.precedents.starting_like(joined)
        document.text = with_published_start(document.text, published)
    return reply(document)


def mount(app: web.Application) -> None:
    app[_READERS] = asyncio.Semaphore(2)  # A user has one at a time, so she cannot hold both.
    app.add_routes(routes)


async def _text(content: bytes) -> DocumentText:
    command = sys.executable, "-m", "enbanc.documents.piped"
    reader = await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE, stderr=DEVNULL)
    said = b""
    try:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_READING_S):
                said, _ = await reader.communicate(content)
    finally:
        with contextlib.suppress(ProcessLookupError):
            reader.kill()
    if reader.returncode != 0:
        message = said.decode() or "the file is too long to be a precedent; copy the clauses that matter"
        raise RequestError(message, code="unreadable_document")
    return msgspec.json.decode(said, type=DocumentText)
