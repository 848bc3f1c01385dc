"""A database with fewer connections than its gateways would like."""

import asyncio
import contextlib
import math
import time
from pathlib import Path
from unittest.mock import Mock

import asyncpg
import pytest
from asyncpg import connect_utils

from enbanc.lab.ports import Ports
from enbanc.store import Store, Unavailable, open_store
from enbanc.store.backup import backups
from enbanc.store.database import Database, Statement, closing
from enbanc.store.opening import connect
from enbanc.store.postgres import ordinary
from enbanc.store.postgres.database import PostgresDatabase
from enbanc.store.postgres.ordinary import OrdinaryServers
from enbanc.store.postgres.pool import Pool
from enbanc.store.postgres.servers import Connection
from enbanc.wire.identity.authority import Authority
from enbanc.wire.identity.credentials import Role
from tests.coordinator.consortium import Consortium
from tests.coordinator.court import until
from tests.store.server import Server

ROOM = 20
LIMITS = {
    "server": f"ALTER SYSTEM SET max_connections = {ROOM + 3}",
    "small server": "ALTER SYSTEM SET max_connections = 11",  # Three are reserved, as above.
    "database": f"ALTER DATABASE postgres CONNECTION LIMIT {ROOM}",
    "role": f"ALTER ROLE drafting CONNECTION LIMIT {ROOM}",
}


@pytest.fixture
def unused_connections_stay(monkeypatch: pytest.MonkeyPatch) -> None:
    """For tests that fill a server with them, where it must not make room by itself."""
    monkeypatch.setattr(ordinary, "_UNUSED_S", 3600)


async def burst(gateway: Database) -> None:
    await asyncio.gather(*(gateway.transact(Statement("SELECT pg_sleep(0.05)")) for _ in range(ROOM)))


async def keep_busy(gateway: Database) -> None:
    while True:
        with contextlib.suppress(Unavailable):
            await burst(gateway)


def meanwhile(stack: contextlib.AsyncExitStack, gateway: Database) -> None:
    task = asyncio.create_task(keep_busy(gateway))
    stack.push_async_callback(asyncio.wait, [task])
    stack.callback(task.cancel)


@pytest.mark.heavy
@pytest.mark.parametrize("limit", LIMITS)
@pytest.mark.usefixtures("unused_connections_stay")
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
            meanwhile(stack, gateway)

            async with Store(PostgresDatabase(OrdinaryServers(address), patience_s=3)) as coordinator:
                load = asyncio.gather(*map(burst, served))
                await coordinator.registry.heartbeat("healthy", "127.0.0.1:1")
                assert [each.name for each in await coordinator.registry.coordinators()] == ["healthy"]
                await load
            assert len(served) > 2


@pytest.mark.heavy
@pytest.mark.usefixtures("unused_connections_stay")
async def test_real_nodes_leave_the_last_tenth_to_a_coordinator_and_its_heartbeat(tmp_path: Path) -> None:
    """The tenth is the four connections that a coordinator needs. Its other statements wait for a lock."""
    beats = "SELECT coalesce(max(beats), 0) FROM enbanc.coordinators"
    stuck = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    async with contextlib.AsyncExitStack() as stack:
        server = stack.enter_context(Server())
        nodes = Consortium(tmp_path, stack.enter_context(contextlib.closing(Ports())))
        stack.push_async_callback(nodes.kill)
        nodes.store = server.address(query="promotes=none")
        await (await open_store(nodes.store)).close()
        authority = Authority.create(tmp_path / "ca")
        for name, role in ("east", Role.COORDINATOR), ("gateway", Role.GATEWAY):
            authority.issue(role, name, tmp_path / name)
        server.sql("ALTER ROLE drafting CONNECTION LIMIT 40")
        others = [await OrdinaryServers(nodes.store).dial(server.host) for _ in range(36)]
        for each in others:
            stack.callback(each.terminate)

        await nodes.start_node("gateway")
        await nodes.logged("gateway", "kept for coordinators")
        await nodes.start_node("east")
        await nodes.logged("east", "event=listening")
        async with others[0].transaction():
            await others[0].execute("LOCK TABLE enbanc.documents")
            await until(lambda: int(server.sql(stuck)) >= 1)
            before = int(server.sql(beats))
            await until(lambda: int(server.sql(beats)) >= before + 8)
        assert "event=serving" not in nodes.log("gateway")

        for each in others:
            each.terminate()
        await nodes.logged("gateway", "event=serving")


