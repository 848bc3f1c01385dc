"""Whether anything has verified this node's record of transactions. If not, the node does not take office.

Its log still counts in elections, and holding back a claim looks to the others like a slow network. So an
unverified node can delay an election, and never lose a commit.
"""

import asyncio
import contextlib
import time

import structlog

from enbanc.replica.config import StoreConfig
from enbanc.replica.health.status import POLL_S, Peers
from enbanc.replica.integrity import outcomes, pages
from enbanc.replica.postgres.disk import Disk

_RETRY_S = 0.5
_REST = 10
"""Between two comparisons, as a multiple of the time that one took."""

log = structlog.get_logger()


class Verification:
    def __init__(self, config: StoreConfig, disk: Disk, peers: Peers) -> None:
        self.seal: outcomes.Seal | None = None
        self.possible = True
        """False if this machine lacks PostgreSQL's modules for the check."""
        self._config = config
        self._disk = disk
        self._peers = peers
        self._never_checked = False
        """Whether the database lacks the extension for it, which only a primary can create."""
        self._due = 0.0

    @property
    def lacking(self) -> bool:
        """A database that no node has ever checked must have a primary before any can."""
        excused = self._verified or (self._never_checked and not self._others())
        return self._config.check_pages and not (self.possible and excused)

    @property
    def due(self) -> bool:
        return not self._verified and time.monotonic() > self._due

    async def watch(self) -> None:
        """A check, a copy and a rewind all change the seal."""
        while True:
            await self._read_seal()
            await asyncio.sleep(2 * POLL_S)

    async def attempt(self) -> str:
        """Compares an unverified record with the other nodes'. Returns what is wrong with it, if anything."""
        await self._read_seal()
        wrong: str | None = ""
        if not self._verified:
            began, self._due = time.monotonic(), time.monotonic() + _RETRY_S
            wrong = await pages.compare_outcomes(self._config.node, self._disk, self._others())
            self._due += _REST * (time.monotonic() - began)
            await self._read_seal()
            if self._verified:
                log.info("the record of transactions is verified")
        self._never_checked = wrong is None
        if self._verified:
            await asyncio.to_thread(outcomes.end_trust, self._disk.data)
        return wrong or ""

    @property
    def _verified(self) -> bool:
        return bool(self.seal and not self.seal.doubt)

    def _others(self) -> list[outcomes.Seal]:
        return [peer.seal for peer in self._peers.current().values() if peer.seal]

    async def _read_seal(self) -> None:
        with contextlib.suppress(OSError):  # the next check says what that means
            self.seal = await asyncio.to_thread(outcomes.latest, self._disk.data)
