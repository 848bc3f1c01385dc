"""No tool makes damage worse, or takes a damaged store for a whole one."""

import asyncio
import contextlib
import re
import shutil
import sqlite3
import subprocess
import sys
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import pytest

from enbanc.store import Damaged, Store, StoreError, open_store
from enbanc.store.address import is_postgres
from enbanc.store.backup import backups
from enbanc.store.database import DropTrigger, Reader, closing
from enbanc.store.integrity import repair
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.opening import connect
from enbanc.store.schema import migrate
from enbanc.store.tables.batches import LineResult
from enbanc.store.tables.standing import Cap, ServerId, Standings, Tenure
from tests.store.furnished import BATCH, FILE, LINE, REFUSED, answers, begin_batch, finish_batch, furnish
from tests.store.harm import lose
from tests.store.samples import ROSTER, accepts, append, create, roster, tokens
from tests.store.server import Server


@pytest.fixture(scope="module")
def server() -> Iterator[Server]:
    with Server() as made:
        yield made


@pytest.fixture(params=["sqlite", pytest.param("own", marks=pytest.mark.heavy)])
def address(request: pytest.FixtureRequest, tmp_path: Path) -> str:
    if request.param == "sqlite":
        return str(tmp_path / "store.db")
    server = request.getfixturevalue("server")
    server.sql("DROP SCHEMA IF EXISTS enbanc CASCADE")
    return server.address()


def spoil(path: str, table: str, column: str, where: str) -> None:
    """Changes a value as a disk does, so that its checksum stays as it was."""
    with contextlib.closing(sqlite3.connect(path, 30, isolation_level=None)) as file:
        for (row,) in file.execute(f"SELECT rowid FROM {table} WHERE {where}").fetchall():
            with file.blobopen(table, column, row) as value:
                value[20] ^= 0x80


def beside(file: Path) -> list[Path]:
    return sorted(file.parent.glob(f"{file.name}.*"))


@pytest.mark.parametrize("table", ["scopes", "precedents", "file_pieces", "batch_results"])
async def test_a_backup_that_lacks_a_row_goes_beside_the_one_that_has_it(
    store: Store, address: str, tmp_path: Path, table: str
) -> None:
    await furnish(store, 1)
    await backups.back_up(address, nightly := tmp_path / "nightly")
    later, good = await create(store), nightly.read_bytes()
    right = await answers(store)
    await lose(store, address, table)
    with pytest.raises(Damaged):
        await backups.back_up(address, nightly)
    assert nightly.read_bytes() == good
    assert [later.id.encode() in each.read_bytes() for each in beside(nightly)] == [True]
    assert (await repair.merge(address, nightly)).missing == []
    assert await answers(store) == right


@pytest.mark.parametrize("address", ["sqlite"], indirect=True)
@pytest.mark.parametrize(
    ("table", "column", "where", "question"),
    [
        ("pages", "data", "stop = 2500", "ended"),
        ("scopes", "choices", "TRUE", "hides"),
        ("precedents", "content", "TRUE", "precedents"),
    ],
)
async def test_a_changed_value_is_neither_served_nor_copied_nor_dropped_without_a_sound_copy(
    store: Store, address: str, tmp_path: Path, table: str, column: str, where: str, question: str
) -> None:
    await furnish(store, 1)
    await backups.back_up(address, nightly := tmp_path / "nightly")
    right = await answers(store)
    spoil(address, table, column, where)
    assert await answers(store) == right | {question: REFUSED}
    with pytest.raises(Damaged):
        await backups.back_up(address, nightly)
    for copy in None, *beside(nightly):
        assert [loss.kind for loss in (await repair.merge(address, copy)).missing] == [table]
        assert await store.database.read(f"SELECT 1 FROM {table} WHERE {where}")
    assert await repair.merge(address, nightly) == (1, [])
    assert await answers(store) == right


