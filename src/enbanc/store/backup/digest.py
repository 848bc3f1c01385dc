"""A digest of all that a backup holds, so that damage is found before anything is restored.

It covers the rows and not the file's bytes, which a harmless `VACUUM` changes.
"""

import contextlib
import hashlib
import sqlite3
from pathlib import Path

import msgspec

from enbanc.store.errors import StoreError
from enbanc.store.sqlite.executor import open_snapshot

_SEALED = 1
"""In the file's header, so that damage to the seal does not pass for a backup that never had one."""


def seal(file: Path) -> None:
    with contextlib.closing(sqlite3.connect(file, isolation_level=None)) as connection:
        connection.execute("PRAGMA journal_mode = DELETE")  # one file, readable on read-only media
        connection.execute("PRAGMA synchronous = FULL")
        connection.execute("CREATE TABLE seal (digest BLOB)")
        connection.execute("INSERT INTO seal VALUES (?)", [_digest(connection)])
        connection.execute(f"PRAGMA user_version = {_SEALED}")


def check(file: Path) -> bool:
    """Raises if the file is damaged, and says whether it has a seal. One with none may hide wrong words."""
    try:
        with contextlib.closing(open_snapshot(str(file))) as connection:
            sealed = connection.execute("PRAGMA user_version").fetchone() == (_SEALED,) or bool(
                connection.execute("SELECT 1 FROM sqlite_master WHERE name = 'seal'").fetchone()
            )
            if connection.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
                raise sqlite3.DatabaseError("its structure is broken")
            if sealed and connection.execute("SELECT digest FROM seal").fetchall() != [
                (_digest(connection),)
            ]:
                raise sqlite3.DatabaseError("its content is not what was written")
            return sealed
    except (sqlite3.Error, UnicodeError) as error:
        raise damaged(file, error) from None


def damaged(file: Path, error: Exception) -> StoreError:
    reason = str(error).removeprefix(f"{file}: ").partition(" with text ")[0]  # the rest would quote it
    return StoreError(f"{file} is damaged, or is no backup: {reason}; nothing was changed")


def _digest(connection: sqlite3.Connection) -> bytes:
    digest, encode = hashlib.sha256(), msgspec.msgpack.Encoder().encode
    tables = "SELECT name, sql FROM sqlite_master WHERE type = 'table' AND name <> 'seal' ORDER BY name"
    for name, definition in connection.execute(tables).fetchall():
        if not name.startswith("sqlite_"):
            digest.update(encode(definition))
            for row in connection.execute(f'SELECT * FROM "{name}" NOT INDEXED'):
                digest.update(encode(row))
    return digest.digest()
