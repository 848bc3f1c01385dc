"""Checks `pg_xact`, PostgreSQL's record of which transactions committed, which has no checksums.

The log has them, and names every commit. So a node keeps a *seal*: a digest of the commits before some
place in the log. The record must hold exactly those, and the ones that the log names from there on.
"""

import asyncio
import contextlib
import errno
import os
import re
import zlib
from collections.abc import Awaitable, Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

import asyncpg
import msgspec
import structlog

from enbanc.files import sync_folder

_SEALS = "enbanc_outcomes", "enbanc_outcomes_spare"
"""In the database's own folder, so that a copy or a rewind brings the seal of the history that it brings.
It is kept twice, since the fault that harms the record may take a file too."""
_IN_FILE = 1 << 20
_FILES = 1 << 12
"""After so many, their numbers wrap around."""
_STEP = 1 << 20
"""Bytes of log for one query, whose records PostgreSQL holds in memory."""
_COMMITTED = bytes(byte & ~(byte >> 1) & 0x55 for byte in range(256))
"""Keeps those of a byte's four outcomes that are commits. The others all mean that nothing was done."""
_WRITTEN = "SELECT (redo_lsn - '0/0')::bigint FROM pg_control_checkpoint()"
"""Every commit before this place is in the files. Later ones may be."""
_END = """
    SELECT (CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END
        - '0/0')::bigint
"""
_OLDEST = """
    SELECT datfrozenxid::text::bigint FROM pg_database WHERE datconnlimit <> -2
    ORDER BY age(datfrozenxid) DESC LIMIT 1
"""
"""A vacuum moves this on and then removes the files before it. The control file follows only later."""
_COMMITS = """
    SELECT max((start_lsn - '0/0')::bigint)
            FILTER (WHERE (start_lsn - '0/0')::bigint >> 24 = (end_lsn - '0/0')::bigint >> 24),
        array_agg((start_lsn - '0/0')::bigint) FILTER (WHERE record_type = 'COMMIT'),
        array_agg(concat(xid, substring(description, '; subxacts:([ 0-9]+)')))
            FILTER (WHERE record_type = 'COMMIT')
    FROM pg_get_wal_records_info('0/0'::pg_lsn + $1::bigint, '0/0'::pg_lsn + $2::bigint)
"""
"""The first value is where the next query begins: a record that lies within one 16 MB file. PostgreSQL
reads its first record twice, and the second time would look for its start under the timeline of its end."""
_BAD_FILE = asyncpg.DataCorruptedError, asyncpg.PostgresIOError
"""A file of log is cut short, or the disk cannot read it. Each has its full size before it gets its name."""
_BAD_RECORD = re.compile(r"could not read WAL at \S+: |could not find a valid record")
"""Told by its words, since PostgreSQL takes the code from whichever system call failed last."""
_NO_LOG = asyncpg.InternalServerError, asyncpg.UndefinedFileError, asyncpg.InvalidParameterValueError
"""No evidence. A sound node may lack any old file of log: it recycled that, or never copied it. Or a record
is too large to describe. After any other error, such as a lack of memory, the check is tried again."""

Ask = Callable[..., Awaitable[Sequence[Any]]]
_Record = dict[int, bytes]
"""The commits in each file, by its number."""

log = structlog.get_logger()


class _Seal(msgspec.Struct):
    lsn: int
    digests: dict[int, int]
    since: int
    """Where the log ended when the first seal was made."""


class Unreadable(OSError):
    """The disk cannot read a seal, or a file of the record."""


class _BadLog(Exception):
    pass


async def has_begun(ask: Ask, data: Path) -> bool:
    """Whether the record was checked at an earlier place in the log, so that `pg_walinspect` must exist."""
    seals = await asyncio.to_thread(_load, data)
    [(end,)] = await ask(_END)
    return any(seal.since <= end for seal in seals)


async def damage(ask: Ask, data: Path) -> str:
    """What is wrong with the record, if anything. Otherwise the seal moves up to the last checkpoint."""
    seals = await asyncio.to_thread(_load, data)
    [(written,)] = await ask(_WRITTEN)
    if not seals:
        return await _damage(ask, data, None, written)
    if seals[0].lsn > written:  # replay began at an earlier checkpoint, as after a rewind
        await ask("CHECKPOINT")
        [(written,)] = await ask(_WRITTEN)
    # A later one came with a copy or a rewind, from a node that was a checkpoint ahead.
    return await _damage_by_any(ask, data, [seal for seal in seals if seal.lsn <= written], written)


async def damage_in_copy(ask: Ask, copy: Path, written: int) -> str:
    """The same for a copy or a rewind that has not started. `ask` asks its source.

    `written` is where the source's last checkpoint began, before any of its files were read. The seal may
    be of a later one. It then moves back, so that the copy's first check can use it.
    """
    return await _damage_by_any(ask, copy, await asyncio.to_thread(_load, copy), written)


async def _damage_by_any(ask: Ask, data: Path, seals: list[_Seal], written: int) -> str:
    """Of two that differ, either may have a wrong bit that makes it useless. So the record must pass both."""
    for seal in seals:
        if wrong := await _damage(ask, data, seal, written, reseal=seal is seals[-1]):
            return wrong
    return ""


