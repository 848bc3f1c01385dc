"""Several statements as one step, on both databases."""

import asyncio

import pytest

from enbanc.store import Store, StoreError, open_store
from enbanc.store.database import Batch, Statement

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
