"""How a read proves that it is whole. A database may answer without a blank page's rows, and say nothing.

The table `inventory` has an entry for each row that should exist, written in the row's own transaction.
A read looks there, in the same statement, for an entry in its range whose row is gone. So a lost row is an
error, and a lost entry changes no answer. Tokens need no entries: a text's pages must meet, up to its count.
"""

from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from typing import NamedTuple, TypeVar

from enbanc.store.database import Batch, Reader, Row, Statement, Value, rechecked
from enbanc.store.database import same as same
from enbanc.store.errors import Damaged
from enbanc.store.migrations.inventory import LISTED

_AT_ONCE = 2000
_ALL_FOUND = "SELECT * FROM found"
_Key = TypeVar("_Key")
_Found = TypeVar("_Found")
_NOUNS = {
    "sessions": "session",
    "orphans": "the session, with its id, that had the number",
    "pages": "part of the text of session",
    "live": "the newest tokens of session",
    "search_words": "the search entry of session",
    "search_blocks": "the search index of user",
    "tombstones": "the tombstone of session",
    "scopes": "the hidden terms of one matter of user",
    "choice_versions": "the count of the choices of user",
    "scope_entries": "the inventory's entry for the hidden terms of one matter of user",
    "chunks": "part of the prompt of session",
    "chunk_refs": "the reference to the prompt of session",
    "erasure": "the erasure of a deleted prompt of user",
    "batches": "batch",
    "batch_results": "the result",
    "file_pieces": "the part of a line",
    "usage_totals": "the record of usage",
    "ending": "the ending of session",
    "revocation": "the revocation of key",
    "deletion": "the deletion of",
    "inventory": "the inventory's entry for",
    "migrations": "the record of its schema's version,",
    "database": "part of its files:",
}


class Loss(NamedTuple):
    kind: str
    """The table, or "database" for damage that the database itself reports."""
    id: str

    def __str__(self) -> str:
        name = self.id.partition(" ")[0] if self.kind in ("scopes", "scope_entries", "erasure") else self.id
        return f"{_NOUNS.get(self.kind) or self.kind.removesuffix('s')} {name}"

    def error(self) -> Damaged:
        return Damaged(f"the store has lost {self}")


def absent(table: str, such: str = "TRUE") -> str:
    """SQL for whether the entry `i` has no `such` row `r`. In this form it is always a look-up by key."""
    if table == "search_words":
        match = same("r.session", "i.number")
    else:
        match = same("r.id" if table == "live" else f"r.{LISTED[table].key}", "i.id")
    return f"(SELECT 1 FROM {table} AS r WHERE {match} AND ({such}) IS TRUE LIMIT 1) IS NULL"


def of_kind(kind: str) -> str:
    """SQL that lets a statement go through the entries `i` of one kind, by user and number.

    The index is on an expression, so that no planner takes it for a look-up by id, whatever its statistics.
    """
    return f"i.kind || '' = '{kind}' AND (i.kind = '{kind}') IS TRUE"


def lost(table: str, where: str = "TRUE") -> str:
    """SQL that names one lost row among the entries `i` that meet the condition, or else is NULL.

    It is for a read through the table's key. Any other index may lack a row that is there: see `unseen`.
    """
    return _named(table, f"{_entries_of(table)} AND {where}", absent(table))


def unseen(table: str, where: str, *, by: str = "id", unless: str = "FALSE") -> str:
    """As `lost`, but it holds the entries against the answer itself, and so trusts none of its indexes.

    Each must be in the column `by` of `found`, `unless` its row `r` shows that it does not belong there.
    """
    entries = f"SELECT i.{by} FROM inventory AS i WHERE {_entries_of(table)} AND {where}"
    left = f"({entries} EXCEPT SELECT {by} FROM found) AS i WHERE {absent(table, unless)}"
    name = f"""SELECT i.id FROM inventory AS i
               WHERE {_entries_of(table)} AND {where} AND {same(f"i.{by}", f"missed.{by}")} LIMIT 1"""
    return f"(SELECT '{table} ' || ({name}) FROM (SELECT i.{by} FROM {left} LIMIT 1) AS missed)"


