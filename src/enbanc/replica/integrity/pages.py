"""Looks for damaged pages in a running database, primary or standby.

Reading a page tests its checksum. But a page of zeroes has none, and PostgreSQL takes it, like the missing
end of a file, for unused space: its rows vanish without an error, and amcheck misses that too. So no link
in an index, to a row or to another of its pages, may lead to such a page.
"""

import asyncio
import contextlib
import math
import os
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple, Self

import asyncpg

from enbanc.replica.health.status import POLL_S
from enbanc.replica.integrity import outcomes
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.spare import SpareLog
from enbanc.store.postgres.servers import Connection, connect, fetch, tls
from enbanc.wire import address

_BATCH = 200
"""Pages in one transaction, which must be too short to hold up a standby's replay."""
_SMALL, _TOGETHER = 16, 40
"""Most relations have a page or two. Those with at most so many are read so many to a statement."""
_LARGE = 25 * _BATCH
"""A standby in a hurry reads a relation of more pages on several connections, and so on several cores."""
_MOST_HELPERS = 3
_LONGEST_REST_S = 5.0
"""A batch that was frozen or stalled did no more work for it."""
_PATIENCE_S = 30.0
"""For one answer. Others may be waiting for the check, so it then drops its connection and begins again."""
_OUTCOMES_S = 60.0
"""A long check returns to `pg_xact` this often, while the log since its last visit is still there."""
_BAD_FILES = ("XX", "58P01", "58030", "3D000", "22023", "42P01", "42703", "42704", "42883")
"""Error codes: corrupt, missing or unreadable files, or a catalogue that lacks what these queries name."""
NO_ROLE = 'role "postgres" does not exist'
"""Its code is that of any refused login."""
NO_ROOM = "could not write init file"
"""A login must sometimes write that cache, and on a full disk fails with the code for corruption."""
_OUT_OF_REACH = asyncpg.UndefinedTableError, asyncpg.InvalidSchemaNameError, asyncpg.LockNotAvailableError
"""It was dropped meanwhile. Or the log ends with it locked, and then only a promotion frees it."""
_SETTINGS = """SET search_path = pg_catalog; SET synchronous_commit = local; SET lock_timeout = '1s';
    SET enable_seqscan = on; SET work_mem = '32MB'"""