@pytest.mark.heavy
@pytest.mark.parametrize(
    ("relation", "column", "old", "new"),
    [
        ("precedents", "created_at", b"Rent is 100", b"Rent is 900"),
        ("users", "name", b"firm-00", b"firm-01"),
        ("documents", "content", b"note-3", b"note-2"),
        ("documents_pkey", "", b"note-3", b"note-2"),
    ],
    ids=["value", "label", "into its neighbour's key", "index"],
)
async def test_a_bit_that_flips_in_postgres_is_neither_served_nor_copied(
    tmp_path: Path, relation: str, column: str, old: bytes, new: bytes
) -> None:
    async def questions(store: Store) -> list[object]:
        asking = (
            store.precedents.get(precedent.id),
            store.accounts.authenticate(key),
            store.registry.get("note-3"),
        )
        return await asyncio.gather(*asking, return_exceptions=True)

    with Server() as server:
        async with await open_store(address := server.address()) as store:
            precedent = await store.precedents.publish("Lease", " " * 200 + "The Rent is 100")
            key = await store.accounts.add_key((await store.accounts.add_user("Ann", "firm-00")).id)
            for name in "note-2", "note-3":
                await store.registry.put(name, name.encode().upper())
            await backups.back_up(address, nightly := tmp_path / "nightly")
            right, good = await questions(store), nightly.read_bytes()
            server.change(f"enbanc.{relation}", old, new)
            answers = await questions(store)
            assert all(isinstance(x, Damaged) or x == y for x, y in zip(answers, right, strict=True))
            assert await repair.check(address)
            if relation in layout(MIGRATIONS):
                assert isinstance(answers[("precedents", "users", "documents").index(relation)], Damaged)
                with pytest.raises(Damaged):  # No write blesses the damage.
                    await store.database.write(f"UPDATE {relation} SET {column} = {column}")
                with pytest.raises(Damaged):
                    await backups.back_up(address, nightly)
                assert nightly.read_bytes() == good
                server.sql("SET zero_damaged_pages = on", f"VACUUM FULL enbanc.{relation}")
            await repair.merge(address, None)
            assert (await repair.merge(address, nightly)).missing == []
            assert await questions(store) == right


async def test_an_upgrade_gives_no_checksum_to_a_value_whose_end_is_blank(tmp_path: Path) -> None:
    async with closing(connect(path := tmp_path / "old.db")) as old:
        await migrate(old, MIGRATIONS[:7])
        await old.write("INSERT INTO file_pieces VALUES ('as she uploaded it', 1, $1)", bytes(5000))
        await old.write(
            "INSERT INTO tokenizers VALUES ('sound', $1), ('blank', $2)", b"a" * 5000, bytes(5000)
        )
    async with await open_store(path) as store:
        assert await store.rosters.tokenizer("sound") == b"a" * 5000
    assert await repair.check(path) == [("tokenizers", "blank")]


async def test_a_store_that_has_lost_its_id_gets_no_other(store: Store, address: str, tmp_path: Path) -> None:
    name = await store.registry.get("installation")
    await backups.back_up(address, tmp_path / "monday")
    await lose(store, address, "documents")
    await backups.back_up(address, tmp_path / "tuesday")
    assert await repair.merge(address, tmp_path / "monday") == (1, [])
    assert await store.registry.get("installation") == name


@pytest.mark.parametrize(
    "tool", [repair.check, repair.write_off, lambda address: repair.merge(address, None)]
)
async def test_no_tool_makes_a_store_where_there_is_none(address: str, tmp_path: Path, tool: object) -> None:
    for _ in range(2):
        with pytest.raises(StoreError, match=r"no such file|holds no store"):
            await tool(address)
    assert not await asyncio.to_thread(lambda: list(tmp_path.iterdir()))


async def test_a_lost_version_is_named_and_mended(store: Store, address: str, tmp_path: Path) -> None:
    session = await create(store)
    await lose(store, address, "migrations")
    async with await open_store(address) as restarted:
        assert await restarted.sessions.get(session.id) == session
    await backups.back_up(address, tmp_path / "backup")
    assert [loss.kind for loss in await repair.check(address)] == ["migrations"]
    assert await repair.merge(address, None) == (1, [])


@pytest.mark.parametrize("address", ["sqlite"], indirect=True)
async def test_an_append_that_meets_damage_holds_up_no_other(store: Store, address: str) -> None:
    harmed, *others = [await create(store) for _ in range(4)]
    assert await accepts(store, append(harmed, 0, [7]))
    await store.database.write("UPDATE live SET checksum = x'00' WHERE id = $1", harmed.id)
    receipt = await store.ledger.append([append(harmed, 1, [8]), *(append(x, 0, [9]) for x in others)])
    assert [each.session for each in receipt.committed] == [each.id for each in others]
    assert [each.session for each, _ in receipt.damaged] == [harmed.id]
    assert [await tokens(store, each) for each in others] == [[9]] * 3
    await store.sessions.cancel(harmed.id)
    assert await repair.check(address) == [("pages", harmed.id)]


