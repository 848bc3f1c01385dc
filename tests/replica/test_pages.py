"""One node's database opens, but a page in it is damaged."""

import asyncio
import signal
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import cast
from unittest.mock import AsyncMock

import asyncpg
import pytest

from enbanc.lab import processes
from enbanc.replica.integrity import pages
from enbanc.replica.postgres.disk import Disk
from enbanc.store import open_store
from enbanc.store.postgres.servers import dial
from enbanc.wire.identity.credentials import Role
from tests.replica.load import loaded
from tests.replica.test_disks import leave_behind
from tests.replica.test_rejoining import diverge, named, superuser
from tests.replica.trio import Trio

pytestmark = pytest.mark.heavy

PAGE, ROWS = 8192, 2000
EVICT = """BEGIN; SET LOCAL search_path = public; CREATE EXTENSION pg_prewarm;
    CREATE UNLOGGED TABLE public.large WITH (fillfactor = 10)
        AS SELECT repeat('x', 900) FROM generate_series(1, 12000);
    SELECT pg_prewarm('public.large') FROM generate_series(1, 10); ROLLBACK"""


def overwritten(at: int, content: bytes) -> Callable[[Path], None]:
    def harm(path: Path) -> None:
        with path.open("r+b") as file:
            file.seek(at)
            file.write(content)

    return harm


