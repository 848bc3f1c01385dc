"""A database whose connections are all taken."""

import asyncio

import pytest

from enbanc.store import Store, Unavailable, open_store
from enbanc.store.database import Statement, closing
from enbanc.store.opening import connect
from enbanc.store.postgres.database import PostgresDatabase
from enbanc.store.postgres.ordinary import OrdinaryServers
from tests.store.server import Server

ROOM = 8
POOLED = """SELECT count(*) FROM pg_stat_activity
    WHERE usename = 'drafting' AND state = 'idle' AND query LIKE '%COMMIT'"""
"""Leaves out the passing connections of a search for the primary."""


@pytest.mark.heavy
@pytest.mark.xfail(strict=True, raises=Unavailable, reason="nothing keeps room for heartbeats")
async def test_a_coordinator_can_beat_after_a_gateway_has_filled_the_database() -> None:
    with Server() as server:
        address = server.address(query="promotes=none")
        await (await open_store(address)).close()
        server.crash()
        server.start(max_connections=str(ROOM + 3), superuser_reserved_connections="3")

        async with closing(connect(address)) as gateway:
            async with asyncio.timeout(120):
                while int(server.sql(POOLED)) < ROOM:
                    burst = [gateway.transact(Statement("SELECT pg_sleep(0.1)")) for _ in range(2 * ROOM)]
                    await asyncio.gather(*burst)

            async with Store(PostgresDatabase(OrdinaryServers(address), patience_s=3)) as coordinator:
                await coordinator.registry.heartbeat("healthy", "127.0.0.1:1")
                assert [each.name for each in await coordinator.registry.coordinators()] == ["healthy"]
