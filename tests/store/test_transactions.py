"""Several statements as one step, on both databases."""

import asyncio
import sys

import pytest

from enbanc.store import Store, StoreError, open_store
from enbanc.store.database import Batch, Statement
from tests.replica.trio import Trio

_PUT = "INSERT INTO documents (name, content) VALUES ($1, $2) RETURNING name"


async def test_each_statement_sees_the_earlier_ones_and_returns_its_rows(store: Store) -> None:
    results = await store.database.transact(
        Statement(_PUT, ("a", b"1"), guard=True),
        Statement(
            "SELECT content FROM documents WHERE name IN (SELECT id FROM {batch})",
            batch=Batch("id TEXT", [("a",), ("b",)]),
        ),
        Statement("DELETE FROM documents WHERE name = 'b'"),
    )
    assert [[tuple(row) for row in rows] for rows in results] == [[("a",)], [(b"1",)], []]


async def test_a_failed_guard_or_statement_undoes_everything(store: Store) -> None:
    put = Statement(_PUT, ("a", b"1"))
    assert await store.database.transact(put, Statement("SELECT 1 FROM users", guard=True)) is None
    with pytest.raises(StoreError):
        await store.database.transact(put, put, lock="twice")
    assert await store.registry.get("a") is None
    assert await store.database.transact(put, lock="twice")


async def test_transactions_with_one_lock_see_each_other(store: Store, address: str) -> None:
    room = Statement(
        "SELECT 1 WHERE (SELECT count(*) FROM documents WHERE name LIKE 'seat%') < 3", guard=True
    )
    async with await open_store(address) as other:
        outcomes = await asyncio.gather(
            *(
                node.database.transact(room, Statement(_PUT, (f"seat {n}", b"")), lock="seats")
                for n, node in enumerate([store, other] * 20)
            )
        )
    assert sum(outcome is not None for outcome in outcomes) == 3


_FREEZE_INSIDE = """
import asyncio, sys, time
import asyncpg.prepared_stmt
from enbanc.store import open_store
from enbanc.store.database import Statement

async def freeze(*_):
    print("frozen", flush=True)
    time.sleep(3600)

async def main():
    store = await open_store(sys.argv[1])
    asyncpg.prepared_stmt.PreparedStatement.fetch = freeze
    await store.database.transact(Statement("SELECT 1"), lock="held")

asyncio.run(main())
"""


@pytest.mark.heavy
async def test_a_node_that_freezes_in_a_transaction_loses_its_lock(replicated: Trio) -> None:
    command = sys.executable, "-c", _FREEZE_INSIDE, replicated.address
    node = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)
    try:
        assert await node.stdout.readline() == b"frozen\n"
        async with await open_store(replicated.address) as store:
            assert await store.database.transact(Statement("SELECT 1"), lock="held")
    finally:
        node.kill()
        await node.wait()
