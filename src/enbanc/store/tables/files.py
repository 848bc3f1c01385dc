"""Users' files. An input file is held in pieces of lines. A result file holds nothing: see `batches.py`."""

import itertools
import time
from collections.abc import AsyncIterator, Sequence
from typing import Literal, NamedTuple

import msgspec

from enbanc.store.checksums import checked, unsound
from enbanc.store.database import EVEN_IF_LATE, Batch, Database, Row, Statement, same
from enbanc.store.integrity.inventory import Loss, lost_row, read_whole, unseen
from enbanc.store.tables import batch_ids
from enbanc.store.tables.uptime import MINUTES

Purpose = Literal["batch", "batch_output"]

LARGEST_PIECE = 1 << 15
_PIECES_AT_ONCE, _SIZES_AT_ONCE = 64, 2048
_UPLOAD_MINUTES = 10
"""An upload that has saved nothing for so long has lost its gateway."""
_COLUMNS = "id, user_id, created_at, purpose, content"
_READ = f"""id, user_id, created_at, purpose,
    CASE WHEN (SELECT 1 FROM tombstones AS t WHERE {same("t.id", "files.id")} LIMIT 1) IS NULL
    THEN {checked("files", "content")} END"""
"""A row that has a tombstone is one that its deletion missed. It reads as damaged."""
_NOT_DELETED = "NOT EXISTS (SELECT 1 FROM tombstones WHERE id = $1)"
_PIECE = f"line, CASE WHEN NOT {unsound('file_pieces')} THEN content END"


class FileRecord(msgspec.Struct, frozen=True):
    id: str
    user: str
    created_at: float
    purpose: Purpose
    name: str
    size: int
    requests: int
    lifetime_s: int | None
    hides_last: bool = False
    """False for an input file from before schema 9, when deleting a line's session could erase its Hides."""

    @property
    def rank(self) -> tuple[int, str]:
        """Its place in a list that has the newest first."""
        return _rank(self.created_at), self.id


class Piece(NamedTuple):
    """Bytes of one request's line, or of the blanks after it. Those before the first have place 0."""

    place: int
    part: int
    line: int
    """As an editor counts them."""
    content: bytes


