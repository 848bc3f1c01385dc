"""The gateway process."""

import asyncio
import contextlib
import gc
import logging
import resource
from collections.abc import AsyncIterator

import structlog
from aiohttp import web

from enbanc.config import ConfigError, GatewayConfig
from enbanc.gateway.app import build
from enbanc.gateway.context import Gateway
from enbanc.store import Store, open_store
from enbanc.wire import address

_BACKLOG = 4096
_MOST_FILES = 65536
_ALLOCATIONS_PER_COLLECTION = 50_000
"""At the default of 700, one burst of commits has the collector walk every stream many times."""


async def run(config: GatewayConfig, stop: asyncio.Event) -> None:
    _allow_many_connections()
    async with await open_store(config.store) as store, serving(config, store) as url:
        structlog.get_logger().info("serving", url=url)
        gc.freeze()
        gc.set_threshold(_ALLOCATIONS_PER_COLLECTION)
        await stop.wait()


@contextlib.asynccontextmanager
async def serving(config: GatewayConfig, store: Store) -> AsyncIterator[str]:
    """Serve until the block ends. Gives the address that clients can use."""
    gateway = Gateway(config, store)
    # aiohttp logs a malformed request with the line at fault, which may hold a key.
    logging.getLogger("aiohttp.server").disabled = True
    runner = web.AppRunner(
        build(gateway),
        access_log=None,
        handler_cancellation=True,
        auto_decompress=False,
        shutdown_timeout=0.5,
    )
    await runner.setup()
    host, port = address.split(config.listen)
    try:
        await web.TCPSite(runner, host, port, backlog=_BACKLOG).start()
    except OSError as error:
        await runner.cleanup()
        raise ConfigError(f"listen: cannot serve on {config.listen}: {error.strerror}") from None
    async with asyncio.TaskGroup() as group:
        chores = (gateway.coordinators.discover(), gateway.hub.sweep(), gateway.hub.repair())
        tasks = [group.create_task(chore) for chore in chores]
        try:
            yield f"http://{address.join(host, runner.addresses[0][1])}"
        finally:
            await runner.cleanup()
            for task in tasks:
                task.cancel()


def _allow_many_connections() -> None:
    """Each stream is a file, and the usual limit is 1,024."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = _MOST_FILES if hard == resource.RLIM_INFINITY else min(hard, _MOST_FILES)
    with contextlib.suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, wanted), hard))