async def test_a_lost_cap_hides_no_dispute_and_stops_nothing(store: Store, address: str) -> None:
    standings, seat = Standings(store), ServerId("firm-00", 0)
    await standings.note_cap(seat, cap := Cap(64, True, frozenset("a")))
    await standings.dispute(seat, "it disagrees", 1)
    await lose(store, address, "documents", "name LIKE 'standing/cap/%'")
    assert await standings.read() == ({seat: "it disagrees"}, {}, {seat: Tenure(disputes=(1,))})
    await standings.note_cap(seat, cap)
    assert await repair.check(address) == []


async def test_a_lost_trigger_is_named_and_makes_no_deletion_a_lie(
    store: Store, address: str, tmp_path: Path
) -> None:
    await begin_batch(store)
    await store.database.define([DropTrigger("erase_file")])
    dropped = ["trigger", "function"] if is_postgres(address) else ["trigger"]
    assert await repair.check(address) == [("database", f"{kind} erase_file") for kind in dropped]
    with pytest.raises(Damaged, match="erase_file"):
        await open_store(address)
    await store.files.delete(FILE)
    with pytest.raises(Damaged):
        await store.files.get(FILE)
    await backups.back_up(address, tmp_path / "backup")
    await backups.restore(tmp_path / "backup", new := str(tmp_path / "new.db"), removals=address)
    async with await open_store(new) as restored:
        assert await restored.files.get(FILE) is None
        assert not await restored.database.read("SELECT 1 FROM file_pieces")


def after_a_crash(store: Path, folder: Path, flipped: int | None) -> Path:
    folder.mkdir()
    for suffix in "", "-wal", "-lock":
        shutil.copy(f"{store}{suffix}", folder)
    if flipped is not None:
        log = bytearray((file := folder / f"{store.name}-wal").read_bytes())
        log[flipped] ^= 1
        file.write_bytes(log)
    return folder / store.name


@pytest.mark.parametrize("address", ["sqlite"], indirect=True)
@pytest.mark.parametrize("flipped", [20, 100, -100], ids=["header", "first frame", "last frame"])
async def test_a_sqlite_store_that_has_lost_commits_does_not_open(
    store: Store, address: str, tmp_path: Path, flipped: int
) -> None:
    await store.sessions.delete((await create(store)).id)
    assert await repair.check(after_a_crash(Path(address), tmp_path / "sound", None)) == []
    harmed = after_a_crash(Path(address), tmp_path / "harmed", flipped)
    for use in repair.check(harmed), open_store(harmed), backups.back_up(str(harmed), tmp_path / "backup"):
        with pytest.raises(Damaged, match="commits are gone"):
            await use
    await asyncio.to_thread(Path(f"{harmed}-lock").write_bytes, b"")
    await (await open_store(harmed)).close()


@pytest.mark.parametrize("table", ["batches", "batch_results"])
async def test_a_written_off_result_takes_its_file_and_leaves_its_session(
    store: Store, address: str, table: str
) -> None:
    await begin_batch(store)
    await finish_batch(store)
    await lose(store, address, table)
    assert [loss.kind for loss in await repair.write_off(address)] == [table]
    assert [each.id for each in await store.files.of_user("ann")] == [FILE]
    assert (await store.sessions.read(LINE)).tokens == [7, 8]


async def test_a_written_off_file_leaves_nothing(store: Store, address: str) -> None:
    await begin_batch(store)
    await lose(store, address, "files")
    await repair.write_off(address)
    assert not await store.database.read("SELECT id FROM files UNION ALL SELECT id FROM file_pieces")
    assert await repair.check(address) == []


@pytest.mark.parametrize("table", ["sessions", "pages", "file_pieces", "batch_results"])
async def test_a_loss_has_an_owner_to_tell(store: Store, address: str, table: str) -> None:
    await begin_batch(store)
    await finish_batch(store)
    await lose(store, address, table)
    assert list((await repair.owners(address, await repair.check(address))).values()) == ["ann"]


async def test_writing_off_the_current_roster_seats_no_earlier_one(store: Store, address: str) -> None:
    await store.rosters.add(smaller := roster("b"))
    session = await create(store, roster=smaller.id)
    await lose(store, address, "rosters", "id = $1", smaller.id)
    await repair.write_off(address)
    assert await store.rosters.current() is None
    assert (await store.sessions.get(session.id)).finish_reason == "roster_retired"
    await store.rosters.make_current(ROSTER.id)
    assert await store.rosters.current() == ROSTER


