"""Work that a node does on the side, whose failure must end neither the node nor the work."""

import asyncio
import traceback
from collections.abc import Awaitable, Callable

import structlog

_RETRY_S = 1.0


async def persist(
    chore: Callable[[], Awaitable[object]], tell: Callable[[Exception], None] | None = None
) -> None:
    """Run `chore` until it returns, starting it again after any error, which it passes to `tell`."""
    last = ""
    while True:
        try:
            await chore()
            return
        except Exception as error:
            if tell:
                tell(error)
            if last != (last := describe(error)):
                structlog.get_logger().error("a chore failed, and is tried again", error=last)
        await asyncio.sleep(_RETRY_S)


def describe(error: Exception) -> str:
    """Its kind and place. Its message may quote a user's text."""
    place = traceback.extract_tb(error.__traceback__)[-1]
    return f"{type(error).__name__} at {place.filename}:{place.lineno}"
