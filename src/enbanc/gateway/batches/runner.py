"""Which gateway runs which batch. A mistake here costs only time: see `run.py`."""

import asyncio
import contextlib
import time
from collections import Counter
from typing import NoReturn

import structlog

from enbanc.chores import describe
from enbanc.gateway.batches.run import BEAT_S, Run, Turns
from enbanc.gateway.context import Gateway
from enbanc.gateway.http.replies import ApiError
from enbanc.store import Damaged, Store, Unavailable

_AT_ONCE = 4
"""Of one user's batches. The others wait for these."""
_POLL_S = 0.5
_SILENCE_S = 4 * BEAT_S
_SWEEP_S = 10.0


class Runner:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway
        self._runs: dict[str, asyncio.Task[None]] = {}
        self._heard: dict[tuple[str, int], float] = {}
        """When each open batch was first seen with its present count of beats."""
        self._turns = Turns()

    async def watch(self) -> NoReturn:
        try:
            while True:
                if self._gateway.coordinators.isolated:  # Another gateway may be able to start their lines.
                    await self._leave()
                else:
                    with contextlib.suppress(Unavailable):
                        await self._look()
                await asyncio.sleep(_POLL_S)
        finally:
            await self._leave()

    async def _leave(self) -> None:
        for run in self._runs.values():
            run.cancel()
        await asyncio.gather(*self._runs.values(), return_exceptions=True)

    async def _look(self) -> None:
        """Takes the batches that are new, and those whose gateway has fallen silent."""
        batches, now = await self._gateway.store.batches.open(), time.monotonic()
        self._heard = {(batch, beats): self._heard.get((batch, beats), now) for batch, _, beats, _ in batches}
        self._runs = {batch: run for batch, run in self._runs.items() if not run.done()}
        running, stopping = Counter[str](), Counter[str]()
        for batch, user, beats, stop_reason in batches:
            taken = stopping if stop_reason else running
            if taken[user] < _AT_ONCE:
                taken[user] += 1
                if batch not in self._runs and (not beats or now - self._heard[batch, beats] > _SILENCE_S):
                    self._runs[batch] = asyncio.create_task(self._run(batch, beats))

    async def _run(self, batch: str, beats: int) -> None:
        """After a failure the batch falls silent, and so is taken again."""
        gateway = self._gateway
        try:
            if record := await gateway.store.batches.beat(batch, beats):
                await Run(gateway, record, self._turns).run()
                await asyncio.sleep(
                    1.5 * _SILENCE_S
                )  # Other gateways get the first try at lines that it left.
        except Exception as failure:
            error = failure.exceptions[0] if isinstance(failure, ExceptionGroup) else failure
            if isinstance(error, Damaged):
                gateway.damage.note(error)
            elif not isinstance(error, Unavailable | ApiError):
                structlog.get_logger().error("a batch is held up", batch=batch, error=describe(error))


async def sweep(store: Store) -> NoReturn:
    while True:
        with contextlib.suppress(Unavailable):
            await store.erasures.erase_due()
        await asyncio.sleep(_SWEEP_S)
