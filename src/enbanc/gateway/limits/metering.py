"""Measures the time that a request takes on the event loop and in threads, and charges its user."""

import asyncio
import contextlib
import time
import types
from collections.abc import Awaitable, Callable, Generator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, ParamSpec, TypeVar

from enbanc.gateway.limits.shares import visit

_LONGEST_STEP_S = 0.2
"""A longer one was a frozen process or a first import, which is not the user's doing."""
_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")
_turns: set[asyncio.Task[None]] = set()
"""The loop keeps no hold on a task."""


@types.coroutine
def metered(work: Awaitable[_Result], charge: Callable[[float], None]) -> Generator[Any, Any, _Result]:
    """Awaits `work`, and reports the length of each stretch that it runs between two waits."""
    steps = work.__await__()
    resume: Callable[[Any], Any] = steps.send
    given = None
    while True:
        began = time.perf_counter()
        try:
            awaited = resume(given)
        except StopIteration as end:
            result: _Result = end.value
            return result
        finally:
            given = None  # an exception here would be a cycle, and keep the request's body alive
            charge(min(time.perf_counter() - began, _LONGEST_STEP_S))
        try:
            resume, given = steps.send, (yield awaited)
        except BaseException as error:
            resume, given = steps.throw, error


class MeteredThreads(ThreadPoolExecutor):
    """Charges a job's processor time to the request that submitted it from the event loop.

    A user's other jobs wait on the loop, where they hold no thread and are dropped if she hangs up.
    """

    def submit(
        self, job: Callable[_Arguments, _Result], /, *args: _Arguments.args, **kwargs: _Arguments.kwargs
    ) -> Future[_Result]:
        loop, payer, submit = asyncio.get_running_loop(), visit(), super().submit
        if (only_thread := payer.only_thread) is None:
            return submit(job, *args, **kwargs)
        outcome: Future[_Result] = Future()

        def timed() -> _Result:
            began = time.thread_time()
            try:
                return job(*args, **kwargs)
            finally:
                with contextlib.suppress(RuntimeError):  # the loop has closed
                    loop.call_soon_threadsafe(payer.charge, time.thread_time() - began)

        async def in_turn() -> None:
            try:
                async with only_thread:
                    if outcome.set_running_or_notify_cancel():
                        outcome.set_result(await asyncio.wrap_future(submit(timed)))
            except BaseException as error:
                if not outcome.done():
                    outcome.set_exception(error)

        _turns.add(turn := loop.create_task(in_turn()))
        turn.add_done_callback(_turns.discard)
        outcome.add_done_callback(lambda done: done.cancelled() and turn.cancel())
        return outcome
