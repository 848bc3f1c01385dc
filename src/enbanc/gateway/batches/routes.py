"""The handlers of /v1/files and /v1/batches. Somebody else's file or batch is the same as none."""

import asyncio
import contextlib
import hashlib
import secrets
from collections.abc import AsyncIterator
from functools import partial
from typing import Any

import structlog
from aiohttp import web
from msgspec.structs import replace

from enbanc.domain.request import RequestError
from enbanc.gateway.batches import results, shapes, uploads
from enbanc.gateway.cluster.outage import outwait
from enbanc.gateway.context import (
    GATEWAY,
    ID,
    Gateway,
    asking,
    bearer,
    body,
    caller,
    query_text,
    while_authorised,
    whole_number,
)
from enbanc.gateway.http.replies import ApiError, reply
from enbanc.gateway.limits.shares import visit
from enbanc.store import Damaged, Store, StoreError, User
from enbanc.store.tables import batch_ids
from enbanc.store.tables.accounts import key_id
from enbanc.store.tables.batches import MOST_OPEN, BatchOrder, BatchRecord
from enbanc.store.tables.files import FileRecord

routes = web.RouteTableDef()

JSON_LINES = "application/jsonl"
_FILE, _BATCH = f"/v1/files/{ID}", f"/v1/batches/{ID}"
_ONCE = web.RequestKey("batch's idempotency key", str)
_BYTES_A_WRITE = 1 << 16


@routes.post("/v1/files")
async def upload(request: web.Request) -> web.Response:
    user = await _writer(request)
    async with asking(request):
        return reply(shapes.file_view(await uploads.receive(request, user)))


@routes.get("/v1/files")
async def list_files(request: web.Request) -> web.Response:
    user, order = await caller(request), query_text(request, "order") or "desc"
    limit = whole_number("limit", request.query.get("limit", "10000"), 1, 10_000)
    if order not in ("asc", "desc"):
        raise RequestError("order must be asc or desc", "order")
    store, purpose = request.app[GATEWAY].store, query_text(request, "purpose")
    files = sorted(await store.files.of_user(user.id), key=lambda each: each.rank, reverse=order == "asc")
    if after := query_text(request, "after"):
        last = next((x.rank for x in files if x.id == after), None) or await store.files.former_rank(after)
        if last is None:
            raise _no_such("file", "after")
        files = [each for each in files if (each.rank < last if order == "asc" else each.rank > last)]
    files = [each for each in files if purpose in (None, each.purpose)]
    return reply(shapes.FileList(**_page(await _views(store, files[: limit + 1]), limit)))


@routes.get(_FILE)
async def retrieve_file(request: web.Request) -> web.Response:
    file = await _file(request, await caller(request), request.match_info["id"])
    [view] = await _views(request.app[GATEWAY].store, [file])
    return reply(view)


@routes.get(f"{_FILE}/content", allow_head=False)
async def content(request: web.Request) -> web.StreamResponse:
    """A failure after the first bytes breaks the connection, so no client takes a part for the whole."""
    gateway, file = (
        request.app[GATEWAY],
        await _file(request, await caller(request), request.match_info["id"]),
    )
    chunks = _chunks(gateway, file)
    chunk = await anext(chunks, b"")
    response = web.StreamResponse(headers={"Content-Type": JSON_LINES, "Content-Disposition": "attachment"})
    whole = False
    try:
        with contextlib.suppress(ConnectionError, TimeoutError, ApiError, StoreError):
            await response.prepare(request)
            async with while_authorised(request):
                while chunk:
                    async with asyncio.timeout(gateway.config.slow_reader_s):
                        await response.write(chunk)
                    await visit().pace()
                    chunk = await anext(chunks, b"")
            whole = True
    finally:
        if not whole and request.transport:
            request.transport.abort()
    return response


@routes.delete(_FILE)
async def delete_file(request: web.Request) -> web.Response:
    gateway, file = (
        request.app[GATEWAY],
        await _file(request, await caller(request), request.match_info["id"]),
    )
    if any(batch_ids.input_file(name) == file.id for name, *_ in await gateway.store.batches.open()):
        await gateway.sessions.withdraw_prefills_of(file.user)  # It stops that batch, as a cancel does.
    await outwait(partial(gateway.store.erasures.erase, file.id), gateway.config.store_wait_s)
    return reply(shapes.DeletedFile(file.id))


