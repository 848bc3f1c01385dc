"""Checks `pg_xact`, PostgreSQL's record of which transactions committed, which has no checksums.

The log has them, and names every commit. So a node keeps a *seal*: a digest of the commits before some
place in the log. The record must hold exactly those, and the ones that the log names from there on.

A node that has no seal, or lacks the log since, is *unverified*, which is neither sound nor damaged. A seal
describes a history and not a disk, so another node's can settle it.
"""

import asyncio
import contextlib
import errno
import os
import re
import secrets
import zlib
from collections.abc import Awaitable, Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import asyncpg
import msgspec
import structlog
from msgspec.structs import replace

from enbanc.files import sync_folder
from enbanc.replica.election.timelines import Timelines

_SEALS = "enbanc_outcomes", "enbanc_outcomes_spare"
"""In the database's own folder, so that a copy or a rewind brings the seal of the history that it brings.
It is kept twice, since the fault that harms the record may take a file too."""
_TRUST = "pgsql_tmp.trust"
"""Copies and rewinds skip this prefix."""
_IN_FILE = 1 << 20
_FILES = 1 << 12
"""After so many, their numbers wrap around."""
_STEP = 1 << 20
"""Bytes of log for one query, whose records PostgreSQL holds in memory."""
_COMMITTED = bytes(byte & ~(byte >> 1) & 0x55 for byte in range(256))
"""Keeps those of a byte's four outcomes that are commits. The others all mean that nothing was done."""
_WRITTEN = "SELECT (redo_lsn - '0/0')::bigint FROM pg_control_checkpoint()"
"""Every commit before this place is in the files. Later ones may be."""
_HISTORY = "SELECT system_identifier, timeline_id FROM pg_control_system(), pg_control_checkpoint()"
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
_BAD_LOG = "the log that must vouch for pg_xact is damaged"
_NO_LOG = asyncpg.InternalServerError, asyncpg.UndefinedFileError, asyncpg.InvalidParameterValueError
"""No evidence. A sound node may lack any old file of log: it recycled that, or never copied it. Or a record
is too large to describe. After any other error, such as a lack of memory, the check is tried again."""

Ask = Callable[..., Awaitable[Sequence[Any]]]
_Record = dict[int, bytes]
"""The commits in each file, by its number."""

log = structlog.get_logger()


class Seal(msgspec.Struct, frozen=True):
    lsn: int
    digests: dict[int, int]
    since: int
    """Where the log ended when the first seal was made."""
    history: tuple[int, int] = (0, 0)
    """The database's identifier, and the timeline that has `lsn`."""
    doubt: str = ""
    """If it was made from a record that nothing had verified, a name for that record. Copies share it."""


class _Result(NamedTuple):
    """Neither, if the log since the seal is not there."""

    wrong: frozenset[int] = frozenset()
    """The files that disagree."""
    renewed: Seal | None = None


class Unreadable(OSError):
    """The disk cannot read a seal, or a file of the record."""


class _BadLog(Exception):
    pass


async def has_begun(ask: Ask, data: Path) -> bool:
    """Whether the record was checked at an earlier place in the log, so that `pg_walinspect` must exist."""
    seals = await asyncio.to_thread(_load, data)
    [(end,)] = await ask(_END)
    return any(seal.since <= end for seal in seals)


def latest(data: Path) -> Seal | None:
    return next(iter(_load(data)), None)


def trust(data: Path) -> None:
    """Has an unverified record count as verified, unless another node's seal shows it to be wrong."""
    (data / _TRUST).touch()


def end_trust(data: Path) -> None:
    (data / _TRUST).unlink(missing_ok=True)


async def damage(ask: Ask, data: Path) -> str:
    """What its own seals show to be wrong with the record.

    If they pass it, they move up to the last checkpoint. If they cannot tell, they are removed.
    """
    if not (seals := await asyncio.to_thread(_load, data)):
        return ""
    wrong = await _by_own_seals(ask, data, seals, await _written(ask, seals))
    if wrong is None:
        await asyncio.to_thread(_remove, data)
    return wrong or ""


async def damage_in_copy(ask: Ask, copy: Path, written: int) -> str:
    """The same for a copy or a rewind that has not started. `ask` asks its source.

    `written` is where the source's last checkpoint began, before any of its files were read. The seal may
    be of a later one. It then moves back, so that the copy's first check can use it.
    """
    return await _by_own_seals(ask, copy, await asyncio.to_thread(_load, copy), written) or ""