async def test_a_session_that_is_lost_with_its_entry_is_missed(
    store: Store, address: str, tmp_path: Path
) -> None:
    for session in (sessions := [await create(store), await create(store)]):
        await backups.back_up(address, backup := tmp_path / "backup")  # The second is open in it.
        assert await accepts(store, append(session, 0, [7, 8], finish_reason="stop"))
    await lose(store, address, "sessions")
    await lose(store, address, "inventory", "kind = 'sessions'")
    assert len(await repair.check(address)) == 2
    with pytest.raises(Damaged):
        await backups.back_up(address, partial := tmp_path / "partial")
    assert (await backups.restore(partial, str(tmp_path / "new.db"), removals=None)).lacking
    assert len((await repair.merge(address, backup)).missing) == 1
    assert await tokens(store, sessions[0]) == [7, 8]
    assert len(await repair.write_off(address)) == 1
    assert await repair.check(address) == []
    assert len(await store.database.read("SELECT 1 FROM pages")) == 1


async def test_a_bit_that_flips_in_a_label_is_seen(tmp_path: Path) -> None:
    async with await open_store(path := tmp_path / "store.db") as store:
        await store.accounts.add_user("Ann", "firm-00")
    content = await asyncio.to_thread(path.read_bytes)
    await asyncio.to_thread(path.write_bytes, content.replace(b"firm-00", b"firm-01", 1))
    assert await repair.check(path)


@pytest.mark.parametrize("address", ["sqlite"], indirect=True)
async def test_a_restore_names_what_its_backup_lacks(store: Store, address: str, tmp_path: Path) -> None:
    await furnish(store, 1)
    for table in (tables := {"pages", "precedents", "scopes"}):
        await lose(store, address, table)
    with pytest.raises(Damaged):
        await backups.back_up(address, partial := tmp_path / "partial")
    command = ["restore", str(partial), "--store", new := str(tmp_path / "new.db"), "--revive-deleted"]
    done = await asyncio.to_thread(
        subprocess.run, [sys.executable, "-m", "enbanc", "store", *command], capture_output=True, text=True
    )
    assert tables == {loss.kind for loss in await repair.check(new)}
    assert re.findall("Lost: (.*)", done.stdout) == list(map(str, await repair.check(new)))
    assert done.returncode == 1


@pytest.mark.parametrize("address", ["sqlite"], indirect=True)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-38: only its entry is a witness to it")
async def test_a_precedent_that_is_lost_with_its_entry_is_missed(store: Store, address: str) -> None:
    name = (await store.precedents.publish("Lease", "The Rent is 100")).id
    for table in "precedents", "inventory":
        await lose(store, address, table, "id = $1", name)
    assert await repair.check(address)


@pytest.mark.heavy
@pytest.mark.parametrize("address", ["own"], indirect=True)
async def test_a_backup_that_a_migration_overtakes_lacks_nothing(
    address: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """To a snapshot from before it, a table that PostgreSQL has rewritten is empty."""
    real, opened = backups.snapshot, []

    @contextlib.asynccontextmanager
    async def overtaken(place: str | Path) -> AsyncIterator[Reader]:
        async with real(place) as moment:
            opened.append(place)
            if opened.count(address) == 2:
                await migrate(database)
            yield moment

    async with closing(connect(address)) as database:
        await migrate(database, MIGRATIONS[:7])
        await database.write("INSERT INTO documents (name, content) VALUES ('note', $1)", b"kept")
        with monkeypatch.context() as patch:
            patch.setattr(backups, "snapshot", overtaken)
            await backups.back_up(address, tmp_path / "backup")
    await backups.restore(tmp_path / "backup", new := str(tmp_path / "new.db"), removals=None)
    async with await open_store(new) as restored:
        assert await restored.registry.get("note") == b"kept"


async def test_a_repair_puts_back_no_outdated_result(store: Store, address: str, tmp_path: Path) -> None:
    await begin_batch(store)
    started, ended = LineResult(1, 1, "one", open=True), LineResult(1, 1, "one", size=9)
    await store.batches.record(BATCH, [started])
    await backups.back_up(address, tmp_path / "while it ran")
    await store.batches.conclude(BATCH, [(started, ended)])
    await backups.back_up(address, tmp_path / "later")
    await lose(store, address, "batch_results")
    assert [x.kind for x in (await repair.merge(address, tmp_path / "while it ran")).missing] == [
        "batch_results"
    ]
    assert await repair.merge(address, tmp_path / "later") == (1, [])
    assert [page async for page in store.batches.results(BATCH)] == [[ended]]
