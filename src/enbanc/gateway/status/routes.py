"""The routes, and the records that they answer from."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from typing import NoReturn

from aiohttp import web

from enbanc.gateway.context import GATEWAY, require_admin, whole_number
from enbanc.gateway.replies import ApiError, reply
from enbanc.gateway.status import servers
from enbanc.gateway.status.readings import Readings
from enbanc.gateway.status.report import report
from enbanc.gateway.views import Deleted
from enbanc.store import StoreError

routes = web.RouteTableDef()

_READINGS = web.AppKey("readings", Readings)
_EVERY_S = 5.0
_KEEP = 180
_NOTE_SERVERS_S = 1.0
"""Less than it takes a coordinator to drop a frozen server."""


@routes.get("/v1/admin/status")
async def status(request: web.Request) -> web.Response:
    await require_admin(request)
    gateway = request.app[GATEWAY]
    roster = await gateway.store.rosters.current()
    intervals = list(request.app[_READINGS].intervals)
    statuses = gateway.coordinators.feeds.statuses
    expected = await servers.expected(gateway.store, statuses)
    return reply(report(roster, statuses, expected, intervals, time.time()))


@routes.delete("/v1/admin/servers/{firm}/{number}")
async def forget(request: web.Request) -> web.Response:
    store, firm = (await require_admin(request)).store, request.match_info["firm"]
    number = whole_number("number", request.match_info["number"], most=255)
    if not await servers.forget(store, firm, number):
        raise ApiError(404, "server_not_found", "no such server has served", "firm")
    return reply(Deleted(f"{firm}/{number}"))


async def recording(app: web.Application) -> AsyncIterator[None]:
    """Take readings for as long as the gateway runs, so that the charts open with a past."""
    readings = app[_READINGS] = Readings(_KEEP)

    async def record() -> NoReturn:
        while True:
            started = time.monotonic()
            await asyncio.sleep(_EVERY_S)
            readings.take(app[GATEWAY].coordinators.feeds.statuses, time.time(), time.monotonic() - started)

    async def note_servers() -> NoReturn:
        while True:
            await asyncio.sleep(_NOTE_SERVERS_S)
            with contextlib.suppress(StoreError):
                await servers.expected(app[GATEWAY].store, app[GATEWAY].coordinators.feeds.statuses)

    tasks = [asyncio.create_task(record()), asyncio.create_task(note_servers())]
    yield
    for task in tasks:
        task.cancel()
