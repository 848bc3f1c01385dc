"""The HTTP application: its routes, and what every request passes through."""

import structlog
from aiohttp import web
from aiohttp.typedefs import Handler

from enbanc.domain.request import RequestError
from enbanc.gateway import page
from enbanc.gateway.batches import routes as batches
from enbanc.gateway.cluster.isolation import Interrupted
from enbanc.gateway.cluster.outage import outwait
from enbanc.gateway.context import CALLER, GATEWAY, GO_ON_IF_ISOLATED, Gateway, has_written, route_of
from enbanc.gateway.http import cors
from enbanc.gateway.http.replies import (
    ApiError,
    StoreAway,
    draining,
    no_such_session,
    outcome_unknown,
    store_damaged,
)
from enbanc.gateway.limits import bounds
from enbanc.gateway.masking import always, erasing
from enbanc.gateway.openai import padding
from enbanc.gateway.openai import routes as openai
from enbanc.gateway.openapi import routes as openapi
from enbanc.gateway.routes import admin, evaluations, keys, monitoring, native, precedents, rosters, timings
from enbanc.gateway.sign_in import providers
from enbanc.gateway.sign_in import routes as sign_in
from enbanc.gateway.status import routes as status
from enbanc.gateway.usage import routes as usage
from enbanc.store import Damaged, NoSuchSession, Unavailable

_LONGEST_URL = 16384
"""Room for the longest search and matter, at 12 bytes for an escaped character."""
_CUT_SHORT = web.RequestKey("cut short", bool)
"""Set if the store failed an attempt that may have changed something."""


def build(gateway: Gateway) -> web.Application:
    app = web.Application(
        middlewares=[bounds.share, _count, padding.conclude, _own_up, _explain, _outwait_store, _turn_away],
        handler_args={"max_line_size": _LONGEST_URL},
    )
    app[GATEWAY] = gateway
    operators = admin, always, rosters, evaluations, monitoring, status, timings, usage
    for module in (native, openai, batches, keys, erasing, precedents, *operators, openapi):
        app.add_routes(module.routes)
    page.mount(app)
    sign_in.mount(app, providers.load(gateway.config.providers))
    cors.allow(app, gateway.config.cors_origins)
    app.cleanup_ctx.append(status.recording)
    app.on_response_prepare.append(_protect)
    return app


@web.middleware
async def _count(request: web.Request, handler: Handler) -> web.StreamResponse:
    response = await handler(request)
    request.app[GATEWAY].metrics.requests.labels(route_of(request), response.status).inc()
    if request.method != "GET" and request.path.startswith("/v1/admin/") and response.status < 300:
        structlog.get_logger().info("admin action", route=route_of(request), **request.match_info)
    return response


@web.middleware
async def _own_up(request: web.Request, handler: Handler) -> web.StreamResponse:
    """429 and 503 say that nothing happened. This alone decides whether a request may be told so."""
    response = await handler(request)
    if response.status not in (429, 503) or not (_CUT_SHORT in request or has_written(request)):
        return response
    unknown = outcome_unknown().response()
    if response.keep_alive is False:
        unknown.force_close()
    return unknown


@web.middleware
async def _explain(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Give every failure the same JSON shape."""
    try:
        return await handler(request)
    except ApiError as error:
        return error.response()
    except NoSuchSession:
        return no_such_session().response()
    except Damaged as error:
        request.app[GATEWAY].damage.note(error)
        return store_damaged().response()
    except RequestError as error:
        return ApiError(400, error.code, str(error), error.param).response()
    except web.HTTPClientError as error:
        response = ApiError(error.status, error.reason.lower().replace(" ", "_"), error.reason).response()
        if "Allow" in error.headers:
            response.headers["Allow"] = error.headers["Allow"]
        return response
    except web.HTTPException:
        raise
    except Exception:
        structlog.get_logger().exception("a request failed", route=route_of(request))
        return ApiError(500, "internal_error", "the gateway failed; its log says why").response()


@web.middleware
async def _turn_away(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Send clients to another gateway while this one is draining or cut off."""
    gateway = request.app[GATEWAY]
    isolation = gateway.coordinators.isolation
    if gateway.hub.draining:
        response = draining().response()
    elif not request.path.startswith(("/v1/", "/ready")):
        return await handler(request)
    elif isolation.cause:
        response = isolation.refusal().response()
    else:
        try:
            async with isolation.interrupting() as request[GO_ON_IF_ISOLATED]:
                return await handler(request)
        except Interrupted:
            _note_cut_short(request)
            response = isolation.refusal().response()
    response.force_close()
    return response


@web.middleware
async def _outwait_store(request: web.Request, handler: Handler) -> web.StreamResponse:
    """A handler is run again if the store fails it, so it must be safe to repeat."""

    async def attempt() -> web.StreamResponse:
        try:
            return await handler(request)
        except (Unavailable, StoreAway):
            _note_cut_short(request)
            raise

    return await outwait(attempt, request.app[GATEWAY].config.store_wait_s)


def _note_cut_short(request: web.Request) -> None:
    if request.method not in ("GET", "HEAD") and CALLER in request:
        request[_CUT_SHORT] = True


async def _protect(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.setdefault("Cache-Control", "no-store")
    response.headers["X-Content-Type-Options"] = "nosniff"
    response.headers["Server"] = "enbanc"
    if request.secure:
        response.headers["Strict-Transport-Security"] = "max-age=31536000"
