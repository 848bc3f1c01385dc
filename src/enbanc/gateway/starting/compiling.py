"""Constraints are compiled in processes of their own, so that a hard one delays nobody and can be ended."""

import asyncio
import hashlib
from typing import cast
from weakref import WeakValueDictionary

import msgspec
import structlog

from enbanc.domain.constraints import Job
from enbanc.domain.request import RequestError
from enbanc.forks import Parent, exchange, framed
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.masking.cache import Cache

_AT_ONCE = 8
_PROCESSOR_S, _PATIENCE_S = 10, 60
"""The first is the limit. The second only ends a process that gets no processor."""


class Compiling:
    """Each user has one process at a time, and her own entries in the cache."""

    def __init__(self) -> None:
        self.cache = Cache(32 << 20)
        self._one_each: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._places, self._parent = asyncio.Semaphore(_AT_ONCE), Parent("enbanc.constraints.process")

    async def automaton(self, user: str, job: Job, field: str) -> bytes:
        """A refusal is remembered too, since each line of a batch may bring the same schema."""
        key = hashlib.sha256(msgspec.msgpack.encode(job)).digest()
        result: bytes | str | None = self.cache.get(user, key)
        if result is None:
            async with self._one_each.setdefault(user, asyncio.Lock()):
                if (result := self.cache.get(user, key)) is None:
                    async with self._places:
                        result = await self._compile(job)
                    self.cache.put(user, key, result, len(result))
        if isinstance(result, bytes):
            return result
        raise RequestError(f"{field} cannot be enforced: {result}", field, "unsupported_constraint")

    def close(self) -> None:
        self._parent.stop()

    async def _compile(self, job: Job) -> bytes | str:
        """The first try may find that the parent has died."""
        for _ in range(2):
            try:
                with self._parent.fork() as link:
                    async with asyncio.timeout(_PATIENCE_S):
                        return cast(bytes | str, await exchange(link, framed((job, _PROCESSOR_S))))
            except (OSError, EOFError) as error:
                structlog.get_logger().warning("a compiler's process was lost", reason=repr(error))
        raise ApiError(503, "compiler_unavailable", "the constraint could not be compiled", retry_after=2)
