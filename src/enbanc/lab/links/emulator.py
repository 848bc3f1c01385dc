"""Every firm's link, and the controls over them."""

import asyncio
import contextlib
import hmac
from collections.abc import AsyncIterator
from functools import partial

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from enbanc.lab.conditions import Conditions
from enbanc.lab.links.relay import Caller
from enbanc.lab.links.shaping import Cap, Path, Timetable

HOST = "127.0.0.1"


class Route(msgspec.Struct, frozen=True):
    """Connections to `port` cross the link of `firm` and come out at `target`, both on loopback."""

    firm: int
    port: int
    target: int


class LinksConfig(msgspec.Struct, frozen=True):
    conditions: Conditions
    routes: list[Route]
    control_port: int
    key: str


class Emulator:
    def __init__(self, config: LinksConfig) -> None:
        self._config = config
        firms, ingress_mbit_s = config.conditions.firms, config.conditions.ingress_mbit_s
        ingress = None if ingress_mbit_s is None else Cap(ingress_mbit_s)
        self._up = [Path(Cap(firm.link_mbit_s), firm.rtt_ms / 2000, ingress) for firm in firms]
        self._down = [Path(Cap(firm.link_mbit_s), firm.rtt_ms / 2000) for firm in firms]

    @contextlib.asynccontextmanager
    async def serving(self) -> AsyncIterator[None]:
        loop, timetable = asyncio.get_running_loop(), Timetable()
        async with contextlib.AsyncExitStack() as stack:
            for route in self._config.routes:
                paths = self._up[route.firm], self._down[route.firm]
                accept = partial(Caller, *paths, timetable, (HOST, route.target))
                stack.callback((await loop.create_server(accept, HOST, route.port)).close)
            controls = web.AppRunner(self._controls(), access_log=None)
            await controls.setup()
            stack.push_async_callback(controls.cleanup)
            await web.TCPSite(controls, HOST, self._config.control_port).start()
            yield

    def _controls(self) -> web.Application:
        @web.middleware
        async def authorize(request: web.Request, handler: Handler) -> web.StreamResponse:
            given = request.headers.get("Authorization", "").encode(errors="replace")
            if not hmac.compare_digest(given, f"Bearer {self._config.key}".encode()):
                raise web.HTTPUnauthorized
            return await handler(request)

        app = web.Application(middlewares=[authorize])
        app.router.add_get("/traffic", self._traffic)
        app.router.add_post(r"/firms/{firm:\d{1,6}}/cut", self._cut)
        app.router.add_post(r"/firms/{firm:\d{1,6}}/heal", self._heal)
        return app

    async def _traffic(self, _: web.Request) -> web.Response:
        up, down = ([path.carried for path in paths] for paths in (self._up, self._down))
        return web.json_response({"up": up, "down": down})

    async def _cut(self, request: web.Request) -> web.Response:
        for path in self._paths(request):
            path.cut = True
        return web.Response(status=204)

    async def _heal(self, request: web.Request) -> web.Response:
        for path in self._paths(request):
            path.heal()
        return web.Response(status=204)

    def _paths(self, request: web.Request) -> list[Path]:
        firm = int(request.match_info["firm"])
        if firm >= len(self._up):
            raise web.HTTPNotFound(text=f"there are {len(self._up)} firms")
        up, down = self._up[firm], self._down[firm]
        paths = {"up": [up], "down": [down], "both": [up, down]}.get(request.query.get("direction", "both"))
        if paths is None:
            raise web.HTTPBadRequest(text="direction is up, down or both")
        return paths
