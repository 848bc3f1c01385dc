"""Open sessions as admission sees them. One with no owner waits, and `Ledger.transfer` starts or stops it."""

import enum
from collections import ChainMap
from typing import NamedTuple

import msgspec

from enbanc.store.database import Batch, Database
from enbanc.store.errors import Damaged
from enbanc.store.integrity.inventory import apart

_PART = """SELECT id, roster, user_id, {} AS firm, tier, warm, unread, tag, number, owner, epoch, count
           FROM live WHERE owner IS {} AND number > $1 ORDER BY number LIMIT $2"""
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
    def size(self) -> int:
        return self.warm + self.unread + self.count


def _page(firm: str, *, running: bool) -> str:
    """Those that run and those that wait have an index each."""
    runs, waits = _PART.format(firm, "NOT NULL"), _PART.format(firm, "NULL")
    both = (
        f"SELECT * FROM ({runs}) AS runs UNION ALL SELECT * FROM ({waits}) AS waits ORDER BY number LIMIT $2"
    )
    return runs if running else both


class Queue:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def page(self, after: int, limit: int, *, running: bool = False) -> list[Open]:
        """In order of arrival, from after that number: all open sessions, or only those that are `running`.

        A firm only orders the queue, so a user whose row cannot be read counts as having none.
        """
        try:
            rows = await self._database.read(_page(_FIRM, running=running), after, limit)
        except Damaged:
            rows = await self._database.read(_page("NULL", running=running), after, limit)
            parts, _ = await apart(self._firms, list({row[2] for row in rows}))
            firms = ChainMap(*parts)
            rows = [(*row[:3], firms.get(row[2], ""), *row[4:]) for row in rows]
        return [Open(*row) for row in rows]

    async def _firms(self, users: list[str]) -> dict[str, str]:
        sql = "SELECT id, firm FROM users WHERE id IN (SELECT wanted FROM {batch})"
        rows = await self._database.read(sql, batch=Batch("wanted TEXT", [(user,) for user in users]))
        return {row[0]: row[1] for row in rows}
