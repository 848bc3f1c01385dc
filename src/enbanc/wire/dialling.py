"""Opening a channel to an address, and opening it again when it ends."""

import asyncio
import time
from collections.abc import Callable
from typing import Any, NoReturn

import structlog

from enbanc.wire import address
from enbanc.wire.channel import Channel

_CONNECT_S = 2.0
_REDIAL_S = 0.2
_log = structlog.get_logger()


async def connect(target: str, channel: Channel[Any]) -> str:
    """Run `channel` to `target` until it ends, and say why it did."""
    tls = None
    if channel.guard:
        channel.guard.credentials.refresh()
        tls = channel.guard.credentials.client
    try:
        async with asyncio.timeout(max(_CONNECT_S, channel.timeout_s / 2)):
            await asyncio.get_running_loop().create_connection(
                lambda: channel, *address.split(target), ssl=tls
            )
        return await channel.ended
    except OSError as error:
        if isinstance(error, ConnectionRefusedError):
            channel.on_nobody()
        return str(error) or "no answer"
    finally:
        channel.close("shutting down")


async def dial(target: str, make: Callable[[], Channel[Any]]) -> NoReturn:
    """Keep a channel to `target` open until cancelled."""
    last = ""
    while True:
        began = time.monotonic()
        reason = await connect(target, make())
        if reason != last:
            _log.warning("no connection; trying again", to=target, reason=reason)
        last = reason
        await asyncio.sleep(max(0.0, began + _REDIAL_S - time.monotonic()))
