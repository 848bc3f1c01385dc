"""The routes, and the records that they answer from."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import AsyncIterator
from typing import NoReturn

from aiohttp import web
from msgspec.structs import replace

from enbanc.chores import persist
from enbanc.gateway.cluster.damage import problem
from enbanc.gateway.context import GATEWAY, require_admin, whole_number
from enbanc.gateway.http.replies import ApiError, reply
from enbanc.gateway.routes.views import Deleted
from enbanc.gateway.status import pace, servers
from enbanc.gateway.status.assessment import assess, noted
from enbanc.gateway.status.gauges import Gauges
from enbanc.gateway.status.readings import Readings
from enbanc.store import Damaged, StoreError, Unavailable
from enbanc.store.tables.standing import ServerId, Standings
from enbanc.wire.feed import Status

routes = web.RouteTableDef()

_READINGS = web.AppKey("readings", Readings)
_MOMENTS = web.AppKey("moments", deque[list[Status]])
_STORE_WAIT_S = 1.5
_EVERY_S = 5.0
_KEEP, _SPAN_S = 181, 20.0
"""An hour."""
_NOTE_SERVERS_S = 1.0
"""Less than it takes a coordinator to drop a frozen server."""


@routes.get("/v1/admin/status")
async def status(request: web.Request) -> web.Response:
    """If the store cannot check the key in time, the refusal says what is wrong with it."""
    gateway, watch = request.app[GATEWAY], request.app[GATEWAY].store_watch
    feeds = gateway.coordinators.feeds
    try:
        async with asyncio.timeout(_STORE_WAIT_S):
            await require_admin(request)
        views = await feeds.survey()
        async with asyncio.timeout(_STORE_WAIT_S):
            found = await assess(gateway, views, list(request.app[_READINGS].intervals))
    except Damaged as error:
        gateway.damage.note(error)
        raise ApiError(503, "store_damaged", problem([str(error)]), retry_after=60) from None
    except (TimeoutError, Unavailable):
        causes = " ".join([f"The store did not answer within {_STORE_WAIT_S:g} s.", *watch.problems()])
        raise ApiError(503, "store_unavailable", causes, retry_after=5) from None
    recent = pace.Recent(request.app[_MOMENTS], views, feeds.silences.within(pace.SPAN_S, time.monotonic()))
    seated = [firm.name for firm in found.firms if firm.share is not None]
    return reply(replace(found, pace=pace.pace(recent, seated), slow=list(pace.slow_parts(recent, seated))))


@routes.delete("/v1/admin/servers/{firm}/{number}")
async def forget(request: web.Request) -> web.Response:
    store, firm = (await require_admin(request)).store, request.match_info["firm"]
    number = whole_number("number", request.match_info["number"], most=255)
    if not await servers.forget(store, firm, number):
        raise ApiError(404, "server_not_found", "no such server has served", "firm")
    return reply(Deleted(f"{firm}/{number}"))


@routes.delete("/v1/admin/disputes/{firm}/{number}")
async def trust(request: web.Request) -> web.Response:
    standings = Standings((await require_admin(request)).store)
    number = whole_number("number", request.match_info["number"], most=255)
    server = ServerId(request.match_info["firm"], number)
    if server not in (await standings.read()).disputes:
        raise ApiError(404, "server_not_found", "no such server is in dispute", "firm")
    await standings.settle(server)
    return reply(Deleted(str(server)))


async def recording(app: web.Application) -> AsyncIterator[None]:
    """Take readings for as long as the gateway runs, so that the charts open with a past."""
    readings = app[_READINGS] = Readings(_KEEP, _SPAN_S)
    watch, feeds = app[GATEWAY].store_watch, app[GATEWAY].coordinators.feeds
    moments = app[_MOMENTS] = deque[list[Status]](maxlen=pace.KEEP)

    async def record() -> NoReturn:
        while True:
            started = time.monotonic()
            await asyncio.sleep(_EVERY_S)
            now, gauges = time.monotonic(), Gauges.of(feeds.statuses, app[GATEWAY].admission.gate)
            silent_s = feeds.silences.within(now - started, now)
            readings.take(feeds.statuses, gauges, time.time(), now - started, silent_s)

    async def keep_moments() -> NoReturn:
        while True:
            await asyncio.sleep(pace.EVERY_S)
            moments.append(feeds.statuses)

    async def note_servers() -> NoReturn:
        while True:
            await asyncio.sleep(_NOTE_SERVERS_S)
            with contextlib.suppress(StoreError):
                await noted(app[GATEWAY])

    async def note_grants() -> NoReturn:
        """Ours, and those of the store's nodes, which cannot write for themselves."""
        gateway, noted = app[GATEWAY], set[tuple[str, int]]()
        while True:
            grants = watch.grants()
            if credentials := gateway.coordinators.feeds.credentials:
                credentials.refresh()
                grants.add((credentials.identity.name, credentials.identity.grant))
            with contextlib.suppress(StoreError):
                for grant in grants - noted:
                    await gateway.store.registry.note_grant(*grant)
                    noted.add(grant)
            await asyncio.sleep(_NOTE_SERVERS_S)

    tasks = [
        asyncio.create_task(persist(job))
        for job in (record, keep_moments, note_servers, note_grants, watch.run)
    ]
    yield
    for task in tasks:
        task.cancel()
