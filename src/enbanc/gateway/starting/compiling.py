"""Constraints are compiled in processes of their own, so that a hard one delays nobody and can be ended."""

import asyncio
import hashlib
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from weakref import WeakValueDictionary

import msgspec

from enbanc.domain.constraints import Job
from enbanc.domain.request import RequestError
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.masking.cache import Cache

_AT_ONCE = 4
_PROCESSOR_S, _PATIENCE_S = 10, 60
"""The first is the limit. The second only ends a process that gets no processor."""
_COMMAND = sys.executable, "-P", "-m", "enbanc.constraints.compiler"
_RESULT: msgspec.msgpack.Decoder[bytes | list[str]] = msgspec.msgpack.Decoder(bytes | list[str])


class Compiling:
    """Each user has one process at a time, and her own entries in the cache."""

    def __init__(self) -> None:
        self.cache = Cache(32 << 20)
        self._one_each: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._places, self._threads = asyncio.Semaphore(_AT_ONCE), ThreadPoolExecutor(_AT_ONCE, "compile")

    async def automaton(self, user: str, job: Job, field: str) -> bytes:
        """A refusal is remembered too, since each line of a batch may bring the same schema."""
        key = hashlib.sha256(content := msgspec.msgpack.encode(job)).digest()
        if (result := self.cache.get(user, key)) is None:
            async with self._one_each.setdefault(user, asyncio.Lock()):
                if (result := self.cache.get(user, key)) is None:
                    async with self._places:
                        result = await self._compile(content)
                    self.cache.put(user, key, result, len(result))
        if isinstance(result, bytes):
            return result
        raise RequestError(f"{field} cannot be enforced: {result[0]}", field, "unsupported_constraint")

    def close(self) -> None:
        self._threads.shutdown(wait=False)

    async def _compile(self, job: bytes) -> bytes | list[str]:
        try:
            process = _start()
            try:
                return _RESULT.decode(
                    await asyncio.shield(asyncio.wrap_future(self._threads.submit(_run, process, job)))
                )
            finally:
                process.kill()  # Its client may have hung up.
        except (OSError, msgspec.DecodeError):
            message = "the constraint could not be compiled just now"
            raise ApiError(503, "compiler_unavailable", message, retry_after=2) from None


def _start() -> subprocess.Popen[bytes]:
    """Its errors could quote the schema, so they reach no log."""
    command, env = [*_COMMAND, str(_PROCESSOR_S)], os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    return subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=env
    )


def _run(process: subprocess.Popen[bytes], job: bytes) -> bytes:
    with process:
        try:
            return process.communicate(job, _PATIENCE_S)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            return b""
