"""Batches, and a row for each line that has started or failed. It names sessions, and has no text."""

import time
from collections.abc import AsyncIterator, Sequence
from typing import Literal, NamedTuple

import msgspec

from enbanc.store.checksums import checked
from enbanc.store.database import Batch, Database, Row, Statement, same
from enbanc.store.integrity.inventory import lost_row, read_whole, unseen
from enbanc.store.tables import batch_ids, files
from enbanc.store.tables.uptime import MINUTES

StopReason = Literal["cancelled", "expired", "file_deleted", "key_revoked"]

MOST_OPEN = 100
"""Of one user's batches."""
_RESULTS_AT_ONCE = 256
_HEAD = "id, user_id, created_at, minute, beats, stop_reason, stopped_at, finish_reason"
_ORDER = checked("batches", "content")
_COLUMNS = f"{_HEAD}, {_ORDER}, progress, had_completed"
_RESULT = checked("batch_results", "content")
_OPEN = f"{same('id', '$1')} AND finish_reason IS NULL"
_ERASE_IF_DELETED = f"""INSERT INTO erasures SELECT id, 0 FROM tombstones WHERE {same("id", "$1")}
                        ON CONFLICT DO NOTHING"""
"""A restored batch may end again, with a result file that was deleted after the backup."""


class BatchOrder(msgspec.Struct, frozen=True):
    """What was asked for, and with which key."""

    key_id: str
    endpoint: str
    requests: int
    window_s: int
    output_lifetime_s: int | None
    metadata: dict[str, str] | None


class LineResult(msgspec.Struct, frozen=True, omit_defaults=True):
    place: int
    line: int | None
    custom_id: str | None
    """Neither is known of a line that was erased before it was read."""
    choices: int = 0
    """How many sessions it has."""
    n: int = 1
    failure: tuple[int, str, str, str | None] | None = None
    """The status, code, message and parameter of its error."""
    size: int = 0
    """Of its line in the result file."""
    tokens: tuple[int, int, int] = (0, 0, 0)
    """Read, cached and written."""
    unsaved_hides: str | None = None
    """If it failed with Hides that could not be kept: their scope, or "" if that is unknown."""
    hides: str | None = None
    """The scope of its Hides, if it started before schema 9. They may then have gone with its session."""
    open: bool = False
    """Whether it only says that the line has started."""
    attempt: str = ""
    """It ends its sessions' ids."""
    bare: int = 0
    """How many of the first have ids without it, since version 0.4.0 saved them."""
    thought_tokens: int = 0
    """Those of the written tokens that were the models' thoughts."""

    def session(self, batch: str, choice: int) -> str:
        return batch_ids.session(batch, self.place, choice, "" if choice < self.bare else self.attempt)


class Obstacle(NamedTuple):
    """Why some of a batch's lines cannot go on just now."""

    code: str
    message: str
    line: int | None = None


class BatchProgress(msgspec.Struct):
    """The sums of a batch's results."""

    completed: int = 0
    failed: int = 0
    output_size: int = 0
    errors_size: int = 0
    tokens: tuple[int, ...] = (0, 0, 0)
    finished_at: float | None = None
    obstacles: list[Obstacle] = []
    thought_tokens: int = 0

    def add(self, result: LineResult) -> None:
        if result.failure:
            self.failed += 1
            self.errors_size += result.size
        else:
            self.completed += 1
            self.output_size += result.size
        self.tokens = tuple(map(sum, zip(self.tokens, result.tokens, strict=True)))
        self.thought_tokens += result.thought_tokens


class BatchRecord(NamedTuple):
    id: str
    user: str
    created_at: float
    minute: int
    """Of uptime, when it was made."""
    beats: int
    """It grows while a gateway runs the batch."""
    stop_reason: StopReason | None
    stopped_at: float | None
    finish_reason: StopReason | Literal["completed"] | None
    order: BatchOrder
    progress: BatchProgress
    had_completed: bool = False
    """A restore has opened it again."""

    @property
    def cuts_short(self) -> bool:
        """Whether its started lines must be cancelled. What came after its first end is no reason."""
        return self.stop_reason == "cancelled" if self.had_completed else self.stop_reason is not None


