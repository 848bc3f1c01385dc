"""The child process that runs a node's SQLite statements. It needs only the standard library.

Python's sqlite3 gives up the interpreter's lock at every row, so a thread beside a busy event loop
would crawl while holding the database's write lock. And a node that froze in the middle of a commit
would stop every other node. A process of its own has neither problem.
"""

import contextlib
import fcntl
import hashlib
import os
import pickle
import select
import signal
import sqlite3
import struct
import sys
import zlib
from collections.abc import Callable, Iterator, Sequence
from typing import Any
from urllib.parse import quote

LENGTH = struct.Struct("<I")
OLDEST_SQLITE = (3, 35)
MOVED = 2
"""The `user_version` of a file that a move has closed. It may be out of date, so nodes stop reading."""
HAS_MOVED = "the store has moved"

Statement = tuple[str, Sequence[Any], bool]
"""SQL, its arguments, and whether they are many rows of arguments."""
Reply = tuple[str, Any]
"""("rows", what `perform` returned), or "refused", "damaged" or "unavailable" and why."""
GUARD: Statement = ("", (), False)
"""Undoes its request unless the statement before it returned a row."""
LATE: Statement = ("SELECT 'late'", (), False)
"""Its request is run even if its node has gone."""
LARGE: Statement = ("SELECT 'large'", (), False)
"""Its request may rewrite whole tables, so the pages that could undo it are kept on disk."""

_COUNTS = 1 << 30
"""The count of commits wraps here, below the constant that earlier releases wrote in its place."""
_WITNESS = struct.Struct("<ii")
_GONE: Reply = "unavailable", "the node has gone"
_TRANSIENT = {"BUSY", "LOCKED", "FULL", "IOERR", "NOMEM", "PROTOCOL"}


def frame(message: object) -> bytes:
    payload = pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
    return LENGTH.pack(len(payload)) + payload


def unframe(buffer: bytearray) -> list[Any]:
    """Removes the complete messages from the front of the buffer."""
    messages, at = [], 0
    while at + LENGTH.size <= len(buffer):
        end = at + LENGTH.size + LENGTH.unpack_from(buffer, at)[0]
        if end > len(buffer):
            break
        messages.append(pickle.loads(buffer[at + LENGTH.size : end]))
        at = end
    del buffer[:at]
    return messages


