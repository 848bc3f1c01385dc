"""Keeps a node's archive up to date and within its bounds, while the node is in service.

The node pushes the files of log that `wal_keep_size` has left, in place of PostgreSQL's `archive_command`.
So an archive that fails holds no log back, and a standby's is as complete as the primary's.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import NamedTuple, NoReturn

import structlog

from enbanc.replica.archive import mirror
from enbanc.replica.archive.ageing import Ageing
from enbanc.replica.archive.catalog import BACKUPS, MANIFEST, Backup, Catalog
from enbanc.replica.archive.failures import Failures, Hindrance, NoRoom
from enbanc.replica.archive.repository import Repository
from enbanc.replica.archive.soundness import is_sound
from enbanc.replica.archive.state import ArchiveState
from enbanc.replica.config import StoreConfig
from enbanc.replica.election.member import Member
from enbanc.replica.election.timelines import SEGMENT, History, parse_name
from enbanc.replica.health.status import Peers
from enbanc.replica.postgres.disk import Disk
from enbanc.store import StoreError

_TURN_S = 0.5
_SURVEY_S = 60.0
"""How often the repository is read and compared with the others', if nothing else calls for it."""
_RETRY_S = 2.0
_BACKUPS = 3
"""At least so many are taken within `archive_days`."""
_LEAST_LOG = 1 << 30
"""A backup is also due when the archived log since the last is this large, and larger than that backup."""
_DAY_S = 86400
_SOONER = 24
VERIFYING = "reading it back"

log = structlog.get_logger()


class Place(NamedTuple):
    """Where a node in service stands."""

    history: History
    lsn: int


