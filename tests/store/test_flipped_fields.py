"""On SQLite, a bit that flips in an id, a number, a label or an index is seen, and can be mended."""

import asyncio
import contextlib
import shutil
import sqlite3
from pathlib import Path

import pytest

from enbanc.store import Damaged, open_store
from enbanc.store.backup import backups
from enbanc.store.checksums import FIELDS
from enbanc.store.integrity import repair
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from tests.store.furnished import REFUSED, answers, furnish
from tests.store.harm import behind_its_back


@pytest.fixture(scope="module")
def backup(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The store itself is beside it."""
    folder = tmp_path_factory.mktemp("sound")

    async def make() -> None:
        async with await open_store(folder / "store.db") as store:
            await furnish(store, 1)
        await backups.back_up(str(folder / "store.db"), folder / "backup")

    asyncio.run(make())
    return folder / "backup"


@pytest.fixture
def path(backup: Path, tmp_path: Path) -> str:
    return shutil.copy(backup.with_name("store.db"), tmp_path)


def flip(path: str, table: str, change: str) -> None:
    behind_its_back(path, table, f"UPDATE {table} SET {change}")


def test_no_column_of_those_tables_is_left_out() -> None:
    tables = [layout(MIGRATIONS)[name] for name in FIELDS]
    left = {
        x for each in tables for x in each.columns if x not in (*each.checked, *FIELDS[each.name].split())
    }
    assert left == {"id", "beats"}  # of uptime's one row, and of a batch's runner


@pytest.mark.heavy
@pytest.mark.parametrize(
    ("table", "change", "question"),
    [
        ("users", "admin = 1 WHERE id = 'ann'", "key"),
        ("keys", "user_id = 'bob' WHERE user_id = 'ann'", "key"),
        ("sessions", "user_id = 'anl' WHERE id = 'ended'", "ended"),
        ("sessions", "id = 'endee' WHERE id = 'ended'", "ended"),
        ("sessions", "checksum = x'00' WHERE id = 'ended'", "ended"),
        ("live", "dropped = 2 WHERE id = 'open'", "open"),
        ("pages", "stop = 2501 WHERE stop = 2500", "ended"),
        ("terms", "kind = 'lint'", "hides"),
        ("precedents", "id = 'another'", "precedents"),
        ("batches", "created_at = 2", "batch"),
    ],
)
async def test_a_changed_field_is_neither_served_nor_copied_and_is_mended(
    path: str, backup: Path, tmp_path: Path, table: str, change: str, question: str
) -> None:
    async with await open_store(path) as store:
        right = await answers(store)
        flip(path, table, change)
        found = await answers(store)
        assert found[question] == REFUSED
        assert not [name for name in right if found[name] not in (right[name], REFUSED)]
        with pytest.raises(Damaged):
            await backups.back_up(path, tmp_path / "later")
        assert (await repair.merge(path, backup)).missing == []
        assert await answers(store) == right


async def test_no_write_gives_a_changed_field_a_valid_checksum_or_entry(path: str) -> None:
    flip(path, "users", "admin = 1 WHERE id = 'ann'")
    async with await open_store(path) as store:
        await store.database.write("UPDATE users SET name = 'Anne' WHERE id = 'ann'")
        assert await repair.merge(path, None) == (1, [])
        ann = await store.accounts.authenticate("key")
        assert (ann.name, ann.admin) == ("Anne", False)


async def test_nothing_expires_by_a_changed_number(path: str) -> None:
    flip(path, "uptime", "minutes = 1 << 30")
    flip(path, "sessions", "minute = -128 WHERE id = 'ended'")
    flip(path, "files", "due = -128")
    async with await open_store(path) as store:
        assert await store.uptime.minutes() == 0
        assert await store.sessions.delete_older(0) == 0
        await store.erasures.erase_due()
        assert len(await store.database.read("SELECT 1 FROM files")) == 2
        await store.uptime.advance(1)
        assert await store.uptime.minutes() == 1


async def test_a_bit_that_flips_in_an_index_is_seen_and_mended(path: str) -> None:
    with contextlib.closing(sqlite3.connect(path)) as file:
        [(page,)] = file.execute("SELECT rootpage FROM sqlite_master WHERE name = 'sessions_by_matter'")
    content = bytearray(await asyncio.to_thread(Path(path).read_bytes))
    content[content.index(b"Nest", (page - 1) * 4096, page * 4096) + 3] ^= 1
    await asyncio.to_thread(Path(path).write_bytes, content)
    assert await repair.merge(path, None) == (1, [])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-37: that table has no checksum")
async def test_a_bit_that_flips_in_the_list_of_expiries_is_seen(path: str) -> None:
    async with await open_store(path) as store:
        if not await store.sessions.delete_older(1):
            pytest.fail("nothing has expired")
    flip(path, "expiries", "id = substr(id, 2)")
    assert await repair.check(path)
