"""Turns a short outage of the store, such as a failover, into a delay."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

import structlog

from enbanc.gateway.http.replies import StoreAway
from enbanc.store import Unavailable

_RETRY_S = 0.2
_Result = TypeVar("_Result")


async def outwait(attempt: Callable[[], Awaitable[_Result]], patience_s: float) -> _Result:
    """Repeat `attempt` while the store is away. A failed one may have had its effect."""
    deadline = time.monotonic() + patience_s
    while True:
        try:
            return await attempt()
        except Unavailable as error:
            if time.monotonic() + _RETRY_S > deadline:  # The next might stall for as long again.
                structlog.get_logger().warning("the store is unavailable", reason=str(error))
                raise StoreAway from None
        await asyncio.sleep(_RETRY_S)
