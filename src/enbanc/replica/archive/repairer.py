"""The primary's part: it checks the store, brings lost rows back, and backs up only a store that is whole."""

import asyncio
import contextlib
import functools
import time
from collections import deque
from typing import NoReturn

import asyncpg
import structlog
from msgspec.structs import replace

from enbanc.replica.archive import landmarks, writes
from enbanc.replica.archive.archiver import Archiver
from enbanc.replica.archive.copies import Copies
from enbanc.replica.archive.failures import Hindrance
from enbanc.replica.archive.requests import CHANNEL
from enbanc.replica.archive.search import Search, Unrestorable, stretches
from enbanc.replica.archive.state import ArchiveState
from enbanc.replica.config import StoreConfig
from enbanc.replica.election.member import Member
from enbanc.replica.election.timelines import SEGMENT
from enbanc.replica.health.status import POLL_S
from enbanc.replica.postgres.disk import Disk
from enbanc.store import StoreError
from enbanc.store.backup.stamps import CLOSED, DAMAGE
from enbanc.store.database import Database, closing
from enbanc.store.integrity import checking, repair
from enbanc.store.integrity.inventory import Loss
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.postgres.database import FORBID_TRUNCATION, PostgresDatabase
from enbanc.store.postgres.servers import LOST, Connection, Servers, dial, fetch

_TURN_S = 0.5
_FIRST_RETRY_S, _LAST_RETRY_S = 2.0, 900.0
_REST = 9
"""With no sign of damage, a check rests this many times as long as it works."""
_END_SEGMENT = """
    SELECT (pg_switch_wal() - '0/0')::bigint FROM pg_logical_emit_message(false, 'enbanc', '')"""
_KEEP_CATALOGUE = f"SET LOCAL allow_system_table_mods = on; {FORBID_TRUNCATION.format('pg_catalog')}"
_INDEXES = """
    SELECT indexrelid::regclass::text FROM pg_index JOIN pg_class ON indrelid IN (pg_class.oid, reltoastrelid)
    WHERE indisvalid AND relnamespace = to_regnamespace('enbanc')"""
_UPSERTED = "inventory", "documents", "users", "choice_versions"
_SUPERSEDED = """
    DELETE FROM {table} WHERE ctid = ANY (ARRAY(
        SELECT place FROM (
            SELECT ctid AS place, row_number() OVER (PARTITION BY {key} ORDER BY age(xmin)) FROM {table}
        ) AS ranked WHERE row_number > 1))"""
_BROKEN = asyncpg.DataCorruptedError, asyncpg.IndexCorruptedError

log = structlog.get_logger()


