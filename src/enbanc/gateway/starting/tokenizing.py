"""Long prompts are tokenized off the event loop, one of each user's at a time."""

import asyncio
from collections.abc import Callable
from typing import TypeVar
from weakref import WeakValueDictionary

from enbanc.gateway.limits.metering import MeteredThreads

_SHORT = 2000
"""Characters. Tokenizing fewer takes about a millisecond, and is not worth a trip to a thread."""
_Result = TypeVar("_Result")


class Tokenizing:
    """Its queue is as long as the users' turns allow: see `shares.py`."""

    def __init__(self) -> None:
        self._threads = MeteredThreads(2, "tokenize")
        self._one_each: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def run(self, user: str, length: int, work: Callable[[], _Result]) -> _Result:
        """The result of `work` on a prompt of this length."""
        if length < _SHORT:
            return work()
        alone = self._one_each.setdefault(user, asyncio.Lock())
        await alone.acquire()
        job = asyncio.get_running_loop().run_in_executor(self._threads, work)

        def finish(done: asyncio.Future[_Result]) -> None:
            alone.release()
            if not done.cancelled():
                done.exception()  # or asyncio would log an abandoned prompt's fault

        # A thread cannot be stopped, so her next prompt waits for this one even if its client hangs up.
        job.add_done_callback(finish)
        return await asyncio.shield(job)

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)
