"""The route behind the status page and `enbanc status`."""

import asyncio
import time
from collections.abc import AsyncIterator
from typing import NoReturn

from aiohttp import web

from enbanc.gateway.context import GATEWAY, require_admin
from enbanc.gateway.page.readings import Readings
from enbanc.gateway.page.report import report
from enbanc.gateway.replies import reply

routes = web.RouteTableDef()

_READINGS = web.AppKey("readings", Readings)
_EVERY_S = 5.0
_KEEP = 180


@routes.get("/v1/admin/status")
async def status(request: web.Request) -> web.Response:
    await require_admin(request)
    gateway = request.app[GATEWAY]
    roster = await gateway.store.rosters.current()
    intervals = list(request.app[_READINGS].intervals)
    return reply(report(roster, gateway.coordinators.feeds.statuses, intervals, time.time()))


async def recording(app: web.Application) -> AsyncIterator[None]:
    """Take readings for as long as the gateway runs, so that the charts open with a past."""
    readings = app[_READINGS] = Readings(_KEEP)

    async def record() -> NoReturn:
        while True:
            started = time.monotonic()
            await asyncio.sleep(_EVERY_S)
            readings.take(app[GATEWAY].coordinators.feeds.statuses, time.time(), time.monotonic() - started)

    task = asyncio.create_task(record())
    yield
    task.cancel()
