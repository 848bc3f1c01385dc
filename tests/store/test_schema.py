"""Migrations, on every database."""

import asyncio
from pathlib import Path

import pytest

from enbanc.store import Store, StoreError, open_store
from enbanc.store.backup import backups
from enbanc.store.database import DropTrigger, Trigger
from enbanc.store.layout import SESSION_ID, layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.opening import connect
from enbanc.store.schema import migrate, version
from tests.store.samples import ROSTER, append, create, tokens


async def test_many_nodes_can_open_a_new_store_at_once(address: str) -> None:
    stores = await asyncio.gather(*(open_store(address) for _ in range(6)))
    assert len(await stores[0].database.read("SELECT * FROM migrations")) == len(MIGRATIONS)
    await asyncio.gather(*(store.close() for store in stores))


async def test_a_migration_keeps_the_data_and_shuts_out_older_code(store: Store, address: str) -> None:
    session = await create(store)
    await store.ledger.append([append(session, 0, [7, 8])])
    await migrate(store.database, [*MIGRATIONS, ["ALTER TABLE sessions ADD note TEXT DEFAULT 'new'"]])
    assert (await store.database.read("SELECT note FROM sessions"))[0][0] == "new"
    assert await tokens(store, session) == [7, 8]
    with pytest.raises(StoreError, match="upgrade enbanc"):
        await open_store(address)


async def test_a_failed_migration_changes_nothing(store: Store, address: str) -> None:
    with pytest.raises(StoreError, match="missing"):
        await migrate(store.database, [*MIGRATIONS, ["DROP TABLE documents", "DROP TABLE missing"]])
    async with await open_store(address) as reopened:
        assert await reopened.registry.get("note") is None


ADDITIONS = (
    "ALTER TABLE sessions ADD starred BOOLEAN NOT NULL DEFAULT FALSE",
    "UPDATE sessions SET starred = matter = 'lease'",
    "CREATE TABLE remarks (session_id TEXT PRIMARY KEY, content {blob})",
    "CREATE TABLE shelves (firm TEXT, place INTEGER, open BOOLEAN, PRIMARY KEY (firm, place))",
    Trigger("erase_remarks", "INSERT ON tombstones", "TRUE", "DELETE FROM shelves;"),
    DropTrigger("erase_remarks"),
    Trigger(
        "erase_remarks", "INSERT ON tombstones", "TRUE", "DELETE FROM remarks WHERE session_id = NEW.id;"
    ),
)


async def rows(store: Store, sql: str) -> list[tuple[object, ...]]:
    return [tuple(row) for row in await store.database.read(sql)]


async def test_an_older_backup_is_migrated_by_a_restore_and_is_not_touched(
    address: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    old, backup = f"{tmp_path}/old.db", tmp_path / "backup"
    async with await open_store(old) as source:
        await source.rosters.add(ROSTER)
        lease, _, gone = [await create(source, matter=matter) for matter in ("lease", "loan", "will")]
        await source.ledger.append([append(lease, 0, [7, 8])])
        monkeypatch.setattr(backups, "MIGRATIONS", (*MIGRATIONS, ADDITIONS))
        await backups.back_up(old, backup)
        await source.sessions.delete(gone.id)
        content = backup.read_bytes()
        await backups.restore(backup, address, removals=old)
        assert (backup.read_bytes(), await version(source.database)) == (content, len(MIGRATIONS))
    async with Store(connect(address)) as restored:
        stars = await rows(restored, "SELECT matter, starred FROM sessions ORDER BY number")
        assert stars == [("lease", True), ("loan", False)]
        assert await tokens(restored, lease) == [7, 8]


async def test_backups_carry_the_columns_and_tables_that_a_migration_adds(
    address: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    old, backup, removals = f"{tmp_path}/old.db", tmp_path / "backup", tmp_path / "removals"
    monkeypatch.setattr(backups, "MIGRATIONS", (*MIGRATIONS, ADDITIONS))
    async with await open_store(old) as source:
        await source.rosters.add(ROSTER)
        kept, gone = await create(source, matter="lease"), await create(source)
        await migrate(source.database, [*MIGRATIONS, ADDITIONS])
        for session in kept, gone:
            await source.database.write("INSERT INTO remarks VALUES ($1, $2)", session.id, b"a remark")
        await source.database.write("INSERT INTO shelves VALUES ('a shelf', 1, TRUE), ('a shelf', 2, FALSE)")
        await backups.back_up(old, backup)
        await source.sessions.delete(gone.id)
        await source.database.write("DELETE FROM shelves WHERE place = 1")
        await backups.back_up(old, removals, removals_only=True)
    assert not any(private in removals.read_bytes() for private in (b"a remark", b"a shelf"))
    await backups.restore(backup, address, removals=old)
    async with Store(connect(address)) as restored:
        assert await rows(restored, "SELECT id, starred FROM sessions") == [(kept.id, True)]
        assert await rows(restored, "SELECT * FROM remarks") == [(kept.id, b"a remark")]
        assert await rows(restored, "SELECT * FROM shelves") == [("a shelf", 2, False)]
    await backups.restore(backup, f"{tmp_path}/new.db", removals=str(removals))
    async with Store(connect(tmp_path / "new.db")) as restored:  # The record holds no shelves.
        assert await rows(restored, "SELECT id, starred FROM sessions") == [(kept.id, True)]
        assert await rows(restored, "SELECT * FROM remarks") == [(kept.id, b"a remark")]
        assert await rows(restored, "SELECT * FROM shelves") == [("a shelf", 1, True), ("a shelf", 2, False)]


def test_every_table_can_be_copied_and_what_belongs_to_a_session_is_erased_with_it() -> None:
    triggers = [step for steps in MIGRATIONS for step in steps if isinstance(step, Trigger)]
    erasers = " ".join(each.body for each in triggers if each.after == "INSERT ON tombstones")
    for table in layout(MIGRATIONS).values():
        assert table.key, table.name
        assert SESSION_ID not in table.columns or f"DELETE FROM {table.name} " in erasers
