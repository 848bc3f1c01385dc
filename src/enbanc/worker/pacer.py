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

_Result = TypeVar("_Result")
_LATEST = 9


class Pacer:
    """With nothing injected, a pass takes just its real compute time."""

    def __init__(self, config: WorkerConfig, prove: Callable[[], None] = lambda: None) -> None:
        """`prove` follows each piece of work, whose result is lost if it raises."""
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

    async def run(self, work: Callable[[], _Result], effort: Effort, started: float) -> _Result:
        """The result of a pass whose `effort` was fixed at `started`, once the pass has ended."""
        config, tokens = self._config, effort.tokens
        end = started + config.pass_ms / 1e3 + effort.lasts_s(self._each_s)

        def paced() -> _Result:
            result = self._proven(work)
            self._sleep_until(end)  # here, because the event loop's timers round to milliseconds
            return result

        loop = asyncio.get_running_loop()
        result = await loop.run_in_executor(self._thread, paced)
        while self.now() < end:  # a stall began just as the thread finished
            await loop.run_in_executor(self._thread, self._sleep_until, end)
        if tokens:
            self._latest_s.append(self.now() - started)
            if (
                not tokens == self._last_tokens == 1
            ):  # A model may have begun such a pass before it was asked.
                self.shortest_s = min(self.shortest_s, self._latest_s[-1])
            self._last_tokens = tokens
        if self._random.random() < config.stall_rate:
            self._freeze()
        return result

    async def aside(self, work: Callable[[], None]) -> None:
        """Do work that runs no token through the model, on the thread that the passes use."""
        await asyncio.get_running_loop().run_in_executor(self._thread, self._proven, work)

    async def stall_at_random(self) -> None:
        """Freeze `stalls_per_s` times a second on average, busy or idle."""
        due = time.monotonic()
        while self._config.stalls_per_s:
            due += self._random.expovariate(self._config.stalls_per_s)
            while (wait := due - time.monotonic()) > 0:  # noqa: ASYNC110
                await asyncio.sleep(wait)
            self._freeze()
            await asyncio.sleep(0)

    def _proven(self, work: Callable[[], _Result]) -> _Result:
        result = guarded(work)
        guarded(self._prove)
        return result

    def _sleep_until(self, end: float) -> None:
        while (wait := end - self.now()) > 0:
            time.sleep(wait)

    def _freeze(self) -> None:
        """Block the event loop, so that nothing is read, answered or even heartbeaten."""
        seconds = self._random.uniform(*self._config.stall_ms) / 1e3
        self._frozen_s += seconds
        time.sleep(seconds)
