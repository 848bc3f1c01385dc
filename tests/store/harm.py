"""Losing rows as a disk does: no trigger fires, and no foreign key objects."""

import contextlib
import sqlite3
from collections.abc import Iterator, Sequence
from pathlib import Path

from enbanc.store import Store
from enbanc.store.address import sqlite_path
from enbanc.store.database import Statement, Value
from tests.store.server import Server


def unrepaired(kind: str, folder: Path) -> Iterator[str]:
    """The address of a store whose losses stay. The replicated one mends them: see test_lost_pages.py."""
    if kind == "sqlite":
        yield str(folder / "store.db")
    else:
        with Server() as server:
            yield server.address()


def behind_its_back(path: str | Path, table: str, change: str, *arguments: Value) -> None:
    """Changes a table of a SQLite store."""
    with contextlib.closing(sqlite3.connect(path, 30, isolation_level=None)) as file:
        file.execute("BEGIN IMMEDIATE")
        triggers = "SELECT name, sql FROM sqlite_master WHERE type = 'trigger' AND tbl_name = ?"
        found = file.execute(triggers, [table]).fetchall()
        for name, _ in found:
            file.execute(f"DROP TRIGGER {name}")
        assert file.execute(change.replace("$", "?"), arguments).rowcount
        for _, definition in found:
            file.execute(definition)
        file.execute("COMMIT")


async def lose(store: Store, address: str, table: str, where: str = "TRUE", *arguments: Value) -> None:
    delete = f"DELETE FROM {table} WHERE {where}"
    if path := sqlite_path(address):
        behind_its_back(path, table, delete, *arguments)
        return
    if table == "users":
        await store.database.define(["ALTER TABLE keys DROP CONSTRAINT IF EXISTS keys_user_id_fkey"])
    assert await store.database.transact(
        Statement(f"ALTER TABLE {table} DISABLE TRIGGER USER"),
        Statement(f"{delete} RETURNING 1", arguments, guard=True),
        Statement(f"ALTER TABLE {table} ENABLE TRIGGER USER"),
    )


def by_key(columns: Sequence[str]) -> str:
    return " AND ".join(f"{name} = ${place}" for place, name in enumerate(columns, 1))
