"""A crowd shares queries, and nobody gets an answer older than their question."""

import asyncio

import pytest

from enbanc.store import Unavailable
from enbanc.store.lookups import Lookups


class Table:
    """Each query sees the rows as they were when it began, and ends once the gate is open."""

    def __init__(self) -> None:
        self.rows = {number: number * number for number in range(300)}
        self.queries: list[list[int]] = []
        self.gate = asyncio.Event()
        self.broken = False
        self.lookups = Lookups(self._fetch)

    async def ask(self, *keys: int) -> list[asyncio.Task[int | None]]:
        tasks = [asyncio.create_task(self.lookups.get(key)) for key in keys]
        for _ in range(3):
            await asyncio.sleep(0)
        return tasks

    async def _fetch(self, keys: list[int]) -> dict[int, int]:
        self.queries.append(keys)
        seen = {key: self.rows[key] for key in keys if key in self.rows}
        await self.gate.wait()
        if self.broken:
            raise Unavailable("away")
        return seen


async def test_a_crowd_shares_a_few_queries_and_each_gets_its_own_answer() -> None:
    table = Table()
    tasks = await table.ask(*range(301))
    table.gate.set()
    assert await asyncio.gather(*tasks) == [*(number * number for number in range(300)), None]
    assert [len(keys) for keys in table.queries] == [1, 1, 128, 128, 43]


async def test_nobody_is_answered_by_a_query_that_began_before_they_asked() -> None:
    table = Table()
    before = await table.ask(7, 7, 7, 7)
    del table.rows[7]
    after = await table.ask(7, 7)
    table.gate.set()
    assert await asyncio.gather(*before, *after) == [49, 49, 49, 49, None, None]


async def test_one_who_leaves_disturbs_nobody() -> None:
    table = Table()
    tasks = await table.ask(1, 2, 3, 3, 4)
    tasks.pop(2).cancel()
    table.gate.set()
    assert await asyncio.gather(*tasks) == [1, 4, 9, 16]


async def test_an_outage_is_waited_out_once_and_then_forgotten() -> None:
    table = Table()
    tasks = await table.ask(1, 2, 3) + await table.ask(4)
    table.broken = True
    table.gate.set()
    for task in tasks:
        with pytest.raises(Unavailable):
            await task
    assert table.queries == [[1], [2], [3]]
    table.broken = False
    table.gate.clear()
    tasks = await table.ask(1, 2, 3)
    table.gate.set()
    assert await asyncio.gather(*tasks) == [1, 4, 9]


async def test_a_crowd_does_not_wait_for_a_query_that_is_held_up() -> None:
    table = Table()
    tasks = await table.ask(1, 2, 3) + await table.ask(4, 5)
    async with asyncio.timeout(60):
        while len(table.queries) < 4:  # noqa: ASYNC110
            await asyncio.sleep(0.01)
    assert table.queries == [[1], [2], [3], [4, 5]]
    table.gate.set()
    assert await asyncio.gather(*tasks) == [1, 4, 9, 16, 25]
