"""What a node's statements share on PostgreSQL: proofs, connections and plans. None may cost a promise."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Iterator
from unittest.mock import AsyncMock, Mock

import pytest

from enbanc.store import Store, open_store
from enbanc.store.database import closing
from enbanc.store.postgres import pool, proofs, servers
from enbanc.store.postgres.database import PostgresDatabase
from enbanc.store.postgres.ordinary import OrdinaryServers
from enbanc.store.postgres.pool import Pool, Rank
from enbanc.store.postgres.servers import Connection
from tests.coordinator.court import until
from tests.store.samples import ROSTER, append, create
from tests.store.server import Server

BLOCKED = "SELECT count(*) FROM pg_locks WHERE NOT granted"
EMIT = "SELECT pg_logical_emit_message(true, 'test', '')"


@pytest.fixture
def server() -> Iterator[Server]:
    with Server() as running:
        yield running


@pytest.fixture
async def own(server: Server) -> AsyncIterator[Store]:
    async with await open_store(server.address(query="promotes=none")) as store:
        await store.rosters.add(ROSTER)
        yield store


@contextlib.asynccontextmanager
async def holding(server: Server, sql: str) -> AsyncIterator[None]:
    holder = await OrdinaryServers(server.address()).dial(server.host)
    try:
        await holder.execute(f"BEGIN; {sql}")
        yield
    finally:
        holder.terminate()


@pytest.mark.heavy
async def test_only_a_write_that_begins_after_a_read_has_ended_proves_it_and_others_with_it(
    server: Server, own: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    database = own.database
    monkeypatch.setattr(proofs, "_MOST_BARRIERS", 0)
    async with holding(server, "SELECT pg_advisory_xact_lock(7)"):
        earlier = asyncio.create_task(database.write(f"{EMIT}, pg_advisory_xact_lock(7)", urgent=True))
        await until(lambda: int(server.sql(BLOCKED)) == 1)
        reading = asyncio.create_task(database.read("SELECT 7"))
        await until(lambda: database._proofs._waiting)
    await earlier
    with pytest.raises(Exception, match="division by zero"):
        await database.write(f"{EMIT}, 1 / $1::int", 0, urgent=True)
    await until(lambda: database._proofs._waiting or reading.done())
    assert not reading.done()
    other = asyncio.create_task(database.read("SELECT 8"))
    await until(lambda: len(database._proofs._waiting) == 2)
    await database.write(EMIT, urgent=True)
    assert [rows[0][0] for rows in await asyncio.gather(reading, other)] == [7, 8]


@pytest.mark.heavy
async def test_a_restarted_server_proves_no_read_from_before_its_crash(
    server: Server, own: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A crash empties an unlogged table, which so stands for a row that was visible and not yet durable."""
    database, wait = own.database, own.database._proofs.wait
    await database.define(["CREATE UNLOGGED TABLE fleeting AS SELECT 1 AS one"])

    async def crash_first(newest: int) -> Exception | None:
        monkeypatch.undo()
        server.crash()
        server.start()
        await database.peek("SELECT 1")  # The pool connects again.
        return await wait(newest)

    monkeypatch.setattr(database._proofs, "wait", crash_first)
    assert await database.read("SELECT one FROM fleeting") == []


@pytest.mark.heavy
async def test_a_new_primary_proves_no_read_of_the_deposed_one_that_had_its_name(server: Server) -> None:
    class Moving(OrdinaryServers):
        async def dial(self, node: str) -> Connection:
            return await OrdinaryServers(named.address(query="promotes=none")).dial(named.host)

    named = server
    with Server() as heir:
        async with closing(PostgresDatabase(Moving(server.address(query="promotes=none")))) as database:
            await database.read("SELECT 1")
            server.sql("ALTER SYSTEM SET synchronous_standby_names = 'gone'", "SELECT pg_reload_conf()")
            named = heir
            async with holding(server, "SELECT pg_advisory_xact_lock(7)"):
                held_up = asyncio.create_task(database.peek("SELECT pg_advisory_xact_lock(7)"))
                await until(lambda: int(server.sql(BLOCKED)) == 1)
                await database.peek("SELECT 1")  # It needs a second connection.
            await held_up
            asked = "SELECT inet_server_port() FROM pg_sleep($1)"
            answers = await asyncio.gather(*(database.read(asked, pause_s) for pause_s in (0.0, 0.05)))
    assert {port for [(port,)] in answers} == {heir.port}