HARMS = {
    "blank page of rows": ("fragile", overwritten(PAGE, bytes(PAGE))),
    "flipped bytes": ("fragile", overwritten(2 * PAGE - 20, b"\xff" * 4)),
    "table cut short": ("fragile", lambda path: path.write_bytes(path.read_bytes()[:-PAGE])),
    "blank page of an index": ("fragile_pkey", overwritten(2 * PAGE, bytes(PAGE))),
    "all leaves of an index": ("fragile_id", overwritten(PAGE, bytes(2 * PAGE))),
    "flipped bit in a sequence": ("fragile_count", overwritten(PAGE // 2, b"\1")),
    "blank sequence": ("fragile_count", overwritten(0, bytes(PAGE))),
    "empty catalogue": ("pg_class", lambda path: path.write_bytes(b"")),
}


async def settled(trio: Trio, relation: str) -> tuple[int, Path]:
    """The primary and the relation's file, in which no page would be rewritten by replaying the log."""
    await trio.healthy()
    await (await open_store(trio.address)).close()
    primary, *_ = await trio.healthy()
    owner = await dial(trio.nodes[primary], trio.identity)
    await owner.execute(
        "DROP TABLE IF EXISTS fragile;"
        "CREATE TABLE fragile (n int PRIMARY KEY) WITH (autovacuum_enabled = off);"
        f"INSERT INTO fragile SELECT generate_series(1, {ROWS});"
        "CREATE INDEX fragile_id ON fragile (n) WHERE n <= 500;"  # two leaves, and then their parent
        "CREATE SEQUENCE fragile_count OWNED BY fragile.n"
    )
    await owner.execute("VACUUM FREEZE fragile")
    file = await owner.fetchval("SELECT pg_relation_filepath($1::text::regclass)", relation)
    owner.terminate()
    async with superuser(trio, primary) as admin:
        await admin.execute("CHECKPOINT")
    return primary, trio.folder(primary) / "postgres" / file


async def cut_off(trio: Trio, relation: str) -> tuple[int, Path]:
    """The same after a power cut, for the node with the longest log."""
    former, file = await settled(trio, relation)
    primary, *_ = await diverge(trio)
    trio.kill()
    return primary, trio.folder(primary) / file.relative_to(trio.folder(former))


async def rows(trio: Trio, index: int) -> int:
    owner = await dial(trio.nodes[index], trio.identity)
    await owner.execute("SET enable_seqscan = on; SET enable_indexscan = off")  # an index alone could answer
    count: int = await owner.fetchval("SELECT count(*) FROM fragile WHERE n % 1 = 0")
    owner.terminate()
    return count


async def evict(trio: Trio, index: int) -> None:
    """Pushes everything out of PostgreSQL's cache, with a table that is larger."""
    async with superuser(trio, index) as admin:
        await admin.execute(EVICT)


@pytest.mark.parametrize("name", HARMS)
async def test_the_longest_log_does_not_win_with_a_damaged_page(trio: Trio, name: str) -> None:
    relation, harm = HARMS[name]
    victim, file = await cut_off(trio, relation)
    harm(file)
    since = [len(trio.log(index)) for index in range(3)]
    trio.start()
    assert (await trio.healthy())[0] != victim
    assert [await rows(trio, index) for index in range(3)] == [ROWS] * 3
    assert [n for n in range(3) if "the database is damaged" in trio.log(n)[since[n] :]] == [victim]


@pytest.mark.parametrize("name", ["blank page of rows", "blank page of an index"])
async def test_a_blank_page_is_found_while_the_primary_still_has_it_cached(trio: Trio, name: str) -> None:
    relation, harm = HARMS[name]
    primary, file = await settled(trio, relation)
    files = SimpleNamespace(identity=trio.issue(Role.STORE, "admin"), data=trio.folder(primary) / "postgres")
    assert await pages.damage(trio.nodes[primary], cast(Disk, files)) == ""  # which reads it into the cache
    sound = file.read_bytes()
    harm(file)
    try:
        found = await pages.damage(trio.nodes[primary], cast(Disk, files))
    finally:
        overwritten(0, sound)(file)
    assert f"{relation} is blank or missing" in found


async def test_a_standby_shares_a_large_table_among_connections_and_finds_the_first_lost_page(
    trio: Trio, monkeypatch: pytest.MonkeyPatch
) -> None:
    primary, standby, _ = await trio.healthy()
    files = SimpleNamespace(identity=trio.issue(Role.STORE, "admin"), data=trio.folder(standby) / "postgres")
    owner = await pages.login(trio.nodes[primary], cast(Disk, files))
    await owner.execute(
        "CREATE TABLE public.wide (n int PRIMARY KEY, filler text) WITH (fillfactor = 10);"
        "INSERT INTO public.wide SELECT generate_series(1, 1000), repeat('x', 900)"
    )  # a row on each page
    await owner.execute("VACUUM FREEZE public.wide")
    await owner.execute("CHECKPOINT")
    path, written = await owner.fetchrow("SELECT pg_relation_filepath('public.wide'), pg_current_wal_lsn()")
    async with superuser(trio, standby) as admin:
        while await admin.fetchval("SELECT pg_last_wal_replay_lsn() < $1", written):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        await admin.execute("CHECKPOINT")
    monkeypatch.setattr(pages, "_LARGE", 400)
    monkeypatch.setattr(pages, "login", login := AsyncMock(side_effect=pages.login))
    assert await pages.damage(trio.nodes[standby], cast(Disk, files)) == ""
    assert login.await_count > 1
    sound = (file := files.data / path).read_bytes()
    try:
        for page in 950, 450:
            overwritten(page * PAGE, bytes(PAGE))(file)
            found = await pages.damage(trio.nodes[standby], cast(Disk, files))
            assert found.startswith(f"page {page} of public.wide is blank or missing")
    finally:
        overwritten(0, sound)(file)
    await owner.execute("DROP TABLE public.wide")
    owner.terminate()


async def test_a_check_that_gets_no_answer_is_given_up(trio: Trio, monkeypatch: pytest.MonkeyPatch) -> None:
    primary, *_ = await trio.healthy()
    connection = await dial(trio.nodes[primary], trio.identity)
    inspection = pages._Inspection(connection, trio.folder(primary) / "postgres", float)
    monkeypatch.setattr(pages, "_PATIENCE_S", 0.5, raising=False)
    with pytest.raises((asyncpg.ConnectionDoesNotExistError, asyncpg.InterfaceError, ConnectionError)):
        await inspection._batch("pg_class", None, "SELECT 0 FROM pg_sleep(20)")


async def test_unused_pages_are_no_damage(trio: Trio) -> None:
    """A crash leaves them where a file had just been extended."""
    primary, file = await cut_off(trio, "fragile")
    file.write_bytes(file.read_bytes() + bytes(3 * PAGE))
    trio.start()
    assert (await trio.healthy())[0] == primary


async def test_a_standby_that_was_damaged_while_it_ran_does_not_stay_in_office(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, victim, laggard = await trio.healthy()
        await leave_behind(trio, load, laggard)
        since = [len(trio.log(index)) for index in range(3)]
        newest = max((trio.folder(victim) / "postgres/base").glob("[0-9]*"), key=lambda path: int(path.name))
        overwritten(0, bytes(512))(newest / "pg_filenode.map")
        receivers = named(trio, laggard, "walreceiver")
        trio.kill(primary)
        processes.send(receivers, signal.SIGKILL)
        await trio.logged(laggard, "enbanc-recess-", since[laggard])  # or it would catch up from the other
        trio.start(primary)
        await trio.logged(victim, "the database is damaged", since[victim])
        await trio.healthy()
    assert [n for n in range(3) if "the database is damaged" in trio.log(n)[since[n] :]] == [victim]
