"""Fills a new store from an archive, through a scratch database that replays the log up to a moment."""

import contextlib
import tempfile
import zlib
from collections.abc import AsyncIterator, Iterator
from datetime import UTC, datetime
from pathlib import Path

from enbanc.replica.archive import copies
from enbanc.replica.archive.backrest import spare
from enbanc.replica.archive.catalog import INFO, Backup
from enbanc.replica.archive.failures import Hindrance, NoRoom
from enbanc.replica.archive.location import Location, locate
from enbanc.replica.archive.offsite import Offsite
from enbanc.replica.archive.repository import FOLDER
from enbanc.replica.election.timelines import SEGMENT
from enbanc.replica.postgres.programs import ProgramFailed, Programs
from enbanc.store import StoreError
from enbanc.store.backup import backups
from enbanc.store.backup.copying import Progress
from enbanc.store.backup.filling import filling
from enbanc.store.backup.scratch import draft_folder
from enbanc.store.backup.stamps import when
from enbanc.store.database import Reader
from enbanc.wire.identity.authority import archive_key

_REPLAYED = """SELECT (pg_last_wal_replay_lsn() - '0/0')::bigint,
                      extract(epoch FROM pg_last_xact_replay_timestamp())::float"""
_NOT_REACHED = "recovery ended before configured recovery target was reached"


async def restore(
    archive: str,
    store: str,
    *,
    key: Path | None,
    at: float | None = None,
    removals: str | None = None,
    progress: Progress = backups.unwatched,
) -> backups.Restored:
    """`archive` is a node's data_dir or, with the folder that has its `key`, the one off site.

    The archive's end knows of every revocation. An earlier moment needs `removals`, or loses all its keys.
    """
    location = locate(archive)
    async with filling(store) as target:
        await target.require_vacant()
    try:
        async with _replayed(location, key, at) as (copy, moment), backups.migrated(copy) as source:
            if source.stamp.closed:
                raise Hindrance(f"the store was not in use then: {source.stamp.closed.decode()}")
            source = source._replace(stamp=source.stamp._replace(taken_at=moment))
            return await backups.restore_from(
                source, location.shown, store, removals=removals, is_latest=at is None, progress=progress
            )
    except NoRoom:
        raise StoreError(f"{tempfile.gettempdir()} has no room for the database; set TMPDIR") from None
    except (Hindrance, ProgramFailed, OSError, zlib.error) as error:
        raise StoreError(f"cannot restore from {location.shown}: {error}") from None


@contextlib.asynccontextmanager
async def _replayed(
    location: Location, key: Path | None, at: float | None
) -> AsyncIterator[tuple[Reader, float]]:
    """The database, and the moment up to which it has every commit."""
    secret = node = None
    if location.folder and (location.folder / FOLDER / INFO).exists() and not key:
        node, location = location.folder, locate(str(location.folder / FOLDER))
    elif not (key and (secret := archive_key(key))):
        raise Hindrance("--key must name the authority's folder, or the identity folder of a store node")
    with draft_folder(Path(tempfile.gettempdir())) as work, _socket_folder() as sockets:
        data = work / "postgres"
        programs = Programs(work, data, needed=location.paths)
        for folder in work.parent, sockets:
            programs.hand_over(folder)
        offsite = Offsite(programs, work, location)
        offsite.configure(offsite.options(secret))
        backup, end = await _unpack(offsite, data, at, node)
        programs.hand_over(data / "pg_wal")
        try:
            async with copies.serving(programs, data, sockets) as copy:
                [(replayed, moment)] = await copy.read(_REPLAYED)
                moment = at or moment or backup.began_at
                if at is None and replayed < end:  # PostgreSQL takes a file that it cannot get for the end.
                    raise Hindrance(
                        f"its log cannot be read beyond {when(moment)}, though there is more. "
                        "Try again, or give the rest up by naming that moment with --at"
                    )
                yield copy, moment
        except ProgramFailed as error:
            if at and _NOT_REACHED in str(error):
                raise Hindrance(f"its log does not reach {when(at)}. For its end, leave --at out") from None
            raise


async def _unpack(offsite: Offsite, data: Path, at: float | None, node: Path | None) -> tuple[Backup, int]:
    """The backup that it took, and a place that a replay of all the log must come to."""
    held = await offsite.holdings()
    if not ((history := held.history) and (whole := held.whole_until(history))):
        raise Hindrance("there is no archive")
    name = history.file(whole)
    tail, is_cut = await offsite.tail(history, whole)
    usable = [
        each
        for each in held.backups
        if history.includes(each.timeline, each.stop) and each.stop <= whole + len(tail)
    ]
    if not usable:
        raise Hindrance("its first backup was never completed")
    if not (earlier := [each for each in usable if at is None or each.ended_by <= at]):
        raise Hindrance(f"it goes back only to {when(usable[0].ended_by)}")
    if earlier[-1].restored_size > spare(data.parent):
        raise NoRoom
    options = ["--process-max=4"]
    if at is not None:
        moment = datetime.fromtimestamp(at, UTC).strftime("%Y-%m-%d %H:%M:%S.%f+00")
        options += "--type=time", f"--target={moment}", "--target-action=promote"
    for backup in reversed(earlier):
        try:
            await offsite.unpack(backup, history.timeline, data, *options)
            break
        except ProgramFailed:  # The log leads to the same place from an older one.
            if backup is earlier[0]:
                raise
    end = whole + len(tail) if tail else whole - SEGMENT + 1  # A whole file may end within a record.
    if node:
        with contextlib.suppress(FileNotFoundError):
            tail = (node / data.name / "pg_wal" / name).read_bytes()
    if tail:
        (data / "pg_wal" / name).write_bytes(tail.ljust(SEGMENT, b"\0"))
    return backup, whole + SEGMENT if is_cut else end


@contextlib.contextmanager
def _socket_folder() -> Iterator[Path]:
    """A socket's path must be short, which $TMPDIR may not be."""
    with tempfile.TemporaryDirectory(prefix="enbanc-", dir="/tmp") as folder:
        yield Path(folder)
