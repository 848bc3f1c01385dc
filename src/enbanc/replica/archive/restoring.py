"""Fills a new store from an archive, through a scratch database that replays the log up to a moment."""

import tempfile
from collections.abc import Awaitable, Callable
from pathlib import Path

from enbanc.replica.archive import replaying
from enbanc.replica.archive.failures import Hindrance, NoRoom
from enbanc.replica.archive.location import locate
from enbanc.replica.archive.moments import Commit
from enbanc.replica.archive.requests import require_own_place
from enbanc.replica.postgres.programs import ProgramFailed
from enbanc.store import Damaged, StoreError
from enbanc.store.backup import backups
from enbanc.store.backup.copying import Progress
from enbanc.store.backup.filling import filling
from enbanc.store.backup.stamps import when
from enbanc.store.database import Reader

_QUIET_S = 3.0
"""A store in use commits more often. After a longer silence it was stopped, or its clock had jumped."""

Fill = Callable[[Reader, float], Awaitable[backups.Restored]]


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

    async def fill(copy: Reader, moment: float) -> backups.Restored:
        async with backups.migrated(copy) as source:
            if source.stamp.closed:
                raise Hindrance(f"the store was not in use then: {source.stamp.closed.decode()}")
            source = source._replace(stamp=source.stamp._replace(taken_at=moment))
            return await backups.restore_from(
                source, location.shown, store, removals=removals, is_latest=at is None, progress=progress
            )

    async with filling(store) as target:
        await target.require_vacant()
    await require_own_place(store)
    try:
        async with replaying.opened(location, key) as opened:
            return await _fill_from(opened, at, fill)
    except NoRoom:
        raise StoreError(f"{tempfile.gettempdir()} has no room for the database; set TMPDIR") from None
    except (Hindrance, ProgramFailed, OSError) as error:
        raise StoreError(f"cannot restore from {location.shown}: {error}") from None


async def _fill_from(archive: replaying.Archive, target: replaying.Target, fill: Fill) -> backups.Restored:
    """If a backup fails in any way, it tries an older one."""
    failures: list[Exception] = []
    for backup in archive.backups_for(target):
        try:
            async with archive.replayed(backup, target) as (copy, moment):
                if not (better := await _nearer(archive, target, moment)):
                    return await fill(copy, moment)
        except replaying.Unreached:
            if target != backup.ended_by:
                raise
            return await _fill_from(archive, Commit(backup.ended_by, backup.stop), fill)  # the backup alone
        except (ProgramFailed, Damaged) as error:
            failures.append(error)
        else:
            return await _fill_from(archive, better, fill)
    raise failures[0]


async def _nearer(archive: replaying.Archive, target: replaying.Target, reached: float) -> Commit | None:
    """PostgreSQL stops at the first commit that is stamped after the target, even by a wrong clock."""
    if target is None or isinstance(target, Commit) or 0 <= target - reached < _QUIET_S:
        return None
    found = await archive.last_commit(target)
    if reached > target and not found:
        raise Hindrance(f"it has no commit from {when(target)} or before")
    return found if found and (reached > target or found.at > reached) else None