async def compare(ask: Ask, data: Path, others: list[Seal]) -> str:
    """What other nodes' seals show to be wrong with an unverified record, whose log has been replayed.

    It is verified if it agrees with a verified seal, or with one that rests on another disk. Otherwise it
    gets a seal that is in doubt, with which the others can compare theirs.
    """
    own, written = await asyncio.to_thread(latest, data), await _written(ask, others)
    [(system, timeline)] = await ask(_HISTORY)
    for seal in sorted(others, key=lambda seal: bool(seal.doubt)):
        if seal.history[0] != system or (own and seal.doubt == own.doubt):
            continue
        with contextlib.suppress(_BadLog):  # it may lead into another history's log
            wrong, renewed = await _check(ask, data, seal, written)
            if renewed:
                await _keep(data, replace(renewed, doubt=""))
                return ""
            history = await asyncio.to_thread(Timelines(data.parent, data).history, timeline)
            ends = history.forks | {timeline: written}
            # A vacuum that this node has yet to replay may have removed a file before it was sealed.
            if not seal.doubt and seal.lsn <= ends.get(seal.history[1], 0) and wrong & seal.digests.keys():
                return f"pg_xact/{min(wrong):04X} disagrees with another node's about what committed"
    try:
        first = own or (await _check(ask, data, None, written)).renewed
    except _BadLog:
        return _BAD_LOG
    trusted = await asyncio.to_thread((data / _TRUST).exists)
    if first and trusted:
        await _keep(data, replace(first, doubt=""))
    elif first and not own:
        await _keep(data, first)
    return ""


async def _written(ask: Ask, seals: list[Seal]) -> int:
    [(written,)] = await ask(_WRITTEN)
    if any(seal.lsn > written for seal in seals):  # a standby's files can be checkpoints behind its replay
        await ask("CHECKPOINT")
        [(written,)] = await ask(_WRITTEN)
    return int(written)


async def _by_own_seals(ask: Ask, data: Path, seals: list[Seal], written: int) -> str | None:
    """None if they cannot tell. Of two that differ either may have a wrong bit, so both are heard."""
    try:
        results = [await _check(ask, data, seal, written) for seal in seals]
    except _BadLog:
        return _BAD_LOG
    if wrong := [file for result in results for file in result.wrong]:
        return f"pg_xact/{min(wrong):04X} disagrees with the log about which transactions committed"
    if not (renewed := next((result.renewed for result in results if result.renewed), None)):
        return None
    if [renewed] != seals:
        await _keep(data, renewed)
    return ""


async def _check(ask: Ask, data: Path, seal: Seal | None, written: int) -> _Result:
    """With no seal, the record is sealed as it is, and in doubt."""
    record = await asyncio.to_thread(_read, data)
    [(end,)] = await ask(_END)
    start = seal.lsn if seal else written
    if start > max(written, end) or (commits := await _commits(ask, min(start, written), end)) is None:
        return _Result()
    if seal:
        [(oldest,)] = await ask(_OLDEST)
        needed = {(oldest // _IN_FILE + later) % _FILES: b"" for later in range(_FILES // 2)}
        record = needed | record  # Replay takes a missing file for a blank one.
        if seal.lsn > written:
            wrong = await asyncio.to_thread(_wrong_by_later_seal, record, seal, commits)
        else:
            wrong = await asyncio.to_thread(_wrong_files, record, seal, commits, written)
        if wrong := wrong & needed.keys():
            return _Result(frozenset(wrong))
    later = [xid for xid, lsn in commits.items() if lsn >= written]
    digests = await asyncio.to_thread(_digests, record, later)
    kept = {file: digest for file, digest in digests.items() if digest}
    [(system, timeline)] = await ask(_HISTORY)
    since, doubt = (seal.since, seal.doubt) if seal else (end, secrets.token_hex(8))
    return _Result(renewed=Seal(written, kept, since, (system, timeline), doubt))


async def _keep(data: Path, seal: Seal) -> None:
    with contextlib.suppress(OSError):  # a full disk keeps the older seal
        await asyncio.to_thread(_save, data, seal)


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


def _wrong_files(record: _Record, seal: Seal, commits: dict[int, int], written: int) -> set[int]:
    """A file that is not in `record` is one that a vacuum has removed."""
    wrong = {
        file for file, digest in _digests(record, commits).items() if digest != seal.digests.get(file, 0)
    }
    for xid, lsn in commits.items():
        file, at, bit = _place(xid)
        if lsn < written and file in record and not int.from_bytes(record[file][at : at + 1]) & bit:
            wrong.add(file)
    return wrong


def _wrong_by_later_seal(record: _Record, seal: Seal, commits: dict[int, int]) -> set[int]:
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


def _load(data: Path) -> list[Seal]:
    """The latest first. A crash or a copy between their two writes leaves two that are both right."""
    seals: list[Seal] = []
    for name in _SEALS:
        with contextlib.suppress(FileNotFoundError, ValueError, msgspec.DecodeError):
            if (seal := msgspec.json.decode(_content(data / name), type=Seal)) not in seals:
                seals.append(seal)
    return sorted(seals, key=lambda seal: -seal.lsn)


def _content(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        if error.errno == errno.EIO:
            raise Unreadable(f"the disk cannot read {path}") from error
        raise


def _remove(data: Path) -> None:
    for name in _SEALS:
        (data / name).unlink(missing_ok=True)


def _save(data: Path, seal: Seal) -> None:
    draft = data / "pgsql_tmp.outcomes"
    for name in _SEALS:
        with draft.open("wb") as file:
            file.write(msgspec.json.encode(seal))
            file.flush()
            os.fchown(file.fileno(), data.stat().st_uid, -1)
            os.fsync(file.fileno())
        draft.replace(data / name)
    sync_folder(data)
