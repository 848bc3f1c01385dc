"""The routes that a user's own sessions are started, read and ended by."""

from functools import partial

import msgspec
from aiohttp import web
from msgspec.structs import replace

from enbanc.domain.events import Commit, Queued
from enbanc.domain.request import RequestError, SessionRequest
from enbanc.domain.session import Transcript
from enbanc.gateway.cluster.outage import outwait
from enbanc.gateway.context import GATEWAY, ID, Gateway, asking, body, caller, query_text, whole_number
from enbanc.gateway.http import sse
from enbanc.gateway.http.replies import reply
from enbanc.gateway.reading import retention
from enbanc.gateway.reading.events import Event, Heartbeat
from enbanc.gateway.routes import views

routes = web.RouteTableDef()

_SESSION = f"/v1/sessions/{ID}"
_MAX_KEY_LENGTH = 255
_encode = msgspec.json.Encoder().encode


@routes.post("/v1/sessions")
async def create(request: web.Request) -> web.Response:
    gateway, user = request.app[GATEWAY], await caller(request, light=True)
    key = request.headers.get("Idempotency-Key")
    if key is not None and not 1 <= len(key) <= _MAX_KEY_LENGTH:
        raise RequestError(f"Idempotency-Key must have 1 to {_MAX_KEY_LENGTH} characters", "Idempotency-Key")
    asked = await body(request, SessionRequest)
    async with asking(request) as asker:
        asker.idempotency_key = key
        session, created = await gateway.intake.start(asker, asked)
    transcript = Transcript(session, 0, []) if created else await gateway.sessions.read(user, session.id)
    response = reply(await _view(gateway, transcript), 201)
    response.headers["Location"] = f"/v1/sessions/{session.id}"
    if not created:
        response.headers["Idempotent-Replayed"] = "true"
    return response


@routes.post("/v1/masks")
async def masks(request: web.Request) -> web.Response:
    await caller(request)
    asked = await body(request, SessionRequest)
    async with asking(request) as asker:
        masked = replace(asked, mask=asked.mask or True, preview=None)
        return reply(await request.app[GATEWAY].intake.preview(asker.user, masked))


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
    gateway, user = request.app[GATEWAY], await caller(request)
    return reply(await _view(gateway, await gateway.sessions.read(user, request.match_info["id"])))


@routes.get(f"{_SESSION}/stream", allow_head=False)
async def stream(request: web.Request) -> web.StreamResponse:
    gateway, user = request.app[GATEWAY], await caller(request, light=True)
    after = whole_number("after", request.query.get("after", "0"))
    # A browser reconnects to its first URL, so the header is the later word.
    if last_event := request.headers.get("Last-Event-ID"):
        after = whole_number("Last-Event-ID", last_event)
    told = bool(whole_number("queued", request.query.get("queued", "0"), most=1))
    async with gateway.sessions.follow(user, request.match_info["id"], after) as events:
        return await sse.send(request, events, partial(_frame, queued=told))


@routes.get(f"{_SESSION}/provenance")
async def provenance(request: web.Request) -> web.Response:
    gateway, user = request.app[GATEWAY], await caller(request)
    session = await gateway.sessions.get(user, request.match_info["id"])
    roster = (await gateway.catalog.get(session.roster)).roster
    return reply(views.provenance(roster, await gateway.store.sessions.provenance(session.id)))


@routes.post(f"{_SESSION}/cancel")
async def cancel(request: web.Request) -> web.Response:
    gateway, user = request.app[GATEWAY], await caller(request)
    await gateway.sessions.cancel(user, request.match_info["id"])
    return reply(await _view(gateway, await gateway.sessions.read(user, request.match_info["id"])))


@routes.delete(_SESSION)
async def delete(request: web.Request) -> web.Response:
    gateway, user = request.app[GATEWAY], await caller(request)
    session = await gateway.sessions.get(user, request.match_info["id"])
    await outwait(lambda: gateway.sessions.delete(session.id), gateway.config.store_wait_s)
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
        else views.Panel(roster.id, roster.firms, roster.context, roster.vocabulary.chat)
    )
    days, limits = (await retention.load(gateway.store)).days, gateway.intake.limits
    return reply(views.Me(user.id, user.name, user.firm, user.admin, days, panel, limits, user.always_masked))


async def _view(gateway: Gateway, transcript: Transcript) -> views.SessionView:
    waiting_for = gateway.coordinators.waiting_for(transcript.session)
    text = await gateway.sessions.text(transcript)
    place = gateway.sessions.place(transcript.session.id) if transcript.session.open else None
    return views.session_view(transcript.session, waiting_for, place, transcript.tokens, text)


def _frame(event: Event, *, queued: bool) -> bytes:
    if isinstance(event, Commit):
        return b"id: %d\nevent: commit\ndata: %b\n\n" % (event.start + len(event.tokens), _encode(event))
    if isinstance(event, Heartbeat) or (isinstance(event, Queued) and not queued):
        return sse.comment(event)
    return b"event: %b\ndata: %b\n\n" % (type(event).__name__.lower().encode(), _encode(event))
