"""Work that SQLite shares with a request that meets a blank page is not failed with it."""

import contextlib
import sqlite3
from pathlib import Path

import pytest

from enbanc.store import Damaged, open_store
from enbanc.store.backup import backups
from enbanc.store.database import Trigger
from enbanc.store.integrity import repair
from enbanc.store.sqlite.executor import Executor
from tests.store.samples import ROSTER, accepts, append, create
from tests.store.test_every_page import blank


@pytest.fixture
async def path(tmp_path: Path) -> Path:
    """A store in which Ann has an open session, and whose page of users is blank."""
    async with await open_store(path := tmp_path / "store.db") as store:
        await store.rosters.add(ROSTER)
        await store.accounts.add_user("Ann", "firm-00", user_id="ann")
        await create(store)
    with contextlib.closing(sqlite3.connect(path)) as file:
        [(page,)] = file.execute("SELECT rootpage FROM sqlite_master WHERE name = 'users'")
    blank(path, page - 1, 4096)
    return path


@pytest.mark.parametrize(
    ("role", "sql"),
    [
        ("read", "CREATE TEMP TABLE IF NOT EXISTS batch (id)"),
        ("write", "UPDATE uptime SET minutes = minutes + 1"),
    ],
)
def test_requests_that_arrive_together_fail_apart(path: Path, role: str, sql: str) -> None:
    sound, harmed = (sql, (), False), ("SELECT firm FROM users", (), False)
    with contextlib.closing(Executor(str(path), role)) as executor:
        replies = executor.run(
            [[sound], [sound, harmed], [sound], [("SELECT minutes FROM uptime", (), False)]]
        )
    assert [outcome for outcome, _ in replies] == ["rows", "damaged", "rows", "rows"]
    assert replies[-1][1] == [[(2 if role == "write" else 0,)]]


async def test_a_session_ends_without_its_users_row(path: Path) -> None:
    async with await open_store(path) as store:
        [session] = await store.sessions.history("ann")
        assert await accepts(store, append(session, 0, [7], finish_reason="stop"))
        assert await store.database.read("SELECT firm FROM usage_entries") == [("firm-00",)]


async def test_retention_erases_all_that_it_can(tmp_path: Path) -> None:
    async with await open_store(tmp_path / "store.db") as store:
        await store.rosters.add(ROSTER)
        harmed, *_ = [await store.sessions.cancel((await create(store)).id) for _ in range(3)]
        failing = Trigger(
            "bad_page", "DELETE ON sessions", f"OLD.id = '{harmed.id}'", "SELECT damaged('a page');"
        )
        await store.database.define([failing])
        assert await store.sessions.delete_older(1) == 2
        with pytest.raises(Damaged):
            await store.sessions.delete_older(1)


@pytest.mark.parametrize("table", ["sessions", "pages"])
async def test_a_backup_lacks_only_what_was_on_the_blank_page(tmp_path: Path, table: str) -> None:
    async with await open_store(path := tmp_path / "store.db") as store:
        await store.rosters.add(ROSTER)
        sessions = [await create(store) for _ in range(40)]
        await store.ledger.append([append(each, 0, [7] * 200) for each in sessions])
    with contextlib.closing(sqlite3.connect(path)) as file:
        leaves = "SELECT pageno, ncell FROM dbstat WHERE name = ? AND pagetype = 'leaf' ORDER BY path"
        (page, rows), _, *_ = file.execute(leaves, [table])
    blank(path, page - 1, 4096)
    with pytest.raises(Damaged):
        await backups.back_up(str(path), tmp_path / "backup")
    await backups.restore(tmp_path / "backup", new := str(tmp_path / "new.db"), removals=None)
    assert [loss.kind for loss in await repair.check(new)] == [table] * rows


@pytest.mark.parametrize("table", ["inventory", "precedents"])
async def test_a_blank_index_stops_no_record_of_removals(tmp_path: Path, table: str) -> None:
    async with await open_store(path := tmp_path / "store.db") as store:
        await store.accounts.add_key((await store.accounts.add_user("Ann", "firm-00")).id)
    await backups.back_up(str(path), tmp_path / "backup")
    with contextlib.closing(sqlite3.connect(path)) as file:
        [(page,)] = file.execute(
            f"SELECT rootpage FROM sqlite_master WHERE name = 'sqlite_autoindex_{table}_1'"
        )
    blank(path, page - 1, 4096)
    await backups.back_up(str(path), record := tmp_path / "record", removals_only=True)
    done = await backups.restore(tmp_path / "backup", str(tmp_path / "new.db"), removals=str(record))
    assert done.live_keys == 1