class Repairer:
    def __init__(self, config: StoreConfig, disk: Disk, member: Member, archiver: Archiver) -> None:
        self._config = config
        self._disk = disk
        self._member = member
        self._archiver = archiver
        self._repairing = self._unsearched = False
        self._reconciled = False
        """Whether this reign has mended what its predecessor may have done for want of a page."""
        self._missing = 0
        self._seen: bytes | None = None
        """The report of damage that was last dealt with. None makes a new primary check the store."""
        self._retry_at, self._pause_s = 0.0, _FIRST_RETRY_S
        self._requests: set[str] = set()
        self._answered: deque[str] = deque(maxlen=8)

    @property
    def state(self) -> ArchiveState:
        own = {"repairing": self._repairing, "missing": self._missing, "answered": tuple(self._answered)}
        return replace(self._archiver.state, unsearched=self._unsearched, **own)

    async def run(self) -> NoReturn:
        member = self._member
        while True:
            await asyncio.sleep(POLL_S)
            if (reign := member.reign) and not member.unchecked:
                work = asyncio.create_task(self._reign())
                try:
                    while member.reign == reign and not work.done():
                        await asyncio.wait([work], timeout=POLL_S)
                    if work.done():
                        work.result()
                finally:
                    work.cancel()
                    await asyncio.wait([work])
                    self._missing = 0
                    self._archiver.forgive("a repair", "a backup")

    async def _reign(self) -> NoReturn:
        node, identity = self._config.node, self._disk.identity
        self._seen, self._retry_at, self._pause_s = None, 0.0, _FIRST_RETRY_S
        self._reconciled = False
        while True:
            with contextlib.suppress(StoreError, *LOST):
                admin = await dial(node, identity, "postgres", database="enbanc")
                try:
                    if not self._config.offsite:
                        await writes.allow(admin)
                    await admin.add_listener(CHANNEL, lambda *notice: self._requests.add(notice[-1]))
                    async with closing(PostgresDatabase(Servers([node], identity), few=True)) as database:
                        while True:
                            await self._attend(admin, database)
                            await asyncio.sleep(_TURN_S)
                finally:
                    admin.terminate()
            await asyncio.sleep(_TURN_S)

    async def _attend(self, admin: Connection, database: Database) -> None:
        """What fails, or leaves rows missing, is tried again ever less often."""
        archiver, report = self._archiver, await _report(admin)
        requests, self._requests = self._requests.difference(self._answered), set()
        due = time.monotonic() > self._retry_at if self._retry_at else archiver.backup_due
        if not (requests or due or report != self._seen):
            return
        whole = done = searched = False
        with archiver.attempt("a repair"):
            if report is not None:
                await self._examine(admin, database, suspect=bool(report or requests))
            whole, searched = not self._missing, True
        self._unsearched = not searched
        self._answered.extend(requests)
        self._seen = None if report is None else b"" if whole else await _report(admin)
        if whole:
            with archiver.attempt("a backup"):
                if archiver.backup_due:
                    await archiver.back_up(await _size(admin))
                done = True
        self._retry_at = 0.0 if done else time.monotonic() + self._pause_s
        self._pause_s = _FIRST_RETRY_S if done else min(2 * self._pause_s, _LAST_RETRY_S)

    async def _examine(self, admin: Connection, database: Database, *, suspect: bool) -> None:
        if not self._reconciled:
            await admin.execute(_KEEP_CATALOGUE)
            await _drop_superseded_rows(admin)
            await _rebuild_broken_indexes(admin)
            self._reconciled = True
        if not (suspect or await self._finds_cause(admin, database)):
            self._missing = 0
            return
        self._repairing = True
        try:
            await self._check_pages()
            await _rebuild_broken_indexes(admin)
            mended, missing = await repair.merge_from(database, None)
            if missing:
                log.error("the store has lost rows, which are sought in the archive", losses=len(missing))
            self._missing = len(await self._search(admin, database, missing)) if missing else 0
        finally:
            self._repairing = False
        if self._missing:
            log.error("the archive lacks some lost rows", losses=self._missing)
        elif mended or missing:
            log.info("every lost row is back", losses=mended + len(missing))

    async def _finds_cause(self, admin: Connection, database: Database) -> bool:
        """Checks at leisure, which can take minutes, unless a report or a request comes first."""
        check = asyncio.create_task(checking.losses(database, rest=_REST))
        try:
            while (await asyncio.wait([check], timeout=_TURN_S))[1]:
                if self._requests.difference(self._answered) or await _report(admin):
                    return True
            return bool(check.result())
        finally:
            check.cancel()
            await asyncio.gather(check, return_exceptions=True)

    async def _check_pages(self) -> None:
        """While a page is still blank the standbys have its rows, and this node must make way for them.

        It waits for two checks, since the first may have begun before the damage.
        """
        for _ in range(2):
            self._member.inspected_in = ""
            while self._member.inspected_in != self._member.reign or self._member.damaged:  # noqa: ASYNC110
                await asyncio.sleep(POLL_S)

    async def _search(self, admin: Connection, database: Database, missing: list[Loss]) -> list[Loss]:
        archiver = self._archiver
        [(end,)] = await fetch(admin, _END_SEGMENT)
        while not ((place := archiver.place) and place.lsn // SEGMENT > (end - 1) // SEGMENT):  # noqa: ASYNC110
            await asyncio.sleep(POLL_S)
        with archiver.attempt("archiving"):  # What is there already may be enough.
            await archiver.update(survey=True)
        async with archiver.holding() as held:
            size = max([await _size(admin), *(backup.restored_size for backup in held.backups)])
            copies = Copies(archiver.repository, self._disk, place.history.timeline, size)
            search = Search(database, copies.at, functools.partial(landmarks.between, admin), missing)
            left = held._replace(backups=list(held.backups))
            while True:
                try:
                    await search.run(list(stretches(left, place.history, end)))
                    break
                except Unrestorable as error:  # The log leads to the same places from an older one.
                    left.backups.remove(error.backup)
                finally:
                    await copies.discard()
        if search.missing and left != held:
            raise Hindrance("a backup that may have lost rows cannot be restored, and its log says why")
        return list(search.missing)


async def _size(admin: Connection) -> int:
    return int((await fetch(admin, "SELECT sum(pg_database_size(oid)) FROM pg_database"))[0][0])


async def _report(admin: Connection) -> bytes | None:
    """What the gateways have found lost. None unless the store is in use, and in this release's schema."""
    sql = """SELECT coalesce((SELECT content FROM documents WHERE name = $1), '')
             WHERE (SELECT count(*) FROM migrations) = $2
                 AND NOT EXISTS (SELECT FROM documents WHERE name = $3)"""
    if await fetch(admin, "SELECT WHERE to_regclass('documents') IS NOT NULL"):
        for (content,) in await fetch(admin, sql, DAMAGE, len(MIGRATIONS), CLOSED):
            return bytes(content)
    return None


async def _drop_superseded_rows(admin: Connection) -> None:
    """A primary that lacked a row may have inserted a newer one. This node would then have both."""
    for table in layout(MIGRATIONS).values():
        if table.name in _UPSERTED:
            async with admin.transaction():
                await admin.execute("SET LOCAL enable_seqscan = on; SET LOCAL enable_indexscan = off")
                await admin.execute(_SUPERSEDED.format(table=table.name, key=", ".join(table.key)))


async def _rebuild_broken_indexes(admin: Connection) -> None:
    """A primary passes an index's damage on too, as when it uses a blank page of it again."""
    await admin.execute("CREATE EXTENSION IF NOT EXISTS amcheck SCHEMA pg_catalog")
    for (index,) in await fetch(admin, _INDEXES):
        try:
            await fetch(admin, "SELECT bt_index_check($1::text::regclass, true)", index)
        except _BROKEN as error:
            log.warning("rebuilding an index", index=index, reason=error.message)
            await admin.execute(f"REINDEX INDEX CONCURRENTLY {index}")
