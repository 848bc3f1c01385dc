"""What a store or a backup is, whose it is, and how far it knows its installation's history."""

import contextlib
import secrets
import time
from collections.abc import Sequence
from datetime import datetime
from typing import NamedTuple

import msgspec

from enbanc.store.checksums import checked
from enbanc.store.database import Reader, Row, same
from enbanc.store.errors import Damaged
from enbanc.store.tables.uptime import MINUTES, NEWEST_MINUTE

CLOSED = "closed"
"""The document that says why a database must not be served. Stored files hold these very words."""
FULL = b"it is a backup, which `enbanc store restore` turns into a store"
REMOVALS = b"it is a record of removals, for `enbanc store restore --removals`"
FILLING = b"a restore or move into it has not finished; run that command again"
MOVING = b"`enbanc store move` is copying it"
MOVED = b"it was moved by `enbanc store move`; if that did not finish, run it again"

INSTALLATION, LINEAGE, TAKEN_AT, COUNTS = "installation", "lineage", "backup taken at", "backup counts"
MOVE = "move"
"""The id of the move that closed a file. It is also in the mark on that move's target."""
WHOLE = "whole"
"""In a move's target: the mark of the run that has filled it, a NUL, and the old file's path."""
DAMAGE = "damage"
"""What the store was last found to have lost, a line for each."""
UNREAD = DAMAGE
"""In a backup, the same document names the tables of which rows could not be read."""
LAST_CHECK = "last check"
"""A random mark, which a gateway replaces as it begins a check of the whole store."""
OWN = (CLOSED, TAKEN_AT, COUNTS, MOVE, WHOLE, DAMAGE)
"""The documents that describe one database, and are never copied to another."""

HIGHEST_NUMBER = """SELECT coalesce(max(number), 0) FROM (
    SELECT max(number) AS number FROM sessions UNION ALL SELECT max(number) FROM tombstones) AS either"""
HIGHEST_LISTED = "SELECT coalesce(max(number), 0) FROM inventory WHERE kind IN ('sessions', 'tombstones')"
_SIGNS_OF_LIFE = """SELECT (SELECT created_at FROM sessions ORDER BY number DESC LIMIT 1),
    (SELECT max(deleted_at) FROM tombstones), max(created_at), max(revoked_at) FROM keys"""


class Fork(msgspec.Struct, frozen=True):
    """A restore or move, and the time and counts of the state that it copied."""

    taken_at: float
    counts: list[int]
    id: str = msgspec.field(default_factory=lambda: secrets.token_hex(8))


class Stamp(NamedTuple):
    closed: bytes | None
    installation: bytes | None
    lineage: list[Fork]
    """The restores and moves that led to it, oldest first."""
    taken_at: float
    """It knows all that was done before this time. A store may have been out of use since its last change."""
    counts: list[int]
    """Numbers that never fall while a store serves. A backup from before 0.3.0 has none.

    They may show that a state is behind where `comparing` cannot see, but never rule it out.
    """

    def descends_from(self, earlier: "Stamp") -> bool:
        """False for an ancestor or a sibling of `earlier`, and for an older state of the same store."""
        if self.lineage == earlier.lineage:
            return _reach(self.counts, earlier.counts)
        return self.lineage[: len(earlier.lineage)] == earlier.lineage

    def inherits_all_of(self, ancestor: "Stamp") -> bool:
        """Whether no restore or move since then has copied a state that is known to be behind it."""
        return all(
            ancestor.taken_at <= fork.taken_at and _reach(fork.counts, ancestor.counts)
            for fork in self.lineage[len(ancestor.lineage) :]
        )


def when(moment: float) -> str:
    return datetime.fromtimestamp(moment).astimezone().isoformat(" ", "seconds")


def _reach(counts: list[int], earlier: list[int]) -> bool:
    return all(now >= then for now, then in zip(counts, earlier, strict=False))


async def table_names(database: Reader) -> set[str]:
    return {name for (name,) in await database.read("SELECT name FROM {tables} AS found")}


async def column_names(database: Reader) -> set[str]:
    """Each as `table.column`."""
    return {name for (name,) in await database.read("SELECT name FROM {columns} AS found")}


async def first_readable(database: Reader, *queries: str) -> Sequence[Row]:
    """The answer to the first that meets no damage."""
    for sql in queries[:-1]:
        with contextlib.suppress(Damaged):
            return await database.read(sql)
    return await database.read(queries[-1])


async def document(database: Reader, name: str) -> bytes | None:
    """At any schema version. If its row is lost or damaged, the inventory's copy stands in."""
    columns = set() if name in OWN else await column_names(database)
    row, entry = (
        checked(table, "content") if f"{table}.checksum" in columns else "content"
        for table in ("documents", "inventory")
    )
    damage = None
    for where in same("name", "$1"), "name || '' = $1":  # The second needs no index.
        try:
            for (content,) in await database.read(f"SELECT {row} FROM documents WHERE {where}", name):
                return bytes(content)
            damage = None
            break
        except Damaged as error:
            damage = error
    if "inventory.id" in columns:
        with contextlib.suppress(Damaged):  # A lost entry changes no answer.
            sql = f"SELECT {entry} FROM inventory WHERE kind = 'documents' AND {same('id', '$1')}"
            for (content,) in await database.read(sql, name):
                return bytes(content)
    if damage:
        raise damage
    return None


async def why_closed(database: Reader) -> bytes | None:
    """It works at any schema version, and before there is a schema."""
    return await document(database, CLOSED) if "documents" in await table_names(database) else None


async def stamp_of(database: Reader) -> Stamp:
    closed = await document(database, CLOSED)
    taken_at = await document(database, TAKEN_AT) if closed else None
    if closed in (FULL, REMOVALS):
        counts = msgspec.json.decode(await document(database, COUNTS) or b"[]", type=list[int])
    else:
        [(highest,)] = await first_readable(database, HIGHEST_NUMBER, HIGHEST_LISTED)
        counts = [highest, await minutes_of(database)]
    return Stamp(
        closed,
        await document(database, INSTALLATION),
        msgspec.json.decode(await document(database, LINEAGE) or b"[]", type=list[Fork]),
        float(taken_at) if taken_at else await _last_change(database),
        counts,
    )


async def minutes_of(database: Reader) -> int:
    """At any schema version."""
    is_summed = "uptime.row_checksum" in await column_names(database)
    sql = MINUTES if is_summed else f"SELECT coalesce((SELECT minutes FROM uptime), ({NEWEST_MINUTE}))"
    [(minutes,)] = await first_readable(database, sql, NEWEST_MINUTE)
    return int(minutes)


async def _last_change(database: Reader) -> float:
    [moments] = await first_readable(database, _SIGNS_OF_LIFE, "SELECT 0")
    return min(time.time(), max(float(moment or 0) for moment in moments))