_RELATIONS = """
    SELECT t.oid::regclass::text, t.oid < 16384 AS catalogue, ARRAY(
        SELECT i.oid::regclass::text
        FROM pg_index x JOIN pg_class i ON i.oid = x.indexrelid JOIN pg_am ON pg_am.oid = i.relam
        WHERE x.indrelid = t.oid AND x.indisvalid AND amname = 'btree'
        ORDER BY x.indpred IS NOT NULL, i.relpages)
    FROM pg_class t WHERE t.relkind IN ('r', 't') AND t.relpersistence = 'p' ORDER BY catalogue DESC
"""
_SEQUENCES = "SELECT oid::regclass::text FROM pg_class WHERE relkind = 'S' AND relpersistence = 'p'"
_SIZE = "(pg_relation_size({}::text::regclass) / current_setting('block_size')::int)"
_BLANK = r"substring(get_raw_page({}, {}) FROM 15 FOR 2) = '\x0000'"
_BLOCKS = f"generate_series($2::bigint, least($2 + {_BATCH}, {_SIZE.format('$1')}) - 1) AS block"
_FILE = """(
    SELECT pg_relation_filepath($1::text::regclass) AS path, redo_lsn, database_block_size AS size,
        blocks_per_segment AS most
    FROM pg_control_checkpoint(), pg_control_init() OFFSET 0) AS file
"""
# PostgreSQL's cache hides a page that is blank on the disk until it is evicted, and a copy would take the
# blank. A page that last changed before the last checkpoint began must have been written.
_GONE = rf"""CASE
    WHEN {_BLANK.format("$1", "block")} THEN true
    WHEN pg_read_binary_file(
        path || coalesce('.' || nullif(block / most, 0), ''), block % most * size + 14, 2, true) = '\x0000'
    THEN (page_header(get_raw_page($1, block))).lsn BETWEEN '0/1' AND redo_lsn END
"""
_BLANKS = f"SELECT block FROM {_FILE}, {_BLOCKS} WHERE {_GONE}"
_USED = f"SELECT block FROM {_BLOCKS} WHERE block > 0 AND NOT {_BLANK.format('$1', 'block')} OFFSET 0"
# A page ends with its right neighbour, its level and four more bytes. Unless it is the last of its level,
# its first item is a bound, and no link.
_ITEMS = rf"""
    SELECT ({{link}}::text::point)[0]::bigint
    FROM (SELECT page FROM ({_USED}) AS used, get_raw_page($1, block) AS page
          WHERE (substring(page FROM length(page) - 7 FOR 4) = '\x00000000') = {{leaf}} OFFSET 0) AS pages,
        bt_page_items(page) AS item
    WHERE itemoffset > 1 OR substring(page FROM length(page) - 11 FOR 4) = '\x00000000'
"""
_TO_ROWS = _ITEMS.format(link="unnest(coalesce(tids, ARRAY[htid]))", leaf=True)
_TO_OWN_PAGES = f"""
    SELECT unnest(ARRAY[btpo_prev, btpo_next]) FROM ({_USED}) AS used, bt_page_stats($1, block)
    UNION SELECT root FROM bt_metap($1)
    UNION {_ITEMS.format(link="item.ctid", leaf=False)}
"""
_DOUBTFUL = "SELECT DISTINCT target FROM ({}) AS links (target) WHERE target >= $3 OR target = ANY($4)"
_LOST = f"""
    SELECT CASE WHEN block >= {_SIZE.format("$1")} THEN true ELSE {_GONE} END
    FROM {_FILE}, (SELECT $2::bigint AS block) AS wanted
"""
_PLAINLY_SOUND = f"""
    SELECT place - 1 FROM unnest($1::text[], $2::text[]) WITH ORDINALITY AS part (relation, source, place)
    WHERE CASE
        WHEN source IS NULL OR greatest({_SIZE.format("relation")}, {_SIZE.format("source")}) > {_SMALL}
        THEN false
        WHEN EXISTS ({_BLANKS.replace("$1", "relation").replace("$2", "0")}) THEN false
        ELSE coalesce((SELECT max(target) FROM ({{}}) AS links (target)), -1) < {_SIZE.format("relation")} END
"""
"""Those that are small, have no blank page, and have no link beyond their end."""
LOST_OF_THE_CATALOGUE = f"""
    SELECT relation, block
    FROM (SELECT relation, indexes[1] AS source FROM ({_RELATIONS}) AS each (relation, catalogue, indexes)
          WHERE catalogue AND indexes <> '{{}}' OFFSET 0) AS part,
        generate_series(0, {_SIZE.format("source")}, {_BATCH}) AS first,
        LATERAL (SELECT DISTINCT * FROM ({_TO_ROWS.replace("$1", "source").replace("$2", "first")}) AS links
                 OFFSET 0) AS targets (block)
    WHERE CASE WHEN block >= {_SIZE.format("relation")} THEN true
        ELSE {_BLANK.format("relation", "block")} END
"""
"""The pages of its tables that PostgreSQL would take for new ones, although an index leads to them."""


class _Part(NamedTuple):
    table: str
    relation: str
    """The table, or one of its indexes."""
    source: str | None
    """The index whose links lead into it."""
    links: str


class NoInspector(Exception):
    """PostgreSQL's pageinspect or pg_walinspect is not installed on this machine."""


class LostPage(str):
    """A finding in one of the store's own tables or its indexes. All else that is checked was sound."""

    table: str

    def __new__(cls, finding: str, table: str) -> Self:
        made = super().__new__(cls, finding)
        made.table = table
        return made


class _Lost(Exception):
    def __init__(self, finding: str) -> None:
        super().__init__(finding)
        self.finding = finding


async def damage(
    node: str,
    disk: Disk,
    rest: Callable[[], float] = float,
    spare: SpareLog | None = None,
    *,
    by_index: bool = True,
) -> str:
    """What is damaged, if anything. After each batch it rests for `rest()` times as long as that took.

    A table that is rebuilt meanwhile can look damaged, so it takes the same finding twice running.
    Without `by_index`, PostgreSQL looks names up without the catalogue's indexes.
    """
    last = ""
    while (found := await _look(node, disk, float if last else rest, by_index=by_index)) not in ("", last):
        last = found
        if spare:
            await spare.mend()
    return found


async def wrong_outcomes(source: str, disk: Disk, copy: Path, written: int) -> str:
    """What is wrong with the `pg_xact` that a copy or a rewind brought. Its source's log can tell."""
    connection = await login(source, disk)
    try:
        return await outcomes.damage_in_copy(_Inspection(connection, copy, float)._ask, copy, written)
    finally:
        connection.terminate()


