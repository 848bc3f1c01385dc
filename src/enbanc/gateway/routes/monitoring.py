"""The routes that monitors ask."""

import asyncio
from collections.abc import Iterable

import msgspec
from aiohttp import web
from prometheus_client import Metric, generate_latest
from prometheus_client.registry import Collector

from enbanc.domain.health import Concern
from enbanc.gateway.context import GATEWAY, caller
from enbanc.gateway.http.replies import ApiError, reply
from enbanc.gateway.status.assessment import assess
from enbanc.store import Damaged

routes = web.RouteTableDef()

_OPERATOR = "operator"
"""The firm of the operator's own users, such as Prometheus."""
_FOR_ANY_KEY = (
    "enbanc_coordinators",
    "enbanc_firm_silent",
    "enbanc_server_up",
    "enbanc_certificate_expiry_seconds",
)
"""What no request moves. On a quiet cluster, any count of work, bytes or time measures one lawyer's draft."""
_FOR_A_LOST_KEY = ("enbanc_problem",)
"""It then names only the damage, which any other route would tell that caller too."""


class _Collected(Collector):
    def __init__(self, metrics: Iterable[Metric]) -> None:
        self._metrics = list(metrics)

    def collect(self) -> list[Metric]:
        return self._metrics


class Health(msgspec.Struct):
    """`coordinators` counts those that hear from every firm."""

    ready: bool
    coordinators: int
    status: str = "ok"


@routes.get("/health")
async def health(request: web.Request) -> web.Response:
    """Answers from memory, so that it tells of this process alone. `ready` tells of the rest.

    Load balancers ask it. It fails only while this gateway is cut off, or they would drop every one.
    """
    coordinators = request.app[GATEWAY].coordinators
    if coordinators.isolated:
        raise coordinators.isolation.refusal()
    if coordinators.out_of_reach:
        raise ApiError(503, "isolated", f"{coordinators.name} reaches no coordinator, although some run")
    return reply(Health(coordinators.able > 0, coordinators.able))


@routes.get("/ready")
async def ready(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    if not (able := gateway.coordinators.able):
        raise ApiError(503, "not_ready", "no coordinator hears from every firm")
    if not any(status.fit for status in gateway.coordinators.feeds.statuses):
        raise ApiError(503, "not_ready", "every coordinator lacks the store or processor time")
    if gateway.admission.is_full:
        raise ApiError(503, "not_ready", "the queue is so long that a new session would be refused")
    return reply(Health(True, able))


@routes.get("/metrics")
async def metrics(request: web.Request) -> web.Response:
    gateway, user = request.app[GATEWAY], None
    views = gateway.coordinators.feeds.views
    try:
        user = await caller(request)
        if user.admin or user.firm == _OPERATOR:
            views = await gateway.coordinators.feeds.survey()
        concerns = (await assess(gateway, views)).concerns
    except Damaged as error:
        gateway.damage.note(error)
        concerns = [Concern("damage", "", str(error))]
    shown = gateway.metrics.scrape(views, concerns)
    if not (user and (user.admin or user.firm == _OPERATOR)):
        shown = [metric for metric in shown if metric.name in (_FOR_ANY_KEY if user else _FOR_A_LOST_KEY)]
    # With hundreds of servers, writing them out here would pause the streams.
    body = await asyncio.to_thread(generate_latest, _Collected(shown))
    return web.Response(body=body, headers={"Content-Type": "text/plain; version=0.0.4; charset=utf-8"})