def lost_row(table: str, value: str = "$1", *, by: str = "id", where: str = "TRUE") -> str:
    """As `lost`, for the one entry that has this value. The row is sought as the read sought it."""
    sought = f"(SELECT 1 FROM {table} AS r WHERE {same(f'r.{by}', value)} LIMIT 1) IS NULL"
    entry = f"{same(f'i.{by}', value)} AND (i.kind = '{table}') IS TRUE AND {where}"
    return _named(table, entry, absent(table) if by == "id" else sought)


def in_batch(proof: str) -> str:
    """Tries a proof for each row of the statement's batch."""
    return f"(SELECT max({proof}) FROM {{batch}})"


def _entries_of(table: str) -> str:
    return of_kind(table if table in LISTED else "sessions")


def _named(table: str, where: str, gone: str) -> str:
    return f"(SELECT '{table} ' || i.id FROM inventory AS i WHERE {where} AND {gone} LIMIT 1)"


async def read_whole(
    database: Reader,
    sql: str,
    proofs: Sequence[str],
    *arguments: Value,
    batch: Batch | None = None,
    order: str = "",
    summary: str = _ALL_FOUND,
) -> list[Row]:
    """The rows of `sql`, whose first column is never NULL. Raises `Damaged` if a proof names a loss.

    The proofs see those rows as the table `found`, as does a `summary` that is returned in their place.
    `order` is by position.
    """
    rows = await database.read(proving(sql, proofs, order, summary), *arguments, batch=batch)
    return proven(rows)


def proving(sql: str, proofs: Sequence[str], order: str = "", summary: str = _ALL_FOUND) -> str:
    return f"""WITH found AS ({sql}) SELECT answer.*, coalesce({", ".join(proofs)}, NULL)
               FROM (SELECT 1) AS one LEFT JOIN ({summary}) AS answer ON TRUE
               {order and "ORDER BY"} {order}"""


def proven(rows: Sequence[Row]) -> list[Row]:
    if named := rows[0][-1]:
        raise Loss(*named.split(" ", 1)).error()
    return [row[:-1] for row in rows if row[0] is not None]


async def require(database: Reader, proof: str, *arguments: Value, batch: Batch | None = None) -> None:
    await read_whole(database, "SELECT 1", [proof], *arguments, batch=batch)


async def lost_entries(
    database: Reader, columns: str, tables: Iterable[str] = LISTED
) -> AsyncIterator[Sequence[Row]]:
    """Those columns of every entry whose row is gone."""
    gone = " ".join(f"WHEN '{table}' THEN {absent(table)}" for table in tables)
    sql = f"SELECT {columns} FROM inventory AS i WHERE i.id > $1 AND i.id <= $2 AND CASE i.kind {gone} END"
    async for ends in ranges(database, "inventory", "id"):
        yield await database.read(sql, *ends)


async def ranges(database: Reader, table: str, key: str) -> AsyncIterator[tuple[str, str]]:
    """Cuts a table's keys into ranges for one short statement each. A range holds its end, not its start."""
    some = f"SELECT {key} FROM {table} WHERE {key} > $1 AND {key} || '' > $1 ORDER BY {key} LIMIT {_AT_ONCE}"
    after = ""
    while last := (await database.read(f"SELECT max({key}) FROM ({some}) AS part", after))[0][0]:
        yield after, last
        after = last


def unlisting(
    table: str, where: str, arguments: Sequence[Value] = (), batch: Batch | None = None
) -> Statement:
    """Follows a deletion that is meant, in a transaction that holds the lock named after the table."""
    entries = rechecked(f"i.kind = '{table}' AND {where}")
    sql = f"DELETE FROM inventory AS i WHERE {entries} AND {absent(table)}"
    return Statement(sql, arguments, batch)


async def apart(
    fetch: Callable[[list[_Key]], Awaitable[_Found]], keys: list[_Key]
) -> tuple[list[_Found], dict[_Key, Damaged]]:
    """Fetches many at once so that a damaged one spoils no other: the answers, and the damaged keys."""
    try:
        return [await fetch(keys)], {}
    except Damaged as error:
        if len(keys) <= 1:
            return [], dict.fromkeys(keys, error)
    (some, damaged), (others, more) = await apart(fetch, keys[::2]), await apart(fetch, keys[1::2])
    return some + others, damaged | more
