"""Jobs that a coordinator repeats for as long as it runs."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

import structlog

from enbanc.chores import describe
from enbanc.store import Unavailable

_RETRY_S = 0.25
_log = structlog.get_logger()


async def repeat(
    period_s: float, job: Callable[[], Awaitable[None]], hurry: asyncio.Event | None = None
) -> NoReturn:
    """Run `job` over and over, through any outage of the store and any error of its own."""
    complaint, hurry = "", hurry or asyncio.Event()
    while True:
        began = time.monotonic()
        hurry.clear()
        try:
            await job()
            complaint = ""
        except Unavailable as error:
            if str(error) != complaint:
                _log.warning("the store is unavailable", reason=str(error))
            complaint = str(error)
        except Exception as error:
            if complaint != (complaint := describe(error)):
                _log.error("a chore failed, and is tried again", error=complaint)
            await asyncio.sleep(_RETRY_S)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(max(0.0, began + period_s - time.monotonic())):
                await hurry.wait()
