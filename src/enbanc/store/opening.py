"""From a store's address to an open store."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import TYPE_CHECKING

from enbanc.store.address import is_postgres, is_replicated, shown, sqlite_path
from enbanc.store.backup.fence import reason_not_to_open, reason_not_to_serve
from enbanc.store.backup.stamps import table_names, why_closed
from enbanc.store.base import Store
from enbanc.store.database import Database, Reader, closing
from enbanc.store.errors import Damaged, StoreError, Unavailable
from enbanc.store.integrity import catalogue
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.schema import is_of_earlier_release, migrate, version
from enbanc.store.sqlite.database import SqliteDatabase
from enbanc.store.sqlite.database import snapshot as sqlite_snapshot

if TYPE_CHECKING:
    from enbanc.store.postgres.database import PostgresDatabase


async def open_store(
    address: str | Path,
    *,
    patience_s: float = 0,
    few: bool = False,
    yielding: bool = False,
    upgrading: bool = True,
) -> Store:
    """Opens a store, creating and migrating its tables as needed. It waits `patience_s` for it to come up.

    With `few` it makes only a few connections, so that a database can serve more such nodes.
    With `yielding` it leaves the database's last connections to others.
    Without `upgrading` it refuses an earlier release's store, on which that release's nodes may be serving.
    """
    database, deadline = connect(address, few=few, yielding=yielding), time.monotonic() + patience_s
    try:
        while True:
            try:
                # A backup, or the file that a move left, is refused before it is migrated.
                path = sqlite_path(address)
                if not (reason := await reason_not_to_open(path) if path and path.is_file() else None):
                    if not upgrading and await is_of_earlier_release(database):
                        raise _of_earlier_release(address)
                    await migrate(database)
                if reason := reason or await reason_not_to_serve(database):
                    raise StoreError(f"{shown(address)} cannot be used: {reason.decode()}")
                if lost := await catalogue.lost_triggers(database):
                    raise Damaged(
                        f"{shown(address)} has lost trigger {lost[0]}, and would confirm what it has not "
                        "done. Back it up, and restore that into a new store"
                    )
                return Store(database, history=connect(address, yielding=yielding))
            except Unavailable:
                if time.monotonic() >= deadline:
                    raise
                await asyncio.sleep(0.2)
    except BaseException:
        await database.close()
        raise


@contextlib.asynccontextmanager
async def existing_store(address: str | Path) -> AsyncIterator[Database]:
    """For the tools that look after a store. Opening it creates, migrates and writes nothing."""
    require_file(address)
    async with closing(connect(address, few=True)) as database:
        if "sessions" not in await table_names(database):
            raise StoreError(f"{shown(address)} holds no store")
        if reason := await why_closed(database):
            raise StoreError(f"{shown(address)} cannot be used: {reason.decode()}")
        if await version(database) < len(MIGRATIONS):
            raise _of_earlier_release(address)
        yield database


def require_file(address: str | Path) -> None:
    if (path := sqlite_path(address)) is not None and not path.is_file():
        raise StoreError(f"{path}: no such file")


def _of_earlier_release(address: str | Path) -> StoreError:
    return StoreError(
        f"{shown(address)} is still in an earlier release's format, and was left so. Use "
        "that release's command, or finish the upgrade by starting the new nodes"
    )


def connect(address: str | Path, *, few: bool = False, yielding: bool = False) -> Database:
    if (path := sqlite_path(address)) is not None:
        return SqliteDatabase(path)
    return _postgres(str(address), few, yielding)


@contextlib.asynccontextmanager
async def snapshot(address: str | Path) -> AsyncIterator[Reader]:
    """One durable moment of a database, whatever is written meanwhile. Reads may raise `SnapshotLost`."""
    if (path := sqlite_path(address)) is not None:
        async with sqlite_snapshot(path) as moment:
            yield moment
    else:
        async with closing(database := _postgres(str(address), few=True)), database.snapshot() as moment:
            yield moment


def _postgres(address: str, few: bool, yielding: bool = False) -> "PostgresDatabase":
    if not is_postgres(address):
        raise StoreError(
            "a store's address is a path, or starts with sqlite://, postgresql:// or postgres://"
        )
    from enbanc.store.postgres.database import PostgresDatabase
    from enbanc.store.postgres.ordinary import OrdinaryServers
    from enbanc.store.postgres.servers import Servers, parse_address

    servers = Servers(*parse_address(address)) if is_replicated(address) else OrdinaryServers(address)
    return PostgresDatabase(servers, few=few, yielding=yielding)
