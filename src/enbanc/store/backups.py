"""Backing a store up, restoring it, and moving it. A backup is a SQLite store that refuses to be served.

A backup has the schema version of its store, and neither making nor restoring one migrates the original.
"""

import contextlib
import os
import secrets
import sqlite3
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from enbanc.files import sync_folder
from enbanc.store import copying
from enbanc.store.address import shown, sqlite_path
from enbanc.store.base import Store
from enbanc.store.copying import CLOSED
from enbanc.store.database import Trigger
from enbanc.store.errors import StoreError
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.opening import connect
from enbanc.store.schema import migrate, version

Progress = Callable[[int], None]
"""Told how many more sessions have been copied."""

_FULL = b"it is a backup, which `enbanc store restore` turns into a store"
_REMOVALS = b"it is a record of removals, for `enbanc store restore --removals`"
_FILLING = b"a restore or move into it has not finished; run that command again"
_MOVED = b"it was moved by `enbanc store move`; if that did not finish, run it again"
_INSTALLATION, _TAKEN_AT = "installation", "backup taken at"


class Restored(NamedTuple):
    sessions: int
    live_keys: int
    taken_at: float
    removals_at: float
    """Deletions, cancellations and revocations after this time are unknown to the restored store."""


def _unwatched(sessions: int) -> None:
    pass


async def back_up(
    address: str, file: Path, *, removals_only: bool = False, progress: Progress = _unwatched
) -> None:
    """Writes `file` atomically while the store serves. It replaces only an earlier backup of its own kind."""
    kind = _REMOVALS if removals_only else _FULL
    await _check_replaceable(file, kind)
    async with _existing(address) as source:
        if reason := await source.registry.get(CLOSED):
            raise StoreError(f"{shown(address)} is not a store in use: {reason.decode()}")
        await source.registry.put_once(_INSTALLATION, secrets.token_bytes(16))
        with _draft_of(file) as draft:
            async with Store(connect(draft)) as target:
                taken_at = await _copy(source, target, progress, removals_only=removals_only)
                await target.registry.put(_TAKEN_AT, str(taken_at).encode())
                await target.registry.put(CLOSED, kind)


async def restore(
    file: Path, address: str, *, removals: str | None, progress: Progress = _unwatched
) -> Restored:
    """Fills an empty store from a backup, then repeats the deletions, cancellations and revocations since.

    `removals` knows them: it is the old store, or any later backup of it. With none, every key is revoked.
    """
    async with contextlib.AsyncExitStack() as stack:
        backup = await stack.enter_async_context(_migrated(file))
        if await backup.registry.get(CLOSED) != _FULL:
            raise StoreError(f"{file} is not a full backup from `enbanc store backup`")
        later = backup
        if removals:
            later = await stack.enter_async_context(_migrated(removals, removals_only=True))
        taken_at, removals_at = await _taken_at(backup), await _taken_at(later)
        if await later.registry.get(_INSTALLATION) != await backup.registry.get(_INSTALLATION):
            raise StoreError(f"{shown(removals or file)} belongs to another installation than {file}")
        if removals and removals_at <= taken_at:
            raise StoreError(f"{shown(removals)} is no newer than {file}, so it knows of no later removal")
        target = await stack.enter_async_context(_filling(address))
        await _copy(backup, target, progress)
        if removals:
            await copying.repeat_endings(later.database, target.database)
            await copying.copy_directory(later.database, target.database, layout(MIGRATIONS))
        else:
            await target.database.write("UPDATE keys SET revoked_at = coalesce(revoked_at, $1)", time.time())
        await target.registry.delete(_TAKEN_AT)
        [(sessions, keys)] = await target.database.read(
            "SELECT (SELECT count(*) FROM sessions), (SELECT count(*) FROM keys WHERE revoked_at IS NULL)"
        )
    return Restored(sessions, keys, taken_at, removals_at)


