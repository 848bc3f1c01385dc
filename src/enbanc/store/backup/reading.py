"""Reads all that is sound in a table. A row that cannot be read counts as lost, and spoils no other."""

from collections.abc import AsyncIterator, Collection, Sequence
from itertools import chain

from enbanc.store.backup.stamps import OWN
from enbanc.store.database import Batch, Reader, Row, same
from enbanc.store.errors import Damaged
from enbanc.store.integrity.inventory import apart, lost_entries
from enbanc.store.layout import Layout, Table
from enbanc.store.migrations.inventory import LISTED

ROWS_AT_ONCE = 2000


def copied(table: Table) -> str:
    return f"name NOT IN {OWN}" if table.name == "documents" else "TRUE"


class Reading:
    def __init__(self, database: Reader, tables: Layout) -> None:
        self.database, self.tables = database, tables
        self.damaged: set[str] = set()
        """The tables of which a row could not be read."""

    async def whole(self, table: Table, columns: list[str]) -> AsyncIterator[Sequence[Row]]:
        """With lost rows, if the inventory repeats these columns. A gap would undo a removal, or feign one.

        A row may come twice.
        """
        async for rows in self.rows(table, columns, copied(table)):
            yield rows
        if (listing := LISTED.get(table.name)) and {*columns} <= {listing.key, *listing.kept}:
            async for rows in self.lost([table.name], ["id" if x == listing.key else x for x in columns]):
                yield rows

    async def lost(self, kinds: Collection[str], columns: list[str]) -> AsyncIterator[Sequence[Row]]:
        """The entries of these tables' rows that are lost or could not be read, and perhaps of others."""
        if "inventory" not in self.tables:
            return
        doubted = self.damaged.intersection(kinds)
        try:
            async for rows in lost_entries(self.database, ", ".join(columns), kinds):
                yield rows
        except Damaged:
            doubted = set(kinds)
        for kind in doubted:
            async for rows in self.entries(kind, columns):
                yield rows

    async def entries(
        self, kind: str, columns: list[str], where: str = "TRUE"
    ) -> AsyncIterator[Sequence[Row]]:
        if inventory := self.tables.get("inventory"):
            async for rows in self.rows(
                inventory, columns, f"(inventory.kind = '{kind}') IS TRUE AND {where}"
            ):
                yield rows

    async def rows(
        self, table: Table, columns: list[str], where: str = "TRUE"
    ) -> AsyncIterator[Sequence[Row]]:
        select = f"SELECT {table.select([*table.key, *columns])}"
        key, width = ", ".join(table.key), len(table.key)
        last: Row = ()

        async def following(start: str, order: str) -> Sequence[Row]:
            places = ", ".join(f"${n + 1}" for n in range(width))
            after = f"({order}) > ({places})" if last else "TRUE"
            return await self.database.read(f"{start} {after} ORDER BY {order} LIMIT {ROWS_AT_ONCE}", *last)

        chosen, indexed = f"{select} FROM {table.name} WHERE {where} AND", table.select(table.key)
        while True:
            try:
                rows = keys = await following(chosen, indexed)
            except Damaged:
                try:
                    keys = await following(f"SELECT {key} FROM {table.name} WHERE", indexed)
                    rows = await self.matching(table, select, table.key, keys, where)
                except Damaged:  # It is the index. To name another column keeps it from covering the read.
                    other = f"{table.name}.{[*table.columns][-1]}"
                    unindexed = ", ".join(f"coalesce({x}, {x})" for x in table.key)
                    rows = keys = await following(f"{chosen} ({other} IS NULL) IS NOT NULL AND", unindexed)
            if rows:
                yield [row[width:] for row in rows]
            if len(keys) < ROWS_AT_ONCE:
                return
            last = keys[-1][:width]

    async def matching(
        self, table: Table, select: str, by: Sequence[str], keys: Sequence[Row], where: str = "TRUE"
    ) -> list[Row]:
        """The sound rows that have one of the `keys` in the columns `by`."""
        match = " AND ".join(same(f"{table.name}.{name}", f"batch.its_{name}") for name in by)
        sql = f"{select} FROM {{batch}} CROSS JOIN {table.name} WHERE {match} AND {where}"
        declared = ", ".join(f"its_{name} {table.columns[name]}" for name in by)

        async def fetch(some: list[Row]) -> Sequence[Row]:
            return await self.database.read(sql, batch=Batch(declared, some)) if some else ()

        parts, unreadable = await apart(fetch, list[Row](map(tuple, keys)))
        if unreadable:
            self.damaged.add(table.name)
        return list(map(tuple, chain(*parts)))
