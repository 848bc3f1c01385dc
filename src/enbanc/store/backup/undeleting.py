"""Brings chosen sessions that were deleted back from an earlier copy, while the store serves.

Each comes back in one write, with what its matter or family had hidden, and only ever adds Hides.
"""

import contextlib
import enum
import math
from collections.abc import AsyncIterator, Sequence
from itertools import chain
from typing import NamedTuple, cast

from enbanc.domain.spelling import term_key
from enbanc.store.backup import backups, periods
from enbanc.store.backup.copying import batch_of
from enbanc.store.backup.stamps import INSTALLATION, REMOVALS, document, stamp_of
from enbanc.store.database import Batch, Database, Reader, Row, Statement, same
from enbanc.store.errors import Damaged, StoreError
from enbanc.store.integrity.inventory import ranges, unlisting
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.opening import existing_store
from enbanc.store.tables import chunks
from enbanc.store.tables.batch_ids import IS_SESSION
from enbanc.store.tables.recipes import Recipe
from enbanc.store.tables.scopes import NEW, Change, Choice, Scope, Scopes, referring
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
_NO_LATER_CHOICE = f"""SELECT 1 WHERE NOT EXISTS
                       (SELECT 1 FROM choice_versions WHERE {same("user_id", "$1")} AND version > $2)"""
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
    LATER_HIDES = (
        "its user hid or released a term after the copy's moment, in a draft that is deleted too. "
        "Use a later copy, or pass --forget-later-hides and tell the user"
    )


class Deleted(NamedTuple):
    id: str
    deleted_at: float
    expired: bool
    user: str = ""
    unfinished: bool = False
    """The copy has it open. It comes back as cancelled."""
    obstacle: Obstacle | None = None
    may_forget: bool = False
    """It is to come back even without later Hides."""


@contextlib.asynccontextmanager
async def undeleting(address: str, copy: str) -> AsyncIterator["Undeleter"]:
    """`copy` is a full backup or another store."""
    async with existing_store(address) as store, backups.checked(copy) as source:
        if source.stamp.closed == REMOVALS:
            raise StoreError("a record of removals holds no texts: name a full backup")
        if source.stamp.installation != await document(store, INSTALLATION):
            raise StoreError("the copy belongs to another installation; nothing was changed")
        comparable = not source.converted and (await stamp_of(store)).counts_on_from(source.stamp)
        yield Undeleter(store, source.database, comparable=comparable)


