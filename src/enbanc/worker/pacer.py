"""Runs passes one at a time, and makes a tiny model as slow and as fitful as a real server."""

import asyncio
import math
import random
import statistics
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from enbanc.config import WorkerConfig
from enbanc.worker.effort import Effort, injected
from enbanc.worker.threads import guarded
from enbanc.worker.watched import Calls

_Result = TypeVar("_Result")
_LATEST = 9


class Pacer:
    """With nothing injected, a pass takes just its real compute time."""

    def __init__(self, config: WorkerConfig, prove: Callable[[bool], Calls] = lambda _later: Calls()) -> None:
        """`prove` ends each piece of work, whose result is lost if it raises. Each call costs a pass."""
        self._config, self._prove = config, prove
        self._random = random.Random(config.stall_seed)
        self._thread = ThreadPoolExecutor(1, "pass")
        self._frozen_s = 0.0
        self._last_tokens = 0.0
        self._each_s = injected(config.position_us, config.context_ns, config.pair_ns, config.restore_us)
        self.shortest_s = math.inf
        """The shortest pass so far that had any tokens."""
        self._latest_s: deque[float] = deque(maxlen=_LATEST)

    @property
    def usual_s(self) -> float:
        """The median of the latest such passes. Time spent waiting for a link is no part of them."""
        return statistics.median(self._latest_s or [0.0])

    def now(self) -> float:
        """Seconds on a clock that stands still during a stall."""
        return time.monotonic() - self._frozen_s

    async def run(
        self, work: Callable[[], _Result], effort: Effort, started: float, *, later: bool = False
    ) -> _Result:
        """The result of a pass whose `effort` was fixed at `started`, once the pass has ended.

        With `later`, its probe may be left to the next pass.
        """
        result, passes = await self._proven(work, effort, started, later=later)
        if tokens := effort.tokens:
            self._latest_s.append(self.now() - started)
            if (
                not tokens == self._last_tokens == 1
            ):  # A model may have begun such a pass before it was asked.
                self.shortest_s = min(self.shortest_s, self._latest_s[-1])
            self._last_tokens = tokens
        self._stall_by_chance(passes)
        return result

    async def aside(self, work: Callable[[], object]) -> None:
        """Do work that runs no token through the model, on the thread that the passes use."""
        self._stall_by_chance((await self._proven(work, Effort(), self.now(), later=False))[1])

    async def stall_at_random(self) -> None:
        """Freeze `stalls_per_s` times a second on average, busy or idle."""
        due = time.monotonic()
        while self._config.stalls_per_s:
            due += self._random.expovariate(self._config.stalls_per_s)
            while (wait := due - time.monotonic()) > 0:  # noqa: ASYNC110
                await asyncio.sleep(wait)
            self._freeze()
            await asyncio.sleep(0)

    async def _proven(
        self, work: Callable[[], _Result], effort: Effort, started: float, *, later: bool
    ) -> tuple[_Result, int]:
        """The result, and the number of passes that it was charged as."""

        def paced() -> tuple[_Result, int, float]:
            result, calls = guarded(work), guarded(lambda: self._prove(later))
            passes = calls.probes + max(calls.scorings, effort.tokens > 0)
            whole = effort._replace(tokens=effort.tokens + calls.probe_tokens)
            end = started + passes * self._config.pass_ms / 1e3 + whole.lasts_s(self._each_s)
            self._sleep_until(end)  # here, because the event loop's timers round to milliseconds
            return result, passes, end

        loop = asyncio.get_running_loop()
        result, passes, end = await loop.run_in_executor(self._thread, paced)
        while self.now() < end:  # a stall began just as the thread finished
            await loop.run_in_executor(self._thread, self._sleep_until, end)
        return result, passes

    def _stall_by_chance(self, passes: int) -> None:
        for _ in range(passes):
            if self._random.random() < self._config.stall_rate:
                self._freeze()

    def _sleep_until(self, end: float) -> None:
        while (wait := end - self.now()) > 0:
            time.sleep(wait)

    def _freeze(self) -> None:
        """Block the event loop, so that nothing is read, answered or even heartbeaten."""
        seconds = self._random.uniform(*self._config.stall_ms) / 1e3
        self._frozen_s += seconds
        time.sleep(seconds)
