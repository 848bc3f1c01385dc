"""The HTTP application: its routes, and what every request passes through."""

import asyncio
import time

import structlog
from aiohttp import web
from aiohttp.typedefs import Handler

from enbanc.domain.request import RequestError
from enbanc.gateway import admin, monitoring, native
from enbanc.gateway.context import GATEWAY, MAX_BODY, Gateway
from enbanc.gateway.replies import ApiError
from enbanc.store import Unavailable

_RETRY_S = 0.2


def build(gateway: Gateway) -> web.Application:
    app = web.Application(middlewares=[_count, _explain, _outwait_store], client_max_size=MAX_BODY)
    app[GATEWAY] = gateway
    for module in (native, admin, monitoring):
        app.add_routes(module.routes)
    app.on_response_prepare.append(_protect)
    return app


@web.middleware
async def _count(request: web.Request, handler: Handler) -> web.StreamResponse:
    response = await handler(request)
    request.app[GATEWAY].metrics.requests.labels(_route(request), response.status).inc()
    return response


@web.middleware
async def _explain(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Give every failure the same JSON shape."""
    try:
        return await handler(request)
    except ApiError as error:
        return error.response()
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
        structlog.get_logger().exception("a request failed", route=_route(request))
        return ApiError(500, "internal_error", "the gateway failed; its log says why").response()


@web.middleware
async def _outwait_store(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Turn a short outage of the store into a delay. Every handler is safe to run again."""
    deadline = time.monotonic() + request.app[GATEWAY].config.store_wait_s
    while True:
        try:
            return await handler(request)
        except Unavailable as error:
            if time.monotonic() > deadline:
                structlog.get_logger().warning("the store is unavailable", reason=str(error))
                raise ApiError(503, "store_unavailable", "the store is unavailable", retry_after=5) from None
        await asyncio.sleep(_RETRY_S)


async def _protect(_request: web.Request, response: web.StreamResponse) -> None:
    response.headers.setdefault("Cache-Control", "no-store")
    response.headers["X-Content-Type-Options"] = "nosniff"
    response.headers["Server"] = "enbanc"


def _route(request: web.Request) -> str:
    """The route's pattern. The path itself is the caller's text, which belongs in no log or label."""
    resource = request.match_info.route.resource
    return f"{request.method} {resource.canonical}" if resource else "unknown"