class Undeleter:
    def __init__(self, store: Database, copy: Reader, *, comparable: bool) -> None:
        """They are `comparable` if the store has counted users' choices on from the copy's counts."""
        self._comparable = comparable
        self._store = store
        self._copy = cast(Database, copy)
        """It is only read."""

    async def find(self, selection: Selection, *, forget_later_hides: bool = False) -> list[Deleted]:
        """It changes nothing."""
        days = periods.decode(await document(self._store, periods.DOCUMENT)).days
        due_before = await Uptime(self._store).minutes() - days * 24 * 60 if days else -math.inf
        sql = f"""SELECT s.id, user_id, finish_reason, minute, scopes FROM {{batch}} CROSS JOIN sessions AS s
                  WHERE {same("s.id", "batch.id")}"""
        found, accounted = list[Deleted](), dict[str, bool]()
        async for chosen in self._tombstones(selection):
            rows = await self._copy.read(sql, batch=_ids([each.id for each in chosen]))
            held = {row[0]: row[1:] for row in rows}
            for each in chosen:
                user, finish_reason, minute, scopes = held.get(each.id, ("", "", 0, ""))
                if selection.user not in (None, user):
                    continue
                if user not in accounted:
                    accounted[user] = forget_later_hides or await self._knows_later_choices(user)
                obstacle = None
                if not (user and await self._is_whole(each.id, user, _split(scopes))):
                    obstacle = Obstacle.ABSENT
                elif minute < due_before:
                    obstacle = Obstacle.OVERDUE
                elif not accounted[user]:
                    obstacle = Obstacle.LATER_HIDES
                found.append(Deleted(*each[:3], user, finish_reason is None, obstacle, forget_later_hides))
        return sorted(found, key=lambda each: each.deleted_at)

    async def bring_back(self, session: Deleted) -> bool:
        """False if that deletion no longer stands as `find` saw it, or a later Hide has been erased since."""
        stands = f"""SELECT 1 FROM tombstones WHERE {same("id", "$1")} AND deleted_at = $2
                     AND {_EXPIRED if session.expired else "TRUE"}"""
        guard = Statement(stands, (session.id, session.deleted_at), guard=True)
        for _ in range(_TRIES):  # Its user may be changing the same matter.
            if not await self._store.read(stands, *guard.arguments):
                return bool(await Sessions(self._store).progress([session.id]))
            counted = (await Scopes(self._store).read(session.user, [])).counted
            lock, statements = await self._writes(session)
            if not session.may_forget:
                if not await self._knows_later_choices(session.user):
                    return False
                statements.insert(0, Statement(_NO_LATER_CHOICE, (session.user, counted), guard=True))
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

    async def _knows_later_choices(self, user: str) -> bool:
        """Whether each change of hers since the copy was to a scope that the store still has."""
        then, now = [(await Scopes(each).read(user, [])).counted for each in (self._copy, self._store)]
        if not self._comparable:
            return False
        since = f"WHERE {same('user_id', '$1')} AND revision > $2 AND revision <= $3"
        sql = f"SELECT revision FROM session_scopes {since} UNION SELECT revision FROM scopes {since}"
        return len(await self._store.read(sql, user, then, now)) >= now - then

    async def _broken_off(self, user: str, scopes: list[str]) -> list[str]:
        """Those that may have been erased since the copy. The others have gone on from all that it has."""
        referring_to = f"FROM session_scopes WHERE {same('user_id', '$1')} AND {same('scope', '$2')}"
        shared = f"""SELECT 1 {referring_to} AND session_id IN (SELECT id FROM {{batch}})
                     AND NOT EXISTS (SELECT 1 FROM undeletions WHERE id = session_id) LIMIT 1"""
        found = []
        for scope in scopes:
            theirs = Batch("id TEXT", await self._copy.read(f"SELECT session_id {referring_to}", user, scope))
            if not await self._store.read(shared, user, scope, batch=theirs):
                found.append(scope)
        return found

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
        scopes = _split(row["scopes"])
        timing = await self._copy.read(f"SELECT * FROM timings WHERE {same('session_id', '$1')}", name)
        return lock_for(name, user, scopes, row["once"], row["packs"]), [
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
            *await self._referring(name, user, scopes),
            *(await self._holding(name, row["request"]) if row["packs"] else ()),
        ]

    async def _holding(self, session: str, request: bytes) -> list[Statement]:
        """It brings all its chunks, since any that the store has may be erased before the write."""
        recipe = Recipe.decode(request)
        assert recipe  # `find` has read it.
        rows = await chunks.read(self._copy, chain(*recipe.addresses()))
        return chunks.holding(chunks.refs_of(session, recipe), rows)

    async def _referring(self, session: str, user: str, scopes: list[str]) -> list[Statement]:
        if not scopes:
            return []
        now = (await Scopes(self._store).read(user, scopes)).scopes
        broken = await self._broken_off(user, scopes)
        then = (await Scopes(self._copy).read(user, broken, broken)).scopes
        statements = []
        for scope in scopes:
            old, own = then.get(scope, Scope()), now.get(scope)
            choices = _with_hides(own.choices, old.choices) if own else old.choices or None
            if choices is None and old.revision > (own.revision if own else 0):  # No revision may fall.
                choices = own.choices if own else ()
            change = Change({scope: own.revision if own else 0}, choices, old.detected)
            statements += referring(session, user, [scope], change)
        return statements


def _with_hides(own: Sequence[Choice], old: Sequence[Choice]) -> list[Choice] | None:
    """For a matter that was begun anew, where no release can have meant an old Hide. None if it has them."""
    merged = list(own)
    for hide in (each for each in old if each.hidden_at):
        alike = [each for each in merged if term_key(each.spellings[0]) == term_key(hide.spellings[0])]
        hidden = [term for each in alike if each.hidden_at for term in each.spellings]
        if not set(hide.spellings) <= set(hidden):
            merged = [each for each in merged if each not in alike]
            merged.append(Choice(tuple(dict.fromkeys([*hidden, *hide.spellings])), NEW))
    return None if merged == list(own) else merged


def _split(scopes: str) -> list[str]:
    return scopes.split(",") if scopes else []


def _ids(sessions: list[str]) -> Batch:
    return Batch("id TEXT", [(each,) for each in sessions])
