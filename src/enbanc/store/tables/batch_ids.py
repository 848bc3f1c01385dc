"""The ids of files, batches and their sessions. Each holds those that it comes from.

    input file       file-F              F: 20 hex digits
    piece of a line  file-F L P          L: the request's place in the file, 5 digits. P: 4 digits
    batch            batch_F B           B: 12 hex digits
    result           batch_F B L
    result file      file-F B-output, file-F B-errors
    session          F B L C A           C: the choice, 3 digits. A response's has `resp_` before it

So a session's tombstone alone says which line to erase, even in a backup that is older than the batch.
A, the attempt, is 12 random hex digits, which version 0.4.0 did not add. A store that has gone back, even
unawares, runs a line again. That may meet another roster or other Hides, so it must not get the same ids.
"""

import secrets

from enbanc.store.database import Reader, Row, rechecked
from enbanc.store.integrity.inventory import read_whole

LAST_PLACE = 99_999
IN_RANGE = rechecked("id > $1 AND id <= $2")
IS_SESSION = "substr(id, 1, 5) NOT IN ('file-', 'batch')"
"""Of a tombstone."""
Range = tuple[str, str]
"""It holds its end, and not its start."""


def new_file() -> str:
    return f"file-{secrets.token_hex(10)}"


def piece(file: str, place: int, part: int) -> str:
    return f"{file}{place:05}{part:04}"


def pieces(file: str) -> Range:
    return file, piece(file, LAST_PLACE, 9999)


def batch(file: str, digits: str) -> str:
    return f"batch_{file.removeprefix('file-')}{digits[:12]}"


def input_file(batch: str) -> str:
    return f"file-{batch.removeprefix('batch_')[:20]}"


def result(batch: str, place: int) -> str:
    return f"{batch}{place:05}"


def results(batch: str) -> Range:
    return batch, result(batch, LAST_PLACE)


def result_file(batch: str, *, failed: bool) -> str:
    return f"file-{batch.removeprefix('batch_')}-{'errors' if failed else 'output'}"


def source_of(file: str) -> tuple[str, bool] | None:
    """A result file's batch, and whether it has the lines that failed. None for an input file."""
    digits, _, kind = file.removeprefix("file-").partition("-")
    return (f"batch_{digits}", kind == "errors") if kind else None


def new_attempt() -> str:
    return secrets.token_hex(6)


def session(batch: str, place: int, choice: int, attempt: str = "") -> str:
    return f"{batch.removeprefix('batch_')}{place:05}{choice:03}{attempt}"


def sessions(batch: str, prefix: str) -> Range:
    return prefix + session(batch, 0, 0), prefix + session(batch, LAST_PLACE, 0)


def place_of(session: str) -> int:
    return int(session.rpartition("_")[2][32:37])


def attempt_of(session: str) -> str:
    return session.rpartition("_")[2][40:]


async def read_range(database: Reader, table: str, columns: str, ids: Range, limit: int) -> list[Row]:
    """The first rows of a range in order, each with its id first. Raises `Damaged` if one is lost."""
    reached = f"(SELECT CASE WHEN count(*) < {limit} THEN $2 ELSE max(id) END FROM found)"
    proof = f"""(SELECT max('{table} ' || id) FROM inventory
                 WHERE {rechecked(f"id > $1 AND id <= {reached}")} AND (kind = '{table}') IS TRUE
                 AND id NOT IN (SELECT id FROM found))"""
    sql = f"SELECT id, {columns} FROM {table} WHERE {IN_RANGE} ORDER BY id LIMIT {limit}"
    return await read_whole(database, sql, [proof], *ids, order="1")
