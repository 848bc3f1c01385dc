"""An archive as a restore reads it, and the scratch database that replays its log."""

import contextlib
import math
import shutil
import tempfile
import time
from collections.abc import AsyncIterator, Iterator
from datetime import UTC, datetime
from pathlib import Path

from enbanc.replica.archive import copies, moments
from enbanc.replica.archive.backrest import spare
from enbanc.replica.archive.catalog import INFO, Backup, Catalog
from enbanc.replica.archive.failures import Hindrance, NoRoom
from enbanc.replica.archive.location import Location, locate
from enbanc.replica.archive.moments import Commit
from enbanc.replica.archive.offsite import Holdings, Offsite
from enbanc.replica.archive.plan import Plan, parts_in
from enbanc.replica.archive.repository import FOLDER
from enbanc.replica.archive.rivals import is_rival
from enbanc.replica.archive.soundness import last_page
from enbanc.replica.election.records import torn_to
from enbanc.replica.election.timelines import SEGMENT, History, Timelines, format_lsn, is_history, parse_name
from enbanc.replica.postgres.installed import postgres_for
from enbanc.replica.postgres.programs import ProgramFailed, Programs
from enbanc.store.backup.scratch import draft_folder
from enbanc.store.backup.stamps import when
from enbanc.store.database import Reader
from enbanc.wire.identity.authority import archive_key

_REPLAYED = """SELECT (pg_last_wal_replay_lsn() - '0/0')::bigint,
                      extract(epoch FROM pg_last_xact_replay_timestamp())::float"""
_FETCHING = "restore_command = '"
_NOT_REACHED = "recovery ended before configured recovery target was reached"

Target = Commit | float | None
"""The last commit to replay, the moment after which the first is left out, or the end of the log."""
_Node = Timelines | None
"""The log of the node whose archive it is."""


class Unreached(Hindrance):
    """The log that can be read has no commit after the target, so PostgreSQL would not stop there."""


class Archive:
    def __init__(
        self, offsite: Offsite, programs: Programs, data: Path, held: Catalog, archived: Holdings, node: _Node
    ) -> None:
        history = archived.history or History(1, {})
        self._history_file = archived.history_file.encode()
        if node and (history := _last_history(history, node)) != archived.history:  # It is not archived yet.
            self._history_file = node.history_file(history.timeline).read_bytes()
        self._node = node
        self._offsite = offsite
        self._programs = programs
        self._data = data
        self._held = held
        self._history = history
        self._plan = Plan.of(held, history)
        self._last_files: list[Path] = []
        """Of the log after the archive's whole files."""
        self._end: float = 0
        """A replay of all the log must come to this place."""
        self._last_page = 0
        """Of the node's own log, before any was copied. The node may be running."""

    async def gather_end(self) -> None:
        plan, history = self._plan, self._history
        names = *self._held.log, *(part.file for part in parts_in(self._held))
        damaged = history.timeline > 1 and not history.forks
        if damaged or any(int(name[:8], 16) > history.timeline for name in names):
            raise Hindrance("the history of its last timeline is missing or damaged")
        tail = await self._offsite.tail(plan)
        if tail:
            self._last_files = [self._data.with_name(history.file(plan.whole))]
            self._last_files[0].write_bytes(tail.ljust(SEGMENT, b"\0"))
        # A whole file may end within a record.
        self._end = plan.whole + len(tail) if tail else plan.whole - SEGMENT + 1
        if len(tail) < plan.listed or (self._node and not self._take_own_log(self._node)):
            self._end = math.inf

    def _take_own_log(self, node: Timelines) -> bool:
        """What the node has yet to archive. False if that does not follow on from its archive."""
        folder, lsn, last = node.history_file(1).parent, self._plan.whole, self._history.timeline
        while (file := folder / self._history.file(lsn)).exists():
            self._last_files.append(file)
            lsn += SEGMENT
        self._last_page = max(map(last_page, self._last_files), default=0)
        own = [parse_name(each.name) for each in folder.glob("[0-9A-F]" * 24)]
        joined = self._last_files or (folder / self._history.file(lsn - SEGMENT)).exists()
        return all(
            (joined or number * SEGMENT < lsn)
            if on <= last
            else _has_history(node, on)  # It was not entered.
            for on, number in own
        )

    def _goes_on(self, replayed: int) -> bool:
        """PostgreSQL takes a gap or a bad block for the end. A node's log may end with one torn record."""
        if replayed < self._end or not self._node:
            return replayed < self._end
        folder = self._node.history_file(1).parent
        return (
            torn_to(lambda number: folder / self._history.file(number * SEGMENT), replayed) < self._last_page
        )

    def backups_for(self, target: Target) -> list[Backup]:
        """The best first. The log leads to the same place from each."""
        if not (usable := self._held.usable(self._history)):
            raise Hindrance("it has no complete backup with its log")
        if isinstance(target, Commit):
            usable = [each for each in usable if each.stop <= target.lsn]
        elif target is not None:
            misdated = [each for each in usable if each.is_misdated(time.time())]
            if not (earlier := [each for each in usable if each.ended_by <= target] or misdated):
                raise Hindrance(f"it goes back only to {when(usable[0].ended_by)}")
            usable = earlier
        return sorted(usable, key=lambda each: (each.damaged, -each.start))

    @contextlib.asynccontextmanager
    async def replayed(self, backup: Backup, target: Target) -> AsyncIterator[tuple[Reader, float]]:
        """The database, and the moment of its last commit."""
        data = self._data
        shutil.rmtree(data, ignore_errors=True)
        if backup.restored_size > spare(data.parent):
            raise NoRoom
        await self._offsite.unpack(backup, backup.timeline, data, "--process-max=4", *_options(target))
        self._aim()
        for file in self._last_files:
            shutil.copyfile(file, data / "pg_wal" / file.name)
        self._programs.hand_over(data / "pg_wal")
        try:
            with _socket_folder(self._programs) as sockets:
                async with copies.serving(self._programs, data, sockets) as copy:
                    [(replayed, moment)] = await copy.read(_REPLAYED)
                    moment = moment or backup.began_at
                    if target is None and self._goes_on(replayed):
                        last = max(moment, backup.ended_by)
                        raise Hindrance(
                            f"its log cannot be read beyond {when(last)}, though there is more. "
                            "Try again, or give the rest up by naming that moment with --at"
                        )
                    yield copy, moment
        except ProgramFailed as error:
            if target is not None and _NOT_REACHED in str(error):
                at = target.at if isinstance(target, Commit) else target
                raise Unreached(
                    f"its log does not reach {when(at)}, or could not be read so far. "
                    "If the archive should have that moment, try again. For its end, leave --at out"
                ) from None
            raise

    def _aim(self) -> None:
        """At our history, whose file PostgreSQL must not fetch: the archive's may be damaged, or missing."""
        timeline, settings = self._history.timeline, self._data / "postgresql.auto.conf"
        if self._history.forks:
            (self._data / "pg_wal" / f"{timeline:08X}.history").write_bytes(self._history_file)
        text = settings.read_text().replace(_FETCHING, f"{_FETCHING}case %f in *.history) exit 1; esac; ")
        settings.write_text(f"{text}recovery_target_timeline = '{timeline}'\n")

    async def last_commit(self, at: float) -> Commit | None:
        """The one with the latest stamp up to that moment. It reads all the log, after a first replay."""
        first = min(each.stop for each in self._held.usable(self._history))
        (folder := self._data.with_name("read")).mkdir(exist_ok=True)
        last_files, found = {file.name: file for file in self._last_files}, list[Commit]()
        for lsn in range(first - first % SEGMENT, self._plan.whole + len(last_files) * SEGMENT, SEGMENT):
            file = folder / self._history.file(lsn)
            if file.name in last_files:
                shutil.copyfile(last_files[file.name], file)
            self._programs.hand_over(folder)
            with contextlib.suppress(ProgramFailed):  # No replay gets past such a file, and says so.
                if file.exists() or await self._offsite.get(file):
                    commits = await moments.commits(self._programs, postgres_for(self._data), file)
                    found += sorted(each for each in commits if each.at <= at and each.lsn >= first)[-1:]
            file.unlink(missing_ok=True)
        return max(found, default=None)


