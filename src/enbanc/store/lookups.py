"""Look-ups by key that share queries when many come at once."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Mapping
from typing import Generic, TypeVar

from enbanc.store.errors import Unavailable
from enbanc.store.integrity.inventory import apart

_ALONE = 2
_MOST_OVERLAPPING = 6
_MOST_KEYS = 128
_OVERLAP_S = 0.15
"""A query that has taken this long is waiting for a standby, so the next need not wait for it."""
_Key = TypeVar("_Key", bound=Hashable)
_Found = TypeVar("_Found")


class Lookups(Generic[_Key, _Found]):
    """A few callers each run their own query, and a crowd waits together for the next one.

    Nobody joins a query that has begun, so each answer is as fresh as a query of one's own.
    """

    def __init__(self, fetch: Callable[[list[_Key]], Awaitable[Mapping[_Key, _Found]]]) -> None:
        self._fetch = fetch
        self._alone = 0
        self._waiting: list[tuple[_Key, asyncio.Future[_Found | None]]] = []
        self._serving: asyncio.Task[None] | None = None
        self._answering: set[asyncio.Task[None]] = set()

    async def get(self, key: _Key) -> _Found | None:
        if self._alone < _ALONE:
            self._alone += 1
            try:
                return (await self._fetch([key])).get(key)
            finally:
                self._alone -= 1
        answer: asyncio.Future[_Found | None] = asyncio.get_running_loop().create_future()
        self._waiting.append((key, answer))
        self._serving = self._serving or asyncio.create_task(self._serve())
        return await answer

    async def _serve(self) -> None:
        while self._waiting:
            crowd, self._waiting = self._waiting[:_MOST_KEYS], self._waiting[_MOST_KEYS:]
            self._answering.add(task := asyncio.create_task(self._answer(crowd)))
            task.add_done_callback(self._answering.discard)
            await asyncio.wait([task], timeout=_OVERLAP_S)
            while len(self._answering) >= _MOST_OVERLAPPING:
                await asyncio.wait(self._answering, return_when=asyncio.FIRST_COMPLETED)
        self._serving = None

    async def _answer(self, crowd: list[tuple[_Key, asyncio.Future[_Found | None]]]) -> None:
        try:
            parts, damaged = await apart(self._fetch, list(dict.fromkeys(key for key, _ in crowd)))
        except Exception as error:
            if isinstance(error, Unavailable):  # the rest have been waiting out the same outage
                crowd, self._waiting = crowd + self._waiting, []
            for _, answer in crowd:
                if not answer.done():
                    answer.set_exception(error)
        else:
            found = {key: value for part in parts for key, value in part.items()}
            for key, answer in crowd:
                if answer.done():
                    continue
                if key in damaged:
                    answer.set_exception(damaged[key])
                else:
                    answer.set_result(found.get(key))
