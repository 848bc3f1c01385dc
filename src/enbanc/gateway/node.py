"""The gateway process."""

import asyncio
import contextlib
import gc
import logging
import os
import resource
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial

import structlog
from aiohttp import web
from aiohttp.typedefs import Handler

from enbanc.chores import persist
from enbanc.config import ConfigError, GatewayConfig
from enbanc.gateway.app import build
from enbanc.gateway.batches.runner import Runner, sweep
from enbanc.gateway.context import Gateway
from enbanc.gateway.http import https
from enbanc.gateway.http.accepting import SteadySite
from enbanc.gateway.limits.metering import MeteredThreads
from enbanc.gateway.reading import retention
from enbanc.gateway.usage.recording import UsageRecorder
from enbanc.memory import collect_on_growth, return_freed_memory
from enbanc.store import Store, StoreError, Unavailable, open_store
from enbanc.wire import address

_UNDER_WAY = web.AppKey("requests under way", set[int])
_BACKLOG = 4096
_ACCEPTS_A_TURN = 4
"""uvloop accepts one connection for each listening descriptor in each turn of the loop. A busy loop's turns
take milliseconds, so with one descriptor a burst of connections holds up every other new one for seconds.
Many more would lengthen the turns for the connections that are open already."""
_RECEIVE_BUFFER = 32768
"""Linux doubles it. It bounds how much of its body a request that waits for a turn has in memory."""
_STORE_TRY_S = 3.0
_LAST_REPLIES_S = 2.0
_MOST_FILES = 65536
_ALLOCATIONS_PER_COLLECTION = 50_000
"""At the default of 700, one burst of commits has the collector walk every stream many times."""


async def run(config: GatewayConfig, stop: asyncio.Event) -> None:
    _allow_many_connections()
    https.configure(config)  # A mistake here should not wait for the store.
    store = await _wait_for_store(config.store, stop)
    if store is None:
        return
    async with store, serving(config, store) as url:
        structlog.get_logger().info("serving", url=url)
        gc.freeze()
        gc.set_threshold(_ALLOCATIONS_PER_COLLECTION)
        await stop.wait()


@contextlib.asynccontextmanager
async def serving(config: GatewayConfig, store: Store) -> AsyncIterator[str]:
    """Serve until the block ends. Gives the address that clients can use."""
    secure = https.configure(config)
    asyncio.get_running_loop().set_default_executor(MeteredThreads())
    gateway = Gateway(config, store)
    runner = await _listen(gateway, secure)
    usage = UsageRecorder(store.usage)
    chores: list[Callable[[], Awaitable[object]]] = [
        gateway.coordinators.discover,
        gateway.coordinators.beat,
        gateway.coordinators.bunching.run,
        gateway.coordinators.affinities.follow,
        partial(gateway.hub.sweep, gateway.sessions.queued),
        gateway.hub.repair,
        gateway.admission.run,
        gateway.intake.keep_expiring,
        gateway.takeover.watch,
        gateway.key_watch.poll,
        gateway.history.index,
        gateway.damage.watch,
        partial(retention.count_minutes, store),
        partial(retention.enforce, store),
        partial(retention.forget_names, store),
        partial(usage.keep_observing, gateway.coordinators.feeds),
        usage.keep_saving,
        Runner(gateway).watch,
        partial(sweep, store),
        return_freed_memory,
        collect_on_growth,
    ]
    name = config.name
    if credentials := gateway.coordinators.feeds.credentials:
        if credentials.identity.name != name:  # Gateways can share either name.
            name += f" ({credentials.identity.name})"
        gateway.metrics.expiries[name] = lambda: credentials.identity.expires_at
    if secure:
        chores.append(secure.watch)
        gateway.metrics.expiries[f"{name} https"] = lambda: secure.expires_at
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(persist(chore, gateway.damage.note)) for chore in chores]
        try:
            yield f"{'https' if secure else 'http'}://{address.join(*runner.addresses[0][:2])}"
        finally:
            await _drain(gateway, runner)
            for task in tasks:
                task.cancel()


async def _wait_for_store(url: str, stop: asyncio.Event) -> Store | None:
    """At boot the store may well come up after the gateway. None if we are told to stop first."""
    while not stop.is_set():
        try:
            return await open_store(url, patience_s=_STORE_TRY_S, yielding=True)
        except Unavailable as error:
            structlog.get_logger().warning("waiting for the store", reason=str(error))
        except StoreError as error:
            raise ConfigError(f"store: {error}") from None
    return None


async def _listen(gateway: Gateway, secure: https.Https | None) -> web.AppRunner:
    # aiohttp logs a malformed request with the line at fault, which may hold a key.
    logging.getLogger("aiohttp.server").disabled = True
    app = build(gateway)
    app[_UNDER_WAY] = set()
    app.middlewares.insert(0, _note_under_way)
    runner = web.AppRunner(
        app,
        access_log=None,
        handler_cancellation=True,
        auto_decompress=False,
        read_bufsize=_RECEIVE_BUFFER // 4,
        shutdown_timeout=_LAST_REPLIES_S,
    )
    await runner.setup()
    listen, context = gateway.config.listen, secure.context if secure else None
    try:
        site = web.TCPSite(runner, *address.split(listen), backlog=_BACKLOG, ssl_context=context)
        await site.start()
        for listener in getattr(site._server, "sockets", ()):  # connections inherit it
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER)
            for _ in range(_ACCEPTS_A_TURN - 1):
                twin = socket.socket(fileno=os.dup(listener.fileno()))
                await web.SockSite(runner, twin, backlog=_BACKLOG, ssl_context=context).start()
            await SteadySite(runner, socket.socket(fileno=os.dup(listener.fileno())), context).start()
    except OSError as error:
        await runner.cleanup()
        raise ConfigError(f"listen: cannot serve on {listen}: {error.strerror}") from None
    return runner


@web.middleware
async def _note_under_way(request: web.Request, handler: Handler) -> web.StreamResponse:
    request.app[_UNDER_WAY].add(id(request))
    try:
        return await handler(request)
    finally:
        request.app[_UNDER_WAY].remove(id(request))


async def _drain(gateway: Gateway, runner: web.AppRunner) -> None:
    """Free the port, send away the readers that can resume, and let all other requests finish."""
    hub = gateway.hub
    for site in runner.sites:
        await site.stop()
    hub.draining = True
    hub.wake_all()
    deadline = time.monotonic() + gateway.config.drain_s
    while runner.app[_UNDER_WAY] and time.monotonic() < deadline:  # noqa: ASYNC110
        await asyncio.sleep(0.05)
    hub.closing = True
    hub.wake_all()
    await runner.cleanup()
    await gateway.intake.close(deadline - time.monotonic())


def _allow_many_connections() -> None:
    """Each stream is a file, and the usual limit is 1,024."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = _MOST_FILES if hard == resource.RLIM_INFINITY else min(hard, _MOST_FILES)
    with contextlib.suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, wanted), hard))