async def compare_outcomes(node: str, disk: Disk, others: list[outcomes.Seal]) -> str | None:
    """What other nodes' seals show to be wrong with this one's `pg_xact`. None if it cannot read its log."""
    connection = await login(node, disk)
    try:
        ask = _Inspection(connection, disk.data, float)._ask
        if not await ask("SELECT FROM pg_catalog.pg_extension WHERE extname = 'pg_walinspect'"):
            return None
        return await outcomes.compare(ask, disk.data, others)
    except outcomes.Unreadable as error:
        return str(error)
    finally:
        connection.terminate()


async def login(node: str, disk: Disk, *, by_index: bool = True) -> Connection:
    host, port = address.split(node)
    user = {"user": "postgres", "password": "", "database": "enbanc", "direct_tls": False}
    settings = f"postgresql://?ignore_system_indexes={not by_index}"
    return await connect(dsn=settings, host=host, port=port, ssl=tls(disk.identity), **user)


def shows_damage(error: asyncpg.PostgresError) -> bool:
    bad_file = str(error.sqlstate).startswith(_BAD_FILES) and not str(error).startswith(NO_ROOM)
    return bad_file or str(error) == NO_ROLE


async def _look(node: str, disk: Disk, rest: Callable[[], float], *, by_index: bool) -> str:
    connections: list[Connection] = []

    async def dial() -> Connection:
        connections.append(await login(node, disk, by_index=by_index))
        return connections[-1]

    try:
        await _Inspection(await dial(), disk.data, rest, dial).run()
    except _Lost as lost:
        return lost.finding
    except outcomes.Unreadable as error:
        return str(error)
    except asyncpg.PostgresError as error:
        if shows_damage(error):
            return str(error)
        raise
    finally:
        for connection in connections:
            connection.terminate()
    return ""


def _parts(table: str, indexes: list[str]) -> list[_Part]:
    rows = _Part(table, table, indexes[0] if indexes else None, _TO_ROWS)
    return [rows, *(_Part(table, index, index, _TO_OWN_PAGES) for index in indexes)]