class BatchLine(NamedTuple):
    """Where a session comes from."""

    batch: str
    result: LineResult
    saved: int = 0
    """How many of its choices exist already. Version 0.4.0 saved them one by one."""

    def session(self, choice: int) -> str:
        return self.result.session(self.batch, self.saved + choice)

    def stem(self, choice: int) -> str:
        """The part of a session's id that is the same in every attempt."""
        return batch_ids.session(self.batch, self.result.place, self.saved + choice)

    @property
    def guard(self) -> Statement:
        """Finds a row while the line may start. Whoever stops the batch waits for the guarded write."""
        sql = f"""SELECT 1 FROM batches WHERE {_OPEN} AND stop_reason IS NULL
                  AND EXISTS (SELECT 1 FROM file_pieces WHERE {same("id", "$2")})
                  AND NOT EXISTS (SELECT 1 FROM batch_results WHERE id = $3) {{for_share}}"""
        place = self.result.place
        first = batch_ids.piece(batch_ids.input_file(self.batch), place, 0)
        arguments = self.batch, first, batch_ids.result(self.batch, place)
        return Statement(sql, arguments, guard=True)

    @property
    def starting(self) -> Statement:
        """For the write that saves its sessions."""
        return _adding(self.batch, [msgspec.structs.replace(self.result, open=True)])._replace(guard=True)


