"""Rows that a write missed. A primary finds no row on a blank page, but its successor has that page whole.

An ending, a revocation and a deletion each change a row and its entry, and none is ever undone. So if only
one of the two shows it, that one is right. Other writes refuse a lost row, or insert a newer one beside it.
"""

from collections.abc import AsyncIterator
from typing import NamedTuple

from enbanc.store.database import Database, Reader, Statement
from enbanc.store.integrity.inventory import Loss, ranges, same
from enbanc.store.migrations.chunks import IS_REF
from enbanc.store.tables.scopes import lock_of


class _Write(NamedTuple):
    table: str
    columns: tuple[str, ...]
    """The first is NULL until the write."""


_WRITES = {
    "ending": _Write("sessions", ("finish_reason", "failure", "count", "dropped")),
    "revocation": _Write("keys", ("revoked_at",)),
}
_PART = "r.id > $1 AND r.id <= $2"
_LEFT = f"""SELECT id FROM tombstones AS r WHERE {_PART} AND coalesce(
            (SELECT 1 FROM sessions WHERE {same("id", "r.id")} LIMIT 1),
            (SELECT 1 FROM files WHERE {same("id", "r.id")} LIMIT 1),
            (SELECT 1 FROM chunk_refs WHERE {same("session_id", "r.id")} LIMIT 1),
            (SELECT 1 FROM inventory WHERE {same("id", "r.id")}
             AND (kind = 'sessions' OR {IS_REF}) LIMIT 1)) IS NOT NULL"""
KINDS = "deletion", *_WRITES


async def losses(database: Reader) -> AsyncIterator[list[Loss]]:
    async for ends in ranges(database, "tombstones", "id"):
        yield [Loss("deletion", name) for (name,) in await database.read(_LEFT, *ends)]
    for kind, (table, (mark, *_)) in _WRITES.items():
        entry = f"SELECT 1 FROM inventory AS i WHERE {same('i.id', 'r.id')} AND i.kind = '{table}'"
        sql = f"""SELECT id FROM {table} AS r WHERE {_PART}
                  AND ({entry} AND (i.{mark} IS NULL) <> (r.{mark} IS NULL) LIMIT 1) IS NOT NULL"""
        async for ends in ranges(database, table, "id"):
            yield [Loss(kind, name) for (name,) in await database.read(sql, *ends)]


def table_of(loss: Loss) -> str | None:
    """The one whose row and entry disagree. A deletion has none."""
    return _WRITES[loss.kind].table if loss.kind in _WRITES else None


async def repeat(database: Database, loss: Loss) -> None:
    kind, name = loss
    if kind == "deletion":
        await _delete(database, name)
        return
    table, columns = _WRITES[kind]
    changes = ", ".join(f"{each} = ahead.{each}" for each in columns)
    both = f"""{same("behind.id", "$1")} AND {same("ahead.id", "$1")}
               AND behind.{columns[0]} IS NULL AND ahead.{columns[0]} IS NOT NULL"""
    sides = (table, "inventory", "ahead"), ("inventory", table, "behind")
    for behind, ahead, entry in sides:
        await database.write(
            f"""UPDATE {behind} AS behind SET {changes} FROM {ahead} AS ahead
                WHERE {both} AND {entry}.kind = '{table}'""",
            name,
        )


async def _delete(database: Database, session: str) -> None:
    """A new tombstone erases its session."""
    this = same("id", "$1")
    users = await database.read(
        f"""SELECT user_id FROM chunk_refs WHERE {same("session_id", "$1")}
            UNION SELECT user_id FROM inventory WHERE {this} AND user_id IS NOT NULL""",
        session,
    )
    for row in await database.read(
        f"SELECT id, number, once, deleted_at FROM tombstones WHERE {this}", session
    ):
        await database.transact(
            Statement(f"DELETE FROM tombstones WHERE {this}", (session,)),
            Statement("INSERT INTO tombstones (id, number, once, deleted_at) VALUES ($1, $2, $3, $4)", row),
            lock=lock_of(users[0][0]) if users else "tombstones",
        )
