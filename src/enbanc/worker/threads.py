"""A firm's own code, called in a thread for which the event loop waits."""

import asyncio
import concurrent.futures
from collections.abc import Callable
from typing import TypeVar

_Result = TypeVar("_Result")


def guarded(work: Callable[[], _Result]) -> _Result:
    """A future drops StopIteration, so that its waiter hangs, and takes the others for its own cancelling."""
    try:
        return work()
    except (StopIteration, asyncio.CancelledError, concurrent.futures.CancelledError) as error:
        raise RuntimeError(type(error).__name__) from error
