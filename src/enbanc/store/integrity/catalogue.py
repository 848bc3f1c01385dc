"""Whether a database still has all that its migrations made. PostgreSQL skips a trigger that it has lost."""

import re
from collections.abc import AsyncIterator

from enbanc.store.database import Batch, Database, DropTrigger, Only, Reader, Trigger
from enbanc.store.errors import Damaged
from enbanc.store.integrity.inventory import Loss
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.sqlite.database import SqliteDatabase

_INDEX = re.compile(r"(CREATE|DROP) (?:UNIQUE )?INDEX (\w+)")
_INDEXES = """
    SELECT indexrelid::regclass::text, relname::text,
           (SELECT string_agg(pg_get_indexdef(indexrelid, n, true), ', ' ORDER BY n)
            FROM generate_series(1, indnkeyatts) AS n),
           coalesce(pg_get_expr(indpred, indrelid), 'TRUE')
    FROM pg_index JOIN pg_class ON pg_class.oid = indrelid
    WHERE indisvalid AND relnamespace = to_regnamespace('enbanc')"""


async def lost_triggers(database: Reader) -> list[str]:
    return await _lost(database, "triggers")


async def losses(database: Database) -> AsyncIterator[list[Loss]]:
    for kind, noun in ("triggers", "trigger"), ("indexes", "index"):
        yield [Loss("database", f"{noun} {name}") for name in await _lost(database, kind)]
    if isinstance(database, SqliteDatabase) and await database.is_malformed():
        yield [Loss("database", "database disk image is malformed")]
    if (await database.peek("SELECT count(*) FROM migrations"))[0][0] < len(MIGRATIONS):
        yield [Loss("migrations", str(len(MIGRATIONS)))]


async def broken_indexes(postgres: Reader) -> dict[str, str]:
    """Each one's table. It reads every index from end to end, so give it a reader that has time."""
    found = {}
    for index, table, columns, where in await postgres.read(_INDEXES):
        try:
            await postgres.read(
                f"SELECT count(*) FROM (SELECT FROM {table} WHERE {where} ORDER BY {columns}) AS x"
            )
        except Damaged:
            found[index] = table
    return found


async def note_version_again(database: Database) -> None:
    await database.write(
        "INSERT INTO migrations SELECT * FROM {batch} WHERE TRUE ON CONFLICT DO NOTHING",
        batch=Batch("version INTEGER", [(n + 1,) for n in range(len(MIGRATIONS))]),
    )


async def _lost(database: Reader, kind: str) -> list[str]:
    dialect = "sqlite" if isinstance(database, SqliteDatabase) else "postgres"
    wanted: dict[str, dict[str, bool]] = {"triggers": {}, "indexes": {}}
    for each in (step for migration in MIGRATIONS for step in migration):
        step = each.step if isinstance(each, Only) and each.dialect == dialect else each
        if isinstance(step, Trigger | DropTrigger):
            wanted["triggers"][step.name] = isinstance(step, Trigger)
        elif isinstance(step, str) and (index := _INDEX.match(step)):
            wanted["indexes"][index[2]] = index[1] == "CREATE"
    present = {name for (name,) in await database.read(f"SELECT name FROM {{{kind}}} AS found")}
    return [name for name, stands in wanted[kind].items() if stands and name not in present]
