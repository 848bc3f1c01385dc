"""What a store or a backup is, whose it is, and how far it knows its installation's history."""

import secrets
import time
from typing import NamedTuple

import msgspec

from enbanc.store.database import Reader

CLOSED = "closed"
"""The document that says why a database must not be served. Releases tell the reasons by their words."""
FULL = b"it is a backup, which `enbanc store restore` turns into a store"
REMOVALS = b"it is a record of removals, for `enbanc store restore --removals`"
FILLING = b"a restore or move into it has not finished; run that command again"
MOVING = b"`enbanc store move` is copying it"
MOVED = b"it was moved by `enbanc store move`; if that did not finish, run it again"

INSTALLATION, LINEAGE, TAKEN_AT, COUNTS = "installation", "lineage", "backup taken at", "backup counts"
OWN = (CLOSED, TAKEN_AT, COUNTS)
"""The documents that describe one database, and are never copied to another."""

HIGHEST_NUMBER = """SELECT coalesce(max(number), 0) FROM (
    SELECT max(number) AS number FROM sessions UNION ALL SELECT max(number) FROM tombstones) AS either"""
_COUNTS = f"""SELECT ({HIGHEST_NUMBER}), (SELECT count(*) FROM tombstones), (SELECT count(*) FROM users),
    (SELECT coalesce(max(adopted), 0) FROM rosters), (SELECT minutes FROM uptime)"""
_SIGNS_OF_LIFE = """SELECT (SELECT created_at FROM sessions ORDER BY number DESC LIMIT 1),
    (SELECT max(deleted_at) FROM tombstones), max(created_at), max(revoked_at) FROM keys"""


class Fork(msgspec.Struct, frozen=True):
    """A restore or move, and the times up to which it brought over sessions and removals."""

    sessions_at: float
    removals_at: float
    id: str = msgspec.field(default_factory=lambda: secrets.token_hex(8))


class Stamp(NamedTuple):
    closed: bytes | None
    installation: bytes | None
    lineage: list[Fork]
    """The restores and moves that led to it, oldest first."""
    taken_at: float
    """It knows all that was done before this time. A store may have been out of use since its last change."""
    counts: list[int]
    """Numbers that never fall while a store serves."""

    def follows(self, earlier: "Stamp", *, sessions: bool) -> bool:
        """Whether it can be a later state of `earlier` that lacks none of its removals, or `sessions`."""
        shared = len(earlier.lineage)
        if self.lineage[:shared] != earlier.lineage:
            return False
        if forks := self.lineage[shared:]:
            return all(
                earlier.taken_at <= (each.sessions_at if sessions else each.removals_at) for each in forks
            )
        return all(now >= then for now, then in zip(self.counts, earlier.counts, strict=False))


async def table_names(database: Reader) -> set[str]:
    return {name for (name,) in await database.read("SELECT name FROM {tables} AS found")}


async def document(database: Reader, name: str) -> bytes | None:
    rows = await database.read("SELECT content FROM documents WHERE name = $1", name)
    return rows[0][0] if rows else None


async def why_closed(database: Reader) -> bytes | None:
    """It works at any schema version, and before there is a schema."""
    return await document(database, CLOSED) if "documents" in await table_names(database) else None


async def stamp_of(database: Reader) -> Stamp:
    closed = await document(database, CLOSED)
    taken_at = await document(database, TAKEN_AT) if closed else None
    counts = list((await database.read(_COUNTS))[0])
    if closed in (FULL, REMOVALS):
        noted = await document(database, COUNTS)
        # A backup from before 0.3.0 notes none, and has numbered its sessions anew.
        counts = msgspec.json.decode(noted, type=list[int]) if noted else [0, *counts[1:]]
    return Stamp(
        closed,
        await document(database, INSTALLATION),
        msgspec.json.decode(await document(database, LINEAGE) or b"[]", type=list[Fork]),
        float(taken_at) if taken_at else await _last_change(database),
        counts,
    )


async def _last_change(database: Reader) -> float:
    [moments] = await database.read(_SIGNS_OF_LIFE)
    return min(time.time(), max(float(moment or 0) for moment in moments))
