"""When a node's pages are checked: before it first votes, as it takes office, and in between at leisure.

A finding condemns the database, so that a sound one takes over. But a lost page can be on every node. So one
that an election cannot do without is *reprieved*: it votes, and if it wins it rewrites the damaged tables.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

import asyncpg
import structlog

from enbanc.replica.config import StoreConfig
from enbanc.replica.election.member import Member
from enbanc.replica.health.status import POLL_S
from enbanc.replica.integrity import catalogue, pages, rewriting
from enbanc.replica.postgres.disk import Disk
from enbanc.store.postgres.servers import LOST

_EVERY_S = 60.0
_RETRY_S = 5.0
_REST = 50.0
"""At leisure, an inspection rests this many times as long as it works."""
_SIGNS_OF_A_CRASH = OSError, asyncpg.ConnectionDoesNotExistError, asyncpg.CannotConnectNowError
_Archived = Callable[[], Awaitable[bool]]
"""Says whether this node's archive has a backup and the log since, and can read them back."""

ONLY_COPY = (
    "A table has lost rows that no archive has, and mending it would erase them on the other damaged nodes "
    "too: stop each of those, move its data_dir aside and keep it, and start it again."
)

log = structlog.get_logger()


def _suggests_a_crash(error: Exception) -> bool:
    """A standby also ends a connection that holds up its replay, but says so first."""
    ousted = isinstance(error.__cause__, asyncpg.TransactionRollbackError)
    return isinstance(error, _SIGNS_OF_A_CRASH) and not ousted


class Inspector:
    def __init__(self, config: StoreConfig, disk: Disk, member: Member) -> None:
        self.cut_short = 0
        """How many inspections in a row have lost their connection, as when they crash the server.
        So does one that waits for the end of a replay that crashes it."""
        self.undecided = False
        """Whether the last one found something that the rest of replay may yet explain."""
        self._config = config
        self._disk = disk
        self._member = member

    async def run(self, condemn: Callable[[str], None], archived: _Archived | None = None) -> None:
        member = self._member
        try:
            if self._config.check_pages:
                await self._inspect(condemn, archived)
        except pages.NoInspector:
            member.verification.possible = False
            log.error("this node cannot check its database, or lead: install PostgreSQL's contrib modules")
        while True:
            member.inspected, member.inspected_in = True, member.reign
            await asyncio.sleep(POLL_S)

    async def _inspect(self, condemn: Callable[[str], None], archived: _Archived | None) -> None:
        """Files can be ahead of a replay that has begun again, so what is found during that must recur."""
        member, due, excuse, reading = self._member, 0.0, "", None
        while True:
            await asyncio.sleep(POLL_S)
            before, reading = reading, member.reading
            self.cut_short += bool(self.undecided and before and not reading)
            if not reading and member.has_claimed:  # Its indexes may hide the role that would read it.
                with contextlib.suppress(*LOST):
                    await catalogue.mend(self._config.node, self._disk)
            if not reading or member.damaged or (self.undecided and reading.recovering):
                continue
            whole = not (self._rest() and (time.monotonic() < due or member.duty() == "slow standby"))
            if not (whole or member.verification.due):
                continue
            reign, needed = member.reign, member.reprieved and not member.hears_checked_primary
            try:
                found = await self._look() if whole else ""
                if (not found or isinstance(found, pages.LostPage)) and not reading.recovering:
                    found = await member.verification.attempt() or found
            except LOST as error:
                self.cut_short += _suggests_a_crash(error)
                if excuse != (excuse := str(error)):
                    log.info("the check of the pages was interrupted", reason=excuse)
                await asyncio.sleep(1)
                continue
            if found and not member.disk_takes_writes:  # A lack of room can look like corruption.
                if excuse != (excuse := found):
                    log.info("the check will be repeated once the disk takes writes", found=found)
                await asyncio.sleep(1)
                continue
            if not (whole or found):
                continue
            if found and not reign and member.has_claimed:  # It may have met indexes that it has yet to mend.
                continue
            self.undecided = bool(found) and reading.recovering
            member.inspected, member.inspected_in = not found, "" if found else reign
            if self.undecided:
                log.info("the check will be repeated once the log has been replayed", found=found)
            elif needed and isinstance(found, pages.LostPage):
                member.inspected = True
                if reign and await self._may_rewrite(reign, archived):
                    await self._rewrite(found)
            elif found:
                condemn(found)
            else:
                member.reprieved = False
            self.cut_short, due = 0, time.monotonic() + _EVERY_S

    async def _look(self) -> str:
        node, disk, taking_office = self._config.node, self._disk, self._member.unchecked
        if taking_office:
            await catalogue.mend(node, disk)
        found = await pages.damage(node, disk, self._pace, disk.spare)
        if taking_office and not found:
            await catalogue.guard(node, disk)
        return found

    async def _may_rewrite(self, reign: str, archived: _Archived | None) -> bool:
        """A rewrite reaches every standby, and one that is damaged elsewhere may have the only good page."""
        member, plead_at = self._member, time.monotonic() + _RETRY_S
        while member.reign == reign and member.hears_damaged_copy and not (archived and await archived()):
            if time.monotonic() > plead_at:
                member.plead(ONLY_COPY)
                plead_at += _RETRY_S
            await asyncio.sleep(POLL_S)
        return member.reign == reign

    async def _rewrite(self, lost: pages.LostPage) -> None:
        log.warning("rewriting a table without its lost pages", cause=lost)
        try:
            await rewriting.rewrite(self._config.node, self._disk, lost.table)
        except LOST as error:
            log.error(
                "the table could not be rewritten", reason=getattr(error, "message", None) or str(error)
            )
            await asyncio.sleep(_RETRY_S)

    def _pace(self) -> float:
        """An election may be waiting for the comparison that follows the check."""
        return 0.0 if self._member.verification.lacking else self._rest()

    def _rest(self) -> float:
        member = self._member
        replaceable = member.reprieved and member.hears_checked_primary
        return 0.0 if not member.inspected or member.unchecked or replaceable or self.cut_short else _REST
