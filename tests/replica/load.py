"""A coordinator's and a gateway's traffic, with a record of everything that the store told them."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

from enbanc.domain.session import Session
from enbanc.store import Store, Unavailable, open_store
from tests.store.samples import ROSTER, append, create


class Load:
    def __init__(self, writer: Store, reader: Store, sessions: list[Session]) -> None:
        self.count = 0
        """How many tokens of every session have been acknowledged."""
        self.longest_pause_s = 0.0
        self.shown = 0
        self._writer = writer
        self._reader = reader
        self._sessions = sessions

    async def advance(self, commits: int = 10) -> None:
        goal = self.count + 3 * commits
        async with asyncio.timeout(120):
            while self.count < goal:  # noqa: ASYNC110
                await asyncio.sleep(0.01)

    async def write(self) -> None:
        while True:
            tokens, started = [(self.count + n) % 32000 for n in range(3)], time.monotonic()
            receipt = await self._writer.ledger.append(
                [append(s, self.count, tokens) for s in self._sessions]
            )
            assert not receipt.refused, f"the store is no longer at token {self.count}"
            self.count += 3
            self.longest_pause_s = max(self.longest_pause_s, time.monotonic() - started)
            await asyncio.sleep(0.02)

    async def read(self) -> None:
        while True:
            known = max(self.count, self.shown)
            with contextlib.suppress(Unavailable):
                self.shown = (await self._reader.sessions.get(self._sessions[0].id)).count
                assert self.shown >= known, "a read went back in time"
            await asyncio.sleep(0.02)

    async def verify(self) -> None:
        known = max(self.count, self.shown)
        transcripts = await self._reader.sessions.read_many([session.id for session in self._sessions])
        assert len(transcripts) == len(self._sessions)
        for transcript in transcripts:
            assert transcript.tokens == [n % 32000 for n in range(max(known, len(transcript.tokens)))]


@contextlib.asynccontextmanager
async def loaded(address: str, sessions: int = 20) -> AsyncIterator[Load]:
    """Keeps the load on, and fails if anything acknowledged or shown is ever missing."""
    async with await open_store(address) as writer, await open_store(address) as reader:
        await writer.rosters.add(ROSTER)
        load = Load(writer, reader, await asyncio.gather(*(create(writer) for _ in range(sessions))))
        async with asyncio.TaskGroup() as tasks:
            running = tasks.create_task(load.write()), tasks.create_task(load.read())
            await load.advance()
            yield load
            await load.advance()
            await load.verify()
            for task in running:
                task.cancel()
