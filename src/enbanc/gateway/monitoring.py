"""The routes that monitors ask."""

import msgspec
from aiohttp import web
from prometheus_client import generate_latest

from enbanc.gateway.context import GATEWAY, caller
from enbanc.gateway.replies import ApiError, reply

routes = web.RouteTableDef()


class Health(msgspec.Struct):
    """`coordinators` counts those that hear from every firm."""

    ready: bool
    coordinators: int
    status: str = "ok"


@routes.get("/health")
async def health(request: web.Request) -> web.Response:
    """Answers from memory, so that it tells of this process alone. `ready` tells of the rest."""
    coordinators = request.app[GATEWAY].coordinators
    return reply(Health(coordinators.able > 0 and not coordinators.isolated, coordinators.able))


@routes.get("/ready")
async def ready(request: web.Request) -> web.Response:
    if not (able := request.app[GATEWAY].coordinators.able):
        raise ApiError(503, "not_ready", "no coordinator hears from every firm")
    return reply(Health(True, able))


@routes.get("/metrics")
async def metrics(request: web.Request) -> web.Response:
    await caller(request)
    text = generate_latest(request.app[GATEWAY].metrics.registry)
    return web.Response(body=text, headers={"Content-Type": "text/plain; version=0.0.4; charset=utf-8"})
