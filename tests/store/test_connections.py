"""A database with fewer connections than its gateways would like."""

import asyncio
import contextlib
from pathlib import Path

import pytest

from enbanc.store import Store, Unavailable, backups, open_store
from enbanc.store.database import Database, Statement, closing
from enbanc.store.opening import connect
from tests.store.server import Server

ROOM = 20
LIMITS = {
    "server": f"ALTER SYSTEM SET max_connections = {ROOM + 3}",
    "database": f"ALTER DATABASE postgres CONNECTION LIMIT {ROOM}",
    "role": f"ALTER ROLE drafting CONNECTION LIMIT {ROOM}",
}


async def burst(gateway: Database) -> None:
    await asyncio.gather(*(gateway.transact(Statement("SELECT pg_sleep(0.05)")) for _ in range(ROOM)))


@pytest.mark.heavy
@pytest.mark.parametrize("limit", LIMITS)
async def test_a_coordinator_can_beat_however_many_gateways_want_connections(limit: str) -> None:
    with Server() as server:
        address = server.address(query="promotes=none")
        await (await open_store(address)).close()
        server.sql(LIMITS[limit])
        server.crash()
        server.start()

        async with contextlib.AsyncExitStack() as stack:
            served = []
            with pytest.raises(Unavailable):
                for _ in range(ROOM + 1):
                    gateway = await stack.enter_async_context(closing(connect(address, yielding=True)))
                    await burst(gateway)
                    served.append(gateway)
            await gateway.close()

            async with Store(connect(address)) as coordinator:
                load = asyncio.gather(*map(burst, served))
                await coordinator.registry.heartbeat("healthy", "127.0.0.1:1")
                assert [each.name for each in await coordinator.registry.coordinators()] == ["healthy"]
                await load
            assert len(served) > 2


@pytest.mark.heavy
async def test_a_crowded_database_is_backed_up(tmp_path: Path) -> None:
    with Server() as server:
        address = server.address()
        await (await open_store(address)).close()
        server.sql(LIMITS["role"])
        async with closing(connect(address)) as one, closing(connect(address)) as other:
            await asyncio.gather(burst(one), burst(other))
            await backups.back_up(address, tmp_path / "backup")
    assert (await backups.restore(tmp_path / "backup", f"{tmp_path}/new.db", removals=None)).sessions == 0
