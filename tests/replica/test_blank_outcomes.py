"""One node's record of which transactions committed is damaged."""

import functools
import shutil
from pathlib import Path

import pytest

from enbanc.replica import disk, outcomes
from enbanc.store.postgres.servers import connect, dial, fetch, tls
from enbanc.wire import address
from enbanc.wire.credentials import Role
from tests.replica.test_pages import overwritten
from tests.replica.test_rejoining import diverge, superuser
from tests.replica.trio import Trio

SECTOR = 2048
"""The transactions whose outcomes take 512 bytes."""


async def burn(trio: Trio, primary: int, until: int) -> None:
    """Commits empty transactions, of which `until` is the last."""
    async with superuser(trio, primary) as admin:
        await admin.execute("SET synchronous_commit = off")
        await admin.execute(f"DO $$ BEGIN WHILE txid_current() < {until} LOOP COMMIT; END LOOP; END $$")


async def next_sector(trio: Trio, primary: int) -> int:
    async with superuser(trio, primary) as admin:
        return int(await admin.fetchval("SELECT txid_current()")) // SECTOR + 1


def flip(data: Path, xid: int, bits: int) -> None:
    file = data / "pg_xact/0000"
    overwritten(xid // 4, bytes([file.read_bytes()[xid // 4] ^ bits << xid % 4 * 2]))(file)


@pytest.mark.heavy
async def test_any_changed_outcome_is_found_before_and_after_it_is_sealed(trio: Trio, tmp_path: Path) -> None:
    """On copies of the primary's record, with a seal of their own."""
    primary, *_ = await trio.healthy()
    host, port = address.split(trio.nodes[primary])
    ssl = tls(trio.issue(Role.STORE, "admin"))
    admin = await connect(host=host, port=port, ssl=ssl, user="postgres", database="enbanc", direct_tls=False)
    check = functools.partial(outcomes.damage, functools.partial(fetch, admin), tmp_path)

    async def checkpoint() -> None:
        await admin.execute("CHECKPOINT")
        await admin.execute("SET synchronous_commit = local")
        shutil.copytree(trio.folder(primary) / "postgres/pg_xact", tmp_path / "pg_xact", dirs_exist_ok=True)

    await admin.execute("CREATE TABLE public.ended (n int)")
    await checkpoint()
    assert await check() == ""
    xids = []
    for begin, end in ("BEGIN", "COMMIT"), ("BEGIN", "ROLLBACK"), ("BEGIN; SAVEPOINT inside", "COMMIT"):
        await admin.execute(begin)
        xids.append(await admin.fetchval("INSERT INTO public.ended VALUES (1) RETURNING xmin::text::int"))
        await admin.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 2500000))")
        await admin.execute(end)
    for _ in "named by the log", "sealed":
        await checkpoint()
        for xid in xids:
            flip(tmp_path, xid, 3)
            assert "pg_xact/0000" in await check()
            flip(tmp_path, xid, 3)
        assert await check() == ""
    admin.terminate()


@pytest.mark.heavy
@pytest.mark.parametrize("harm", ["long blank", "short blank", "one bit"])
async def test_the_longest_log_does_not_win_with_blank_outcomes(trio: Trio, harm: str) -> None:
    """One of the transactions wrote a row, which nobody has read."""
    victim, *_ = await trio.healthy()
    owner, table = await dial(trio.nodes[victim], trio.identity), harm.replace(" ", "_")
    await owner.execute(f"CREATE SCHEMA IF NOT EXISTS enbanc; CREATE TABLE {table} (n int)")
    sector = await next_sector(trio, victim)
    await burn(trio, victim, sector * SECTOR)
    xid = await owner.fetchval(f"INSERT INTO {table} VALUES (1) RETURNING xmin::text::int")
    owner.terminate()
    await burn(trio, victim, sector * SECTOR + (SECTOR if harm == "long blank" else 50))
    async with superuser(trio, victim) as admin:
        await admin.execute("CHECKPOINT")
    await diverge(trio, victim)
    trio.kill()
    if harm == "one bit":
        flip(trio.folder(victim) / "postgres", xid, 1)
    else:
        overwritten(sector * 512, bytes(512))(trio.folder(victim) / "postgres/pg_xact/0000")
    since = [len(trio.log(index)) for index in range(3)]
    trio.start()
    assert (await trio.healthy())[0] != victim
    assert [n for n in range(3) if "the database is damaged" in trio.log(n)[since[n] :]] == [victim]


@pytest.mark.heavy
async def test_after_a_clean_stop_only_a_damaged_record_is_condemned(trio: Trio) -> None:
    victim, *_ = await trio.healthy()
    await burn(trio, victim, (await next_sector(trio, victim) + 2) * SECTOR)
    for harmed in False, True:
        owner = await dial(trio.nodes[victim], trio.identity)
        xid = await owner.fetchval("SELECT txid_current()")
        owner.terminate()
        since = [len(trio.log(index)) for index in range(3)]
        trio.stop()
        if harmed:
            flip(trio.folder(victim) / "postgres", xid, 1)
        trio.start()
        primary, *_ = await trio.healthy()
        condemned = [n for n in range(3) if "the database is damaged" in trio.log(n)[since[n] :]]
        assert condemned == [victim] * harmed
        victim = primary


def test_a_bad_page_in_the_database_that_nodes_log_in_to_is_not_harmless() -> None:
    assert disk._HOLDS_NO_DATA.fullmatch("base/1/1259")
    assert not disk._HOLDS_NO_DATA.fullmatch("base/5/1259")
