"""The records of the log at which a table is likely to have lost rows. A search looks there first."""

import asyncpg

from enbanc.replica.election.timelines import SEGMENT
from enbanc.store.postgres.servers import Connection, fetch

REACH = 8 * SEGMENT
"""So much log is read in about the time that a few copies take."""
_LANDMARKS = r"""
    WITH files AS MATERIALIZED (
        SELECT '/(' || string_agg(pg_relation_filenode(part)::text, '|') || ')\M' AS pattern
        FROM pg_class, unnest(ARRAY[oid, reltoastrelid]) AS part
        WHERE relname = ANY ($3::text[]) AND relnamespace = to_regnamespace('enbanc')),
    records AS (
        SELECT start_lsn, xid, record_type
        FROM files, pg_get_wal_records_info('0/0'::pg_lsn + $1::bigint, '0/0'::pg_lsn + $2::bigint)
        WHERE CASE WHEN record_type LIKE '%+INIT' THEN block_ref ~ pattern
                   WHEN record_type = 'COMMIT' THEN description LIKE '%; rels:%'
                   ELSE resource_manager = 'Storage' END)
    SELECT (start_lsn - '0/0')::bigint FROM records
    WHERE CASE record_type WHEN 'COMMIT' THEN xid IN (SELECT xid FROM records WHERE record_type = 'CREATE')
                           ELSE record_type <> 'CREATE' END
    ORDER BY 1"""
"""A rewrite is a transaction that both creates and drops files."""


async def between(admin: Connection, low: int, high: int, tables: set[str]) -> list[int] | None:
    """Where a page of theirs was begun afresh, or any table was rewritten or cut short.

    None if the primary lacks some of that log. It may have a later part.
    """
    start = low - low % SEGMENT  # PostgreSQL cannot begin in the blank end of a file that was closed early.
    try:
        return [lsn for (lsn,) in await fetch(admin, _LANDMARKS, start, high, list(tables))]
    except asyncpg.PostgresError:
        return None