@pytest.mark.heavy
@pytest.mark.usefixtures("unused_connections_stay")
async def test_a_pool_at_exactly_its_share_puts_off_its_next_dial(monkeypatch: pytest.MonkeyPatch) -> None:
    with Server() as server:
        server.sql(LIMITS["role"])
        nodes = OrdinaryServers(server.address())
        held = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'drafting'"
        async with contextlib.AsyncExitStack() as stack:
            stack.callback((pool := Pool(nodes, yielding=True)).close)
            monkeypatch.setattr(pool, "_suspect", lambda _: None)  # A search would take a connection too.
            await pool.search()
            async with pool.borrow():
                await until(lambda: int(server.sql(held)) == 1)
            for more, is_put_off in (16, False), (1, True):
                for _ in range(more):
                    stack.callback((await nodes.dial(server.host)).terminate)
                assert not await pool._drop_one_if_crowded()
                assert (pool._crowded_until > 0) == is_put_off


@pytest.mark.heavy
@pytest.mark.usefixtures("unused_connections_stay")
async def test_a_crowded_database_is_backed_up(tmp_path: Path) -> None:
    with Server() as server:
        address = server.address()
        await (await open_store(address)).close()
        server.sql(LIMITS["role"])
        async with closing(connect(address)) as one, closing(connect(address)) as other:
            await asyncio.gather(burst(one), burst(other))
            await backups.back_up(address, tmp_path / "backup")
    assert (await backups.restore(tmp_path / "backup", f"{tmp_path}/new.db", removals=None)).sessions == 0


@pytest.mark.heavy
@pytest.mark.parametrize("busy", [False, True])
@pytest.mark.usefixtures("unused_connections_stay")
async def test_late_gateways_get_the_connections_that_an_early_one_can_spare(busy: bool) -> None:
    with Server() as server:
        address = server.address()
        await (await open_store(address)).close()
        server.sql(LIMITS["role"])
        held = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'drafting'"
        async with contextlib.AsyncExitStack() as stack:
            early = await stack.enter_async_context(closing(connect(address, yielding=True)))
            async with asyncio.timeout(120):
                while int(server.sql(held)) < 10:
                    await burst(early)
            if busy:
                meanwhile(stack, early)
            for _ in range(ROOM - 10):
                late = await stack.enter_async_context(closing(connect(address, yielding=True)))
                assert await late.read("SELECT 1")


@pytest.mark.heavy
async def test_a_gateway_that_finds_no_room_dials_once_a_second() -> None:
    class Counted(OrdinaryServers):
        dials = 0

        async def dial(self, node: str) -> Connection:
            self.dials += 1
            return await super().dial(node)

    with Server() as server:
        server.sql("ALTER ROLE drafting CONNECTION LIMIT 1")
        servers, began = Counted(server.address()), time.monotonic()
        async with closing(PostgresDatabase(servers, patience_s=5, yielding=True)) as gateway:
            with pytest.raises(Unavailable):
                await gateway.read("SELECT 1")
        assert 0 < servers.dials <= 1 + time.monotonic() - began


@pytest.mark.heavy
@pytest.mark.parametrize("views", ["pg_stat_activity", "pg_roles", "pg_stat_database, pg_database, pg_roles"])
async def test_a_gateway_works_where_it_may_not_see_who_is_connected(views: str) -> None:
    with Server() as server:
        server.sql(f"REVOKE SELECT ON {views} FROM PUBLIC")
        async with await open_store(server.address(query="promotes=none"), yielding=True) as store:
            await burst(store.database)
            assert await store.registry.coordinators() == []


