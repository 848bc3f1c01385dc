"""Keeps the off-site archive a few seconds behind the store. It holds no log back.

Each round begins with a commit, and ships the log before that. So a primary that has been replaced, and can
commit nothing, adds nothing that its successor lacks. Only a store whose disks may all be old waits for it.
"""

import asyncio
import contextlib
import math
import time
from collections import deque
from pathlib import Path
from typing import NoReturn

import structlog

from enbanc.replica.archive import writes
from enbanc.replica.archive.archiver import VERIFYING, Archiver
from enbanc.replica.archive.catalog import Backup, Catalog
from enbanc.replica.archive.failures import Failures, Hindrance, NoRoom
from enbanc.replica.archive.location import locate
from enbanc.replica.archive.offsite import COPY, Holdings, Offsite
from enbanc.replica.archive.plan import Part, Plan
from enbanc.replica.archive.soundness import is_sound
from enbanc.replica.archive.state import FOREIGN, OffsiteState
from enbanc.replica.config import StoreConfig
from enbanc.replica.election.member import Member
from enbanc.replica.election.timelines import SEGMENT, History
from enbanc.replica.health.status import POLL_S
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.programs import ProgramFailed
from enbanc.store.postgres.servers import Connection, dial, fetch
from enbanc.wire.identity.authority import archive_key

_ROUND_S = 2.0
_WATCH_S = 60.0
_AUDIT_S = 20.0
_FIRST_RETRY_S, _LAST_RETRY_S = 2.0, 900.0
_LEAST_BACKUPS = 2
"""One bad file spoils a backup."""
_PART = 256 << 10
"""A smaller part is followed by a longer one, so that a restore need not fetch one for each round."""
_SPARED = 30
"""So many of the shorter ones stay, for a restore that has just listed them."""
_COMMIT = "SELECT (pg_logical_emit_message(true, 'enbanc', '') - '0/0')::bigint"
_MISMATCH = 28
"""pgBackRest's status for the repository of another database."""
_AHEAD = "it has commits that this store lacks, so writes are stopped: restore from it, or name a new place"
_UNREAD = "the disks may be old, so writes are stopped until it is read, or `offsite` is changed or removed"
_REACHING, _AUDITING, _BACKING_UP = "reaching it", "checking it", "a backup to it"

log = structlog.get_logger()