class _Inspection:
    def __init__(
        self,
        connection: Connection,
        data: Path,
        rest: Callable[[], float],
        dial: Callable[[], Awaitable[Connection]] | None = None,
    ) -> None:
        """`dial` gives one more connection to the same server."""
        self._connection = connection
        self._dial = dial
        self._helpers: list[_Inspection] = []
        self._data = data
        self._outcomes_due = math.inf
        self._at_outcomes = False
        self._rest = rest
        self._rested_at = 0.0
        self._watchdog: asyncio.TimerHandle | None = None

    async def run(self) -> None:
        await self._connection.execute(_SETTINGS)
        # Whether an extension is seen depends on `pg_xact`, so nothing is concluded before that is checked.
        if await self._has("pg_walinspect", must=await outcomes.has_begun(self._ask, self._data)):
            await self._check_outcomes()
        if not await self._has("pageinspect"):
            return
        for (sequence,) in await self._ask(_SEQUENCES):
            with contextlib.suppress(*_OUT_OF_REACH):
                if not await self._batch(sequence, None, f"SELECT 0 FROM {sequence}"):
                    raise _Lost(f"the page of {sequence} is blank or missing")
        tables = await self._ask(_RELATIONS)
        sound = await self._sift([part for table, _, indexes in tables for part in _parts(table, indexes)])
        for table, catalogue, indexes in tables:
            try:
                for part in _parts(table, indexes):
                    if part not in sound:
                        await self._check(*part)
            except _OUT_OF_REACH:
                continue
            except (_Lost, asyncpg.DataCorruptedError, asyncpg.IndexCorruptedError) as error:
                if catalogue or self._at_outcomes:
                    raise
                raise _Lost(LostPage(str(error), table)) from error

    async def _sift(self, parts: list[_Part]) -> set[_Part]:
        """Those that need no closer look. It concludes nothing about the others, whatever it meets."""
        sound: set[_Part] = set()
        for links in _TO_ROWS, _TO_OWN_PAGES:
            sql = _PLAINLY_SOUND.format(links.replace("$1", "source").replace("$2", "0"))
            alike = [part for part in parts if part.links == links]
            for first in range(0, len(alike), _TOGETHER):
                some = alike[first : first + _TOGETHER]
                names = [part.relation for part in some], [part.source for part in some]
                try:
                    sound.update(some[place] for place in await self._batch("pg_class", None, sql, *names))
                except asyncpg.PostgresError:
                    if self._connection.is_closed():
                        raise
        return sound

    async def _has(self, extension: str, *, must: bool = False) -> bool:
        """False if an earlier release made the database, and none of this one has led it yet."""
        if not await self._ask("SELECT FROM pg_available_extensions WHERE name = $1", extension):
            raise NoInspector
        if not await self._ask("SELECT FROM pg_extension WHERE extname = $1", extension):
            if must:
                raise _Lost(f"pg_xact or the catalogue has lost the extension {extension}")
            if await self._ask("SELECT WHERE pg_is_in_recovery()"):
                return False
            await self._ask(f"CREATE EXTENSION {extension} SCHEMA pg_catalog")
        return True

    async def _check_outcomes(self) -> None:
        self._at_outcomes = True
        if wrong := await outcomes.damage(self._ask, self._data):
            raise _Lost(wrong)
        self._at_outcomes, self._outcomes_due = False, time.monotonic() + _OUTCOMES_S

    async def _check(self, table: str, relation: str, index: str | None, links: str) -> None:
        """Reads the relation, and follows those of the index's links into it that may lead nowhere."""
        size, blanks = await self._size(relation), list[int]()

        async def read(reader: _Inspection, first: int) -> None:
            blanks.extend(await reader._batch(table, None, _BLANKS, relation, first))

        async def follow(reader: _Inspection, first: int) -> None:
            if lost := await reader._batch(
                table, relation, _DOUBTFUL.format(links), index, first, size, blanks
            ):
                raise _Lost(f"page {min(lost)} of {relation} is blank or missing, but {index} leads to it")

        await self._each_batch(size, read)
        if index:
            await self._each_batch(await self._size(index), follow)

    async def _each_batch(self, pages: int, work: Callable[["_Inspection", int], Awaitable[None]]) -> None:
        """Raises what the first batch to fail did, so that a second look finds the same."""
        firsts, failures = iter(range(0, pages or 1, _BATCH)), dict[int, Exception]()

        async def take_turns(reader: _Inspection) -> None:
            while not failures and (first := next(firsts, None)) is not None:
                try:
                    await work(reader, first)
                except Exception as error:
                    failures[first] = error

        if pages > _LARGE and not self._rest() and await self._ask("SELECT WHERE pg_is_in_recovery()"):
            await asyncio.gather(*map(take_turns, [self, *await self._enlist()]))
        else:  # A primary's cores are for its clients.
            await take_turns(self)
        if failures:
            raise failures[min(failures)]

    async def _enlist(self) -> list["_Inspection"]:
        """One that has lain idle for long has lost its connection to its watchdog."""
        self._helpers = [each for each in self._helpers if not each._connection.is_closed()]
        while self._dial and len(self._helpers) < min(_MOST_HELPERS, (os.cpu_count() or 1) - 1):
            connection = await self._dial()
            await connection.execute(_SETTINGS)
            self._helpers.append(_Inspection(connection, self._data, self._rest))
        return self._helpers

    async def _batch(self, table: str, lost_in: str | None, sql: str, *values: object) -> list[int]:
        """Page numbers, or only those that are lost in a relation. Meanwhile the table cannot shrink."""
        if time.monotonic() > self._outcomes_due:
            await self._check_outcomes()
        while True:
            while (owed_s := self._rested_at - time.monotonic()) > 0 and self._rest():  # noqa: ASYNC110
                await asyncio.sleep(min(owed_s, POLL_S))
            began = time.monotonic()
            try:  # `transaction()` would roll back when cancelled, and an error in that undoes the cancelling
                await self._connection.execute(f"BEGIN; SELECT FROM ONLY {table} LIMIT 0")
                blocks = [block for (block,) in await self._ask(sql, *values)]
                blocks = [b for b in blocks if not lost_in or (await self._ask(_LOST, lost_in, b))[0][0]]
                await self._connection.execute("COMMIT")
                return blocks
            except asyncpg.PostgresError as error:
                await self._connection.execute("ROLLBACK")
                if not isinstance(error, asyncpg.TransactionRollbackError):  # a standby's replay went first
                    raise
            finally:
                now = time.monotonic()
                self._rested_at = now + min((now - began) * self._rest(), _LONGEST_REST_S)

    async def _size(self, relation: str | None) -> int:
        return int((await self._ask(f"SELECT {_SIZE.format('$1')}", relation))[0][0] or 0)

    async def _ask(self, sql: str, *values: object) -> Sequence[Any]:
        if self._watchdog:
            self._watchdog.cancel()
        self._watchdog = asyncio.get_running_loop().call_later(_PATIENCE_S, self._connection.terminate)
        return await fetch(self._connection, sql, *values)