class Files:
    """Nothing here checks who is asking: compare `FileRecord.user` before showing a file."""

    def __init__(self, database: Database) -> None:
        self._database = database

    async def add_pieces(self, file: str, pieces: Sequence[Piece]) -> None:
        """A part of an upload. It is erased again unless `add` follows."""
        insert = "INSERT INTO file_pieces (id, line, content) SELECT * FROM {batch} WHERE TRUE"
        rows = [(batch_ids.piece(file, each.place, each.part), each.line, each.content) for each in pieces]
        await self._database.transact(
            Statement(
                f"""INSERT INTO erasures SELECT $1, ({MINUTES}) + {_UPLOAD_MINUTES} WHERE {_NOT_DELETED}
                    ON CONFLICT (id) DO UPDATE SET due = excluded.due RETURNING 1""",
                (file,),
                guard=True,
            ),
            Statement(
                f"{insert} ON CONFLICT DO NOTHING", batch=Batch("id TEXT, line INTEGER, content {blob}", rows)
            ),
            lock=file,
        )

    async def add(self, file: FileRecord) -> bool:
        """Completes an upload. False if it was given up."""
        unfinished = Statement(f"SELECT 1 WHERE {_NOT_DELETED}", (file.id,), guard=True)
        keep = Statement(f"DELETE FROM erasures WHERE {same('id', '$1')}", (file.id,))
        return bool(await self._database.transact(unfinished, adding(file), keep, lock=file.id))

    async def get(self, file: str) -> FileRecord | None:
        sql = f"SELECT {_READ} FROM files WHERE {same('id', '$1')}"
        return next(map(_file, await read_whole(self._database, sql, [lost_row("files")], file)), None)

    async def of_user(self, user: str) -> list[FileRecord]:
        """The newest first."""
        sql = f"SELECT {_READ} FROM files WHERE {same('user_id', '$1')}"
        proof = unseen("files", same("i.user_id", "$1"))
        return list(map(_file, await read_whole(self._database, sql, [proof], user, order="3 DESC, 1")))

    async def pieces(self, file: str) -> AsyncIterator[list[Piece]]:
        """An input file in order, without the lines whose sessions were deleted."""
        after, end = batch_ids.pieces(file)
        while rows := await batch_ids.read_range(
            self._database, "file_pieces", _PIECE, (after, end), _PIECES_AT_ONCE
        ):
            for after, _, content in rows:
                if content is None:
                    raise Loss("file_pieces", after).error()
            yield [Piece(int(name[-9:-4]), int(name[-4:]), line, content) for name, line, content in rows]

    async def size(self, file: str) -> int:
        """The bytes that `pieces` gives."""
        (after, end), size = batch_ids.pieces(file), 0
        while rows := await batch_ids.read_range(
            self._database, "file_pieces", "length(content) AS size", (after, end), _SIZES_AT_ONCE
        ):
            after, size = rows[-1][0], size + sum(length for _, length in rows)
        return size

    async def with_deletions(self, files: Sequence[str]) -> set[str]:
        """The input and output files of which a session was ever deleted. No error's line needs one."""
        stems = {
            x: x.removeprefix("file-").removesuffix("-output") for x in files if not x.endswith("-errors")
        }
        rows = [(x, prefix + stems[x]) for x in stems for prefix in ("", "resp_")]
        its = f"t.id > batch.stem AND t.id < batch.stem || '{'f' * 33}' ORDER BY t.id LIMIT 1"
        sql = f"""SELECT id FROM {{batch}}
                  WHERE coalesce((SELECT t.id FROM tombstones AS t WHERE {its}),
                                 (SELECT t.id FROM undeletions AS t WHERE {its})) IS NOT NULL"""
        found = await self._database.read(sql, batch=Batch("id TEXT, stem TEXT", rows)) if rows else ()
        return {file for (file,) in found}

    async def deleted_places(self, file: str) -> set[int]:
        """Those of an input file's lines that were erased with a session."""
        places, stem = set[int](), file.removeprefix("file-")
        for table, start in itertools.product(("tombstones", "undeletions"), (stem, f"resp_{stem}")):
            rows = await self._database.read(
                f"SELECT id FROM {table} WHERE {batch_ids.IN_RANGE}", start, start + "f" * 33
            )
            places.update(batch_ids.place_of(name) for (name,) in rows)
        return places

    async def is_erased(self, file: str, place: int) -> bool:
        sql, first = f"SELECT 1 FROM file_pieces WHERE {same('id', '$1')}", batch_ids.piece(file, place, 0)
        return not await read_whole(self._database, sql, [lost_row("file_pieces")], first)

    async def delete(self, file: str) -> None:
        """It can no longer be read, and its batches stop. `Erasures` removes what it held."""
        rows = await self._database.read(f"SELECT created_at FROM files WHERE {same('id', '$1')}", file)
        await self._database.transact(tombstone(file, _rank(rows[0][0]) if rows else 0), lock=file)

    async def former_rank(self, file: str) -> tuple[int, str] | None:
        """That of a deleted file, so that a list can go on from it."""
        sql = f"SELECT number FROM tombstones WHERE {same('id', '$1')} AND number < 0"
        rows = await read_whole(self._database, sql, [lost_row("tombstones")], file)
        return (rows[0][0], file) if rows else None


def _rank(created_at: float) -> int:
    """It is below 0, so in a tombstone it is no place in the history of sessions."""
    return -round(created_at * 1e6)


def adding(file: FileRecord) -> Statement:
    minutes = file.lifetime_s and -(-file.lifetime_s // 60) + 1  # The present one may be nearly over.
    content = msgspec.msgpack.encode((file.name, file.size, file.requests, file.lifetime_s, file.hides_last))
    return Statement(
        f"""INSERT INTO files ({_COLUMNS}, minute, due)
            SELECT $1, $2, $3, $4, $5, ({MINUTES}), ({MINUTES}) + $6 WHERE {_NOT_DELETED}
            ON CONFLICT DO NOTHING""",
        (file.id, file.user, file.created_at, file.purpose, content, minutes),
    )


def tombstone(name: str, number: int = 0) -> Statement:
    sql = "INSERT INTO tombstones (id, number, deleted_at) VALUES ($1, $2, $3) ON CONFLICT DO NOTHING"
    return Statement(f"{sql} {EVEN_IF_LATE}", (name, number, time.time()))


def _file(row: Row) -> FileRecord:
    if row[-1] is None:
        raise Loss("deletion", row[0]).error()
    return FileRecord(*row[:-1], *msgspec.msgpack.decode(row[-1]))
