"""Keeps a database running on this node, and replaces one that is missing or cannot catch up."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Literal, NoReturn

import structlog

from enbanc.replica.config import StoreConfig
from enbanc.replica.election.member import RIVALS, Member
from enbanc.replica.health.status import POLL_S
from enbanc.replica.integrity import damage, pages
from enbanc.replica.integrity.inspector import Inspector
from enbanc.replica.postgres import patroni
from enbanc.replica.postgres.disk import STOP_S, BadSource, Disk, Keep
from enbanc.replica.postgres.probe import Probe
from enbanc.replica.postgres.programs import Process, ProgramFailed
from enbanc.replica.postgres.settings import Settings
from enbanc.replica.postgres.startup import IdleClock
from enbanc.store.postgres.servers import LOST

_STUCK_S = 20.0
"""How long a running standby may neither receive nor replay, while there is a primary."""
_STARTING_S = 300.0
_MUTE_S = 10.0
"""How long the database may keep an election waiting before it is examined."""
_PATIENCE_S = {"immediate": 0, "rewind": 60}
"""For a clean stop, by Patroni's wish. It would lengthen a former primary's log, and a rewind needs it."""
_SAVEPOINTS_LOG = 64 << 20
"""Bytes of log between two looks at them. A node keeps sixteen times as much."""
_NO_ROOM = "No space left on device", "Disk quota exceeded"

_Ending = Literal["restart", "diverged", "useless", "failed", "mute"]

log = structlog.get_logger()


async def recover(config: StoreConfig, index: int, bind: str, disk: Disk) -> Process:
    """Starts the database as a standby that follows nobody. Returns a Patroni that waits to be released."""
    process = patroni.load(index, disk)
    Settings(config, bind, disk).reset()
    if disk.surplus:  # one that has just been rewound cannot open without the primary
        disk.first_start.touch()
    else:
        await disk.start_as_standby(config.node)
    return process


class Keeper:
    def __init__(
        self, config: StoreConfig, bind: str, disk: Disk, member: Member, etcd: Callable[[], Process | None]
    ) -> None:
        self.copying = False
        self._config = config
        self._bind = bind
        self._disk = disk
        self._member = member
        self._etcd = etcd
        self._settings = Settings(config, bind, disk)
        self._examined_in = ""
        """The recess for which the database was last examined. Once for each is enough."""
        self._inspector = Inspector(config, disk, member)
        self._patroni: Process | None = None
        self._copied = False
        """Whether the database is a copy that has not started yet."""

    async def run(self, recovery: Awaitable[Process] | None) -> None:
        """`recovery` is one that has already begun."""
        rewound = False
        while True:
            begun, recovery, usable, rewound = recovery, None, rewound or self._disk.whole, False
            try:
                if self._disk.lost and not self._member.damaged:
                    self._condemn("its files are incomplete")
                if not usable or self._member.damaged:
                    await self._obtain()
                    continue
                begun = begun or recover(self._config, self._member.index, self._bind, self._disk)
                ending = await self._serve(begun)
                if self._disk.surplus:
                    continue
                if ending in ("failed", "mute"):
                    await self._examine(to_the_end=ending == "mute" and self._inspector.undecided)
                if not self._member.damaged:
                    edition = self._disk.edition
                    rewound = await self._mend(ending)
                    if self._disk.surplus or self._disk.edition != edition:
                        self._member.distrust_disk()
            except (ProgramFailed, OSError) as error:
                log.error("the database is not running", reason=str(error) or repr(error))
                await self._stop()
                await asyncio.sleep(1)

    async def inspect(self, archived: Callable[[], Awaitable[bool]]) -> None:
        await self._inspector.run(self._condemn, archived)

    async def guard_settings(self) -> NoReturn:
        """The one file of settings on the disk names only the witnesses, which a primary admits again."""
        with contextlib.closing(Probe(self._config.node, self._disk, STOP_S)) as probe:
            while True:
                await asyncio.sleep(1)
                if self._member.reading and await probe.settings_are_garbled():
                    log.warning("removing postgresql.auto.conf, which PostgreSQL cannot read")
                    with contextlib.suppress(OSError):
                        await asyncio.to_thread((self._disk.data / "postgresql.auto.conf").unlink)
                    await probe.reload()

    async def guard_checkpoints(self) -> NoReturn:
        """A node can open only while it has the log from before a transaction's 65th savepoint."""
        due, seen = 0, False
        while True:
            await asyncio.sleep(POLL_S)
            if (reading := self._member.reading) and reading.primary and reading.lsn >= due:
                due = reading.lsn + _SAVEPOINTS_LOG
                with contextlib.closing(Probe(self._config.node, self._disk, _MUTE_S)) as probe:
                    before, seen = seen, await probe.may_have_savepoints()
                    if before and seen and await probe.end_lasting_savepoints():
                        log.warning(
                            "other programs' transactions were ended, since one had over 64 savepoints"
                        )

    async def _mend(self, ending: _Ending) -> bool:
        """True if the database was rewound. It is changed in place only while a quorum holds all of it.

        Otherwise it stays as it is, able to vote, until a complete copy is ready beside it.
        """
        term = self._member.term
        if ending == "diverged" and not self._member.flawed and await self._dispensable():
            self._disk.give_up()
            if (primary := self._member.source) and self._member.term == term:
                log.info("rewinding the database", source=primary)
                return await self._member.during(term, self._disk.rewind(primary, self._vet))
        elif ending in ("diverged", "useless"):
            await self._copy()
        elif ending == "failed":
            if self._copied or not await self._dispensable():
                await asyncio.sleep(1)  # no copy frees a port that is in use
            else:
                await self._copy()
        return False

    async def _dispensable(self) -> bool:
        return await self._sharing() == "behind" and bool(await self._member.other_holders())

    async def _sharing(self) -> Literal["behind", "ahead", "rival"] | None:
        """How this database stands to the primary's, if there is one. One that cannot say is behind.

        It is ahead only if most other disks were lost or old, and the store went on without it.
        """
        ours, theirs = await self._disk.lineage(), await self._member.primarys_lineage()
        if not theirs:
            return None
        if ours and ours.system != theirs.system:
            return "rival"
        if not (primary := self._member.source):
            return None
        async with asyncio.timeout(_MUTE_S):
            lacks = self._disk.has_commits_beyond(await self._disk.history_at(primary, theirs.timeline))
        lacks = lacks or self._member.has_rival_timeline
        return "ahead" if lacks or (ours and ours.timeline > theirs.timeline) else "behind"

    async def _examine(self, *, to_the_end: bool) -> None:
        self._examined_in = self._member.term.id if self._member.term else ""
        self._settings.reset()
        found = await damage.examine(self._disk, self._config.node, to_the_end=to_the_end)
        await self._stop()
        curable = found and found.lacks_only_log and self._member.working_primary() is not None
        if found and not curable and self._member.disk_takes_writes:
            self._condemn(found.cause)

    def _condemn(self, cause: str) -> None:
        self._disk.keep_followed()
        log.error("the database is damaged", cause=cause, set_aside_as=str(self._disk.set_aside))
        self._member.damaged, self._member.reprieved = True, False
        self._member.mendable = isinstance(cause, pages.LostPage)

    async def _obtain(self) -> None:
        """Only when all nodes say they have never had a database is a new one created."""
        if self._member.damaged:
            self._disk.keep_followed()  # it went on replaying until it had stopped
        self._member.empty = True
        while self._member.working_primary() is None and not self._may_create():
            if self._member.needs_reprieve:
                log.warning("starting the damaged database again, since no election can do without it")
                self._member.empty, self._member.damaged, self._member.reprieved = False, False, True
                self._member.distrust_disk()
                return
            await asyncio.sleep(POLL_S)
        create = self._may_create()
        self._member.empty = False
        self._member.distrust_disk()
        if create:
            log.info("creating the database")
            await self._disk.create()
        else:
            await self._copy()

    def _may_create(self) -> bool:
        return self._member.index == 0 and not self._disk.data.exists() and self._member.all_empty()

    async def _copy(self) -> None:
        """Replaces the database with the primary's. Short of room, it removes the old one if it may."""
        disk, member, term = self._disk, self._member, self._member.term
        if disk.surplus:
            await disk.clear()
        sharing, primary = await self._sharing(), member.source
        if sharing == "rival":
            log.error(RIVALS)
        if sharing in (None, "rival") or primary is None or not await member.term_lasts(term):
            await asyncio.sleep(1)
            return
        log.info("copying the database", source=primary)
        self.copying = True
        try:
            keep: Keep = "ahead" if sharing == "ahead" else "damaged" if member.damaged else False
            if await member.during(term, self._copy_sound_pages(primary, keep=keep)):
                member.damaged, self._copied = False, True
        except ProgramFailed as error:
            if not (any(words in str(error) for words in _NO_ROOM) and await self._dispensable()):
                raise
            log.warning("there is no room for a copy, so what this node kept is removed", reason=str(error))
            await disk.clear(set_aside_too=True)
        finally:
            self.copying = False

    async def _copy_sound_pages(self, primary: str, *, keep: Keep) -> None:
        """A copy reads more than the check of the pages does: every file, and none from a cache.

        So a primary may have a page that fails every copy, and it stays until this node is back.
        A standby's database may be older than this one's, and so replaces it only as a rewind would.
        """
        try:
            await self._copy_verified(primary, keep=keep)
        except BadSource as bad:
            log.error("the primary's disk has bad pages", primary=primary, reason=str(bad))
            for standby in await self._member.other_holders() if await self._sharing() == "behind" else ():
                log.info("copying the database", source=standby)
                with contextlib.suppress(BadSource):
                    return await self._copy_verified(standby, keep=keep)
            if not bad.harmless:
                raise
            await self._disk.copy(primary, self._vet, keep=keep, verify=False)

    async def _copy_verified(self, source: str, *, keep: Keep) -> None:
        edition = self._member.edition_of(source)
        try:
            await self._disk.copy(source, self._vet, keep=keep)
        except BadSource:
            self._member.bad_editions |= {edition} - {""}
            raise

    async def _vet(self, source: str, copy: Path, written: int) -> None:
        try:
            if self._config.check_pages and await pages.wrong_outcomes(source, self._disk, copy, written):
                raise BadSource({"pg_xact"})
        except LOST as error:
            raise ProgramFailed(f"the copy could not be checked: {error}") from error

    async def _serve(self, recovery: Awaitable[Process]) -> _Ending:
        """Runs the database until this copy proves useless or suspect."""
        try:
            process = await self._open(recovery)
            self._copied, self._inspector.cut_short = False, 0
            ending = await self._watch(process)
        except ProgramFailed as error:
            log.error("the database does not recover", reason=str(error))
            await self._stop()
            return "failed"
        await self._close()
        return ending

    async def _open(self, recovery: Awaitable[Process]) -> Process:
        self._settings = Settings(self._config, self._bind, self._disk)
        self._patroni = process = await recovery
        while not self._member.term or self._member.term.primary == self._member.index:  # noqa: ASYNC110
            await asyncio.sleep(POLL_S)
        self._release()
        self._member.released_in = self._member.term
        return process

    async def _close(self, patience_s: int = STOP_S) -> None:
        resumed_at = await self.retire()
        await self._stop(patience_s)
        self._member.resumed_at = resumed_at

    async def retire(self) -> int | None:
        """Proof ends with the PostgreSQL that earned it. Returns how far a replay must get to renew it."""
        resumed_at = await self._member.retire(self._stop_confirming)
        return None if self._member.damaged or not self._disk.whole else resumed_at

    async def _stop_confirming(self) -> int:
        """One that has crashed cannot say where its log ended, and a bad block looks just like the end.

        So one that only stalls is not killed while an election may need its answer.
        """
        if self._patroni:
            self._patroni.kill()
        self._settings.reset()
        while self._disk.has_postmaster:
            with contextlib.closing(Probe(self._config.node, self._disk, STOP_S)) as probe:
                if (end := await probe.stop_confirming()) is not None:
                    return end
            if not self._member.needs_proof:
                break
            log.warning("the database does not say where its log ends, and the next election needs that")
            await asyncio.sleep(1)
        await self._stop()
        return max(self._disk.timelines.room(), self._disk.flushed)

    def _release(self) -> None:
        host = self._member.patronis_host = self._member.host
        patroni.release(self._config, self._member.index, self._bind, self._disk, host or self._config.node)

    async def _watch(self, process: Process) -> _Ending:
        moved_at, lsn, began_in = 0.0, 0, self._member.term
        owed_at, replayed, restarted_in = moved_at, 0, None
        excused_at, clock = moved_at, IdleClock(self._disk.data)
        while self._disk.exists and not self._member.damaged:
            if self._member.broken_log:
                self._condemn(self._member.broken_log)
                break
            if (wish := patroni.wish(self._disk)) or process.poll() is not None or self._member.astray:
                await self._close(_PATIENCE_S.get(wish, STOP_S))
                if wish == "rewind":
                    return "diverged"
                if self._disk.surplus:
                    break
                log.warning("restarting the database as a standby")
                process = await self._open(recover(self._config, self._member.index, self._bind, self._disk))
                clock.skip()
            if self._member.reading and self._member.patronis_host != self._member.host:
                process.kill()  # It reads etcd's address only as it starts. PostgreSQL runs on.
                self._patroni = process = patroni.load(self._member.index, self._disk)
                self._release()
            if self._member.may_shed_flaw():
                log.warning("the database has a bad page, and is replaced")
                return "useless"
            if self._member.has_rival_timeline:
                log.warning("the store has begun this database's timeline anew")
                return "useless"
            if self._inspector.cut_short > 2:
                return "mute"
            now = await clock.read(opened=bool(self._member.reading))
            reading, term = self._member.reading, self._member.term
            if self._disk.surplus and reading:
                await self._disk.reclaim()
            elif self._disk.surplus and (term != began_in or not term or term.in_recess):
                log.warning("the primary was lost before the rewound database had opened")
                return "useless"
            if reading or not (term and term.in_recess) or term.id == self._examined_in:
                excused_at = now
            # An examination ends this node's proof, and the election would then need the absent one.
            elif now - excused_at > _MUTE_S and self._member.hears_all:
                return "mute"
            if not (reading and reading.lsn == replayed and self._member.owes_vote) or term == restarted_in:
                owed_at, replayed = now, reading.lsn if reading else 0
            elif now - owed_at > _MUTE_S:
                log.warning("the database is open, but has not joined the election")
                self._member.astray, restarted_in = True, term
            following = reading and (reading.lsn != lsn or self._member.streams_from_primary())
            if following or self._member.working_primary() is None:
                moved_at, lsn = now, reading.lsn if reading else lsn
            if now - moved_at > (_STUCK_S if reading else _STARTING_S):
                log.warning("the database cannot follow the primary")
                return "useless"
            await self._tune()
            await asyncio.sleep(POLL_S)
        return "restart"

    async def _tune(self) -> None:
        wanted = self._member.duty(), self._member.members.announcement, self._member.inspected
        if wanted != (self._settings.duty, self._settings.nodes, self._settings.inspected):
            self._settings.assume(*wanted)
            probe = Probe(self._config.node, self._disk, self._config.failover_after_s)
            with contextlib.closing(probe):
                await probe.reload()

    async def _stop(self, patience_s: int = STOP_S) -> None:
        self._member.distrust_disk()
        await self._disk.shut_down(sparing=self._etcd(), patience_s=patience_s)
        self._member.distrust_disk()  # it may have been read once more as it stopped
