"""Long prompts are tokenized off the event loop, in a queue that is bounded and fair."""

import asyncio
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar
from weakref import WeakValueDictionary

from enbanc.gateway.replies import ApiError

_SHORT = 2000
"""Characters. Tokenizing fewer takes about a millisecond, and is not worth a trip to a thread."""
_MOST_PER_USER, _MOST = 32_000_000, 96_000_000
"""Waiting characters. One user's share holds 400 prompts of the longest kind."""
_RETRY_AFTER_S = 5
_Result = TypeVar("_Result")


class Tokenizing:
    def __init__(self) -> None:
        self._threads = ThreadPoolExecutor(2, "tokenize")
        self._turns: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._waiting: Counter[str] = Counter()

    async def run(self, user: str, length: int, work: Callable[[], _Result]) -> _Result:
        """The result of `work` on a prompt of this length."""
        if length < _SHORT:
            return work()
        if self._waiting[user] + length > _MOST_PER_USER:
            raise _refusal("over_fair_share", "too many of your long prompts are waiting to be read")
        if self._waiting.total() + length > _MOST:
            raise _refusal("over_capacity", "too many long prompts are waiting to be read")
        self._waiting[user] += length
        try:
            # One at a time for each user, or a bulk job's long prompts would queue before everyone's.
            async with self._turns.setdefault(user, asyncio.Lock()):
                return await asyncio.get_running_loop().run_in_executor(self._threads, work)
        finally:
            self._waiting -= Counter({user: length})

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)


def _refusal(code: str, message: str) -> ApiError:
    return ApiError(429, code, message, retry_after=_RETRY_AFTER_S)
