"""Your own PostgreSQL confirms nothing that a failover could lose, and keeps no dead connection."""

import asyncio
import contextlib
from unittest.mock import AsyncMock

import asyncpg
import psycopg
import pytest

from enbanc.store import Store, StoreError, Unavailable, open_store
from enbanc.store.database import closing
from enbanc.store.opening import connect
from enbanc.store.postgres import ordinary, servers
from enbanc.store.postgres.database import PostgresDatabase
from enbanc.store.postgres.pool import Pool
from enbanc.store.postgres.servers import Nodes, Primary
from enbanc.store.postgres.standbys import risk
from tests.gateway.rig import until
from tests.store.server import Server


@pytest.mark.parametrize(
    ("setting", "connected", "away", "safe_under"),
    [
        ("", [], [], "any synchronous"),
        ("", ["a"], [], ""),
        ("", [], ["a"], "synchronous"),
        ("*", ["a"], [], "any synchronous"),
        ("*", ["a", "a"], [], "synchronous"),
        ("A", ["a"], [], "any synchronous"),
        ("a", [], ["a"], "any synchronous"),
        ("archiver", ["a"], [], "synchronous"),
        ("a, b", ["a"], [], "synchronous"),
        ("ANY 1 (a, b)", ["a", "b"], [], "synchronous"),
        ('FIRST 2 (a, "db, ""2""")', ["a", 'db, "2"'], [], "any synchronous"),
        ("2(*)", ["a"], ["b", "c"], "synchronous"),
    ],
)
def test_every_standby_that_may_be_promoted_must_be_waited_for(setting, connected, away, safe_under):
    safe = [each for each in ("any", "synchronous") if risk(each, setting, connected, away, []) is None]
    assert safe == safe_under.split()