class Archiver:
    def __init__(self, config: StoreConfig, disk: Disk, member: Member, peers: Peers) -> None:
        self.repository = Repository(config, disk)
        self.backup_due = False
        self._config = config
        self._disk = disk
        self._member = member
        self._peers = peers
        self._ageing = Ageing(disk.data.with_name("ages.json"), config.archive_days * _DAY_S)
        self._interval_s = config.archive_days * _DAY_S / _BACKUPS
        self._held = Catalog([], {}, {})
        self._usable: list[Backup] = []
        self._failures = Failures()
        self.attempt, self.forgive = self._failures.attempt, self._failures.forgive
        self._lock = asyncio.Lock()
        self._open = False
        """Whether the last update worked. Otherwise the repository's folder may have to be made."""
        self._in_use = False
        """Whether a backup is being taken or restored."""
        self._first = 0
        """The end of the log when this node last began a backup."""
        self._matched = "", 0
        """The edition of the database, and the timeline, with which the archive was last compared."""

    @property
    def state(self) -> ArchiveState:
        return ArchiveState(
            since=self._usable[0].began_at if self._usable else 0.0,
            newest=self._held.backups[-1].label if self._held.backups else "",
            size=self._held.size,
            days=self._config.archive_days,
            aged=self._ageing.aged,
            failure=self._failures.lasting,
        )

    @property
    def place(self) -> Place | None:
        reading, role = self._member.reading, self._member.status().role
        if not (reading and reading.timeline and role in ("primary", "standby")):
            return None
        return Place(self._disk.timelines.history(reading.timeline), reading.lsn)

    @property
    def aged(self) -> int:
        """No restore need stop before this place. A node that is new, or was away, hears it from others."""
        states = self.state, *(peer.archive for peer in self._peers.current().values())
        return max(each.aged for each in states if each and each.days >= self._config.archive_days)

    def require_undamaged(self, backup: Backup) -> None:
        """One that this node has just taken. Its disk has the bad page, so it makes way for another node."""
        if backup.bad_page:
            self._member.bad_editions |= {self._disk.edition} - {""}
            raise Hindrance("a backup met a damaged page on the primary's disk")
        if backup.spoiled:
            raise Hindrance("a new backup lacks some of its files")

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_up())
            tasks.create_task(self.keep_verifying(self._failures, self._verify))

    async def keep_verifying(self, failures: Failures, verify: Callable[[], Awaitable[None]]) -> NoReturn:
        """As often as backups are taken, and sooner at first or after a failure."""
        pause_s = self._interval_s / _SOONER
        while True:
            await asyncio.sleep(pause_s)
            with failures.attempt(VERIFYING):
                await verify()
            pause_s = self._interval_s / (_SOONER if VERIFYING in failures else 1)

    async def _verify(self) -> None:
        if self._held.backups:
            await self.repository.verify()

    async def restores_all(self) -> bool:
        """Whether a backup, and the log from there to the present file, have just been read back whole."""

        async def listed() -> bool:
            held, (history, lsn) = await self.repository.catalog(), self._in_service()
            sound = (each for each in held.usable(history) if not each.damaged)
            return any(held.reach(each, history) + SEGMENT > lsn for each in sound)

        if self._usable:
            with self.attempt(VERIFYING):
                if await listed():
                    await self.repository.verify()
                    return await listed()
        return False

    async def _keep_up(self) -> NoReturn:
        seen, surveyed_at, counted_at = None, -math.inf, time.monotonic()
        while True:
            await asyncio.sleep(_RETRY_S if "archiving" in self._failures else _TURN_S)
            reading = self._member.reading
            if not reading or self._member.duty() == "slow standby":  # its disk is needed for commits
                continue
            if self._member.status().role not in ("primary", "standby"):
                continue
            before, counted_at = counted_at, time.monotonic()
            await asyncio.to_thread(self._ageing.advance, counted_at - before, reading.lsn)
            labels = {peer.archive.newest for peer in self._peers.current().values() if peer.archive}
            survey = time.monotonic() > surveyed_at + _SURVEY_S or not seen or labels != seen[0]
            now = labels, reading.timeline, reading.lsn // SEGMENT
            if survey or now != seen:
                with self.attempt("archiving"):
                    await self.update(survey=survey)
                    seen, surveyed_at = now, time.monotonic() if survey else surveyed_at

    async def recall(self, file: Path) -> bool:
        """Writes the file of log with that name there, if this archive has it."""
        return file.name in self._held.log and await self.repository.get(file)

    @contextlib.asynccontextmanager
    async def holding(self) -> AsyncIterator[Catalog]:
        """Nothing expires meanwhile."""
        async with self._lock:
            self._in_use = True
        try:
            yield self._held
        finally:
            self._in_use = False

    async def update(self, *, survey: bool) -> None:
        """Pushes this node's log. A survey also fetches what only the other nodes have."""
        async with self._lock:
            place = self._in_service()
            try:
                if (database := (self._disk.edition, place.history.timeline)) != self._matched:
                    await asyncio.to_thread(self.repository.set_aside_if_rival, place.history)
                    self._matched = database
                self._held = await self.repository.catalog()
                if not self._in_use and self._is_outlived():
                    await self._discard_all(self._held)
                    self._held = await self.repository.catalog()
                if not (self._in_use or (self._open and self._held.sizes)):
                    await self.repository.open()
                self._open = False
                await self._expire(self._held, place)
                with contextlib.suppress(NoRoom):  # Another node's newer backup may make room.
                    await self._push(place, survey=survey)
                for node in self._sources() if survey else ():
                    async with mirror.source(node, self.repository, self._disk) as other:
                        if other and not await other.is_rival(place.history):
                            await self._fetch(other, place)
                await self._push(place)
                self._open = True
            finally:
                self._held = await self.repository.catalog()
                self._usable = [each for each in self._held.usable(place.history) if not each.damaged]
                self.backup_due = self._wants_backup(place)

    async def back_up(self, database_size: int) -> None:
        """Only on a primary that has just been found whole, since the older backups may have to make room."""
        repository = self.repository
        async with self._lock:
            await repository.discard(*(await repository.catalog()).leftovers())
            self._held = await repository.catalog()
            if any(each.is_misdated(time.time()) for each in self._held.backups):
                raise Hindrance("its last backup is dated later than this node's clock")
            await self._make_room(self._held.backups[-1].size if self._held.backups else database_size)
            self._in_use, self._first = True, self._in_service().lsn

        async def require_room() -> None:
            repository.require_room(await repository.catalog(), 0)

        try:
            await repository.back_up(require_room)
        finally:
            self._in_use = False
            await repository.discard(*(held := await repository.catalog()).leftovers())
        log.info("backed up into the archive")
        await self.update(survey=False)
        self.require_undamaged(held.backups[-1])
        if not self._usable:
            raise StoreError("the backup cannot be restored, for want of its log")

    def _sources(self) -> list[str]:
        """The node with the newest backup first. A full archive gets no further until it has that."""
        newest = {index: peer.archive.newest for index, peer in self._peers.current().items() if peer.archive}
        return [self._peers.nodes[index] for index in sorted(newest, key=newest.__getitem__, reverse=True)]

    def _in_service(self) -> Place:
        if not (place := self.place):
            raise StoreError("the node is not in service")
        return place

    async def _make_room(self, size: int) -> None:
        """For a newer backup of this size. If need be, that replaces all that is here."""
        repository, held = self.repository, self._held
        room = repository.capacity(held) - size - SEGMENT
        if held.backups and 0 < room < held.size:
            kept = held.worth_keeping(self._in_service().history, self.aged, time.time(), room)
            await repository.keep(kept, held.backups)
            if (held := await repository.catalog()).size > room:
                await self._discard_all(held)
            self._held = await repository.catalog()
        repository.require_room(self._held, size)

    async def _discard_all(self, held: Catalog) -> None:
        await self.repository.discard(
            *(f"{BACKUPS}/{each.label}" for each in held.backups), *held.log.values()
        )

    def _is_outlived(self) -> bool:
        """Whether it keeps failing, and a quorum of working archives have let even its last backup expire."""
        if not (self._held.backups and self._failures.lasting):
            return False
        last, states = self._held.backups[-1], {n: peer.archive for n, peer in self._peers.current().items()}
        later = [n for n, each in states.items() if each and not each.failure and each.since > last.began_at]
        return last.stop <= self.aged and self._peers.members.quorum(later)

    def _wants_backup(self, place: Place) -> bool:
        held = self._held
        if not held.backups:
            return True
        last = held.backups[-1]
        unbroken = held.reach(last, place.history) + SEGMENT > place.lsn
        most = min(max(_LEAST_LOG, last.size), self.repository.limit // 4)
        return (
            last.damaged
            or not (unbroken and place.history.includes(last.timeline, last.stop))
            or abs(time.time() - last.began_at) > self._interval_s
            or held.log_size(last.stop + SEGMENT) > most
        )

    def _worth_keeping(self, known: Catalog, place: Place) -> list[Backup]:
        room = self.repository.capacity(self._held) - 2 * SEGMENT
        return known.worth_keeping(place.history, self.aged, time.time(), room)

    async def _expire(self, known: Catalog, place: Place) -> None:
        """`known` may include backups that are about to be fetched."""
        if self._in_use:
            return
        wanted, held = self._worth_keeping(known, place), self._held.backups
        if (kept := [each for each in held if each in wanted] or held[-1:]) != held:
            await self.repository.keep(kept, held)
            self._held = await self.repository.catalog()

    async def _push(self, place: Place, *, survey: bool = False) -> None:
        history, held = place.history, self._held
        if not (held.backups or self._in_use):
            if not any(path.endswith(MANIFEST) for path in held.sizes):  # There is nothing to replay it on.
                await self.repository.discard(*held.log.values())
            return
        first = (held.backups[0].start if held.backups else self._first) // SEGMENT
        files = self._disk.timelines.leading_to(place.lsn - SEGMENT, history.timeline)
        wanted = [file for file in reversed(files) if parse_name(file.name)[1] >= first]
        # The histories of skipped timelines are empty, and a restore that names its timeline reads only that.
        own = self._disk.timelines.history_file(history.timeline)
        if survey or own.name not in held.log:
            await self.repository.keep_history(own)
            self._held = await self.repository.catalog()
        for file in wanted:
            if file.name not in held.log and await is_sound(self._disk.programs, file):
                self.repository.require_room(self._held, SEGMENT)
                await self.repository.push(file)
                self._held = await self.repository.catalog()

    async def _fetch(self, other: mirror.Source, place: Place) -> None:
        repository, known = self.repository, self._held | other.catalog
        await self._expire(known, place)
        kept = self._worth_keeping(known, place)
        for backup in kept:
            lacking = backup not in self._held.backups and not backup.spoiled
            if lacking and backup in other.catalog.backups and not self._in_use:
                if all(each < backup for each in self._held.backups):
                    await self._make_room(backup.size)
                repository.require_room(self._held, backup.size)
                await other.fetch_backup(backup)
                await repository.keep_last(len(self._held.backups) + 1)
                self._held = await repository.catalog()
        await self._expire(self._held, place)
        await self._push(place)
        if self._held.backups:
            for name, path in sorted(other.catalog.log_from(self._held.backups[0].start).items()):
                if name not in self._held.log:
                    repository.require_room(self._held, other.catalog.sizes[path])
                    await other.fetch_log(name)
                    self._held |= Catalog([], {name: path}, {path: other.catalog.sizes[path]})
