"""Keeps a database running on this node, and replaces one that is missing or cannot catch up."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable
from typing import Literal

import structlog

from enbanc.replica import damage, patroni
from enbanc.replica.config import StoreConfig
from enbanc.replica.disk import Disk
from enbanc.replica.member import Member
from enbanc.replica.probe import Probe
from enbanc.replica.programs import Process, ProgramFailed
from enbanc.replica.settings import Settings
from enbanc.replica.status import POLL_S

_STUCK_S = 20.0
"""How long a running standby may neither receive nor replay, while there is a primary."""
_STARTING_S = 300.0
_MUTE_S = 10.0
"""How long the database may keep an election waiting before it is examined."""

_Ending = Literal["restart", "useless", "failed", "mute"]

log = structlog.get_logger()


async def recover(config: StoreConfig, bind: str, disk: Disk) -> Process:
    """Starts the database as a standby that follows nobody. Returns a Patroni that waits to be released."""
    process = patroni.load(disk)
    Settings(config, bind, disk).reset()
    await disk.start_as_standby(config.node)
    return process


class Keeper:
    def __init__(self, config: StoreConfig, bind: str, disk: Disk, member: Member, etcd: Process) -> None:
        self.copying = False
        self._config = config
        self._bind = bind
        self._disk = disk
        self._member = member
        self._etcd = etcd
        self._settings = Settings(config, bind, disk)
        self._examined_in = ""
        """The recess for which the database was last examined. A long recovery is interrupted only once."""

    async def run(self, recovery: Awaitable[Process] | None) -> None:
        """`recovery` is one that has already begun."""
        while True:
            begun, recovery = recovery, None
            try:
                if self._disk.has_remains and not (self._disk.exists or self._member.damaged):
                    self._condemn("it has no control file")
                if not self._disk.exists or self._disk.rewinding or self._member.damaged:
                    await self._obtain()
                    continue
                ending = await self._serve(begun or recover(self._config, self._bind, self._disk))
                if ending in ("failed", "mute"):
                    await self._examine()
                if ending in ("failed", "useless") and not self._member.damaged:
                    await self._copy()
            except (ProgramFailed, OSError) as error:
                log.error("the database is not running", reason=str(error))
                await self._stop()
                await asyncio.sleep(1)

    async def _examine(self) -> None:
        self._examined_in = self._member.term.id if self._member.term else ""
        self._settings.reset()
        found = await damage.examine(self._disk, self._config.node)
        await self._stop()
        curable = found and found.lacks_only_log and self._member.working_primary() is not None
        if found and not curable and self._member.disk_takes_writes:
            self._condemn(found.cause)

    def _condemn(self, cause: str) -> None:
        log.error("the database is damaged", cause=cause, set_aside_as=str(self._disk.set_aside))
        self._member.damaged = True

    async def _obtain(self) -> None:
        """Only when all three nodes say they have no database is a new one created."""
        self._member.empty = True
        while self._member.working_primary() is None and not self._may_create():  # noqa: ASYNC110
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
        return self._config.index == 0 and not self._disk.data.exists() and self._member.all_empty()

    async def _copy(self) -> None:
        """Replaces the database with the primary's, and gives up if that one's term ends."""
        term, primary = self._member.term, self._member.working_primary()
        if primary is None:
            await asyncio.sleep(1)
            return
        log.info("copying the database", source=self._config.nodes[primary])
        copy = asyncio.create_task(self._disk.copy(self._config.nodes[primary], damaged=self._member.damaged))
        self.copying = True
        try:
            while not copy.done() and self._member.term == term:
                await asyncio.wait([copy], timeout=POLL_S)
            if copy.done():
                copy.result()
                self._member.damaged = False
        finally:
            self.copying = False
            copy.cancel()
            await asyncio.wait([copy])

    async def _serve(self, recovery: Awaitable[Process]) -> _Ending:
        """Runs Patroni until it ends, or this copy proves useless or suspect."""
        self._settings = Settings(self._config, self._bind, self._disk)
        try:
            process = await recovery
        except ProgramFailed as error:
            log.error("the database does not recover", reason=str(error))
            await self._stop()
            return "failed"
        while not self._member.term or self._member.term.primary == self._config.index:  # noqa: ASYNC110
            await asyncio.sleep(POLL_S)
        patroni.release(self._config, self._bind, self._disk)
        self._member.released_in = self._member.term
        ending = await self._watch(process)
        await self._stop()
        return ending

    async def _watch(self, process: Process) -> _Ending:
        moved_at, lsn, rewinding_in = time.monotonic(), 0, None
        excused_at = moved_at
        while process.poll() is None and self._disk.exists and not self._disk.rewind_failed:
            if not self._disk.rewinding:
                rewinding_in = None
            elif rewinding_in is None and self._member.working_primary() is not None:
                rewinding_in = self._member.term
            elif rewinding_in not in (None, self._member.term):
                log.warning("the primary was lost during a rewind")
                return "useless"
            reading, term = self._member.reading, self._member.term
            if (
                reading
                or self._disk.rewinding
                or not (term and term.in_recess)
                or term.id == self._examined_in
            ):
                excused_at = time.monotonic()
            elif time.monotonic() - excused_at > _MUTE_S:
                return "mute"
            following = reading and (reading.lsn != lsn or self._member.streams_from_primary())
            if following or self._disk.rewinding or self._member.working_primary() is None:
                moved_at, lsn = time.monotonic(), reading.lsn if reading else lsn
            if time.monotonic() - moved_at > (_STUCK_S if reading else _STARTING_S):
                log.warning("the database cannot follow the primary")
                return "useless"
            await self._tune()
            await asyncio.sleep(POLL_S)
        log.warning("restarting Patroni")
        return "restart"

    async def _tune(self) -> None:
        if (duty := self._member.duty()) != self._settings.duty:
            self._settings.assume(duty)
            probe = Probe(self._config.node, self._disk, self._config.failover_after_s)
            with contextlib.closing(probe):
                await probe.reload()

    async def _stop(self) -> None:
        self._member.distrust_disk()
        await self._disk.shut_down(sparing=self._etcd)
