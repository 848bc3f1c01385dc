"""The handlers. Unless it asks for the background, a request that ends early cancels its sessions."""

from functools import partial

from aiohttp import web

from enbanc.domain.session import Session
from enbanc.gateway.context import GATEWAY, ID, asking, caller, fields, while_authorised, whole_number
from enbanc.gateway.http import sse
from enbanc.gateway.http.replies import ApiError, draining, reply
from enbanc.gateway.masking.revealing import for_streaming
from enbanc.gateway.openai import conversations, requests, responses
from enbanc.gateway.openai.answers import Answer, ChatAnswer
from enbanc.gateway.openai.responses import ResponseStream
from enbanc.gateway.openai.running import following, running
from enbanc.gateway.openai.shapes import Choices, ModelCard, ModelList
from enbanc.gateway.reading.sessions import Events
from enbanc.gateway.routes import native
from enbanc.gateway.starting.intake import Ask
from enbanc.store import User

routes = web.RouteTableDef()

_RESPONSE = f"/v1/responses/{ID}"


@routes.get("/v1/models")
async def models(request: web.Request) -> web.Response:
    await caller(request)
    return reply(ModelList([ModelCard()]))


@routes.get("/v1/models/{model}")
async def model(request: web.Request) -> web.Response:
    await caller(request)
    requests.require_model(request.match_info["model"])
    return reply(ModelCard())


@routes.post("/v1/completions")
async def complete(request: web.Request) -> web.StreamResponse:
    await caller(request, light=True)
    with requests.explained(body := await _body(request)):
        asked, delivery = requests.completion(body)
        return await _answer(request, Answer, lambda _: asked, delivery)


@routes.post("/v1/chat/completions")
async def chat(request: web.Request) -> web.StreamResponse:
    await caller(request, light=True)
    with requests.explained(body := await _body(request), "messages", "max_completion_tokens"):
        delivery = requests.chat(body)
        return await _answer(request, ChatAnswer, partial(requests.chat_sessions, delivery), delivery)


@routes.post("/v1/responses")
async def respond(request: web.Request) -> web.StreamResponse:
    gateway, user, body = request.app[GATEWAY], await caller(request), await _body(request)
    with requests.explained(body, "input", "max_output_tokens"):
        delivery = requests.response(body)
        ask = partial(
            requests.response_sessions, delivery, *await conversations.gather(gateway, user, delivery)
        )
        if not delivery.background:
            return await _respond_now(request, ask, stream=delivery.stream)
        async with asking(request) as asker:
            [session] = map(for_streaming, await gateway.intake.start_all(asker, ask))
    if not delivery.stream:
        return reply(responses.begun(session, background=True))
    async with gateway.sessions.follow_new(session, resumable=True) as events:
        return await _stream_resumably(request, session, events, background=True)


@routes.get(_RESPONSE, allow_head=False)
async def retrieve(request: web.Request) -> web.StreamResponse:
    gateway, user = request.app[GATEWAY], await caller(request)
    if request.query.get("stream", "").lower() != "true":
        return await _as_stored(request, user)
    after = request.query.get("starting_after")
    number = -1 if after is None else whole_number("starting_after", after)
    session = for_streaming(await gateway.sessions.get(user, request.match_info["id"]))
    async with gateway.sessions.follow(user, session.id, 0) as events:
        return await _stream_resumably(request, session, events, number)


@routes.post(f"{_RESPONSE}/cancel")
async def cancel(request: web.Request) -> web.Response:
    user = await caller(request)
    await request.app[GATEWAY].sessions.cancel(user, request.match_info["id"])
    return await _as_stored(request, user)


routes.delete(_RESPONSE)(native.delete)


async def _body(request: web.Request) -> requests.Fields:
    try:
        return await fields(request)
    except ApiError as error:
        raise requests.too_large(error) from None


async def _answer(
    request: web.Request, kind: type[Answer], ask: Ask, delivery: Choices
) -> web.StreamResponse:
    async with running(request, ask) as (sessions, events):
        answer = kind(sessions, delivery)
        if delivery.stream:
            return await sse.send(request, events, answer.frames, answer.farewell, answer.opening())
        async with while_authorised(request):
            return reply(await answer.whole(events))


async def _respond_now(request: web.Request, ask: Ask, *, stream: bool) -> web.StreamResponse:
    gateway = request.app[GATEWAY]
    async with running(request, ask) as run:
        view = ResponseStream(run, await gateway.catalog.text_stream(run.sessions[0]), background=False)
        if stream:
            return await sse.send(request, run.events, view.frames, view.farewell, view.opening())
        async with while_authorised(request):
            async for event in run.events:
                view.frames(event)
        if view.final is None:
            raise draining()
        if (problem := view.final.error) and (details := view.final.incomplete_details):
            raise ApiError(
                410, details["reason"], f"session {view.final.id} ended early: {problem['message']}"
            )
        return reply(view.final)


async def _stream_resumably(
    request: web.Request, session: Session, events: Events, after: int = -1, background: bool | None = None
) -> web.StreamResponse:
    gateway = request.app[GATEWAY]
    async with following(gateway, [session], [events]) as run:
        view = ResponseStream(run, await gateway.catalog.text_stream(session), after, background)
        return await sse.send(request, run.events, view.frames, view.farewell, view.opening())


async def _as_stored(request: web.Request, user: User) -> web.Response:
    sessions = request.app[GATEWAY].sessions
    transcript = await sessions.read(user, request.match_info["id"])
    return reply(responses.with_text(transcript.session, await sessions.text(transcript)))
