"""From a store's address to an open store."""

from pathlib import Path

from enbanc.store.base import Store
from enbanc.store.database import Database
from enbanc.store.errors import StoreError
from enbanc.store.schema import migrate
from enbanc.store.sqlite.database import SqliteDatabase


async def open_store(address: str | Path) -> Store:
    """Opens `sqlite:///path/to/file`, or a bare path, creating and migrating it as needed."""
    database = connect(address)
    try:
        await migrate(database)
    except BaseException:
        await database.close()
        raise
    return Store(database)


def connect(address: str | Path) -> Database:
    scheme, separator, rest = str(address).partition("://")
    if not separator or isinstance(address, Path):
        return SqliteDatabase(Path(address))
    if scheme == "sqlite":
        return SqliteDatabase(Path(rest))
    raise StoreError(f"a store's address is a path or starts with sqlite://, not with {scheme}://")
