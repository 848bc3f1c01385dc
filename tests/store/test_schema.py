"""Migrations, on every database."""

import asyncio

import pytest

from enbanc.store import Store, StoreError, open_store
from enbanc.store.schema import MIGRATIONS, migrate
from tests.store.samples import append, create, tokens


async def test_many_nodes_can_open_a_new_store_at_once(address: str) -> None:
    stores = await asyncio.gather(*(open_store(address) for _ in range(6)))
    assert len(await stores[0].database.read("SELECT * FROM migrations")) == len(MIGRATIONS)
    await asyncio.gather(*(store.close() for store in stores))


async def test_a_migration_keeps_the_data_and_shuts_out_older_code(store: Store, address: str) -> None:
    session = await create(store)
    await store.ledger.append([append(session, 0, [7, 8])])
    await migrate(store.database, [*MIGRATIONS, ["ALTER TABLE sessions ADD note TEXT DEFAULT 'new'"]])
    assert (await store.database.read("SELECT note FROM sessions"))[0][0] == "new"
    assert await tokens(store, session) == [7, 8]
    with pytest.raises(StoreError, match="upgrade enbanc"):
        await open_store(address)


async def test_a_failed_migration_changes_nothing(store: Store, address: str) -> None:
    with pytest.raises(StoreError, match="missing"):
        await migrate(store.database, [*MIGRATIONS, ["DROP TABLE documents", "DROP TABLE missing"]])
    async with await open_store(address) as reopened:
        assert await reopened.registry.get("note") is None
