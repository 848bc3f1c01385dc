"""Whether a database still has all that its migrations made. PostgreSQL skips a trigger that it has lost."""

import contextlib
import re
from collections.abc import AsyncIterator, Collection

from enbanc.store.database import Batch, Database, Definition, DropTrigger, Only, Reader, Trigger
from enbanc.store.errors import Damaged
from enbanc.store.integrity import system_tables
from enbanc.store.integrity.inventory import Loss
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.sqlite.database import SqliteDatabase

_STATEMENT = re.compile(r"(CREATE|DROP) (?:UNIQUE )?(INDEX|FUNCTION) (\w+)")
_NOUNS = {"triggers": "trigger", "indexes": "index", "functions": "function"}
_INDEXES = """
    SELECT indexrelid::regclass::text, relname::text,
           (SELECT string_agg(pg_get_indexdef(indexrelid, n, true), ', ' ORDER BY n)
            FROM generate_series(1, indnkeyatts) AS n),
           coalesce(pg_get_expr(indpred, indrelid), 'TRUE')
    FROM pg_index JOIN pg_class ON pg_class.oid = indrelid
    WHERE indisvalid AND relnamespace IN (to_regnamespace('enbanc'), 'pg_catalog'::regnamespace)
    AND has_table_privilege(indrelid, 'SELECT')"""
_OWNED = "SELECT datname FROM pg_database WHERE datname = current_database() AND pg_has_role(datdba, 'USAGE')"


async def lost_triggers(database: Reader) -> list[str]:
    return await _lost(database, "triggers")


async def losses(database: Database) -> AsyncIterator[list[Loss]]:
    for kind, noun in _NOUNS.items():
        yield [Loss("database", f"{noun} {name}") for name in await _lost(database, kind)]
    if not isinstance(database, SqliteDatabase):
        async for some in system_tables.losses(database):
            yield some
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


async def mend(postgres: Database, broken: Collection[str]) -> None:
    """Rebuilds these tables' indexes if they are PostgreSQL's own, and makes lost functions again.

    A write that needed such a function has failed. One that needed a lost trigger has not, so it stays lost.
    Only the database's owner can rebuild those indexes. Unless it does, they would lead to any new function
    that took the place of a lost one.
    """
    with contextlib.suppress(Damaged):  # The page may have had built-in functions that this needs.
        lost = set(await _lost(postgres, "functions")).difference(await lost_triggers(postgres))
        if (lost or any(map(is_system, broken))) and (owned := await postgres.read(_OWNED)):
            await postgres.write('REINDEX SYSTEM "{}"'.format(owned[0][0].replace('"', '""')))
            await postgres.define([x for name, x in _wanted("postgres")["functions"].items() if name in lost])


def is_system(table: str) -> bool:
    return table.startswith("pg_")


async def note_version_again(database: Database) -> None:
    await database.write(
        "INSERT INTO migrations SELECT * FROM {batch} WHERE TRUE ON CONFLICT DO NOTHING",
        batch=Batch("version INTEGER", [(n + 1,) for n in range(len(MIGRATIONS))]),
    )


async def _lost(database: Reader, kind: str) -> list[str]:
    wanted = _wanted("sqlite" if isinstance(database, SqliteDatabase) else "postgres")[kind]
    present = await database.read(f"SELECT name FROM {{{kind}}} AS found") if wanted else ()
    return sorted(wanted.keys() - {name for (name,) in present})


def _wanted(dialect: str) -> dict[str, dict[str, Definition]]:
    """What the migrations have made and not dropped, by kind and name."""
    wanted: dict[str, dict[str, Definition]] = {kind: {} for kind in _NOUNS}
    for each in (step for migration in MIGRATIONS for step in migration):
        step = each.step if isinstance(each, Only) and each.dialect == dialect else each
        if isinstance(step, Trigger | DropTrigger):
            name, stands = step.name, isinstance(step, Trigger)
            kinds = ["triggers", "functions"] if dialect == "postgres" else ["triggers"]
        elif isinstance(step, str) and (found := _STATEMENT.match(step)):
            name, stands = found[3], found[1] == "CREATE"
            kinds = ["indexes" if found[2] == "INDEX" else "functions"]
        else:
            continue
        for kind in kinds:
            wanted[kind][name] = step
            if not stands:
                del wanted[kind][name]
    return wanted
