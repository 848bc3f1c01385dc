"""Keeps a lost page of the primary's catalogue from taking the standbys' rows with it. No archive mends that.

A write takes such a page for a new one, and the log then wipes it everywhere. So no change of the schema
begins while there is one. A read marks the indexes' links to it as dead, and the log spreads that too. A
standby ignores those marks until it is promoted, so a new primary rebuilds the indexes that have them.
"""

import contextlib
from collections.abc import Iterator

import asyncpg
import structlog

from enbanc.replica.integrity import pages
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.settings import GUARDED, logins_without_indexes
from enbanc.store.postgres.servers import Connection, glance

_PATIENCE_S = 30.0
_SETTINGS = "SET search_path = pg_catalog; SET synchronous_commit = local"
_HAS = "EXISTS (SELECT FROM pg_extension WHERE extname = '{}')"
_INDEXES = f"""
    SELECT ARRAY(SELECT indexrelid::regclass::text FROM pg_index
                 WHERE indrelid < 16384 AND {_HAS.format("amcheck")})"""
_DISCONNECT = """
    SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
    WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()"""
"""A connection remembers which rows it did not find."""
_DROP_SECOND_STATISTICS = """
    DELETE FROM pg_statistic WHERE ctid <> ALL (ARRAY(
        SELECT min(ctid) FROM pg_statistic GROUP BY starelid, staattnum, stainherit))"""
"""ANALYZE adds a row for each that it does not find, and no index could be built over both."""
_IS_GUARDED = "SELECT FROM pg_event_trigger WHERE evtname = 'enbanc_guard'"
_GUARD = f"""
    CREATE OR REPLACE FUNCTION enbanc_guard() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
    SET search_path = pg_catalog, pg_temp SET enable_seqscan = on SET jit = off AS $$
    DECLARE lost record; BEGIN
        IF current_setting('{GUARDED}', true) = 'on' AND {_HAS.format("pageinspect")} THEN
            FOR lost IN {pages.LOST_OF_THE_CATALOGUE} LOOP
                RAISE data_corrupted USING
                    MESSAGE = format('page %s of %s is blank or missing', lost.block, lost.relation);
            END LOOP;
            PERFORM set_config('{GUARDED}', 'done', true);
        END IF;
    END $$;
    CREATE EVENT TRIGGER enbanc_guard ON ddl_command_start EXECUTE FUNCTION enbanc_guard()"""
"""It looks once in each transaction, and leaves the pages that it has seen in PostgreSQL's cache."""

log = structlog.get_logger()


async def mend(node: str, disk: Disk) -> None:
    """On a primary, before its pages are checked. Any other damage is left for that check to find.

    A rebuilt index replaces each standby's, so it must come from a catalogue that is otherwise sound.
    """
    with _until_damage(), contextlib.ExitStack() as stack:
        stack.callback((admin := await pages.login(node, disk, by_index=False)).terminate)
        if not await _broken_indexes(admin):
            return
    with _until_damage(), contextlib.ExitStack() as stack:
        with logins_without_indexes(disk):
            stack.callback((admin := await pages.login(node, disk, by_index=False)).terminate)
            if not (broken := await _broken_indexes(admin)):
                return
            found = await pages.damage(node, disk, by_index=False)
            if found and not isinstance(found, pages.LostPage):
                return
            log.warning("rebuilding indexes of the catalogue", indexes=broken)
            for statement in _DROP_SECOND_STATISTICS, *(f"REINDEX INDEX {index}" for index in broken):
                await glance(admin, statement, _PATIENCE_S)
        await glance(admin, _DISCONNECT, _PATIENCE_S)


@contextlib.contextmanager
def _until_damage() -> Iterator[None]:
    try:
        yield
    except asyncpg.PostgresError as error:
        if not pages.shows_damage(error):
            raise


async def _broken_indexes(admin: Connection) -> list[str]:
    await admin.execute(_SETTINGS)
    (indexes,) = await glance(admin, _INDEXES, _PATIENCE_S)
    return [index for index in indexes if await _lacks_rows(admin, index)]


async def _lacks_rows(admin: Connection, index: str) -> bool:
    try:
        await glance(admin, "SELECT bt_index_check($1::text::regclass, true)", _PATIENCE_S, index)
    except asyncpg.DataCorruptedError:
        return True
    return False


async def guard(node: str, disk: Disk) -> None:
    """On a primary whose pages have just been checked."""
    with contextlib.ExitStack() as stack:
        stack.callback((admin := await pages.login(node, disk)).terminate)
        if await glance(admin, _IS_GUARDED, _PATIENCE_S) is None:
            await admin.execute(f"{_SETTINGS}; {_GUARD}", timeout=_PATIENCE_S)
