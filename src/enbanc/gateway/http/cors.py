"""Which other sites' pages may call the users' routes. They still need a key, and get no cookies."""

import aiohttp_cors
from aiohttp import web
from yarl import URL

from enbanc.errors import ConfigError

_CLOSED = ("/v1/admin/", "/v1/sign-in")
_EXPOSED = ("Idempotent-Replayed", "Location", "Retry-After")


def allow(app: web.Application, origins: list[str]) -> None:
    """Call this once every route is in place."""
    if not origins:
        return
    options = aiohttp_cors.ResourceOptions(allow_headers="*", expose_headers=_EXPOSED, max_age=600)
    cors = aiohttp_cors.setup(app, defaults={_as_browsers_send(origin): options for origin in origins})
    firsts: dict[str, web.Resource] = {}
    for route in list(app.router.routes()):
        path = route.resource.canonical if route.resource else ""
        if (
            isinstance(route.resource, web.Resource)
            and path.startswith("/v1/")
            and not path.startswith(_CLOSED)
        ):
            # Of a path's resources only the first gets a preflight, so it must know every method.
            first = firsts.setdefault(path, route.resource)
            cors.add(route if first is route.resource else first.add_route(route.method, route.handler))


def _as_browsers_send(origin: str) -> str:
    try:
        url = URL(origin)
        if url.path_qs in ("", "/") and "*" not in origin:
            return str(url.origin())
    except ValueError:
        pass
    raise ConfigError(f"cors_origins: {origin} is not a scheme and a host, such as https://chat.example.org")