async def move(origin: str, address: str, *, progress: Progress = _unwatched) -> None:
    """Moves a SQLite store into an empty one. The old file takes no write from the moment the copy begins."""
    if sqlite_path(origin) is None:
        raise StoreError("only a SQLite store can be moved; back any other up and restore it")
    async with _existing(origin) as source:
        reason = await source.registry.get(CLOSED)
        if reason not in (None, _MOVED):
            raise StoreError(f"{origin} is not a store in use: {(reason or b'').decode()}")
        async with _filling(address) as target:
            if reason is None:
                await migrate(source.database, MIGRATIONS)
                notice = f"INSERT INTO documents VALUES ('{CLOSED}', x'{_MOVED.hex()}')"
                await source.database.define([notice, *_fences()])
            await _copy(source, target, progress)


def _fences() -> list[Trigger]:
    return [
        Trigger(
            f"moved_{table}_{event}",
            f"{event} ON {table}",
            "TRUE",
            "SELECT RAISE(ABORT, 'the store has moved');",
        )
        for table in layout(MIGRATIONS).keys() - {"coordinators", "uptime"}
        for event in ("INSERT", "UPDATE", "DELETE")
    ]


async def _copy(source: Store, target: Store, progress: Progress, *, removals_only: bool = False) -> float:
    """Copies at the source's schema version. Returns the time up to which the copy knows of removals."""
    migrations = MIGRATIONS[: await version(source.database, MIGRATIONS)]
    await migrate(target.database, migrations)
    tables = layout(migrations)
    if not removals_only:
        await copying.copy_sessions(source.database, target.database, tables, progress)
    taken_at = time.time()
    if removals_only:
        await copying.copy_endings(source.database, target.database, tables)
    await copying.copy_directory(source.database, target.database, tables)
    return taken_at


@contextlib.asynccontextmanager
async def _existing(address: str | Path) -> AsyncIterator[Store]:
    """Opens a store or a backup as it is: this neither creates nor migrates it."""
    if (path := sqlite_path(address)) is not None and not path.is_file():
        raise StoreError(f"{path}: no such file")
    async with Store(connect(address)) as store:
        yield store


@contextlib.asynccontextmanager
async def _migrated(address: str | Path, *, removals_only: bool = False) -> AsyncIterator[Store]:
    """A store or a backup to read from. One with an older schema is copied, and the copy is migrated."""
    async with _existing(address) as original:
        if await version(original.database, MIGRATIONS) == len(MIGRATIONS):
            yield original
            return
        with tempfile.TemporaryDirectory(prefix="enbanc-") as folder:
            async with Store(connect(Path(folder, "migrated"))) as copy:
                await _copy(original, copy, _unwatched, removals_only=removals_only)
                await migrate(copy.database, MIGRATIONS)
                if reason := await original.registry.get(CLOSED):
                    await copy.registry.put(CLOSED, reason)
                yield copy


@contextlib.asynccontextmanager
async def _filling(address: str) -> AsyncIterator[Store]:
    """An empty store that nobody can open until the block has ended well."""
    async with Store(connect(address)) as store:
        await migrate(store.database, MIGRATIONS)
        reason = await store.registry.get(CLOSED)
        if reason != _FILLING and (reason or await copying.holds_data(store.database)):
            raise StoreError(f"{shown(address)} is not empty; nothing was changed")
        await store.registry.put(CLOSED, _FILLING)
        await copying.clear(store.database, layout(MIGRATIONS))
        yield store
        await store.registry.delete(CLOSED)


async def _check_replaceable(file: Path, kind: bytes) -> None:
    if not os.path.lexists(file):  # noqa: ASYNC240
        return
    with contextlib.suppress(StoreError):
        async with Store(connect(file)) as old:
            if await old.registry.get(CLOSED) == kind:
                return
    raise StoreError(f"{file} exists and is not an earlier backup of this kind; nothing was changed")


@contextlib.contextmanager
def _draft_of(file: Path) -> Iterator[Path]:
    try:
        with tempfile.TemporaryDirectory(prefix=f".{file.name}.", dir=file.parent) as folder:
            draft = Path(folder, "backup")
            yield draft
            with contextlib.closing(sqlite3.connect(draft)) as connection:
                connection.execute("PRAGMA journal_mode = DELETE")  # one file, readable on read-only media
            draft.replace(file)
        sync_folder(file.parent)
    except (OSError, sqlite3.Error) as error:
        raise StoreError(f"cannot write {file}: {error}") from None


async def _taken_at(store: Store) -> float:
    """For a store, rather than a backup, that is now."""
    return float(await store.registry.get(_TAKEN_AT) or time.time())
