"""Runs detection in other processes, so that it uses the machine's cores and holds up no stream."""

import asyncio
import socket
from collections import Counter, deque
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple, TypeVar, cast

import structlog

from enbanc.forks import Parent, exchange, framed
from enbanc.gateway.http.replies import ApiError
from enbanc.jit import kernel_threads
from enbanc.masking.detect import process
from enbanc.masking.detect.recogniser import Recogniser

_Given = TypeVar("_Given")
_Result = TypeVar("_Result")
_MOST = 16
"""So many mask more prompts than one gateway can start."""
_IDLE_S = 60.0
"""After this a searcher ends, and with it what its memory still has of users' texts."""
_PAUSES_S = 0, 0.01, 0.1, 0.5
"""Before each try of a job. A searcher may have died, and the next try may find its parent dying too."""


class Asker(NamedTuple):
    """A user's short texts do not wait behind her long ones."""

    user: str
    is_long: bool


_parent = Parent(process.__name__)


class Searchers:
    """A free searcher goes to the asker who has fewest. No user gets them all, and nor do long texts."""

    def __init__(self) -> None:
        self._most = min(max(kernel_threads() - 1, 2), _MOST)  # The event loop needs a core too.
        self._idle: dict[socket.socket, asyncio.TimerHandle] = {}
        self._busy = Counter[Asker]()
        self._waiting: dict[Asker, deque[asyncio.Future[None]]] = {}
        self._jobs: set[asyncio.Task[Any]] = set()

    async def run(
        self, asker: Asker, work: Callable[[_Given, Recogniser], _Result], given: _Given
    ) -> _Result:
        """If its caller leaves, a job that waits is dropped. One that has begun counts until it ends."""
        turn = asyncio.get_running_loop().create_future()
        self._waiting.setdefault(asker, deque()).append(turn)
        self._grant()
        try:
            await turn
        except asyncio.CancelledError:
            if not turn.cancelled():
                self._release(asker)
            raise
        self._jobs.add(job := asyncio.create_task(self._answer(work, given)))
        job.add_done_callback(self._jobs.discard)
        job.add_done_callback(lambda _: self._release(asker))
        if isinstance(answer := await asyncio.shield(job), Exception):
            raise answer
        return cast(_Result, answer)

    def close(self) -> None:
        for job in self._jobs:
            job.cancel()
        for link in list(self._idle):
            self._take(link).close()

    def _release(self, asker: Asker) -> None:
        self._busy -= Counter([asker])
        self._grant()

    def _grant(self) -> None:
        while self._waiting and self._busy.total() < self._most:
            if not (asker := min(self._with_room(), key=self._busy.__getitem__, default=None)):
                return
            turns = self._waiting.pop(asker)
            if not (turn := turns.popleft()).cancelled():
                self._busy[asker] += 1
                turn.set_result(None)
            if turns:
                self._waiting[asker] = turns  # behind her equals

    def _with_room(self) -> Iterator[Asker]:
        busy, limit = self._busy, self._most - 1
        long_ones = sum(count for each, count in busy.items() if each.is_long)
        for each in self._waiting:
            hers = busy[each] + busy[Asker(each.user, not each.is_long)]
            if hers < limit and not (each.is_long and long_ones >= limit):
                yield each

    async def _answer(self, work: Callable[[_Given, Recogniser], object], given: _Given) -> object:
        """The result or the error. If a searcher has died or is stuck, a new one gets the job."""
        job = framed((work, given))
        for pause_s in _PAUSES_S:
            link = None
            try:
                await asyncio.sleep(pause_s)
                link = (
                    self._take(next(reversed(self._idle))) if self._idle and not pause_s else _parent.fork()
                )
                async with asyncio.timeout(process.STUCK_S):
                    answer = await exchange(link, job)
                self._idle[link] = asyncio.get_running_loop().call_later(_IDLE_S, self._retire, link)
                return answer
            except (OSError, EOFError) as error:
                structlog.get_logger().warning("a search for names was lost", reason=repr(error))
                if isinstance(error, TimeoutError):
                    _parent.stop()
            finally:
                if link and link not in self._idle:
                    link.close()
        message = "the gateway cannot search for names; its log says why"
        return ApiError(503, "masking_unavailable", message, "mask", retry_after=5)

    def _take(self, link: socket.socket) -> socket.socket:
        self._idle.pop(link).cancel()
        return link

    def _retire(self, link: socket.socket) -> None:
        self._take(link).close()
