"""The handlers. Unless it asks for the background, a request that ends early cancels its sessions."""

from functools import partial

from aiohttp import web

from enbanc.domain.session import Detail, Session
from enbanc.gateway.context import GATEWAY, ID, asking, caller, fields, whole_number
from enbanc.gateway.http import sse
from enbanc.gateway.http.replies import ApiError, reply
from enbanc.gateway.openai import conversations, padding, requests, responses
from enbanc.gateway.openai.answers import Answer, ChatAnswer
from enbanc.gateway.openai.responses import ResponseStream
from enbanc.gateway.openai.running import Running, drop_prompts, following, running, start
from enbanc.gateway.openai.shapes import ModelCard, ModelList
from enbanc.gateway.routes import native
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
    with request.app[GATEWAY].sessions.connection(await caller(request, light=True)):
        return await _answer(request, await _start_completion(request))


@routes.post("/v1/chat/completions")
async def chat(request: web.Request) -> web.StreamResponse:
    with request.app[GATEWAY].sessions.connection(await caller(request, light=True)):
        return await _answer(request, await _start_chat(request))


@routes.post("/v1/responses")
async def respond(request: web.Request) -> web.StreamResponse:
    gateway, user = request.app[GATEWAY], await caller(request)
    with gateway.sessions.connection(user):
        sessions, stream, background = await _start_response(request, user)
        if not background:
            async with running(request, sessions) as run:
                return await _respond(request, run, stream=stream, background=False)
        if not stream:
            return reply(responses.begun(sessions[0], background=True))
        async with (
            gateway.sessions.follow_new(sessions[0], resumable=True) as events,
            following(gateway, sessions, [events]) as run,
        ):
            return await _respond(request, run, background=True)


@routes.get(_RESPONSE, allow_head=False)
async def retrieve(request: web.Request) -> web.StreamResponse:
    gateway, user = request.app[GATEWAY], await caller(request)
    if request.query.get("stream", "").lower() != "true":
        return await _as_stored(request, user)
    after = request.query.get("starting_after")
    number = -1 if after is None else whole_number("starting_after", after)
    sessions = [await gateway.sessions.get(user, request.match_info["id"])]
    async with (
        gateway.sessions.follow(user, sessions[0].id, 0) as events,
        following(gateway, sessions, [events]) as run,
    ):
        return await _respond(request, run, number)


@routes.post(f"{_RESPONSE}/cancel")
async def cancel(request: web.Request) -> web.Response:
    gateway, user = request.app[GATEWAY], await caller(request)
    await gateway.sessions.cancel(user, request.match_info["id"])
    return await _as_stored(request, user)


routes.delete(_RESPONSE)(native.delete)


async def _body(request: web.Request) -> requests.Fields:
    try:
        return await fields(request)
    except ApiError as error:
        raise requests.too_large(error) from None


async def _start_completion(request: web.Request) -> Answer:
    """This and the next two are apart from their handlers, so that the body does not outlive them."""
    with requests.explained(body := await _body(request)):
        asked, delivery = requests.completion(body)
        with padding.while_starting(request, stream=delivery.stream):
            return Answer(await start(request, lambda _: asked), delivery)


async def _start_chat(request: web.Request) -> Answer:
    with requests.explained(body := await _body(request), "messages", "max_completion_tokens"):
        delivery = requests.chat(body)
        with padding.while_starting(request, stream=delivery.stream):
            return ChatAnswer(await start(request, partial(requests.chat_sessions, delivery)), delivery)


async def _start_response(request: web.Request, user: User) -> tuple[list[Session], bool, bool]:
    """Also says whether it is streamed, and whether it runs in the background."""
    gateway = request.app[GATEWAY]
    with requests.explained(body := await _body(request), "input", "max_output_tokens"):
        delivery = requests.response(body)
        with padding.while_starting(request, stream=delivery.stream):
            conversation = await conversations.gather(gateway, user, delivery)
            ask = partial(requests.response_sessions, delivery, *conversation)
            if not delivery.background:
                return await start(request, ask), delivery.stream, False
            async with asking(request) as asker:
                return await gateway.intake.start_all(asker, ask), delivery.stream, True


async def _answer(request: web.Request, answer: Answer) -> web.StreamResponse:
    async with running(request, answer.sessions) as run:
        return await _send(request, run, answer, stream=answer.streamed)


async def _respond(
    request: web.Request,
    run: Running,
    after: int = -1,
    *,
    stream: bool = True,
    background: bool | None = None,
) -> web.StreamResponse:
    catalog, session = request.app[GATEWAY].catalog, run.sessions[0]
    text, thought = await catalog.text_stream(session), await catalog.thought_stream(session)
    del session  # and its prompt
    return await _send(request, run, ResponseStream(run, text, thought, after, background), stream=stream)


async def _send(
    request: web.Request, run: Running, view: Answer | ResponseStream, *, stream: bool
) -> web.StreamResponse:
    drop_prompts(request, run)
    if stream:
        opened = request.get(padding.OPENED)
        return await sse.send(request, run.events, view.frames, view.farewell, view.opening(), opened)
    return await padding.send(request, run.events, view.whole)


async def _as_stored(request: web.Request, user: User) -> web.Response:
    sessions = request.app[GATEWAY].sessions
    transcript = await sessions.read(user, request.match_info["id"], Detail.STATE)
    text, thought = await sessions.text(transcript), await sessions.thought(transcript)
    return reply(responses.with_text(transcript.session, text, thought))
