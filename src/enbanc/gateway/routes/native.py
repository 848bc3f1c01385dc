"""The routes that a user's own sessions are started, read and ended by."""

import contextlib
import math
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec
from aiohttp import web
from msgspec.structs import replace

from enbanc.domain.events import Commit, Queued, Reading
from enbanc.domain.request import PrefillRequest, RequestError, SessionRequest
from enbanc.domain.roster import Roster
from enbanc.domain.session import PREFILL, Detail, Transcript
from enbanc.domain.switches import ThinkingMode
from enbanc.gateway.cluster.outage import outwait
from enbanc.gateway.context import (
    CALLER,
    GATEWAY,
    ID,
    Gateway,
    asking,
    body,
    caller,
    query_text,
    whole_number,
)
from enbanc.gateway.http import sse
from enbanc.gateway.http.replies import ApiError, no_such_session, reply
from enbanc.gateway.masking import progress
from enbanc.gateway.reading import retention
from enbanc.gateway.reading.events import Event, Heartbeat
from enbanc.gateway.routes import timings, views

routes = web.RouteTableDef()

_SESSION = f"/v1/sessions/{ID}"
_MAX_KEY_LENGTH = 255
_ON_REQUEST = {"queued": Queued, "reading": Reading}
"""The events that a stream has only if its query names them."""
_encode = msgspec.json.Encoder().encode


@routes.post("/v1/sessions")
async def create(request: web.Request) -> web.Response:
    return await _create(request, SessionRequest)


@routes.post("/v1/prefills")
async def prefill(request: web.Request) -> web.Response:
    return await _create(request, PrefillRequest, max_tokens=1)


@routes.get("/v1/prefills")
async def find_prefill(request: web.Request) -> web.Response:
    """To repeat the request would also find it, but would send a text that had not arrived."""
    gateway, user = request.app[GATEWAY], await caller(request)
    session = await gateway.store.sessions.by_idempotency_key(user.id, query_text(request, "key") or "")
    if session is None or not session.id.startswith(PREFILL):
        raise no_such_session()
    return reply(await _viewer(request)(await _read(request, session.id)))


async def _create(request: web.Request, kind: type[SessionRequest], **fixed: object) -> web.Response:
    await caller(request, light=True)
    key = request.headers.get("Idempotency-Key")
    if key is not None and not 1 <= len(key) <= _MAX_KEY_LENGTH:
        raise RequestError(f"Idempotency-Key must have 1 to {_MAX_KEY_LENGTH} characters", "Idempotency-Key")
    view, asked = _viewer(request), replace(await body(request, kind), **fixed)
    async with asking(request) as asker:
        asker.idempotency_key = key
        session, created = await request.app[GATEWAY].intake.start(asker, asked)
    transcript = Transcript(session, 0, []) if created else await _read(request, session.id)
    response = reply(await view(transcript), 201)
    response.headers["Location"] = f"/v1/sessions/{session.id}"
    if not created:
        response.headers["Idempotent-Replayed"] = "true"
    return response


@routes.post("/v1/masks")
async def masks(request: web.Request) -> web.StreamResponse:
    await caller(request)
    asked = await body(request, SessionRequest)
    async with asking(request) as asker:
        masked = replace(asked, mask=asked.mask or True, preview=None)
        preview = partial(request.app[GATEWAY].intake.preview, asker.user, masked)
        return await progress.answer(request, preview)


@routes.get("/v1/sessions")
async def history(request: web.Request) -> web.Response:
    gateway, user = request.app[GATEWAY], await caller(request)
    limit = whole_number("limit", request.query.get("limit", "50"), 1, 200)
    query, before, matter = (query_text(request, name) for name in ("q", "before", "matter"))
    if before is not None and not await gateway.store.history.has_place(user.id, before):
        raise RequestError("before must be the id of one of your sessions", "before")
    found = [
        views.summary(session, gateway.coordinators.waiting_for(session), match)
        async for session, match in gateway.history.find(
            user.id, query or "", limit + 1, before=before, matter=matter and matter.strip()
        )
    ]
    return reply(views.Page(found[:limit], found[limit - 1].id if len(found) > limit else None))