class Shipper:
    def __init__(
        self, config: StoreConfig, address: str, disk: Disk, member: Member, archiver: Archiver
    ) -> None:
        self._config = config
        self._disk = disk
        self._member = member
        self._archiver = archiver
        self._offsite = Offsite(disk.programs, disk.scratch, locate(address))
        self._failures = Failures()
        self._handed_over = False
        self._unread = False
        """Whether writes are stopped, and this primary has yet to see if they must be."""
        self._left_stopped: bool | None = None
        """Whether they were so before this reign, or for cause. It may be on a twin of a timeline there."""
        self._held = Catalog([], {}, {})
        """As it was last listed."""
        self._shipped: set[str] = set()
        """The whole files of log that have arrived since that listing began."""
        self._audited_at, self._auditing = -math.inf, asyncio.Lock()
        self._ours: list[Backup] = []
        """The undamaged backups of this history after which no whole file of log is missing."""
        self._history: History | None = None
        """This primary's, once it has found that the archive leads to it."""
        self._begun: History | None = None
        """The last that this node has added to the archive."""
        self._whole = 0
        """Where the archive's whole files of log end."""
        self._lacking = 0
        """A place after which only a backup can go on, since the log there is gone."""
        self._part = Part("")
        """The last that arrived."""
        self._shorter: deque[Part] = deque()
        self._until = 0.0
        self._current_at = time.monotonic()

    @property
    def state(self) -> OffsiteState:
        if not self._member.reign:
            return OffsiteState(failure=self._failures.lasting)
        usable = [each for each in self._ours if each.stop < self._whole]
        failure = self._failures.lasting
        return OffsiteState(
            failure=f"{failure}; {_UNREAD}" if failure and self._unread else failure,
            shipping=True,
            since=usable[0].ended_by if usable else 0.0,
            until=self._until,
            behind_s=time.monotonic() - self._current_at,
        )

    async def run(self) -> NoReturn:
        while True:
            reign = self._member.reign
            async with asyncio.TaskGroup() as tasks:
                jobs = self._ship, self._keep_auditing, self._keep_backups, self._keep_verifying
                running = [tasks.create_task(job()) for job in (jobs if reign else [self._watch])]
                while self._member.reign == reign:
                    self._current_at = self._current_at if reign else time.monotonic()
                    await asyncio.sleep(POLL_S)
                for task in running:
                    task.cancel()
            self._history, self._whole, self._lacking, self._ours = None, 0, 0, []
            self._left_stopped = None
            self._failures.forgive(_AUDITING, _BACKING_UP, VERIFYING)

    async def _watch(self) -> NoReturn:
        """So that a standby that could not ship is known before it must."""
        while True:
            with self._failures.attempt(_REACHING):
                await self._open()
                await self._offsite.require_room(0)
            await asyncio.sleep(_ROUND_S if _REACHING in self._failures else _WATCH_S)

    async def _open(self) -> Holdings:
        offsite = self._offsite
        if not (key := archive_key(Path(self._config.identity))):
            raise Hindrance("its identity has no key for it, so issue that again with `enbanc ca issue`")
        with contextlib.suppress(NoRoom):  # It can still be read.
            await offsite.require_room(0)
        if offsite.location.folder and not self._handed_over:
            self._handed_over = True
            await asyncio.to_thread(self._disk.programs.hand_over_empty, offsite.location.folder)
        offsite.attach(self._config.node, self._disk, offsite.options(key))
        held = await offsite.holdings()
        if held.history and held.latest > held.history.timeline:  # A missing history counts as a damaged one.
            return held._replace(history=History(held.latest, {}))
        return held

    async def _ship(self) -> NoReturn:
        while True:
            with self._failures.attempt(_REACHING):
                admin = await dial(self._config.node, self._disk.identity, "postgres")
                try:
                    history = await self._resume(admin)
                    while True:
                        await self._round(admin, history)
                        self._failures.forgive(_REACHING)
                        await asyncio.sleep(self._current_at + _ROUND_S - time.monotonic())
                finally:
                    admin.terminate()
            await asyncio.sleep(_ROUND_S / 2)

    async def _resume(self, admin: Connection) -> History:
        if self._left_stopped is None:
            self._left_stopped = await writes.are_stopped(admin)
        if self._member.may_be_old:
            await writes.stop(admin)
            self._member.may_be_old = False
        self._unread = await writes.are_stopped(admin)
        [(end,)] = await fetch(admin, _COMMIT)
        held = await self._open()
        if not (place := self._archiver.place):
            raise Hindrance("the node is not in service")
        try:
            await self._offsite.claim()
        except ProgramFailed as error:
            if error.status == _MISMATCH:
                await self._decide(admin, may_write=True)
                raise Hindrance(FOREIGN) from None
            if not self._history:  # Otherwise a backup may hold its lock.
                raise
        if self._left_stopped and held.history and held.history.timeline > 1 and not held.history.forks:
            raise Hindrance("its history of timelines is damaged")
        if not (held.leads_to(history := place.history) and await self._inherits(held, history)):
            await self._decide(admin, may_write=False)
            raise Hindrance(_AHEAD)
        await self._decide(admin, may_write=True)
        await self._offsite.require_room(0)
        self._begun = history
        if history != held.history:
            await self._push_history(history)
        first = min([self._whole or end, *held.starts])
        self._whole = held.whole_until(history) or first - first % SEGMENT
        self._history, self._audited_at = history, -math.inf
        if not held.history:
            self._part, self._ours = Part(""), []
        return history

    async def _decide(self, admin: Connection, *, may_write: bool) -> None:
        if may_write:
            await writes.allow(admin)
        elif not await writes.are_stopped(admin):
            await writes.stop(admin)
        self._unread, self._left_stopped = False, not may_write

    async def _push_history(self, history: History) -> None:
        for suffix in ("", COPY) if history.forks else ():
            await self._offsite.keep_history(self._disk.timelines.history_file(history.timeline), suffix)

    async def _inherits(self, held: Holdings, history: History) -> bool:
        """A store that went on from old disks would bury the archive's later commits under its own history.

        A timeline has one primary. So if the archive knows this one already, those disks began it twice.
        """
        if history == self._begun or not held.history:
            return True
        fork = history.forks.get(held.history.timeline)
        return fork is not None and not await self._offsite.exceeds(held, fork)

    async def _round(self, admin: Connection, history: History) -> None:
        moment, now = time.time(), time.monotonic()
        await fetch(admin, _COMMIT)  # It dates the log, however quiet the store is.
        [(end,)] = await fetch(admin, _COMMIT)
        while self._whole + SEGMENT <= end:
            if await self._push_whole(history.file(self._whole)):
                self._whole += SEGMENT
            elif later := [each for each in self._ours if each.start >= self._whole + SEGMENT]:
                self._whole, self._ours = later[0].start - later[0].start % SEGMENT, later
            else:
                self._lacking = self._whole + SEGMENT
                raise Hindrance("it has missed part of the log, and waits for a new backup")
        if end > self._whole and not await self._push_tail(history.file(end), end - self._whole):
            await fetch(admin, "SELECT pg_switch_wal()")  # The standbys archive only whole files.
            raise Hindrance("the primary's log has a bad block")
        self._until, self._current_at = moment, now
        if len(self._shorter) > _SPARED:
            with contextlib.suppress(ProgramFailed):  # It then expires with its file.
                await self._offsite.discard(self._offsite.path(self._shorter.popleft()))

    async def _push_whole(self, name: str) -> bool:
        """After a long outage or a bad block, only the node's own archive has the file."""
        await self._offsite.require_room(SEGMENT)
        kept, fetched = self._disk.data / "pg_wal" / name, self._disk.scratch / name
        try:
            if kept.exists() and await is_sound(self._disk.programs, kept):
                await self._offsite.push(kept)
            elif await self._archiver.recall(fetched):
                await self._offsite.push(fetched)
            else:
                return False
        finally:
            fetched.unlink(missing_ok=True)
        self._shipped.add(name)
        return True

    async def _push_tail(self, file: str, stop: int) -> bool:
        last = self._part
        grows = last.file == file and last.stop - last.start < _PART
        part = Part(file, last.start if grows else last.stop if last.file == file else 0, stop)
        if pushed := await self._push_part(part):
            self._part = part
            self._shorter += [last] * grows
        return pushed

    async def _push_part(self, part: Part) -> bool:
        folder = self._disk.data / "pg_wal"
        if not await is_sound(self._disk.programs, folder / part.file, part.start, part.stop):
            self._part = Part("")  # So the next round meets the same block.
            return False
        await self._offsite.require_room(SEGMENT)
        file = await asyncio.to_thread(part.cut, folder, self._disk.scratch)
        try:
            file.chmod(0o644)  # for pgBackRest's user, in a folder that is private
            await self._offsite.push(file)
        finally:
            file.unlink()
        return True

    async def _keep_auditing(self) -> NoReturn:
        while True:
            await asyncio.sleep(_ROUND_S if _AUDITING in self._failures else POLL_S)
            if self._history and time.monotonic() > self._audited_at + _AUDIT_S:
                with self._failures.attempt(_AUDITING):
                    await self._audit(self._history)

    async def _audit(self, history: History) -> None:
        """Finds what a restore would lack of all that was shipped, and ships that again if it can."""
        async with self._auditing:
            began, part, self._shipped = time.monotonic(), self._part, set()
            held = self._held = await self._offsite.catalog()
            ours = [each for each in held.backups if history.includes(each.timeline, each.stop)]
            await self._push_history(history)
            plan = Plan.of(held, history)
            if part.file == history.file(plan.whole) and plan.unbroken < part.stop:
                await self._push_part(part._replace(start=0))
            first = min((each.start for each in ours), default=self._whole) // SEGMENT * SEGMENT
            for lsn in reversed(range(first, self._whole, SEGMENT)):
                name = history.file(lsn)
                if not (name in held.log or name in self._shipped or await self._push_whole(name)):
                    ours = [each for each in ours if each.start >= lsn + SEGMENT]
                    break
            self._ours, self._audited_at = [each for each in ours if not each.damaged], began

    async def _keep_verifying(self) -> NoReturn:
        async def verify() -> None:
            if self._history:
                await self._offsite.verify()
                self._audited_at = -math.inf
                if self._part.file == self._history.file(self._whole):  # pgBackRest knows nothing of parts.
                    await self._push_part(self._part._replace(start=0))

        await self._archiver.keep_verifying(self._failures, verify)

    async def _keep_backups(self) -> NoReturn:
        """One follows each of the node's own, which are taken only of a store that was found whole."""
        followed, pause_s, expired = "", _FIRST_RETRY_S, None
        while True:
            await asyncio.sleep(POLL_S)
            history, listed = self._history, self._audited_at > -math.inf and _AUDITING not in self._failures
            if not (history and listed) or (_REACHING in self._failures and self._lacking <= self._whole):
                pause_s = _FIRST_RETRY_S
                continue
            with self._failures.attempt(_BACKING_UP):
                if expired != (state := (self._audited_at, self._archiver.aged)):
                    await self._expire(history)
                    expired = state
                own, last = self._archiver.state.newest, max(self._ours, default=None)
                outdated = last and (last.start < self._lacking or (last.label < own and own != followed))
                if outdated or len(self._ours) < _LEAST_BACKUPS:
                    await self._back_up(history, last.size if last else 0)
                    followed = own
                pause_s = _FIRST_RETRY_S
            if _BACKING_UP in self._failures:
                await asyncio.sleep(pause_s)
                pause_s = min(2 * pause_s, _LAST_RETRY_S)

    async def _back_up(self, history: History, size: int) -> None:
        await self._offsite.discard(*self._held.leftovers())
        await self._offsite.require_room(size)
        await self._push_history(history)  # so that a rule which removes old files takes nothing needed
        await self._offsite.back_up(lambda: self._offsite.require_room(0))
        self._audited_at = -math.inf
        await self._audit(history)
        self._archiver.require_undamaged(self._held.backups[-1])
        log.info("backed up off site")

    async def _expire(self, history: History) -> None:
        held = self._held
        if (kept := held.worth_keeping(history, self._archiver.aged, time.time())) != held.backups:
            await self._offsite.keep(kept, held.backups)
            await self._audit(history)