@contextlib.asynccontextmanager
async def opened(location: Location, key: Path | None) -> AsyncIterator[Archive]:
    secret = node = None
    if location.folder and (location.folder / FOLDER / INFO).exists() and not key:
        node = Timelines(location.folder, location.folder / "postgres")
        location = locate(str(location.folder / FOLDER))
    elif not (key and (secret := archive_key(key))):
        raise Hindrance("--key must name the authority's folder, or the identity folder of a store node")
    with draft_folder(Path(tempfile.gettempdir())) as work:
        programs = Programs(work, data := work / "postgres", needed=location.paths)
        programs.hand_over(work.parent)
        offsite = Offsite(programs, work, location)
        offsite.configure(offsite.options(secret))
        if not (holdings := await offsite.holdings()).history:
            raise Hindrance("there is no archive")
        archive = Archive(offsite, programs, data, await offsite.catalog(), holdings, node)
        await archive.gather_end()
        yield archive


def _last_history(archived: History, node: Timelines) -> History:
    if not _has_history(node, last := node.last_entered(1)):
        return archived
    own = node.history(last)
    if is_rival(archived, own):
        raise Hindrance("its archive is of another history than its database, so use another node's")
    return own if last > archived.timeline else archived


def _has_history(node: Timelines, timeline: int) -> bool:
    return (file := node.history_file(timeline)).exists() and is_history(file.read_bytes())


def _options(target: Target) -> tuple[str, ...]:
    if target is None:
        return ()
    if isinstance(target, Commit):
        kind, value = "lsn", format_lsn(target.lsn)
    else:
        kind, value = "time", datetime.fromtimestamp(target, UTC).strftime("%Y-%m-%d %H:%M:%S.%f+00")
    return f"--type={kind}", f"--target={value}", "--target-action=promote"


@contextlib.contextmanager
def _socket_folder(programs: Programs) -> Iterator[Path]:
    """A socket's path must be short, which $TMPDIR may not be."""
    with tempfile.TemporaryDirectory(prefix="enbanc-", dir="/tmp") as folder:
        programs.hand_over(Path(folder))
        yield Path(folder)
