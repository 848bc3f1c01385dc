"""Finds the places in the log at which lost rows were still there, and merges the copies at those places.

A row is there from when it is written until its blank page is used again, and nothing in the log proves the
second moment. But a copy's own check tells on which side of it the copy lies, so the log is bisected: first
at the records that are likely to be that moment, and then by its bytes.
"""

from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import AbstractAsyncContextManager
from typing import NamedTuple

import structlog

from enbanc.replica.archive.catalog import Backup, Catalog
from enbanc.replica.archive.landmarks import REACH
from enbanc.replica.election.timelines import History, format_lsn
from enbanc.replica.postgres.programs import ProgramFailed
from enbanc.store.backup.stamps import why_closed
from enbanc.store.database import Database
from enbanc.store.integrity import repair
from enbanc.store.integrity.inventory import Loss
from enbanc.store.schema import migrate

Restore = Callable[[Backup, int], AbstractAsyncContextManager[Database]]
Landmarks = Callable[[int, int, set[str]], Awaitable[list[int] | None]]
_RECORD = 24
"""No record of the log has fewer bytes."""

log = structlog.get_logger()


class Unrestorable(Exception):
    """A backup gives no copy at all, which says nothing of the rows that it has."""

    def __init__(self, backup: Backup) -> None:
        self.backup = backup


class Stretch(NamedTuple):
    """A backup, and where the log that is replayed on it ends."""

    backup: Backup
    end: int


def stretches(held: Catalog, history: History, end: int) -> Iterator[Stretch]:
    """Newest first, up to that place in the log."""
    for backup in reversed(held.usable(history)):
        yield Stretch(backup, min(end, held.reach(backup, history)))
        end = backup.stop


def _middle(low: int, high: int, marks: Sequence[int]) -> int:
    """A copy has the records that begin before its place. So the one a byte after a mark has that too."""
    if within := [mark for mark in marks if low < mark < high]:
        return within[len(within) // 2]
    return low + 1 if low in marks else (low + high) // 2


class Search:
    def __init__(
        self, live: Database, restore: Restore, landmarks: Landmarks, missing: Sequence[Loss]
    ) -> None:
        self.missing = set(missing)
        self._live = live
        self._restore = restore
        self._landmarks = landmarks

    async def run(self, stretches: Sequence[Stretch]) -> None:
        """It goes round again for new losses, since a session's row can show that its text is lost too."""
        sought: set[Loss] = set()
        while fresh := self.missing - sought:
            # Any copy would give an open session a tail, but only the last has every confirmed token.
            tails = {loss for loss in fresh if loss.kind == "live"}
            sought |= (wanted := tails or fresh)
            for backup, end in stretches:
                if wanted := wanted & self.missing:
                    lost_before = await self._visit(backup, backup.stop, wanted, merge=not tails)
                    await self._bisect(backup, backup.stop, end, wanted - lost_before, last=bool(tails))
                    wanted = lost_before

    async def _bisect(
        self,
        backup: Backup,
        low: int,
        high: int,
        wanted: set[Loss],
        marks: list[int] | None = None,
        *,
        last: bool,
    ) -> None:
        """Nothing that is wanted had been lost at `low`. `last` merges only the last such copy."""
        if not (wanted := wanted & self.missing):
            return
        if high - low <= _RECORD:
            if last:
                await self._visit(backup, low, wanted, merge=True)
            return
        if marks is None and high - low <= REACH:
            marks = await self._landmarks(low, high, repair.tables_of(wanted))
        middle = _middle(low, high, marks or [])
        lost_before = await self._visit(backup, middle, wanted, merge=not last)
        await self._bisect(backup, middle, high, wanted - lost_before, marks, last=last)
        await self._bisect(backup, low, middle, lost_before, marks, last=last)

    async def _visit(self, backup: Backup, lsn: int, wanted: set[Loss], *, merge: bool) -> set[Loss]:
        """Those that must be sought earlier: all, if the log does not replay so far."""
        try:
            async with self._restore(backup, lsn) as copy:
                await migrate(copy)
                if await why_closed(copy) or not await repair.same_installation(self._live, copy):
                    return set()  # The store had yet to be filled.
                lost = await repair.lost_in(copy, wanted, self._live)
                log.info("checked a copy", at=format_lsn(lsn), sought=len(wanted), lost_too=len(lost))
                if merge and lost != wanted:
                    merged = await repair.merge_from(self._live, copy, list(self.missing))
                    self.missing = set(merged.missing)
                    log.info("merged a copy", at=format_lsn(lsn), restored=merged.restored)
                return lost
        except ProgramFailed as error:
            if lsn == backup.stop:
                log.warning("a backup cannot be restored", label=backup.label, reason=str(error))
                raise Unrestorable(backup) from error
            log.info("the archive has no copy there", at=format_lsn(lsn), reason=str(error))
            return wanted
