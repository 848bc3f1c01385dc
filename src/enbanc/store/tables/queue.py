"""Open sessions as admission sees them. One with no owner waits, and `Ledger.transfer` starts or stops it."""

import enum
from collections import ChainMap
from typing import NamedTuple

import msgspec

from enbanc.store.database import Batch, Database
from enbanc.store.errors import Damaged
from enbanc.store.integrity.inventory import apart

_SELECT = "SELECT id, roster, user_id, {}, tier, warm, unread, tag, number, owner, epoch, count FROM live"
_FIRM = "coalesce((SELECT firm FROM users WHERE id = live.user_id), '')"


class Tier(enum.IntEnum):
    ORDINARY = 0
    FLOOD = 1
    """It was asked for as ordinary, in a flood of one user's requests."""
    BULK = 2


class Ticket(NamedTuple):
    """What is saved with a session for its admission."""

    tier: int = 0
    warm: int = 0
    unread: int = 0
    """The tokens of its prompt that the firms are expected to have in their caches, and the rest."""
    tag: int | None = None
    """Its first prefix-cache tag, which says where its text may be warm."""


class Open(msgspec.Struct, frozen=True, gc=False):
    id: str
    roster: str
    user: str
    firm: str
    tier: int
    warm: int
    unread: int
    tag: int | None
    number: int = 0
    """Its place in the order of arrival."""
    owner: str | None = None
    epoch: int = 0
    count: int = 0

    @property
    def ticket(self) -> Ticket:
        return Ticket(int(self.tier), self.warm, self.unread, self.tag)

    @property
    def is_cold(self) -> bool:
        return self.warm <= self.unread


class Queue:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def running(self) -> list[Open]:
        return await self._read("owner IS NOT NULL")

    async def waiting(self, after: int, limit: int) -> list[Open]:
        """In order of arrival, from after that number."""
        return await self._read("owner IS NULL AND number > $1 ORDER BY number LIMIT $2", after, limit)

    async def _read(self, which: str, *arguments: int) -> list[Open]:
        """A firm only orders the queue, so a user whose row cannot be read counts as having none."""
        try:
            rows = await self._database.read(f"{_SELECT.format(_FIRM)} WHERE {which}", *arguments)
        except Damaged:
            rows = await self._database.read(f"{_SELECT.format('NULL')} WHERE {which}", *arguments)
            parts, _ = await apart(self._firms, list({row[2] for row in rows}))
            firms = ChainMap(*parts)
            rows = [(*row[:3], firms.get(row[2], ""), *row[4:]) for row in rows]
        return [Open(*row) for row in rows]

    async def _firms(self, users: list[str]) -> dict[str, str]:
        sql = "SELECT id, firm FROM users WHERE id IN (SELECT wanted FROM {batch})"
        rows = await self._database.read(sql, batch=Batch("wanted TEXT", [(user,) for user in users]))
        return {row[0]: row[1] for row in rows}
