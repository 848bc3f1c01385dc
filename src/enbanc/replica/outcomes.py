"""Looks for blank sectors in `pg_xact`, PostgreSQL's record of which transactions committed.

It has no checksums, and a transaction whose two bits are zero counts as undone. A crash leaves such bits
too, but for at most one transaction on each connection, so a much longer run of them is damage. A short run
is damage if one of its rows can be seen: a row that has been read notes for itself that it was committed.
"""

import asyncio
import contextlib
from collections.abc import Iterator
from pathlib import Path

import asyncpg

from enbanc.store.postgres.servers import Connection, fetch

_IN_SECTOR, _IN_FILE, _ALL = 2048, 1 << 20, 1 << 32
_TOO_MANY = 1024
"""Well above `max_connections`."""
_SETTLED = "SELECT oldest_xid::text::bigint, oldest_active_xid::text::bigint FROM pg_control_checkpoint()"
"""The transactions from the first up to the second had ended by the last checkpoint, which wrote them out.

A clean stop's gives 0 for the second. Its `next_xid` cannot stand in, since replay moves that on unwritten.
"""
_TABLES = "SELECT oid::regclass::text FROM pg_class WHERE relkind = 'r' AND relpersistence = 'p'"


async def damage(connection: Connection, data: Path) -> str:
    """Which transactions have lost their outcomes, if any."""
    [(first, end)] = await fetch(connection, _SETTLED)
    if not end:
        return ""
    for run in await asyncio.to_thread(list, blanks(data, first, end)):
        if len(run) >= _TOO_MANY or await _has_rows(connection, run):
            return f"pg_xact is blank from transaction {run.start}"
    return ""


def blanks(data: Path, first: int, end: int) -> Iterator[range]:
    """Each sector's part of those transactions, if it has no outcome at all."""
    count, name, content = (end - first) % _ALL, "", b""
    for sector in range(first - first % _IN_SECTOR, first + count if count < _ALL // 2 else 0, _IN_SECTOR):
        start, stop = max(sector, first), min(sector + _IN_SECTOR, first + count)
        if name != (name := f"{sector % _ALL // _IN_FILE:04X}"):
            try:
                content = (data / "pg_xact" / name).read_bytes()
            except FileNotFoundError:
                content = b""  # a vacuum has removed it since
        at = sector % _IN_FILE // 4
        bits = int.from_bytes(content[at : at + _IN_SECTOR // 4], "little") >> 2 * (start - sector)
        if at < len(content) and start < stop and not bits % 4 ** (stop - start):
            yield range(start % _ALL, start % _ALL + stop - start)


async def _has_rows(connection: Connection, run: range) -> bool:
    for (table,) in await fetch(connection, _TABLES):
        sql = f"SELECT FROM ONLY {table} WHERE xmin::text::bigint BETWEEN $1 AND $2 LIMIT 1"
        with contextlib.suppress(asyncpg.UndefinedTableError, asyncpg.LockNotAvailableError):
            if await fetch(connection, sql, max(run.start, 3), run[-1]):  # 1 and 2 are always committed
                return True
    return False
