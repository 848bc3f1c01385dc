"""Rewrites a table without its lost pages, which turns damage to files into lost rows.

The inventory names those and the archive brings them back. The new files travel through the log, so they
also replace each standby's, whichever pages that had lost or kept.
"""

import asyncio

import asyncpg

from enbanc.replica.postgres.disk import Disk
from enbanc.store.postgres.servers import Connection, dial, fetch

_PATIENCE_S = 1.0
_SETTINGS = """
    SET synchronous_commit = local; SET zero_damaged_pages = on; SET session_replication_role = replica;
    SET search_path = pg_catalog; SET lock_timeout = 0"""
_PARTS = """
    SELECT oid::regclass::text, nullif(reltoastrelid, 0)::regclass::text FROM pg_class
    WHERE $1::text::regclass IN (oid, reltoastrelid)"""
_DROP_UNREADABLE = """
    DO $$ DECLARE wanted tid; BEGIN
        FOR wanted IN SELECT ctid FROM {table} LOOP BEGIN
            PERFORM length((whole.*)::text) FROM {table} AS whole WHERE ctid = wanted;
        EXCEPTION WHEN data_corrupted THEN
            DELETE FROM {table} WHERE ctid = wanted;
        END; END LOOP;
    END $$"""
_CLEAR_THE_WAY = """
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE pid = ANY (pg_blocking_pids($1))
        OR (wait_event = 'SyncRep' AND query_start < now() - interval '1 s')"""
"""A commit keeps its locks until a standby has it, and there may be none before the table is rewritten.
Ending its connection confirms nothing to its client."""


async def rewrite(node: str, disk: Disk, table: str) -> None:
    """Only on a primary. `table` may be the one that holds another's long values."""
    connections: list[Connection] = []
    try:
        for _ in range(2):
            connections += [await dial(node, disk.identity, "postgres", database="enbanc")]
        writer, usher = connections
        work = asyncio.create_task(_rewrite(writer, table))
        try:
            while not work.done():
                await fetch(usher, _CLEAR_THE_WAY, writer.get_server_pid())
                await asyncio.wait([work], timeout=_PATIENCE_S)
            work.result()
        finally:
            work.cancel()
            await asyncio.gather(work, return_exceptions=True)
    finally:
        for connection in connections:
            connection.terminate()


async def _rewrite(connection: Connection, part: str) -> None:
    await connection.execute(_SETTINGS)
    for table, long_values in await fetch(connection, _PARTS, part):
        if long_values:
            await connection.execute(f"VACUUM FULL {long_values}")
        try:
            await connection.execute(f"VACUUM FULL {table}")
        except asyncpg.DataCorruptedError:  # A row that lacks part of a value cannot be copied.
            await connection.execute(_DROP_UNREADABLE.format(table=table))
            await connection.execute(f"VACUUM FULL {table}")