class Connection(sqlite3.Connection):
    """It has the functions that the store's SQL needs for checksums."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.complaints = complaints = list[str]()
        """SQLite does not pass on what a function has raised."""

        def damaged(complaint: str) -> None:
            complaints.append(complaint)
            raise ValueError(complaint)

        self.create_function("damaged", 1, damaged)
        self.create_function("checksum_of", 1, _checksum, deterministic=True)
        self.create_function("sum_of", -1, lambda *row: zlib.crc32(b"%a" % (row,)), deterministic=True)
        self.create_function("sha256", 1, lambda value: hashlib.sha256(value).digest(), deterministic=True)


def _checksum(value: bytes | None) -> bytes | None:
    return None if value is None else zlib.crc32(value).to_bytes(4)


class Executor:
    def __init__(self, path: str, role: str) -> None:
        """The role is to "write", to "read", or to hold a "snapshot" for as long as it lives."""
        if sqlite3.sqlite_version_info < OLDEST_SQLITE:
            raise sqlite3.NotSupportedError(f"SQLite {sqlite3.sqlite_version} is too old; 3.35 is needed")
        self._role, writes = role, role == "write"
        self._turns = os.open(f"{path}-lock" if writes else os.devnull, os.O_CREAT | os.O_RDWR, 0o600)
        witnessed = _witnessed(path)
        self._connection = open_snapshot(path) if role == "snapshot" else _connect(path)
        try:
            _require_commits(self._connection, witnessed, path)
            if writes:
                self._prepare_to_write()
        except BaseException:
            self.close()
            raise

    def _prepare_to_write(self) -> None:
        with self._turn():
            if _commits(self._connection) is None:  # Any count is that of a file that has been removed.
                self._witness(0)
            self._connection.executescript(
                """PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;
                   PRAGMA foreign_keys = ON; PRAGMA secure_delete = ON; PRAGMA wal_autocheckpoint = 4000;
                   PRAGMA journal_size_limit = 67108864"""
            )
            # Recovery after a crash can reveal a commit that never reached the disk. A write flushes it.
            count = self._count_commit()
            if count == 1:  # Or a log that is lost from its start would leave a file that has no count.
                self._connection.execute("PRAGMA wal_checkpoint(PASSIVE)")
            self._witness(count)

    def _count_commit(self) -> int:
        count = (_commits(self._connection) or 0) % (_COUNTS - 1) + 1
        self._connection.execute(f"PRAGMA application_id = {count}")
        return count

    def _witness(self, count: int) -> None:
        """It is not flushed, and may fail. Either way it is only ever behind."""
        with contextlib.suppress(OSError):
            os.pwrite(self._turns, _WITNESS.pack(count, ~count), 0)

    def run(
        self, requests: Sequence[Sequence[Statement]], abandoned: Callable[[], bool] = bool
    ) -> list[Reply]:
        """Runs each request atomically. Writes share one transaction, and so one flush."""
        if self._role != "write":
            replies = [self._attempt(request) for request in requests]
            if self._role == "read" and self._connection.execute("PRAGMA user_version").fetchone() == (
                MOVED,
            ):
                return [("unavailable", HAS_MOVED)] * len(requests)
            return replies
        try:
            replies = self._commit(requests, abandoned)
        except sqlite3.DatabaseError as error:  # Once SQLite has met a bad page, it refuses the commit.
            if len(requests) == 1 or _failure(error)[0] != "damaged":
                raise
            replies = [self._alone(request, abandoned) for request in requests]
        return replies

    def _alone(self, request: Sequence[Statement], abandoned: Callable[[], bool]) -> Reply:
        try:
            return self._commit([request], abandoned)[0]
        except (sqlite3.Error, OSError) as error:
            return _failure(error)

    def _commit(self, requests: Sequence[Sequence[Statement]], abandoned: Callable[[], bool]) -> list[Reply]:
        with self._turn():
            is_large = any(LARGE in each[:1] for each in requests)
            try:
                if is_large:
                    self._connection.execute("PRAGMA temp_store = FILE")
                self._connection.execute("BEGIN IMMEDIATE")
                changes = self._connection.total_changes
                gone = abandoned()  # Its node may have said that it failed, and can no longer undo it.
                replies = [_GONE if gone and LATE not in each else self._attempt(each) for each in requests]
                count = self._connection.total_changes != changes and self._count_commit()
                self._connection.execute("COMMIT")
                if count:
                    self._witness(count)
            finally:
                self._connection.rollback()
                if is_large:
                    self._connection.execute("PRAGMA temp_store = MEMORY")
        return replies

    def close(self) -> None:
        self._connection.close()
        os.close(self._turns)

    def _attempt(self, request: Sequence[Statement]) -> Reply:
        connection = self._connection
        connection.execute("SAVEPOINT request")
        try:
            reply: Reply = "rows", perform(connection, request)
        except (sqlite3.Error, OverflowError, UnicodeError) as error:
            reply = ("damaged", connection.complaints.pop()) if connection.complaints else _failure(error)
            if reply[0] == "unavailable" or not connection.in_transaction:
                raise
        if reply[0] == "damaged" and self._role == "read":  # SQLite would refuse to release it.
            connection.rollback()
            return reply
        if reply[0] != "rows" or reply[1] is None:
            connection.execute("ROLLBACK TO request")
        connection.execute("RELEASE request")
        return reply

    @contextlib.contextmanager
    def _turn(self) -> Iterator[None]:
        """Writers queue in the kernel. SQLite's own waiting would poll, with sleeps of up to 100 ms.

        The turn also covers the checkpoint inside a commit. Many releases of SQLite can lose pages
        when a checkpoint races another process's commit, so this lock is needed for safety too.
        """
        fcntl.flock(self._turns, fcntl.LOCK_EX)
        try:
            yield
        finally:
            fcntl.flock(self._turns, fcntl.LOCK_UN)


def _commits(connection: sqlite3.Connection) -> int | None:
    """The count in the file's header. None if the file is empty, or an earlier release wrote it last."""
    [(count,)], [(pages,)] = (connection.execute(f"PRAGMA {x}") for x in ("application_id", "page_count"))
    return count if pages and 0 <= count < _COUNTS else None


