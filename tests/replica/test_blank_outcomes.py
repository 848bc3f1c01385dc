"""One node's record of which transactions committed has a blank sector."""

import shutil
from pathlib import Path

import pytest

from enbanc.replica import disk, outcomes
from enbanc.store.postgres.servers import dial
from tests.replica.test_pages import overwritten
from tests.replica.test_rejoining import diverge, superuser
from tests.replica.trio import Trio

COMMITTED = b"\x55"
SECTOR = 2048
"""The transactions whose outcomes take 512 bytes."""
UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a crash can leave the same files")


def test_only_ended_transactions_can_be_blank(tmp_path: Path) -> None:
    (tmp_path / "pg_xact").mkdir()
    (tmp_path / "pg_xact/0FFF").write_bytes(COMMITTED * (1 << 18))
    (tmp_path / "pg_xact/0000").write_bytes(COMMITTED * 512 + bytes(512) + b"\x10" + bytes(511))
    for first in (700, (1 << 32) - 2_000_000):  # the numbers wrap around, and old files are removed
        assert list(outcomes.blanks(tmp_path, first, 2048)) == []
        assert list(outcomes.blanks(tmp_path, first, 4098)) == [range(2048, 4096), range(4096, 4098)]
        assert list(outcomes.blanks(tmp_path, first, 4099)) == [range(2048, 4096)]
    assert list(outcomes.blanks(tmp_path, 700, 699)) == []


async def burn(trio: Trio, primary: int, until: int) -> None:
    """Commits empty transactions, of which `until` is the last."""
    async with superuser(trio, primary) as admin:
        await admin.execute("SET synchronous_commit = off")
        await admin.execute(f"DO $$ BEGIN WHILE txid_current() < {until} LOOP COMMIT; END LOOP; END $$")


async def next_sector(trio: Trio, primary: int) -> int:
    async with superuser(trio, primary) as admin:
        return int(await admin.fetchval("SELECT txid_current()")) // SECTOR + 1


@pytest.mark.heavy
@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
async def test_a_short_blank_is_no_damage_if_nothing_in_it_committed(
    trio: Trio, tmp_path: Path, end: str
) -> None:
    """A crash leaves such a blank. Here it is in a copy of the record."""
    primary, *_ = await trio.healthy()
    async with superuser(trio, primary) as admin:
        await admin.execute(f"CREATE TABLE public.ended_by_{end} (n int)")
        sector = await next_sector(trio, primary)
        await burn(trio, primary, sector * SECTOR)
        await admin.execute(f"BEGIN; INSERT INTO public.ended_by_{end} VALUES (1); {end}")
        await admin.execute("CHECKPOINT")
        copy = shutil.copytree(trio.folder(primary) / "postgres/pg_xact", tmp_path / "pg_xact")
        assert await outcomes.damage(admin, tmp_path) == ""
        overwritten(sector * 512, bytes(512))(copy / "0000")
        assert bool(await outcomes.damage(admin, tmp_path)) == (end == "COMMIT")


@pytest.mark.heavy
@pytest.mark.parametrize(
    ("ended", "read"), [(SECTOR, False), (50, True), pytest.param(50, False, marks=UNSEEN)]
)
async def test_the_longest_log_does_not_win_with_blank_outcomes(trio: Trio, ended: int, read: bool) -> None:
    """So many of the sector's transactions had `ended`. One wrote a row, which may have been `read`."""
    victim, *_ = await trio.healthy()
    owner, table = await dial(trio.nodes[victim], trio.identity), f"fragile_{ended}_{read}"
    await owner.execute(f"CREATE SCHEMA IF NOT EXISTS enbanc; CREATE TABLE {table} (n int)")
    sector = await next_sector(trio, victim)
    await burn(trio, victim, sector * SECTOR)
    await owner.execute(f"INSERT INTO {table} VALUES (1)")
    if read:
        await owner.execute(f"SELECT FROM {table}")
    owner.terminate()
    await burn(trio, victim, sector * SECTOR + ended)
    async with superuser(trio, victim) as admin:
        await admin.execute("CHECKPOINT")
    await diverge(trio, victim)
    trio.kill()
    overwritten(sector * 512, bytes(512))(trio.folder(victim) / "postgres/pg_xact/0000")
    trio.start()
    assert (await trio.healthy())[0] != victim


@pytest.mark.heavy
@pytest.mark.parametrize("oldest_active", [0, 6006])
async def test_a_clean_stops_checkpoint_vouches_for_no_outcome(
    trio: Trio, tmp_path: Path, oldest_active: int
) -> None:
    """It names no active transaction, and replay moves its `next_xid` on before `pg_xact` is written."""
    (tmp_path / "pg_xact").mkdir()
    (tmp_path / "pg_xact/0000").write_bytes(COMMITTED * 512 + bytes(7680))
    async with superuser(trio, (await trio.healthy())[0]) as admin:
        await admin.execute(
            f"""BEGIN; CREATE SCHEMA staged; SET LOCAL search_path = staged, pg_catalog;
                CREATE FUNCTION pg_control_checkpoint(OUT oldest_xid int, OUT oldest_active_xid int,
                OUT next_xid text) RETURN ROW(3, {oldest_active}, '0:6006'::text)"""
        )
        assert bool(await outcomes.damage(admin, tmp_path)) == bool(oldest_active)
        await admin.execute("ROLLBACK")


def test_a_bad_page_in_the_database_that_nodes_log_in_to_is_not_harmless() -> None:
    assert disk._HOLDS_NO_DATA.fullmatch("base/1/1259")
    assert not disk._HOLDS_NO_DATA.fullmatch("base/5/1259")
