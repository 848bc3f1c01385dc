"""From a store's address to an open store."""

import asyncio
import time
from pathlib import Path

from enbanc.store.address import is_postgres, is_replicated, shown, sqlite_path
from enbanc.store.base import Store
from enbanc.store.copying import CLOSED
from enbanc.store.database import Database
from enbanc.store.errors import StoreError, Unavailable
from enbanc.store.schema import migrate
from enbanc.store.sqlite.database import SqliteDatabase


async def open_store(address: str | Path, *, patience_s: float = 0, few: bool = False) -> Store:
    """Opens a store, creating and migrating its tables as needed. It waits `patience_s` for it to come up.

    With `few` it makes only a few connections, so that a database can serve more such nodes.
    """
    database, deadline = connect(address, few=few), time.monotonic() + patience_s
    try:
        while True:
            try:
                await migrate(database)
                store = Store(database, history=connect(address))
                if reason := await store.registry.get(CLOSED):
                    raise StoreError(f"{shown(address)} cannot be used: {reason.decode()}")
                return store
            except Unavailable:
                if time.monotonic() >= deadline:
                    raise
                await asyncio.sleep(0.2)
    except BaseException:
        await database.close()
        raise


def connect(address: str | Path, *, few: bool = False) -> Database:
    if (path := sqlite_path(address)) is not None:
        return SqliteDatabase(path)
    if not is_postgres(address := str(address)):
        raise StoreError(
            "a store's address is a path, or starts with sqlite://, postgresql:// or postgres://"
        )
    from enbanc.store.postgres.database import PostgresDatabase
    from enbanc.store.postgres.ordinary import OrdinaryServers
    from enbanc.store.postgres.servers import Servers, parse_address

    return PostgresDatabase(
        Servers(*parse_address(address)) if is_replicated(address) else OrdinaryServers(address), few=few
    )
