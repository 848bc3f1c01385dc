"""Reads that share one replicated write as their proof. See journal/store-at-scale.md.

A write that begins after a read has ended, on the same server, commits only once a standby holds all that the
read saw, and only if that server has not been deposed. It need not use the read's connection.
"""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

_MOST_BARRIERS = 6
"""Only a slow store has more than one. With fewer, a read there would wait for two flushes in turn."""
_OVERLAP_S = 0.1
"""A write that has taken this long is waiting for a distant or slow disk, so a barrier may overlap it."""
_NEXT_APPEND_S = 0.005
"""A busy coordinator begins its next append so soon after the last."""


class Unproven(Exception):
    """The read must be made again."""


class Read(NamedTuple):
    newest: int
    """The number of the pool's newest connection when the read was sent."""
    verdict: asyncio.Future[Exception | None]


class Proofs:
    """Reads wait for the next urgent write, such as an append. If none comes, a barrier is made for them."""

    def __init__(self, start_barrier: Callable[[], asyncio.Task[object]]) -> None:
        """Its task must `take` the reads and `tell` them, even if it fails."""
        self._start_barrier = start_barrier
        self._waiting: list[Read] = []
        self._writes: set[asyncio.Task[object]] = set()
        self._barriers: set[asyncio.Task[object]] = set()
        self._serving: asyncio.Task[None] | None = None

    async def wait(self, newest: int) -> Exception | None:
        """For a read that has ended. Returns why it is not proven, if it is not."""
        self._waiting.append(read := Read(newest, asyncio.get_running_loop().create_future()))
        self._serving = self._serving or asyncio.create_task(self._serve())
        return await read.verdict

    def expect_after(self, write: asyncio.Task[object]) -> None:
        """Another is likely to follow this one."""
        self._writes.add(write)
        write.add_done_callback(self._writes.discard)

    def take(self, connection: int = 0) -> list[Read]:
        """The reads that a write will prove which is about to be sent on the connection of this number.

        A connection that was made after a read was sent may lead to a server that has restarted since, and
        lost what the read saw. An older one that still works shows that it has not.
        """
        reads, self._waiting = self._waiting, []
        tell([read for read in reads if read.newest < connection], Unproven())
        return [read for read in reads if not read.verdict.done()]

    async def _serve(self) -> None:
        while self._waiting:
            self._waiting = [read for read in self._waiting if not read.verdict.done()]  # Callers give up.
            if under_way := self._writes | self._barriers:
                writes = set(self._writes)
                done, _ = await asyncio.wait(
                    under_way, timeout=_OVERLAP_S, return_when=asyncio.FIRST_COMPLETED
                )
                if done & writes:
                    await asyncio.sleep(_NEXT_APPEND_S)
            if self._waiting and len(self._barriers) < _MOST_BARRIERS:
                self._barriers.add(barrier := self._start_barrier())
                barrier.add_done_callback(self._barriers.discard)
            await asyncio.sleep(0)  # It takes the reads at once, if a connection is free.
        self._serving = None


def tell(reads: list[Read], failure: Exception | None) -> None:
    for read in reads:
        if not read.verdict.done():
            read.verdict.set_result(failure)
