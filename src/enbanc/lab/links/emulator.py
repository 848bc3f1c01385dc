"""Every firm's link, and the controls over them."""

import asyncio
import hmac
import multiprocessing
import socket
from functools import partial

import msgspec
import uvloop
from aiohttp import web
from aiohttp.typedefs import Handler

from enbanc.lab.conditions import Conditions
from enbanc.lab.links.relay import Caller
from enbanc.lab.links.shaping import Cap, Path, SharedCap, Timetable
from enbanc.lab.topology import usable_cores

HOST = "127.0.0.1"
_FIRMS_A_PROCESS = 6
_CORES_A_PROCESS = 8


class LinksConfig(msgspec.Struct, frozen=True):
    conditions: Conditions
    ports: dict[int, int]
    """By firm, the port on loopback of the proxy that leads across its link."""
    targets: frozenset[str]
    """The coordinators' addresses. The proxies lead nowhere else."""
    control_port: int
    key: str
    processes: int | None = None
    """By default, as many as the firms and the cores make useful."""


class Emulator:
    """One core relays some 25,000 messages a second, which 24 firms of four servers can exceed.

    So the firms are dealt out to several processes, which share only the ingress and the controls.
    """

    def __init__(self, config: LinksConfig) -> None:
        self._config = config
        firms, ingress_mbit_s = config.conditions.firms, config.conditions.ingress_mbit_s
        ingress = None if ingress_mbit_s is None else SharedCap(ingress_mbit_s)
        self._up = [Path(Cap(firm.link_mbit_s), firm.rtt_ms / 2000, ingress) for firm in firms]
        self._down = [Path(Cap(firm.link_mbit_s), firm.rtt_ms / 2000) for firm in firms]

    def run(self) -> None:
        """Serve until any of the processes ends. The first also has the controls."""
        useful = min(len(self._config.ports) // _FIRMS_A_PROCESS, usable_cores() // _CORES_A_PROCESS)
        count = self._config.processes or max(useful, 1)
        forking, children = multiprocessing.get_context("fork"), []
        for number in range(1, count):
            listeners = self._listen(number, count)
            children.append(forking.Process(target=self._run_child, args=[listeners], daemon=True))
            children[-1].start()
            for listener in listeners:
                listener.close()
        uvloop.run(self._serve(self._listen(0, count), [child.sentinel for child in children], controls=True))

    def _listen(self, number: int, count: int) -> dict[socket.socket, int]:
        """Each one's firm."""
        ports = list(self._config.ports.items())[number::count]
        return {socket.create_server((HOST, port)): firm for firm, port in ports}

    def _run_child(self, listeners: dict[socket.socket, int]) -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        uvloop.run(self._serve(listeners, [parent.sentinel], controls=False))

    async def _serve(self, listeners: dict[socket.socket, int], others: list[int], *, controls: bool) -> None:
        """`others` become readable when those processes end."""
        loop, timetable, ended = asyncio.get_running_loop(), Timetable(), asyncio.Event()
        for sentinel in others:
            loop.add_reader(sentinel, ended.set)
        for listener, firm in listeners.items():
            caller = partial(Caller, self._up[firm], self._down[firm], timetable, self._config.targets)
            await loop.create_server(caller, sock=listener, backlog=socket.SOMAXCONN)
        if controls:
            runner = web.AppRunner(self._controls(), access_log=None)
            await runner.setup()
            await web.TCPSite(runner, HOST, self._config.control_port).start()
        await ended.wait()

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
        up, down = ([path.switch.carried for path in paths] for paths in (self._up, self._down))
        return web.json_response({"up": up, "down": down})

    async def _cut(self, request: web.Request) -> web.Response:
        for path in self._paths(request):
            path.switch.cut = True
        return web.Response(status=204)

    async def _heal(self, request: web.Request) -> web.Response:
        for path in self._paths(request):
            path.switch.cut = False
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
