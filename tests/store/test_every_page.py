"""Each page of a small store goes blank in turn. No answer is wrong, and no good backup is replaced."""

import asyncio
import contextlib
import os
import shutil
import sqlite3
from pathlib import Path

import pytest

from enbanc.store import Store, StoreError, open_store
from enbanc.store.backup import backups
from enbanc.store.integrity import repair
from enbanc.store.opening import connect
from tests.store.furnished import REFUSED, answers, furnish
from tests.store.server import Server

pytestmark = pytest.mark.heavy
SEED, PARTS = 53, 4
Answers = dict[str, object]


async def asked(address: str | Path) -> Answers:
    async with Store(connect(address, few=True)) as store:
        return await answers(store)


async def held_in(backup: Path) -> Answers:
    """What a store with exactly its rows would answer."""
    with contextlib.closing(sqlite3.connect(copy := shutil.copy(backup, f"{backup}-opened"))) as file, file:
        file.execute("DELETE FROM documents WHERE name = 'closed'")
    try:
        return await asked(copy)
    finally:
        os.remove(copy)


async def prepare(address: str, folder: Path) -> Answers:
    async with await open_store(address) as store:
        await furnish(store, SEED)
    await backups.back_up(address, folder / "good")
    right = await asked(address)
    assert REFUSED not in right.values()
    assert await held_in(folder / "good") == right
    return right


def blank(file: Path, page: int, size: int) -> None:
    with file.open("r+b") as disk:
        disk.seek(page * size)
        disk.write(bytes(size))


def written(folder: Path) -> list[Path]:
    good = (folder / "good").read_bytes()
    return [each for each in folder.glob("nightly*") if each.read_bytes() != good]


def refusals(found: Answers, right: Answers, where: str) -> set[str]:
    assert not [name for name in right if found[name] not in (right[name], REFUSED)], where
    return {name for name in right if found[name] == REFUSED}


async def judge(address: str, folder: Path, right: Answers, where: str, *, is_vital: bool) -> set[str]:
    """Returns the questions that it refuses. Without a vital page, the database plans no read of a table."""
    if refused := refusals(await asked(address), right, where):
        with contextlib.suppress(StoreError):
            assert await repair.check(address), where
    await asyncio.to_thread(shutil.copy, folder / "good", nightly := folder / "nightly")
    complaint = ""
    try:
        await backups.back_up(address, nightly)
    except StoreError as error:
        complaint = str(error)
    assert written(folder) or is_vital, f"{where}: {complaint}"
    for file in written(folder):
        if refusals(await held_in(file), right, f"the backup after {where}"):
            assert complaint and file != nightly, where
        file.unlink()
    return refused


@pytest.mark.parametrize("part", range(PARTS))
async def test_sqlite(tmp_path: Path, part: int) -> None:
    right, refused = await prepare(sound := str(tmp_path / "sound.db"), tmp_path), set()
    with contextlib.closing(sqlite3.connect(sound)) as file:
        pages = file.execute("SELECT pageno, name, pagetype FROM dbstat ORDER BY 1").fetchall()
    for page, name, kind in pages[part::PARTS]:
        blank(path := shutil.copy(sound, tmp_path / f"{page}.db"), page - 1, 4096)
        where = f"{name} {kind} {page}"
        refused |= (these := await judge(str(path), tmp_path, right, where, is_vital=name == "sqlite_schema"))
        if these and kind == "overflow" and all(x.kind != "database" for x in await repair.check(path)):
            assert not (await repair.merge(path, tmp_path / "good")).missing, where
            assert await asked(path) == right, where
    assert len(refused) > 5


_PAGES = """SELECT relname, pg_relation_filepath(oid), generate_series(0, pg_relation_size(oid) / 8192 - 1),
            relkind FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'i', 't')
            AND (relkind <> 'i' OR pg_relation_size(oid) > 8192) ORDER BY oid, 3"""
"""Of every table, and of every index that has an entry."""


@pytest.mark.parametrize("part", range(PARTS))
async def test_postgres(tmp_path: Path, part: int) -> None:
    """A new copy of the database has no page in the server's memory, so it needs no restart."""
    with Server() as server:
        right, refused = await prepare(server.address(), tmp_path), set()
        address = server.address().removesuffix("postgres") + "harmed"
        for line in server.sql(_PAGES).splitlines()[part::PARTS]:
            name, path, page, kind = line.split("|")
            *_, database = server.sql(
                "DROP DATABASE IF EXISTS harmed WITH (FORCE)",
                "CREATE DATABASE harmed TEMPLATE postgres STRATEGY FILE_COPY",
                "SELECT oid FROM pg_database WHERE datname = 'harmed'",
            ).split()
            blank(server.root / "data" / "base" / database / Path(path).name, int(page), 8192)
            these = await judge(
                address, tmp_path, right, f"{name} {page}", is_vital=(kind, page) == ("i", "0")
            )
            if these and kind == "i" and page != "0" and not name.startswith(("documents", "pg_toast")):
                assert not (await repair.merge(address, None)).missing, line
                assert await asked(address) == right, line
            refused |= these
    assert len(refused) > 5