@pytest.mark.heavy
async def test_an_asynchronous_standby_stops_confirmations_until_it_is_mended_or_disowned() -> None:
    with Server() as server:
        async with await open_store(server.address()) as store:
            await store.registry.put("before", b"")
            with Server(server):
                await until(lambda: server.sql("SELECT state FROM pg_stat_replication") == "streaming\n")
                store.database._patience_s, usual_s = 2, store.database._patience_s
                with pytest.raises(Unavailable):
                    await store.registry.put("unconfirmed", b"")
                with pytest.raises(StoreError, match=r"synchronous_standby_names.*promotes=none"):
                    await open_store(server.address())
                async with await open_store(server.address(query="promotes=none")) as declared:
                    assert await declared.registry.get("before") == b""
                server.sql("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
                store.database._patience_s = usual_s
                await store.registry.put("after", b"")


@pytest.mark.heavy
async def test_the_server_gives_up_a_silent_connection_within_seconds() -> None:
    with Server() as server:
        async with Store(connect(server.address())) as store:
            [(idle_s, interval_s, count, unacknowledged_ms)] = await store.database.read(
                """SELECT current_setting('tcp_keepalives_idle')::int,
                          current_setting('tcp_keepalives_interval')::int,
                          current_setting('tcp_keepalives_count')::int,
                          current_setting('tcp_user_timeout')::int"""
            )
    assert idle_s + interval_s * count <= 10
    assert 0 < unacknowledged_ms <= 10_000


@pytest.mark.heavy
async def test_the_server_ends_an_unused_connection_and_no_write_notices(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Behind a relay that answers keep-alives, a connection that was given up looks like an unused one."""
    monkeypatch.setattr(ordinary, "_UNUSED_S", 4, raising=False)
    with Server() as server:
        async with Store(connect(server.address())) as store:
            await store.database.read("SELECT 1")
            ours = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'drafting'"
            await until(lambda: int(server.sql(ours)) == 0)
            [(one,)] = await store.database.write("SELECT 1", repeatable=False)
    assert one == 1


@pytest.mark.heavy
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="to the server it is not idle")
async def test_the_server_ends_a_connection_that_was_left_amid_a_statement(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Its end is due before that of a connection which fell idle later."""
    monkeypatch.setattr(ordinary, "_UNUSED_S", 10)
    with Server() as server:
        nodes = ordinary.OrdinaryServers(server.address(query="promotes=none"))
        left = await nodes.dial(server.host)
        await left.prepare("SELECT 1")
        idle = await nodes.dial(server.host)
        await until(idle.is_closed)
        ended = left.is_closed()
        left.terminate()
    assert ended


@pytest.mark.heavy
async def test_a_new_connection_ends_those_that_were_left_amid_a_statement_and_no_other(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(ordinary, "_UNUSED_S", 3600)
    with Server() as server, contextlib.ExitStack() as stack:
        nodes = ordinary.OrdinaryServers(server.address(query="promotes=none"))

        async def dial() -> servers.Connection:
            nodes._sweep_at = 0  # so that each one sweeps
            stack.callback((connection := await nodes.dial(server.host)).terminate)
            return connection

        left, recent, idle, holding, waiting, foreign = [await dial() for _ in range(6)]
        await recent.prepare("SELECT 1")
        await dial()
        await recent.execute("SELECT 1")
        await foreign.execute("SET application_name = 'other'")
        await holding.execute("BEGIN; SELECT pg_advisory_xact_lock(7)")
        wait = asyncio.create_task(waiting.execute("SELECT pg_advisory_xact_lock(7)"))
        for each in left, foreign:
            await each.prepare("SELECT 1")
        await until(lambda: int(server.sql("SELECT count(*) FROM pg_locks WHERE NOT granted")) == 1)
        monkeypatch.setattr(ordinary, "_ABANDONED_S", 0, raising=False)

        async def is_ended() -> bool:
            (await dial()).terminate()
            return bool(left.is_closed())

        await until(is_ended)
        await holding.execute("COMMIT")
        await wait
        for each in recent, idle, foreign:
            await each.execute("SELECT 1")

        server.sql("REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC")
        await (await dial()).execute("SELECT 1")


@pytest.mark.heavy
async def test_an_unused_connection_that_still_works_is_kept() -> None:
    """A crowded server might give no other."""
    with Server() as server:
        (nodes := ordinary.OrdinaryServers(server.address())).reuse_s = 0
        async with closing(PostgresDatabase(nodes)) as database:
            first = await database.read("SELECT pg_backend_pid()")
            assert await database.read("SELECT pg_backend_pid()") == first


@pytest.mark.parametrize("yielding", [False, True])
async def test_only_a_coordinator_hurries_back_to_a_full_server(
    monkeypatch: pytest.MonkeyPatch, yielding: bool
) -> None:
    """Each try takes one of the places that are left, if only for a moment."""

    class Full(Nodes):
        async def dial(self, node: str) -> None:
            raise asyncpg.TooManyConnectionsError("too many connections")

    pause = AsyncMock(side_effect=servers.Unfit("enough"))
    monkeypatch.setattr(servers.asyncio, "sleep", pause)
    with pytest.raises(servers.Unfit):
        await Pool(Full(["a:1"]), yielding=yielding).search()
    assert (pause.call_args.args[0] >= servers.CROWDED_S) == yielding


async def test_the_search_for_a_primary_outlasts_any_error() -> None:
    class Answering:
        async def fetch(self, _: str) -> list[list[int]]:
            return [[1]]

        def terminate(self) -> None:
            pass

    class Flaky(Nodes):
        errors = iter([AttributeError("a fault of the driver's")])

        async def dial(self, node: str) -> Answering:
            for error in self.errors:
                raise error
            return Answering()

    pool = Pool(Flaky(["only"]))
    pool._start_search()
    await until(lambda: pool.primary == Primary("only", 1))


@pytest.mark.heavy
async def test_a_pooler_that_drops_our_settings_is_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delitem(servers._SETTINGS, "search_path")
    with Server() as server:
        for default in "public", "enbanc":
            server.sql(f"ALTER ROLE drafting SET search_path = {default}")
            with pytest.raises(StoreError, match="pooler"):
                await open_store(server.address())


def test_a_subscriber_that_may_acknowledge_for_a_standby_must_be_waited_for_too():
    assert risk("any", "*", ["a"], [], ["reports"])
    assert risk("any", "*", [], ["a"], ["reports"])
    assert not risk("any", "a", ["a"], [], ["reports"])
    assert not risk("any", "2 (*)", ["a"], [], ["reports"])
    assert not risk("any", "", [], [], ["reports"])


@pytest.mark.heavy
async def test_a_subscriber_that_holds_no_slot_is_no_standby() -> None:
    """As during its first copy."""
    with Server() as server:
        login = f"host={server.root} port={server.port} user=boss dbname=postgres replication=database"
        with psycopg.connect(login, autocommit=True):
            assert server.sql("SELECT count(*) FROM pg_stat_replication") == "1\n"
            await (await open_store(server.address())).close()


@pytest.mark.heavy
async def test_standbys_are_seen_by_a_role_that_may_not_read_pg_stat_activity() -> None:
    with Server() as server:
        server.sql("REVOKE SELECT ON pg_stat_activity FROM PUBLIC")
        await (await open_store(server.address(), yielding=True)).close()
        with Server(server):
            await until(lambda: server.sql("SELECT count(*) FROM pg_stat_replication") == "1\n")
            with pytest.raises(StoreError, match="do not wait for every standby"):
                await open_store(server.address())