class Batches:
    """Nothing here checks who is asking: compare `BatchRecord.user` before showing a batch."""

    def __init__(self, database: Database) -> None:
        self._database = database

    async def create(self, batch: str, user: str, order: BatchOrder) -> BatchRecord | None:
        """The batch with this id, new or not. None if its file is gone, or she has `MOST_OPEN`."""
        file = f"SELECT 1 FROM files WHERE {same('id', '$1')} {{for_share}}"
        insert = f"""INSERT INTO batches (id, user_id, created_at, content, progress, minute)
                     SELECT $1, $2, $3, $4, $5, ({MINUTES})
                     WHERE {MOST_OPEN} > (SELECT count(*) FROM batches
                                          WHERE user_id = $2 AND finish_reason IS NULL)
                     AND NOT EXISTS (SELECT 1 FROM tombstones WHERE id = $1) ON CONFLICT DO NOTHING"""
        await self._database.transact(
            Statement(file, (batch_ids.input_file(batch),), guard=True),
            Statement(insert, (batch, user, time.time(), _encode(order), _encode(BatchProgress()))),
            lock=f"batches of {user}",
        )
        return await self.get(batch)

    async def get(self, batch: str) -> BatchRecord | None:
        sql = f"SELECT {_COLUMNS} FROM batches WHERE {same('id', '$1')}"
        return next(map(_batch, await read_whole(self._database, sql, [lost_row("batches")], batch)), None)

    async def of_user(self, user: str, limit: int, after: BatchRecord | None) -> list[BatchRecord]:
        """The newest first."""
        sql = f"""SELECT {_COLUMNS} FROM batches WHERE {same("user_id", "$1")} AND (created_at, id) < ($2, $3)
                  ORDER BY created_at DESC, id DESC LIMIT $4"""
        last = (after.created_at, after.id) if after else (float("inf"), "")
        elsewhere = """(r.created_at, r.id) >= ($2, $3) OR (SELECT count(*) FROM found) = $4
                       AND (r.created_at, r.id) < (SELECT created_at, id FROM found ORDER BY 1, 2 LIMIT 1)"""
        proofs = [unseen("batches", same("i.user_id", "$1"), unless=elsewhere)]
        rows = await read_whole(self._database, sql, proofs, user, *last, limit, order="3 DESC, 1 DESC")
        return list(map(_batch, rows))

    async def open(self) -> Sequence[Row]:
        """Each one's id, user, beats and stop reason, the oldest first. A lost one waits for its repair."""
        sql = "SELECT id, user_id, beats, stop_reason, created_at FROM batches WHERE finish_reason IS NULL"
        return [row[:-1] for row in sorted(await self._database.read(sql), key=lambda row: row[-1])]

    async def beat(self, batch: str, beats: int, progress: BatchProgress | None = None) -> BatchRecord | None:
        """Takes or keeps a batch. None if it has ended, or another gateway has beaten since."""
        rows = await self._database.write(  # RETURNING would check the row before its checksum is made.
            f"""UPDATE batches SET progress = coalesce($3, progress),
                                   beats = CASE WHEN {_ORDER} IS NOT NULL THEN beats + 1 END
                WHERE {_OPEN} AND beats = $2 RETURNING {_HEAD}, content, progress, had_completed""",
            *(batch, beats, _encode(progress) if progress else None),
        )
        return next(map(_batch, rows), None)

    async def cancel(self, batch: str) -> None:
        await self._database.transact(files.tombstone(batch))

    async def stop(self, batch: str, reason: Literal["expired", "key_revoked"]) -> None:
        """For the reasons that a restored store would find again by itself."""
        sql = f"UPDATE batches SET stop_reason = $2, stopped_at = $3 WHERE {_OPEN} AND stop_reason IS NULL"
        await self._database.write(sql, batch, reason, time.time())

    async def finish(self, batch: BatchRecord, progress: BatchProgress) -> None:
        """Ends a batch of which every line has a result, and makes its result files."""
        now, lifetime_s = time.time(), batch.order.output_lifetime_s
        end = f"""UPDATE batches SET finish_reason = coalesce(stop_reason, 'completed'), progress = $2
                  WHERE {_OPEN} RETURNING 1"""
        final = _encode(msgspec.structs.replace(progress, finished_at=now))
        statements = [Statement(end, (batch.id, final), guard=True)]
        for failed, size, count in (
            (False, progress.output_size, progress.completed),
            (True, progress.errors_size, progress.failed),
        ):
            file = batch_ids.result_file(batch.id, failed=failed)
            name = f"{batch.id}_{file.rpartition('-')[2]}.jsonl"
            record = files.FileRecord(file, batch.user, now, "batch_output", name, size, count, lifetime_s)
            statements += [files.adding(record), Statement(_ERASE_IF_DELETED, (file,))] * bool(count)
        await self._database.transact(*statements)

    async def sessions(self, batch: str, prefix: str, first: int, last: int) -> AsyncIterator[str]:
        """The ids of those of the lines between these places, in order."""
        after, end = (prefix + batch_ids.session(batch, place, 999) for place in (first - 1, last))
        while rows := await batch_ids.read_range(
            self._database, "sessions", "number", (after, end), _RESULTS_AT_ONCE
        ):
            after = rows[-1][0]
            for name, _ in rows:
                yield name

    async def record(self, batch: str, results: Sequence[LineResult]) -> None:
        """For lines that have no row. One that has started meanwhile stays so."""
        await self._database.transact(_adding(batch, results))

    async def conclude(self, batch: str, results: Sequence[tuple[LineResult, LineResult]]) -> None:
        """Replaces each open result by the final one. A line's first final result stands."""
        rows = [(batch_ids.result(batch, was.place), _encode(was), _encode(final)) for was, final in results]
        sql = """UPDATE batch_results SET content = batch.outcome FROM {batch}
                 WHERE batch_results.id {is_batch_id} AND batch_results.id || '' = batch.id
                 AND batch_results.content = batch.was"""
        concluding = Statement(sql, batch=Batch("id TEXT, was {blob}, outcome {blob}", rows))
        await self._database.transact(concluding, lock=batch)

    async def results(
        self, batch: str, first: int = 1, last: int = batch_ids.LAST_PLACE
    ) -> AsyncIterator[list[LineResult]]:
        """Of the lines between these places, in order."""
        after, end = batch_ids.result(batch, first - 1), batch_ids.result(batch, last)
        while rows := await batch_ids.read_range(
            self._database, "batch_results", _RESULT, (after, end), _RESULTS_AT_ONCE
        ):
            after = rows[-1][0]
            yield [_result(content) for _, content in rows]

    async def open_sessions(self, batch: str, prefix: str) -> Sequence[Row]:
        """Each one's id, owner and roster. It is a cheap hint, which proves nothing of the others."""
        sql = f"SELECT id, owner, roster FROM live WHERE {batch_ids.IN_RANGE}"
        return await self._database.read(sql, *batch_ids.sessions(batch, prefix))

    async def deleted_sessions(self, batch: str, prefix: str) -> set[str]:
        sql = f"SELECT id FROM tombstones WHERE {batch_ids.IN_RANGE}"
        return {name for (name,) in await self._database.read(sql, *batch_ids.sessions(batch, prefix))}


_encode = msgspec.msgpack.Encoder().encode
_result = msgspec.msgpack.Decoder(LineResult).decode


def _adding(batch: str, results: Sequence[LineResult]) -> Statement:
    sql = """INSERT INTO batch_results (id, content) SELECT * FROM {batch} WHERE TRUE
             ON CONFLICT DO NOTHING RETURNING 1"""
    rows = [(batch_ids.result(batch, each.place), _encode(each)) for each in results]
    rows.sort()  # or two gateways might wait for each other
    return Statement(sql, batch=Batch("id TEXT, content {blob}", rows))


def _batch(row: Row) -> BatchRecord:
    order = msgspec.msgpack.decode(row[-3], type=BatchOrder)
    progress = msgspec.msgpack.decode(row[-2], type=BatchProgress)
    return BatchRecord._make((*row[:-3], order, progress, bool(row[-1])))
