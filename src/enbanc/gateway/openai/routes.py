"""The handlers. These clients cannot resume, so a request that ends early cancels its session."""

from aiohttp import web

from enbanc.domain.events import Commit, Done
from enbanc.domain.request import RequestError, SessionRequest
from enbanc.gateway import sse
from enbanc.gateway.context import GATEWAY, caller, fields, while_authorised
from enbanc.gateway.openai import requests
from enbanc.gateway.openai.answers import Answer, ChatAnswer
from enbanc.gateway.openai.shapes import Delivery, ModelCard, ModelList
from enbanc.gateway.replies import reply
from enbanc.store import User

routes = web.RouteTableDef()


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
    user = await caller(request)
    return await _answer(request, user, Answer, *requests.completion(await fields(request)))


@routes.post("/v1/chat/completions")
async def chat(request: web.Request) -> web.StreamResponse:
    user, body = await caller(request), await fields(request)
    names = requests.chat_names(body)
    try:
        return await _answer(request, user, ChatAnswer, *requests.chat(body))
    except RequestError as error:
        if error.param not in names:
            raise
        name = names[error.param]
        raise RequestError(str(error).replace(error.param, name, 1), name, error.code) from None


async def _answer(
    request: web.Request, user: User, kind: type[Answer], asked: SessionRequest, delivery: Delivery
) -> web.StreamResponse:
    gateway = request.app[GATEWAY]
    session, _ = await gateway.intake.start(user, asked)
    answer = kind(session, delivery.stream_options)
    try:
        async with gateway.sessions.follow_new(session) as events:
            if delivery.stream:
                return await sse.send(request, events, answer.frames, answer.farewell)
            pieces = []
            async with while_authorised(request):
                async for event in events:
                    if isinstance(event, Commit | Done):
                        pieces.append(event.text)
                    if isinstance(event, Done):
                        answer.done = event
            return reply(answer.whole("".join(pieces)))
    finally:
        if answer.done is None:
            gateway.intake.abandon(user, session.id)
