"""Which of a move's two stores is open. One write decides: the hand-over, in the old SQLite file.

If the move ends before it, the next node opens the old store again. If after it, the next opens the new one.
"""

import contextlib
import fcntl
import os
import time
from collections.abc import AsyncIterator
from pathlib import Path

from enbanc.files import locked
from enbanc.store.backup.stamps import (
    CLOSED,
    FILLING,
    MOVE,
    MOVED,
    MOVING,
    TAKEN_AT,
    WHOLE,
    document,
    table_names,
    why_closed,
)
from enbanc.store.database import Database, Definition, Statement, Trigger, closing
from enbanc.store.errors import StoreError
from enbanc.store.sqlite import executor
from enbanc.store.sqlite.database import SqliteDatabase, snapshot

FILLING_LOCK = "filling"
_UNFENCED = {"coordinators", "gateways", "waiting_requests", "uptime", "migrations", "sqlite_sequence"}


@contextlib.asynccontextmanager
async def sole_mover(path: Path) -> AsyncIterator[None]:
    """If the block ends before `hand_over`, the store is in use again."""
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(locked(_lock(path), fcntl.LOCK_EX | fcntl.LOCK_NB))
        except BlockingIOError:
            raise StoreError(
                f"another `enbanc store move` of {path} is running; nothing was changed"
            ) from None
        with contextlib.suppress(PermissionError):  # If root is killed, the store's nodes must take the lock.
            owner = path.stat()  # noqa: ASYNC240
            os.chown(_lock(path), owner.st_uid, owner.st_gid, follow_symlinks=False)
        try:
            await _reopen(path)  # after a move that was killed
            yield
        finally:
            await _reopen(path)


async def close(path: Path, move: bytes) -> None:
    """From now on the version in its header stops nodes from reading, and triggers from writing."""
    async with snapshot(path) as store:
        if await why_closed(store):
            return
        tables = await table_names(store) - _UNFENCED
    await _define(
        path,
        f"INSERT INTO documents (name, content) VALUES ('{CLOSED}', x'{MOVING.hex()}')",
        f"REPLACE INTO documents (name, content) VALUES ('{TAKEN_AT}', CAST('{time.time()}' AS BLOB))",
        f"REPLACE INTO documents (name, content) VALUES ('{MOVE}', x'{move.hex()}')",
        f"PRAGMA user_version = {executor.MOVED}",
        *(_fence(table, event) for table in tables for event in ("INSERT", "UPDATE", "DELETE")),
    )


async def hand_over(path: Path) -> None:
    """Closes the store for good. Only then may the new one be opened."""
    update = f"UPDATE documents SET content = x'{MOVED.hex()}' WHERE name = '{CLOSED}'"
    await _define(path, f"{update} AND content = x'{MOVING.hex()}'")


async def reason_not_to_open(path: Path) -> bytes | None:
    """Changes nothing, unless the store was left closed by a move that was killed."""
    async with snapshot(path) as store:
        reason = await why_closed(store)
    if reason == MOVING:
        with contextlib.suppress(BlockingIOError), locked(_lock(path), fcntl.LOCK_SH | fcntl.LOCK_NB):
            return await _reopen(path)
    if reason and reason.startswith(FILLING):
        async with closing(SqliteDatabase(path)) as database:
            return await reason_not_to_serve(database)
    return reason


def ending(move: bytes | None) -> bytes:
    """How the mark on a store that is being filled ends."""
    return b")" if move is None else b" of move %s)" % move


async def reason_not_to_serve(store: Database) -> bytes | None:
    """Changes nothing, unless a move filled the store, handed over to it, and ended before it opened it."""
    if (reason := await document(store, CLOSED)) is None:
        return None
    mark, _, origin = (await document(store, WHOLE) or b"").partition(b"\0")
    if mark == reason and await _has_handed_over(Path(os.fsdecode(origin)), mark):
        await open_filled(store, mark)
    return await document(store, CLOSED)


async def open_filled(store: Database, mark: bytes) -> None:
    """Only if no later run has taken it over."""
    sql = f"""DELETE FROM documents WHERE name IN ('{CLOSED}', '{WHOLE}')
              AND $1 = (SELECT content FROM documents WHERE name = '{CLOSED}')"""
    await store.transact(Statement(sql, (mark,)), lock=FILLING_LOCK)


async def _has_handed_over(path: Path, mark: bytes) -> bool:
    """False also where the file cannot be read, as on another machine."""
    with contextlib.suppress(StoreError, OSError):
        if path.is_file():  # noqa: ASYNC240
            async with snapshot(path) as old:
                move = await document(old, MOVE) or b""
                return await why_closed(old) == MOVED and mark.endswith(ending(move))
    return False


async def _reopen(path: Path) -> bytes | None:
    """Returns why it stays closed, if it does."""
    async with snapshot(path) as store:
        if (reason := await why_closed(store)) != MOVING:
            return reason
        fences = await store.read("SELECT name FROM sqlite_master WHERE name GLOB 'moved_*'")
    await _define(
        path,
        *(f"DROP TRIGGER IF EXISTS {name}" for (name,) in fences),
        f"DELETE FROM documents WHERE name IN ('{CLOSED}', '{TAKEN_AT}', '{MOVE}')",
        "PRAGMA user_version = 0",
    )
    return None


def _fence(table: str, event: str) -> Trigger:
    when = f"OLD.name <> '{CLOSED}'" if (table, event) == ("documents", "UPDATE") else "TRUE"
    refusal = f"SELECT RAISE(ABORT, '{executor.HAS_MOVED}');"
    return Trigger(f"moved_{table}_{event}", f"{event} ON {table}", when, refusal)


async def _define(path: Path, *steps: Definition) -> None:
    """Closing waits for the writer, so the change cannot land after this has returned or raised."""
    async with closing(SqliteDatabase(path)) as database:
        await database.define(steps)


def _lock(path: Path) -> Path:
    return Path(f"{path.resolve()}-move")
