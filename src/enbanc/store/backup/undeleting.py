"""Brings chosen sessions that were deleted back from an earlier copy, while the store serves.

Each comes back in one write, with the names that its matter had detected.
"""

import contextlib
import enum
import math
from collections.abc import AsyncIterator, Sequence
from itertools import chain
from typing import NamedTuple, cast

from enbanc.store.backup import backups, periods
from enbanc.store.backup.copying import batch_of
from enbanc.store.backup.stamps import INSTALLATION, REMOVALS, document
from enbanc.store.database import Batch, Database, Reader, Row, Statement, same
from enbanc.store.errors import Damaged, StoreError
from enbanc.store.integrity.inventory import ranges, unlisting
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.opening import existing_store
from enbanc.store.tables import chunks
from enbanc.store.tables.batch_ids import IS_SESSION
from enbanc.store.tables.recipes import Recipe
from enbanc.store.tables.scopes import (
    NEW,
    NO_MATTER,
    Change,
    Choice,
    Scope,
    Scopes,
    by_key,
    changing,
    erasures,
    lock_of,
    scopes_in,
)
from enbanc.store.tables.sessions import Sessions, lock_for
from enbanc.store.tables.uptime import Uptime

_SESSIONS, _TIMINGS = map(layout(MIGRATIONS).__getitem__, ("sessions", "timings"))
_TRIES = 10
_EXPIRED = "EXISTS (SELECT 1 FROM expiries WHERE expiries.id = tombstones.id)"
_OF_COPY = {
    **{name: f"coalesce(live.{name}, s.{name})" for name in ("epoch", "count", "dropped")},
    "owner": "NULL",
    "finish_reason": "coalesce(s.finish_reason, 'cancelled')",  # It may have been deleted to stop it.
}
_OUTLIVES_ITS_FILES = """INSERT INTO undeletions SELECT $1, deleted_at FROM tombstones
                         WHERE id IN ($2 || '-output', $2 || '-errors') ON CONFLICT DO NOTHING"""
"""The deletion of its batch's result files stands, but no longer holds for this session."""
_PLACE = f"""SELECT number FROM tombstones AS t WHERE {same("id", "$1")} AND number > 0
             AND NOT EXISTS (SELECT 1 FROM sessions WHERE number = t.number)"""


class Selection(NamedTuple):
    """A deletion must meet every condition."""

    sessions: Sequence[str] = ()
    user: str | None = None
    expired: bool = False
    """Only what the retention period deleted, and nobody asked to."""
    after: float = -math.inf
    before: float = math.inf


class Obstacle(enum.Enum):
    ABSENT = "the copy does not have it whole"
    OVERDUE = "the retention period would delete it again, so lengthen that first"


class Deleted(NamedTuple):
    id: str
    deleted_at: float
    expired: bool
    user: str = ""
    unfinished: bool = False
    """The copy has it open. It comes back as cancelled."""
    obstacle: Obstacle | None = None


@contextlib.asynccontextmanager
async def undeleting(address: str, copy: str) -> AsyncIterator["Undeleter"]:
    """`copy` is a full backup or another store."""
    async with existing_store(address) as store, backups.checked(copy) as source:
        if source.stamp.closed == REMOVALS:
            raise StoreError("a record of removals holds no texts: name a full backup")
        if source.stamp.installation != await document(store, INSTALLATION):
            raise StoreError("the copy belongs to another installation; nothing was changed")
        yield Undeleter(store, source.database)


