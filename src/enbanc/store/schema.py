"""Brings a database's schema up to date."""

from collections.abc import Sequence

from enbanc.store.backup.stamps import column_names, first_readable, table_names
from enbanc.store.checksums import NEVER_IN_PIECES
from enbanc.store.database import Conversion, Database, Migration, Reader, Step
from enbanc.store.errors import Damaged, StoreError, Unavailable
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS

VERSION = "SELECT coalesce(max(version), 0) FROM migrations"
_STEP_PATIENCE_S = 3600.0
"""A migration may rewrite every session."""


async def migrate(database: Database, migrations: Sequence[Migration] = MIGRATIONS) -> None:
    """Runs those that the database lacks, each completely or not at all. Many processes may do so at once."""
    await database.define(["CREATE TABLE IF NOT EXISTS migrations (version INTEGER PRIMARY KEY)"])
    while (found := await version(database, migrations)) < len(migrations):
        steps: list[Step] = [f"INSERT INTO migrations VALUES ({found + 1})"]
        try:
            for step in migrations[found]:
                steps += await step.plan(database) if isinstance(step, Conversion) else [step]
            await database.define(steps, patience_s=_STEP_PATIENCE_S if found else None)
        except StoreError as error:
            if isinstance(error, Unavailable) or await version(database, migrations) == found:
                raise


async def is_of_earlier_release(database: Reader) -> bool:
    """A new store passes through the earlier versions too, but has no user until it is complete."""
    if "users" not in await table_names(database):
        return False
    return bool(await database.read("SELECT 1 FROM users LIMIT 1")) and await version(database) < len(
        MIGRATIONS
    )


async def version(database: Reader, migrations: Sequence[Migration] = MIGRATIONS) -> int:
    """How many migrations the database has run. Raises if that is more than this code knows."""
    [(recorded,)] = await first_readable(database, VERSION, "SELECT 0")
    found = int(recorded) or await _version_by_columns(database, migrations)
    if found > len(migrations):
        raise StoreError(
            f"the store's schema is version {found}, but this enbanc knows only {len(migrations)}: "
            "upgrade enbanc"
        )
    return found


async def _version_by_columns(database: Reader, migrations: Sequence[Migration]) -> int:
    """A database that has tables and no version has lost its rows of `migrations`."""
    if "sessions.id" not in (columns := await column_names(database)):
        return 0
    for found in range(len(migrations), 0, -1):
        tables = layout(migrations[:found]).values()
        summed = {f"{x.name}.checksum" for x in tables if x.checked and x.name != NEVER_IN_PIECES}
        if columns >= {f"{x.name}.{y}" for x in tables for y in x.columns} | summed:
            return found
    raise Damaged("the store has lost its schema's version")