async def _damage(ask: Ask, data: Path, seal: _Seal | None, written: int, *, reseal: bool = True) -> str:
    record = await asyncio.to_thread(_read, data)
    [(end,)] = await ask(_END)
    if seal and seal.lsn > max(written, end):
        return ""  # the source is a standby that has yet to replay as far as its own seal
    try:
        commits = await _commits(ask, min(seal.lsn, written), end) if seal else None
        recent = await _commits(ask, written, end) if commits is None else commits
    except _BadLog:
        return "the log that must vouch for pg_xact is damaged"
    if seal and commits is not None:
        [(oldest,)] = await ask(_OLDEST)
        needed = {(oldest // _IN_FILE + later) % _FILES: b"" for later in range(_FILES // 2)}
        record = needed | record  # Replay takes a missing file for a blank one.
        if seal.lsn > written:
            wrong = await asyncio.to_thread(_wrong_by_later_seal, record, seal, commits) & needed.keys()
        else:
            wrong = await asyncio.to_thread(_wrong_files, record, seal, commits, written)
        if wrong:
            return f"pg_xact/{min(wrong):04X} disagrees with the log about which transactions committed"
    if reseal and recent is not None and (not seal or seal.lsn != written):
        later = [xid for xid, lsn in recent.items() if lsn >= written]
        digests = await asyncio.to_thread(_digests, record, later)
        kept = {file: digest for file, digest in digests.items() if digest}
        with contextlib.suppress(OSError):  # a full disk keeps the older seal
            await asyncio.to_thread(_save, data, _Seal(written, kept, seal.since if seal else end))
    return ""


async def _commits(ask: Ask, start: int, end: int) -> dict[int, int] | None:
    """Where each transaction committed, in that part of the log. None if it cannot be read."""
    found: dict[int, int] = {}
    try:
        for stop in range(start + _STEP, end + _STEP, _STEP):
            [(last, places, families)] = await _step(ask, start, min(stop, end))
            for lsn, family in zip(places or (), families or (), strict=True):
                found.update(dict.fromkeys(map(int, family.split()), lsn))
            start = last or start
    except asyncpg.PostgresError as error:
        if isinstance(error, _BAD_FILE) or _BAD_RECORD.match(str(error)):
            raise _BadLog from error
        if not isinstance(error, _NO_LOG):
            raise
        log.info("the log cannot vouch for the record of transactions", reason=str(error))
        return None
    return found


async def _step(ask: Ask, start: int, stop: int) -> Sequence[Any]:
    while True:
        with contextlib.suppress(asyncpg.TransactionRollbackError):  # a standby's replay went first
            return await ask(_COMMITS, start, stop)


def _wrong_files(record: _Record, seal: _Seal, commits: dict[int, int], written: int) -> set[int]:
    """A file that is not in `record` is one that a vacuum has removed."""
    wrong = {
        file for file, digest in _digests(record, commits).items() if digest != seal.digests.get(file, 0)
    }
    for xid, lsn in commits.items():
        file, at, bit = _place(xid)
        if lsn < written and file in record and not int.from_bytes(record[file][at : at + 1]) & bit:
            wrong.add(file)
    return wrong


def _wrong_by_later_seal(record: _Record, seal: _Seal, commits: dict[int, int]) -> set[int]:
    """Those of the `commits` that are sealed need not be in the record yet, so they are put in."""
    full = {file: bytearray(content) for file, content in record.items()}
    for file, at, bit in (_place(xid) for xid, lsn in commits.items() if lsn < seal.lsn):
        content = full.setdefault(file, bytearray())
        content.extend(bytes(max(0, at + 1 - len(content))))
        content[at] |= bit
    unsealed = {xid: lsn for xid, lsn in commits.items() if lsn >= seal.lsn}
    return _wrong_files({file: bytes(content) for file, content in full.items()}, seal, unsealed, seal.lsn)


def _digests(record: _Record, without: Iterable[int]) -> dict[int, int]:
    """That of a file with no commit is 0."""
    rest = {file: bytearray(content) for file, content in record.items()}
    for file, at, bit in map(_place, without):
        if at < len(rest.get(file, b"")):
            rest[file][at] &= ~bit
    return {file: zlib.crc32(content.rstrip(b"\0")) for file, content in rest.items()}


def _place(xid: int) -> tuple[int, int, int]:
    return xid // _IN_FILE, xid % _IN_FILE // 4, 1 << xid % 4 * 2


def _read(data: Path) -> _Record:
    record = {}
    for path in (data / "pg_xact").glob("[0-9A-F]" * 4):
        with contextlib.suppress(FileNotFoundError):
            record[int(path.name, 16)] = _content(path).translate(_COMMITTED)
    return record


def _load(data: Path) -> list[_Seal]:
    """The latest first. A crash or a copy between their two writes leaves two that are both right."""
    seals: list[_Seal] = []
    for name in _SEALS:
        with contextlib.suppress(FileNotFoundError, ValueError, msgspec.DecodeError):
            if (seal := msgspec.json.decode(_content(data / name), type=_Seal)) not in seals:
                seals.append(seal)
    return sorted(seals, key=lambda seal: -seal.lsn)


def _content(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        if error.errno == errno.EIO:
            raise Unreadable(f"the disk cannot read {path}") from error
        raise


def _save(data: Path, seal: _Seal) -> None:
    draft = data / "pgsql_tmp.outcomes"  # copies and rewinds skip this prefix
    for name in _SEALS:
        with draft.open("wb") as file:
            file.write(msgspec.json.encode(seal))
            file.flush()
            os.fchown(file.fileno(), data.stat().st_uid, -1)
            os.fsync(file.fileno())
        draft.replace(data / name)
    sync_folder(data)