class Undeleter:
    def __init__(self, store: Database, copy: Reader) -> None:
        self._store = store
        self._copy = cast(Database, copy)
        """It is only read."""

    async def find(self, selection: Selection) -> list[Deleted]:
        """It changes nothing."""
        days = periods.decode(await document(self._store, periods.DOCUMENT)).days
        due_before = await Uptime(self._store).minutes() - days * 24 * 60 if days else -math.inf
        sql = f"""SELECT s.id, user_id, finish_reason, minute, scopes FROM {{batch}} CROSS JOIN sessions AS s
                  WHERE {same("s.id", "batch.id")}"""
        found = list[Deleted]()
        async for chosen in self._tombstones(selection):
            rows = await self._copy.read(sql, batch=_ids([each.id for each in chosen]))
            held = {row[0]: row[1:] for row in rows}
            for each in chosen:
                user, finish_reason, minute, scopes = held.get(each.id, ("", "", 0, ""))
                if selection.user not in (None, user):
                    continue
                obstacle = None
                if not (user and await self._is_whole(each.id, user, scopes_in(scopes))):
                    obstacle = Obstacle.ABSENT
                elif minute < due_before:
                    obstacle = Obstacle.OVERDUE
                found.append(Deleted(*each[:3], user, finish_reason is None, obstacle))
        return sorted(found, key=lambda each: each.deleted_at)

    async def bring_back(self, session: Deleted) -> bool:
        """False if that deletion no longer stands as `find` saw it."""
        stands = f"""SELECT 1 FROM tombstones WHERE {same("id", "$1")} AND deleted_at = $2
                     AND {_EXPIRED if session.expired else "TRUE"}"""
        guard = Statement(stands, (session.id, session.deleted_at), guard=True)
        for _ in range(_TRIES):  # Its user may be changing the same matter.
            if not await self._store.read(stands, *guard.arguments):
                return bool(await Sessions(self._store).progress([session.id]))
            lock, statements = await self._writes(session)
            if await self._store.transact(guard, *statements, lock=lock):
                return True
        raise StoreError(f"the matter of session {session.id} keeps changing; run the command again")

    async def _tombstones(self, selection: Selection) -> AsyncIterator[list[Deleted]]:
        def chosen(rows: Sequence[Row]) -> list[Deleted]:
            return [
                Deleted(name, at, bool(expired))
                for name, at, expired in rows
                if selection.after <= at <= selection.before and (expired or not selection.expired)
            ]

        select = f"SELECT id, deleted_at, {_EXPIRED} FROM tombstones WHERE {IS_SESSION} AND"
        for name in dict.fromkeys(selection.sessions):
            yield chosen(await self._store.read(f"{select} {same('id', '$1')}", name))
        if not selection.sessions:
            async for ends in ranges(self._store, "tombstones", "id"):
                yield chosen(await self._store.read(f"{select} id > $1 AND id <= $2", *ends))

    async def _is_whole(self, session: str, user: str, scopes: list[str]) -> bool:
        with contextlib.suppress(Damaged):
            await Scopes(self._copy).read(user, scopes, scopes)
            return bool(await Sessions(self._copy).read_many([session]))
        return False

    async def _writes(self, session: Deleted) -> tuple[str, list[Statement]]:
        name, user = session.id, session.user
        columns = ", ".join(_OF_COPY.get(each, f"s.{each}") for each in _SESSIONS.columns)
        this = f"sessions AS s LEFT JOIN live ON {same('live.id', 's.id')} WHERE {same('s.id', '$1')}"
        [values] = await self._copy.read(f"SELECT {columns} FROM {this}", name)
        row = dict(zip(_SESSIONS.columns, values, strict=True))
        pages = await self._copy.read(
            f"""SELECT start, stop, data FROM pages WHERE {same("session", "$2")} UNION ALL
                SELECT sealed, count, tail FROM live WHERE {same("id", "$1")} AND count > sealed""",
            *(name, row.pop("number")),
        )
        for (number,) in await self._store.read(_PLACE, name):
            row["number"] = number
        if row["once"] and await self._store.read("SELECT 1 FROM sessions WHERE once = $1", row["once"]):
            row["once"] = None  # A later session has its idempotency key.
        insert = f"""INSERT INTO sessions ({", ".join(row)}) SELECT * FROM {{batch}} WHERE TRUE
                     ON CONFLICT DO NOTHING RETURNING 1"""
        timing = await self._copy.read(f"SELECT * FROM timings WHERE {same('session_id', '$1')}", name)
        remembering = await self._remembering(name, user, scopes_in(row["scopes"]))
        return lock_of(user) if remembering else lock_for(name, user, (), row["once"], row["packs"]), [
            Statement("INSERT INTO undeletions VALUES ($1, $2) ON CONFLICT DO NOTHING", session[:2]),
            Statement(_OUTLIVES_ITS_FILES, (name, f"file-{name.removeprefix('resp_')[:32]}")),
            Statement(f"DELETE FROM expiries WHERE {same('id', '$1')}", (name,)),
            Statement(f"DELETE FROM tombstones WHERE {same('id', '$1')}", (name,)),
            unlisting("tombstones", "i.id = $1", (name,)),
            Statement(insert, batch=batch_of(_SESSIONS.declare(row), [[*row.values()]]), guard=True),
            Statement(
                f"""INSERT INTO pages (session, start, stop, data) SELECT s.number, start, stop, data
                    FROM {{batch}} CROSS JOIN sessions AS s WHERE {same("s.id", "$1")}""",
                (name,),
                Batch("start INTEGER, stop INTEGER, data {blob}", pages),
            ),
            Statement(
                "INSERT INTO timings SELECT * FROM {batch} WHERE TRUE ON CONFLICT DO NOTHING",
                batch=Batch(_TIMINGS.declare(_TIMINGS.columns), timing),
            ),
            *remembering,
            *(await self._holding(name, row["request"]) if row["packs"] else ()),
        ]

    async def _holding(self, session: str, request: bytes) -> list[Statement]:
        """It brings all its chunks, since any that the store has may be erased before the write."""
        recipe = Recipe.decode(request)
        assert recipe  # `find` has read it.
        rows = await chunks.read(self._copy, chain(*recipe.addresses()))
        return chunks.holding(chunks.refs_of(session, recipe), rows)

    async def _remembering(self, session: str, user: str, listed: list[str]) -> list[Statement]:
        """Before schema 9 a deletion could erase Hides. So it adds any not released or erased since."""
        scopes, statements = list(dict.fromkeys([*listed, NO_MATTER])), []
        then = (await Scopes(self._copy).read(user, scopes, scopes)).scopes
        now = (await Scopes(self._store).read(user, scopes)).scopes
        for scope in scopes:
            old, own = then.get(scope, Scope()), now.get(scope, Scope())
            erased = max(
                (seen for *place, seen in await erasures(self._store, user) if scope in place), default=0
            )
            held, hides = by_key(own.choices), by_key(each for each in old.choices if each.hidden_at > erased)
            lacked = [Choice(each.spellings, NEW) for key, each in hides.items() if key not in held]
            if lacked or scope in listed:
                change = Change(
                    {scope: own.revision}, [*own.choices, *lacked] if lacked else None, old.detected
                )
                statements += changing(user, change, session, [scope])
        return statements


def _ids(sessions: list[str]) -> Batch:
    return Batch("id TEXT", [(each,) for each in sessions])