@pytest.mark.heavy
@pytest.mark.usefixtures("unused_connections_stay")
async def test_a_full_server_is_not_taken_for_one_that_forbids_us(monkeypatch: pytest.MonkeyPatch) -> None:
    """The last place is free again by the time that the driver tries without TLS."""
    real = connect_utils.__dict__["__connect_addr"]

    with Server() as server:
        server.crash()
        server.start(max_connections="1", superuser_reserved_connections="0")
        servers = OrdinaryServers(server.address())
        holder = await servers.dial(server.host)

        async def attempt(parameters, *rest):
            if not parameters.ssl:
                await holder.close()
            return await real(parameters, *rest)

        monkeypatch.setitem(connect_utils.__dict__, "__connect_addr", attempt)
        with pytest.raises(asyncpg.TooManyConnectionsError):
            await servers.dial(server.host)
        assert holder.is_closed()


@pytest.mark.heavy
async def test_a_connection_that_is_dropped_inside_the_driver_is_only_lost(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def dropped_meanwhile(connection: asyncpg.Connection, *_: object, **__: object) -> None:
        """The driver does not look again whether a connection is open, between two steps of one call."""
        monkeypatch.undo()
        connection.terminate()
        await connection._protocol.close_statement()

    with Server() as server:
        async with closing(connect(server.address(query="promotes=none"))) as database:
            await database.read("SELECT 1")
            monkeypatch.setattr(asyncpg.Connection, "_prepare", dropped_meanwhile)
            [[(answer,)]] = await database.transact(Statement("SELECT 7"))
            assert (answer, asyncpg.Connection._prepare is dropped_meanwhile) == (7, False)


async def test_waiting_for_a_shared_connection_starts_no_search(monkeypatch: pytest.MonkeyPatch) -> None:
    """A search dials, and so takes a coordinator's place. The connection's holder shows if it is slow."""
    monkeypatch.setattr("enbanc.store.postgres.pool._SLOW_S", 0)
    monkeypatch.setattr(Pool, "_suspect", suspect := Mock())
    pool, done = Pool(Mock(reuse_s=math.inf, follow_s=math.inf), yielding=True), asyncio.Event()
    pool.primary, pool._idle, pool._crowded_until = Mock(), {Mock(): 0.0}, math.inf

    async def borrow() -> None:
        async with pool.borrow():
            await done.wait()

    with contextlib.closing(pool):
        borrowers = asyncio.gather(*(borrow() for _ in range(5)))
        await until(lambda: suspect.called)
        suspects = suspect.call_count
        done.set()
        await borrowers
    assert suspects == 1


@pytest.mark.heavy
async def test_a_distant_server_gets_more_connections_and_no_statement_twice(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Six connections carry 66 reads a second from another site, and a gateway's share of `peak` is more."""
    uses = "SELECT max(generic_plans + custom_plans) FROM pg_prepared_statements WHERE statement ~ 'plans'"
    with Server() as server:
        async with closing(connect(server.address(query="promotes=none"))) as database:
            assert [(await database.transact(Statement(uses)))[0][0][0] for _ in range(3)] == [1, 2, 3]
            await database.read("SELECT 1")
            assert 0 < database._distance_s < 0.004 and database._readers._value == 6
            monkeypatch.setattr("enbanc.store.postgres.database.distance_s", lambda _: 0.03)
            await database.read("SELECT 1")
            database._barrier_s = 0.15
            holder = await OrdinaryServers(server.address()).dial(server.host)
            await holder.execute("SELECT pg_advisory_lock(7)")
            held_up = "SELECT pg_backend_pid(), pg_advisory_xact_lock_shared(7)"
            calls = asyncio.gather(*(ask(held_up) for ask in [database.read, database.write] * 18))
            await until(lambda: int(server.sql("SELECT count(*) FROM pg_locks WHERE NOT granted")) == 36)
            holder.terminate()
            assert len({pid for [(pid, _)] in await calls}) >= 18