@routes.post("/v1/batches")
async def create(request: web.Request) -> web.Response:
    user, new = await _writer(request), await body(request, shapes.NewBatch)
    file = await _file(request, user, new.input_file_id, "input_file_id")
    if file.purpose != "batch":
        raise RequestError('input_file_id must name a file whose purpose is "batch"', "input_file_id")
    once = request.setdefault(_ONCE, request.headers.get("Idempotency-Key") or secrets.token_hex())
    name = batch_ids.batch(file.id, hashlib.sha256(once.encode(errors="surrogatepass")).hexdigest())
    lifetime_s = new.output_expires_after.seconds if new.output_expires_after else None
    key = key_id(bearer(request))
    order = BatchOrder(key, new.endpoint, file.requests, shapes.DAY_S, lifetime_s, new.metadata)
    if (batch := await request.app[GATEWAY].store.batches.create(name, user.id, order)) is None:
        await _file(request, user, file.id, "input_file_id")
        message = f"you have {MOST_OPEN} batches that have not ended; wait for one, or cancel it"
        raise ApiError(429, "too_many_batches", message, retry_after=60)
    if replace(batch.order, key_id=key) != order:
        message = "this Idempotency-Key was used with another body; a new request needs a new key"
        raise ApiError(422, "idempotency_key_reused", message, "Idempotency-Key")
    return reply(shapes.batch_view(batch))


@routes.get("/v1/batches")
async def list_batches(request: web.Request) -> web.Response:
    user, after = await caller(request), query_text(request, "after")
    limit = whole_number("limit", request.query.get("limit", "20"), 1, 100)
    last = await _batch(request, user, after, "after") if after else None
    batches = await request.app[GATEWAY].store.batches.of_user(user.id, limit + 1, last)
    return reply(shapes.BatchList(**_page(list(map(shapes.batch_view, batches)), limit)))


@routes.get(_BATCH)
async def retrieve_batch(request: web.Request) -> web.Response:
    return reply(shapes.batch_view(await _batch(request, await caller(request), request.match_info["id"])))


@routes.post(f"{_BATCH}/cancel")
async def cancel(request: web.Request) -> web.Response:
    user = await caller(request)
    batch = await _batch(request, user, request.match_info["id"])
    if not batch.finish_reason:  # A prefill may have the text of a line that waits.
        await request.app[GATEWAY].sessions.withdraw_prefills_of(user.id)
        await request.app[GATEWAY].store.batches.cancel(batch.id)
    return reply(shapes.batch_view(await _batch(request, user, batch.id)))


async def _views(store: Store, files: list[FileRecord]) -> list[shapes.FileView]:
    """A record has the size that its file had before any of its sessions was deleted."""
    views = list(map(shapes.file_view, files))
    changed = await store.files.with_deletions([each.id for each in files])
    for view in (each for each in views if each.id in changed):
        if (source := batch_ids.source_of(view.id)) is None:
            view.bytes = await store.files.size(view.id)
        elif batch := await store.batches.get(source[0]):
            view.bytes += await results.growth(store, batch)
    return views


async def _chunks(gateway: Gateway, file: FileRecord) -> AsyncIterator[bytes]:
    held = bytearray()
    try:
        async for part in _parts(gateway, file):
            held += part
            while len(held) > _BYTES_A_WRITE:
                yield bytes(held[:_BYTES_A_WRITE])
                del held[:_BYTES_A_WRITE]
    except Damaged as error:
        gateway.damage.note(error)
        raise
    if await gateway.store.files.get(file.id) is None:  # Its erasure may have overtaken this read.
        raise _no_such("file", "id")
    yield bytes(held)


async def _parts(gateway: Gateway, file: FileRecord) -> AsyncIterator[bytes]:
    store = gateway.store
    if (source := batch_ids.source_of(file.id)) is None:
        async for pieces in store.files.pieces(file.id):
            for piece in pieces:
                yield piece.content
        return
    count = 0
    if batch := await store.batches.get(source[0]):
        async for page in store.batches.results(batch.id):
            own = [result for result in page if bool(result.failure) == source[1]]
            async for _, line in results.render(gateway, batch, own):
                count += 1
                yield line
    if count < file.requests and await store.files.get(file.id):
        structlog.get_logger().error("a result file has lost lines that no repair can find", file=file.id)
        raise ApiError(410, "results_lost", "lines of this file are lost; its sessions are in your history")


async def _writer(request: web.Request) -> User:
    if (user := await caller(request)).admin:
        raise ApiError(403, "user_key_required", "the admin key writes no text; use a user's key")
    return user


async def _file(request: web.Request, user: User, name: str, param: str = "id") -> FileRecord:
    file = await request.app[GATEWAY].store.files.get(name)
    if file is None or file.user != user.id:
        raise _no_such("file", param)
    return file


async def _batch(request: web.Request, user: User, name: str, param: str = "id") -> BatchRecord:
    batch = await request.app[GATEWAY].store.batches.get(name)
    if batch is None or batch.user != user.id:
        raise _no_such("batch", param)
    return batch


def _no_such(kind: str, param: str) -> ApiError:
    return ApiError(404, f"{kind}_not_found", f"there is no such {kind}", param)


def _page(views: list[shapes.FileView] | list[shapes.BatchView], limit: int) -> dict[str, Any]:
    data = views[:limit]
    first, last = (data[0].id, data[-1].id) if data else (None, None)
    return {"data": data, "first_id": first, "last_id": last, "has_more": len(views) > limit}