@routes.get(_SESSION)
async def show(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    await caller(request)
    view = await _viewer(request)(await _read(request, request.match_info["id"]))
    view.slow_reason = await timings.slow_reason(gateway, view.id) if view.finish_reason else None
    return reply(view)


@routes.get(f"{_SESSION}/stream", allow_head=False)
async def stream(request: web.Request) -> web.StreamResponse:
    gateway, user = request.app[GATEWAY], await caller(request, light=True, follows=True)
    after = whole_number("after", request.query.get("after", "0"))
    # A browser reconnects to its first URL, so the header is the later word.
    if last_event := request.headers.get("Last-Event-ID"):
        after = whole_number("Last-Event-ID", last_event)
    untold = Heartbeat, *(kind for name, kind in _ON_REQUEST.items() if not _flag(request, name, "0"))
    asked = request.query.get("heartbeat_s")
    heartbeat_s = math.inf if asked is None else whole_number("heartbeat_s", asked, 1)
    async with gateway.sessions.follow(user, request.match_info["id"], after, heartbeat_s) as events:
        return await sse.send(request, events, partial(_frame, untold=untold))


@routes.get(f"{_SESSION}/provenance")
async def provenance(request: web.Request) -> web.Response:
    gateway, user = request.app[GATEWAY], await caller(request)
    session = await gateway.sessions.get(user, request.match_info["id"])
    roster = (await gateway.catalog.get(session.roster)).roster
    return reply(views.provenance(roster, await gateway.store.sessions.provenance(session.id)))


@routes.post(f"{_SESSION}/cancel")
async def cancel(request: web.Request) -> web.Response:
    gateway, user = request.app[GATEWAY], await caller(request)
    view = _viewer(request)
    await gateway.sessions.cancel(user, request.match_info["id"])
    return reply(await view(await _read(request, request.match_info["id"])))


@routes.delete(_SESSION)
async def delete(request: web.Request) -> web.Response:
    gateway, user = request.app[GATEWAY], await caller(request)
    session = await gateway.sessions.get(user, request.match_info["id"])
    await outwait(lambda: gateway.sessions.delete(session.id), gateway.config.store_wait_s)
    gateway.intake.forget(user.id)
    return reply(views.Deleted(session.id))


@routes.get("/v1/matters")
async def matters(request: web.Request) -> web.Response:
    gateway, user = request.app[GATEWAY], await caller(request)
    return reply(views.Matters(await gateway.store.history.matters(user.id)))


@routes.get("/v1/me")
async def me(request: web.Request) -> web.Response:
    gateway, user = request.app[GATEWAY], await caller(request)
    roster = await gateway.store.rosters.current()
    panel = (
        None
        if roster is None
        else views.Panel(
            roster.id, roster.firms, roster.context, roster.vocabulary.chat, await _thinking(gateway, roster)
        )
    )
    days, limits = (await retention.load(gateway.store)).days, gateway.intake.limits
    return reply(views.Me(user.id, user.name, user.firm, user.admin, days, panel, limits, user.always_masked))


async def _thinking(gateway: Gateway, roster: Roster) -> ThinkingMode:
    """She can still sign in if the tokenizer will not load."""
    with contextlib.suppress(ApiError):
        tokenizer = (
            await gateway.catalog.tokenizer(roster.vocabulary.tokenizer) if roster.vocabulary.chat else None
        )
        if tokenizer and tokenizer.chat_format:
            return tokenizer.chat_format.switches.thinking
    return "off"


def _flag(request: web.Request, name: str, default: str) -> bool:
    return bool(whole_number(name, request.query.get(name, default), most=1))


async def _read(request: web.Request, session: str) -> Transcript:
    detail = Detail.WHOLE if _flag(request, "prompt", "1") else Detail.STATE
    return await request.app[GATEWAY].sessions.read(request[CALLER], session, detail)


def _viewer(request: web.Request) -> Callable[[Transcript], Awaitable[views.OutputView]]:
    """Reads the query first, so that a bad one is refused before anything is changed."""
    return partial(_view, request.app[GATEWAY], prompt=_flag(request, "prompt", "1"))


async def _view(gateway: Gateway, transcript: Transcript, *, prompt: bool) -> views.OutputView:
    session, sessions = transcript.session, gateway.sessions
    text, thought = await sessions.text(transcript), await sessions.thought(transcript)
    place = sessions.place(session.id, owned=session.owner is not None) if session.open else None
    reading = sessions.reading(session.id) if session.open else None
    waiting_for = gateway.coordinators.waiting_for(session)
    output = views.output_view(transcript, text, thought, waiting_for, place, reading)
    return views.with_prompt(output, session) if prompt else output


def _frame(event: Event, *, untold: tuple[type, ...]) -> bytes:
    if isinstance(event, Commit):
        return b"id: %d\nevent: commit\ndata: %b\n\n" % (event.start + len(event.tokens), _encode(event))
    if isinstance(event, untold):
        return sse.comment(event)
    return b"event: %b\ndata: %b\n\n" % (type(event).__name__.lower().encode(), _encode(event))