def _witnessed(path: str) -> int | None:
    with contextlib.suppress(OSError, struct.error), open(f"{path}-lock", "rb") as file:
        count, check = _WITNESS.unpack(file.read())
        return count if count == ~check else None
    return None


def _require_commits(connection: sqlite3.Connection, witnessed: int | None, path: str) -> None:
    """SQLite takes a bad frame for the end of its log, and silently undoes every later commit.

    So each commit is counted in the file, and then in the lock file, which must have been read first.
    """
    if witnessed is None or (count := _commits(connection)) is None:
        return
    if 0 < (lost := (witnessed - count) % _COUNTS) < _COUNTS // 2 and (_witnessed(path) or 0) >= witnessed:
        error = sqlite3.DatabaseError(
            f"its last {lost:,} commits are gone, so deletions and revocations may be undone. Restore a "
            f"backup into a new store. To use this file as it is, stop its nodes and empty {path}-lock"
        )
        error.sqlite_errorname = "SQLITE_CORRUPT"
        raise error


def _connect(path: str, first: str = "", options: str = "") -> Connection:
    connection = sqlite3.connect(
        f"file:{quote(os.fsencode(path))}{options}", 5, isolation_level=None, uri=True, factory=Connection
    )
    try:
        connection.executescript(f"{first}; PRAGMA temp_store = MEMORY; PRAGMA cache_size = -16000")
    except sqlite3.Error:
        connection.close()
        raise
    return connection


def open_snapshot(path: str) -> Connection:
    """A store that no node has open needs files beside it, which a full or read-only disk cannot take."""
    try:
        connection = _connect(path)
    except sqlite3.OperationalError as error:
        if error.sqlite_errorname == "SQLITE_IOERR_SHMSIZE":
            connection = _connect(path, first="PRAGMA locking_mode = EXCLUSIVE")
        elif os.statvfs(path).f_flag & os.ST_RDONLY and not os.path.exists(f"{path}-wal"):
            connection = _connect(path, options="?immutable=1")
        else:
            raise
    connection.executescript("BEGIN; SELECT count(*) FROM sqlite_master")
    return connection


def perform(connection: sqlite3.Connection, request: Sequence[Statement]) -> list[list[Any]] | None:
    """Each statement's rows, or None at a guard that fails. A guard has the rows that it looked at."""
    results: list[list[Any]] = []
    for sql, arguments, many in request:
        if sql:
            results.append(
                (connection.executemany if many else connection.execute)(sql, arguments).fetchall()
            )
        elif results[-1]:
            results.append(results[-1])
        else:
            return None
    return results


def _failure(error: Exception) -> Reply:
    if str(error).startswith("Could not decode"):  # The rest would quote the text.
        return "damaged", "a text is not as it was written"
    code = getattr(error, "sqlite_errorname", "_").split("_")[1]
    transient = code in _TRANSIENT or isinstance(error, OSError)
    return "unavailable" if transient else "damaged" if code == "CORRUPT" else "refused", str(error)


def _arrivals() -> Iterator[list[Sequence[Statement]]]:
    """Yields all the requests that have piled up, until the parent hangs up."""
    buffer = bytearray()
    with contextlib.suppress(ConnectionResetError):  # as when it died with replies unread
        while received := os.read(0, 1 << 18):
            buffer += received
            if requests := unframe(buffer):
                yield requests


def _hung_up() -> bool:
    parent = select.poll()
    parent.register(0, select.POLLHUP)
    return bool(parent.poll(0))


def serve(path: str, role: str) -> None:
    executor = None
    for requests in _arrivals():
        try:
            executor = executor or Executor(path, role)
            replies = executor.run(requests, _hung_up)
        except (sqlite3.Error, OSError) as error:
            replies = [_failure(error)] * len(requests)
            if executor:
                executor.close()
            executor = None
        if role == "write" and _hung_up():
            continue  # To answer would end this process, and an undoing may be yet to be read.
        sys.stdout.buffer.write(b"".join(map(frame, replies)))
        sys.stdout.buffer.flush()
    if executor:
        executor.close()


if __name__ == "__main__":
    # The parent may still need the store while it shuts down, so only its exit ends this process.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    os.umask(0o077)
    serve(sys.argv[1], sys.argv[2])