async def test_an_append_gets_the_next_connection_and_the_rest_keep_their_order() -> None:
    shared, served = Pool(Mock(reuse_s=math.inf, follow_s=math.inf)), []
    shared.primary, shared._idle, shared._crowded_until = Mock(), {Mock(): 0.0}, math.inf

    async def borrow(name: str, rank: Rank, times: int = 1) -> None:
        for _ in range(times):
            async with shared.borrow(rank):
                served.append(name)
                await asyncio.sleep(0)

    with contextlib.closing(shared):
        await asyncio.gather(
            borrow("poll", Rank.USUAL, 2),
            borrow("start", Rank.USUAL),
            borrow("disputes", Rank.URGENT),
            borrow("append", Rank.FIRST),
        )
    assert served == ["poll", "append", "disputes", "start", "poll"]


@pytest.mark.heavy
async def test_an_append_waits_for_no_other_write(server: Server, own: Store) -> None:
    session = await create(own)
    async with holding(server, "SELECT pg_advisory_xact_lock(7)"):
        others = asyncio.gather(*(own.database.write(f"{EMIT}, pg_advisory_xact_lock(7)") for _ in range(12)))
        await until(lambda: int(server.sql(BLOCKED)) == 10)
        assert (await own.ledger.append([append(session, 0, [7])])).committed
        assert not others.done()
    await others


@pytest.mark.heavy
async def test_connections_that_a_burst_left_unused_are_closed(
    server: Server, monkeypatch: pytest.MonkeyPatch
) -> None:
    async with closing(PostgresDatabase(OrdinaryServers(server.address()))) as database:
        async with holding(server, "SELECT pg_advisory_xact_lock(7)"):
            burst = asyncio.gather(*(database.peek("SELECT pg_advisory_xact_lock(7)") for _ in range(6)))
            await until(lambda: int(server.sql(BLOCKED)) == 6)
        await burst
        monkeypatch.setattr(pool, "_SPARE_S", 0)
        await until(lambda: len(database._pool.numbers) == 2)


async def test_a_slow_statement_does_not_make_its_node_dial_the_busy_primary(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(servers, "_SPARED_S", math.inf)
    nodes = OrdinaryServers("postgresql://drafting@127.0.0.1:1,127.0.0.1:2/enbanc")
    nodes.dial = dial = AsyncMock(return_value=Mock(fetch=AsyncMock(return_value=[(2,)])))
    with contextlib.closing(suspicious := Pool(nodes)):
        suspicious.primary = servers.Primary("127.0.0.1:1", 1)
        suspicious._suspect(object())
        await until(lambda: suspicious.primary.timeline == 2)
    dial.assert_called_once_with("127.0.0.1:2")


@pytest.mark.heavy
async def test_an_append_and_a_takeover_of_the_same_sessions_do_not_deadlock(
    server: Server, own: Store
) -> None:
    sessions = [await create(own) for _ in range(3)]
    leases = await own.ledger.leases()
    middle = sorted(each.id for each in sessions)[1]
    sessions.sort(key=lambda each: each.id)
    leases.sort(key=lambda each: each.session, reverse=True)
    async with holding(server, f"SELECT FROM live WHERE id = '{middle}' FOR UPDATE"):
        appending = asyncio.create_task(own.ledger.append([append(each, 0, [7]) for each in sessions]))
        await until(lambda: int(server.sql(BLOCKED)) == 1)
        taking = asyncio.create_task(own.ledger.transfer("second", leases))
        await until(lambda: int(server.sql(BLOCKED)) == 2)
    assert (len((await appending).committed), len(await taking)) == (3, 3)
    assert "deadlock" not in (server.root / "log").read_text()


@pytest.mark.heavy
async def test_a_look_up_by_a_short_batch_is_not_planned_each_time(own: Store) -> None:
    session = await create(own)
    for _ in range(40):
        await own.sessions.read(session.id)
    [(generic, custom)] = await own.database.peek(
        """SELECT generic_plans, custom_plans FROM pg_prepared_statements
           WHERE statement LIKE 'WITH found%live.sealed%'"""
    )
    assert custom <= 5 < generic
