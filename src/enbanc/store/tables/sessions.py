"""Sessions as their users see them: create, read, list, cancel and delete."""

import hashlib
import secrets
import time
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import msgspec

from enbanc.domain.session import PREFILL, Detail, FinishReason, NewSession, Session, Span, Transcript
from enbanc.store.checksums import checked, flawed, unsound
from enbanc.store.database import EVEN_IF_LATE, Batch, Database, Row, Statement, Value
from enbanc.store.errors import Damaged, KeyRevoked, NoSuchSession, RosterRetired, StoreError
from enbanc.store.integrity.inventory import Loss, in_batch, lost, lost_row, read_whole, require, same, unseen
from enbanc.store.lookups import Lookups
from enbanc.store.tables import chunks, recipes, segments
from enbanc.store.tables import scopes as terms
from enbanc.store.tables.accounts import no_new_rule
from enbanc.store.tables.queue import Ticket
from enbanc.store.tables.rosters import CURRENT
from enbanc.store.tables.timings import Preparation
from enbanc.store.tables.uptime import MINUTES

_COLUMNS = f"""CASE WHEN NOT {unsound("sessions", alias="s")}
                   AND (SELECT 1 FROM tombstones AS t WHERE {same("t.id", "s.id")} LIMIT 1) IS NULL
                   THEN s.request ELSE {{no_bytes}} END,
              s.id, s.created_at, coalesce(live.count, s.count), coalesce(live.dropped, s.dropped),
              live.owner, coalesce(live.epoch, s.epoch), s.finish_reason, s.failure, s.cached,
              s.packs, s.number, {checked("live", "id")} AS live_id"""
"""A row that has a tombstone is one that its deletion missed. It reads as damaged."""
_SESSIONS = f"sessions AS s LEFT JOIN live ON {same('live.id', 's.id')}"
_CHOSEN = f"""{{batch}} CROSS JOIN {_SESSIONS} WHERE s.id {{is_batch_id}} AND s.id || '' = batch.id"""
_EXPIRED = f"minute + 0 < $1 AND finish_reason IS NOT NULL AND NOT {flawed('sessions')}"
_NONE_LOST = [in_batch(lost_row("sessions", "batch.id"))]
_WITH_OUTPUT = f"""
    SELECT coalesce(live.sealed, s.count), coalesce(live.count, s.count),
           coalesce({checked("live", "tail")}, {{no_bytes}}), {_COLUMNS} FROM {_CHOSEN}
    UNION ALL
    SELECT pages.start, pages.stop, {checked("pages", "data")}, NULL, s.id {", NULL" * 11} FROM {{batch}}
    CROSS JOIN sessions AS s CROSS JOIN pages
    WHERE {same("s.id", "batch.id")} AND {same("pages.session", "s.number")} AND pages.stop > $1
"""
"""Segments, and where they start and stop. A session's last row, even with no tokens, also holds the session.
It is one statement, since each waits for a standby."""


class Conditions(NamedTuple):
    """What must hold at the moment when a session is written."""

    current: bool = False
    """Its roster is the current one."""
    key_id: str | None = None
    """This key is valid."""
    deletions: int | None = None
    """No more sessions with its idempotency key have been deleted than these."""
    change: terms.Change | None = None
    """The choices that it was masked by still stand. Its own scope is changed with it."""
    guard: Statement | None = None
    """It finds a row, or else the session counts as deleted."""
    masked_firms: Sequence[str] | None = None
    """If it is unmasked, its user has no masking rule, nor has any firm but these."""


class Sibling(NamedTuple):
    """A session of a request. All of these have one user, roster and matter."""

    id: str
    new: NewSession
    owner: str | None
    ticket: Ticket


class Progress(NamedTuple):
    tokens: int
    finish_reason: FinishReason | None
    owner: str | None


_ALWAYS, _PLAIN = Conditions(), Ticket()


class Outdated(StoreError):
    """Nothing was written, and the session must be drawn up again."""


class Sessions:
    """Nothing here checks who is asking: compare `Session.user` before showing a session."""

    def __init__(self, database: Database) -> None:
        self._database = database
        self._keyed = Lookups(self._ids_by_digest)
        self._from_start = {detail: Lookups(partial(self._transcripts, detail)) for detail in Detail}

    async def create(
        self,
        new: NewSession,
        *,
        idempotency_key: str | None = None,
        owner: str | None = None,
        session_id: str | None = None,
        conditions: Conditions = _ALWAYS,
        ticket: Ticket = _PLAIN,
        preparation: Preparation | None = None,
        siblings: Sequence[Sibling] = (),
        beside: Sequence[Statement] = (),
    ) -> tuple[Session, bool]:
        """The session, and whether this call made it rather than an earlier one with the same key.

        A coordinator named as `owner` can append at epoch 0, with no further write. With none, it waits in
        the queue. Raises `NoSuchSession` if its tombstone came first, and `RosterRetired`, `KeyRevoked` or
        `Outdated` for the conditions. Its `siblings` and the statements `beside` it land with it, or never.
        """
        session_id, now = session_id or new_id(), time.time()
        once = None if idempotency_key is None else _digest(new.user, idempotency_key)
        key = terms.matter_key(new.matter) if new.matter else None
        change = _change_of(new, conditions.change)
        checked = session_id, once, conditions.deletions, conditions.key_id, now, new.roster
        roster = f"{same('id', '$6')} AND retired_at IS NULL" + f" AND id IN ({CURRENT})" * conditions.current
        everyone = {session_id: new} | {each.id: each.new for each in siblings}
        (record, *records), chunking = await chunks.plan(self._database, everyone)
        insert = Statement(
            f"""INSERT INTO sessions
                (id, once, created_at, roster, user_id, request, matter, matter_key, owner, scopes, minute,
                 tier, warm, unread, tag, prompt_tokens, packs, accepting_ms, masking_ms)
                SELECT $1, $2, $5, id, $7, $8, $9, $10, $11, $12, ({MINUTES}),
                       $13, $14, $15, $16, $17, $18, $19, $20
                FROM rosters WHERE {roster} AND {_UNBARRED} AND {_KEY_VALID} {{for_share}}
                ON CONFLICT DO NOTHING RETURNING 1""",
            (
                *checked,
                new.user,
                record.request,
                new.matter,
                key,
                owner,
                ",".join(change.scopes),
                *ticket,
                len(new.prompt),
                record.packs,
                *(preparation or (None, None)),
            ),
            guard=True,
        )
        changes = terms.changing(new.user, change, session_id) + _joining(session_id, siblings, records)
        if conditions.masked_firms is not None and not new.masking:
            changes.append(no_new_rule(new.user, conditions.masked_firms))  # once it holds the key's row
        guards = [conditions.guard] if conditions.guard else []
        long = any(map(recipes.is_long, everyone.values()))
        lock = lock_for(session_id, new.user, change.scopes, once, long)
        if await self._database.transact(*guards, insert, *chunking, *changes, *beside, lock=lock):
            return Session(**msgspec.structs.asdict(new), id=session_id, created_at=now, owner=owner), True
        earlier = f"{_SESSIONS} WHERE {same('s.id', '$1')} OR {same('s.once', '$2')}"
        proofs = lost_row("sessions"), lost_row("sessions", "$2", by="once")
        for session in await self._find(Detail.WHOLE, earlier, proofs, session_id, once):
            return session, session.id == session_id
        [(unbarred, valid, usable)] = await read_whole(
            self._database,
            f"""SELECT {_UNBARRED} AS unbarred, {_KEY_VALID} AS valid,
                       EXISTS (SELECT 1 FROM rosters WHERE {roster}) AS usable""",
            [lost_row("keys", "$4"), lost_row("rosters", "$6")],
            *checked,
        )
        if not unbarred or (guards and not await self._database.transact(*guards)):
            raise NoSuchSession(f"session {session_id} was deleted")
        if not valid:
            raise KeyRevoked("the key was revoked")
        if not usable:
            raise RosterRetired(f"roster {new.roster} is retired, replaced or unknown")
        raise Outdated("what the session was drawn up from has changed")

    async def bar(
        self, session: str, new: NewSession, change: terms.Change | None, siblings: Sequence[Sibling] = ()
    ) -> None:
        """Ends a `create` with no idempotency key for good, whether it has landed or is yet to."""
        long = any(map(recipes.is_long, (new, *(each.new for each in siblings))))
        now, lock = time.time(), lock_for(session, new.user, _change_of(new, change).scopes, None, long)
        burying = _burying([session, *(each.id for each in siblings)])
        sql = f"""INSERT INTO tombstones (id, number, deleted_at)
                 SELECT $1, 0, $2
                 WHERE NOT EXISTS (SELECT 1 FROM sessions WHERE id = $1)
                 ON CONFLICT DO NOTHING {EVEN_IF_LATE}"""
        await self._database.transact(Statement(sql, (session, now)), *burying, lock=lock)

    async def get(self, session: str, detail: Detail = Detail.WHOLE) -> Session | None:
        source = f"{_SESSIONS} WHERE {same('s.id', '$1')}"
        return next(iter(await self._find(detail, source, [lost_row("sessions")], session)), None)

    async def by_idempotency_key(self, user: str, key: str) -> Session | None:
        return (await self.under_key(user, key))[0]

    async def under_key(self, user: str, key: str) -> tuple[Session | None, int]:
        """The session that has this idempotency key, and how many that had it were deleted."""
        session, deletions = await self._keyed.get(_digest(user, key)) or (None, 0)
        return None if session is None else await self.get(session), deletions

    async def has_place(self, user: str, session: str) -> bool:
        """Whether her history can go on from this session, which may have been deleted. 0 is no place."""
        sql = """SELECT 1 FROM sessions WHERE id = $1 AND user_id = $2
                 UNION ALL SELECT 1 FROM tombstones WHERE id = $1 AND number > 0"""
        proofs = [lost_row(table) for table in ("sessions", "tombstones")]
        return bool(await read_whole(self._database, sql, proofs, session, user))

    async def get_many(self, sessions: Sequence[str]) -> list[Session]:
        """With `Detail.STATE`."""
        return await self._find(Detail.STATE, _CHOSEN, _NONE_LOST, batch=_ids(sessions))

    async def progress(self, sessions: Sequence[str]) -> dict[str, Progress]:
        """Much lighter than `get_many`."""
        sql = f"""SELECT s.id, coalesce(live.count, s.count), s.finish_reason, live.owner, live.id
                  FROM {_CHOSEN}"""
        rows = await read_whole(self._database, sql, _NONE_LOST, batch=_ids(sessions))
        for session, _, finish_reason, _, live in rows:
            _require_live(session, finish_reason, live)
        return {row[0]: Progress(*row[1:4]) for row in rows}

    async def require_open_whole(self) -> None:
        """For an answer that counts the open sessions."""
        await require(self._database, lost("live", "i.finish_reason IS NULL"))

    async def read(self, session: str, after: int = 0, detail: Detail = Detail.WHOLE) -> Transcript | None:
        """The session and its committed tokens from position `after` on."""
        if after == 0:
            return await self._from_start[detail].get(session)
        return next(iter(await self.read_many([session], after, detail)), None)

    async def read_many(
        self, sessions: Sequence[str], after: int = 0, detail: Detail = Detail.WHOLE
    ) -> list[Transcript]:
        transcripts = []
        for session, first, data in await self._with_output(sessions, after, detail):
            start = min(after, session.count)
            tokens = segments.tokens(data)[start - first :]
            transcripts.append(Transcript(session, start, tokens, segments.last_servers(data)))
        return transcripts

    async def provenance(self, session: str) -> list[Span]:
        """Which servers produced each committed token. Raises `NoSuchSession`."""
        for _, _, data in await self._with_output([session], 0, Detail.STATE):
            return segments.spans(data)
        raise NoSuchSession(f"there is no session {session}")

    async def history(
        self,
        user: str,
        *,
        limit: int = 50,
        before: str | None = None,
        matter: str | None = None,
    ) -> list[Session]:
        """A user's sessions with `Detail.STATE`, newest first. `before` ended the previous page."""
        arguments: list[Value] = [limit, user, *([] if before is None else [before])]
        below = "" if before is None else f"AND {{0}}.number < {number_of('$3')}"
        below += f" AND NOT {is_prefill('{0}.id')}"
        where = f"{same('s.user_id', '$2')} {below.format('s')}"
        elsewhere = "FALSE"
        if matter is not None:
            arguments.append(matter)
            elsewhere = f"r.matter <> ${len(arguments)}"
            where += f" AND {same('s.matter', f'${len(arguments)}')}"
        reached = "(SELECT CASE WHEN count(*) < $1 THEN 0 ELSE min(number) END FROM found)"
        passed = f"{same('i.user_id', '$2')} AND i.number > {reached} {below.format('i')}"
        return await self._find(
            Detail.STATE,
            f"{_SESSIONS} WHERE {where} ORDER BY s.number DESC LIMIT $1",
            [unseen("sessions", passed, unless=elsewhere)],
            *arguments,
        )

    async def matters(self, user: str) -> list[str]:
        """The last 10,000 labels that a user has used, the latest first."""
        rows = await read_whole(
            self._database,
            f"""SELECT id, {checked("sessions", "matter")} AS matter, number
                FROM sessions WHERE {same("user_id", "$1")}""",
            [unseen("sessions", same("i.user_id", "$1"))],
            user,
            order="2 DESC",
            summary=f"""SELECT matter, max(number) FROM found WHERE matter <> '' AND NOT {is_prefill("id")}
                        GROUP BY matter ORDER BY 2 DESC LIMIT 10000""",
        )
        return [matter for matter, _ in rows]

    async def cancel(self, session: str) -> Session | None:
        """Ends the session if it is open, whoever owns it."""
        sql = f"UPDATE live SET finish_reason = 'cancelled' WHERE {same('id', '$1')} {EVEN_IF_LATE}"
        await self._database.write(sql, session)
        return await self.get(session, Detail.STATE)

    async def delete(self, session: str) -> bool:
        """Erases the session and leaves a tombstone. False if there never was such a session.

        It is one write, so no reader finds the session merely cancelled.
        """
        if await self._erase(same("id", "$1"), session):
            return True
        entry = f"inventory WHERE kind = 'sessions' AND {same('id', '$1')}"
        for (user,) in await self._database.read(f"SELECT user_id FROM {entry}", session):  # Its row is lost.
            sql = f"""INSERT INTO tombstones (id, number, once, deleted_at) SELECT id, number, once, $2
                      FROM {entry} ON CONFLICT DO NOTHING"""
            await self._database.transact(Statement(sql, (session, time.time())), lock=terms.lock_of(user))
        await self._database.write(f"DELETE FROM expiries WHERE {same('id', '$1')}", session)
        return await self.deleted_at(session) is not None

    async def delete_together(self, user: str, sessions: Sequence[str]) -> None:
        """In one write. They must be this user's, and nothing may be able to `create` them any more."""
        [buried] = await self._database.transact(*_burying(sessions), lock=terms.lock_of(user)) or [()]
        if len(buried) < len(sessions):  # A row may be lost.
            for session in sessions:
                await self.delete(session)

    async def delete_older(self, minute: int, *, limit: int = 200) -> int:
        """Erases up to `limit` ended sessions that began before this minute of uptime, and says how many."""
        return await self._erase(
            f"minute < $1 AND {_EXPIRED} ORDER BY minute LIMIT $2",
            *(minute, limit),
            expired=True,
        )

    async def delete_prefills_older(self, minute: int, *, limit: int = 200) -> int:
        """`delete_older` for prefills."""
        return await self._erase(f"{is_prefill('id')} AND {_EXPIRED} LIMIT $2", minute, limit, expired=True)

    async def delete_prefills(self, user: str) -> None:
        await self._erase(_HER_PREFILLS, user)

    async def prefills(self, user: str) -> list[str]:
        return [
            name
            for (name,) in await self._database.read(f"SELECT id FROM sessions WHERE {_HER_PREFILLS}", user)
        ]

    async def _erase(self, where: str, *arguments: Value, expired: bool = False) -> int:
        found = await self._database.read(
            f"SELECT id, user_id, scopes, once, packs FROM sessions WHERE {where}", *arguments
        )
        groups: defaultdict[tuple[str, str], list[str]] = defaultdict(list)
        for row in found:  # A long prompt gets a write of its own, so that no commit waits long.
            groups[lock_for(*row), row[0] if row[-1] else ""].append(row[0])
        erased, damage = 0, None
        for (lock, _), sessions in groups.items():
            writes = [Statement(_EXPIRING, batch=_ids(sessions))] * expired + _burying(sessions)
            try:
                erased += len((await self._database.transact(*writes, lock=lock) or [()])[-1])
            except Damaged as error:  # It must not keep the others.
                damage = error
        if damage and not (expired and erased):  # Retention goes on while it can erase any.
            raise damage
        return erased

    async def deleted_at(self, session: str) -> float | None:
        sql = f"SELECT {checked('tombstones', 'deleted_at')} FROM tombstones WHERE {same('id', '$1')}"
        rows = await read_whole(self._database, sql, [lost_row("tombstones")], session)
        return rows[0][0] if rows else None

    async def deleted_since(self, moment: float, *, limit: int) -> list[str]:
        """The latest sessions to be deleted after that Unix time."""
        rows = await self._database.read(
            "SELECT id FROM tombstones WHERE deleted_at > $1 ORDER BY deleted_at DESC LIMIT $2", moment, limit
        )
        return [session for (session,) in rows]

    async def _ids_by_digest(self, digests: list[bytes]) -> dict[bytes, tuple[str | None, int]]:
        rows = await read_whole(
            self._database,
            f"""SELECT digest, (SELECT id FROM sessions WHERE {same("once", "digest")} AND once IS NOT NULL),
                       (SELECT count(*) FROM tombstones WHERE once = digest AND once IS NOT NULL)
                FROM {{batch}}""",
            [in_batch(lost_row("sessions", "digest", by="once"))],
            batch=Batch("digest {blob}", [(digest,) for digest in digests]),
        )
        return {row[0]: (row[1], row[2]) for row in rows}

    async def _transcripts(self, detail: Detail, sessions: list[str]) -> dict[str, Transcript]:
        return {each.session.id: each for each in await self.read_many(sessions, 0, detail)}

    async def _find(
        self,
        detail: Detail,
        source: str,
        proofs: Sequence[str],
        *arguments: Value,
        batch: Batch | None = None,
    ) -> list[Session]:
        """The newest first."""
        sql = f"SELECT {_COLUMNS} FROM {source}"
        rows = await read_whole(self._database, sql, proofs, *arguments, batch=batch)
        return await self._sessions(sorted(rows, key=lambda row: -row[-2]), detail)

    async def _sessions(self, rows: Sequence[Row], detail: Detail) -> list[Session]:
        """One that is deleted before its chunks are read is left out."""
        long = {row[1]: _recipe(row) for row in rows if row[-3] is not None}
        joined = await chunks.join(self._database, list(long.values()), detail) if long else []
        records, sessions = dict(zip(long, joined, strict=True)), []
        for row in rows:
            if (name := row[1]) not in long:
                sessions.append(_session(row, _decode(_request(row))))
            elif new := records[name]:
                sessions.append(_session(row, new, long[name].preview * (detail is Detail.STATE)))
            elif await self.deleted_at(name) is None:
                raise Loss("chunks", name).error()
        return sessions

    async def _with_output(
        self, sessions: Sequence[str], after: int, detail: Detail
    ) -> list[tuple[Session, int, bytes]]:
        """Each session, a position at or before `after`, and its segments from there."""
        pages: defaultdict[str, list[Row]] = defaultdict(list)
        if sessions:
            for row in await read_whole(
                self._database, _WITH_OUTPUT, _NONE_LOST, after, batch=_ids(sessions)
            ):
                pages[row[4]].append(row)
        for rows in pages.values():
            rows.sort(key=lambda row: (row[3] is not None, row[0]))
        found = await self._sessions([rows[-1][3:] for rows in pages.values()], detail)
        return [_joined(session, pages[session.id], after) for session in found]


def _joined(session: Session, rows: list[Row], after: int) -> tuple[Session, int, bytes]:
    if rows[0][0] > after or any(one[1] != following[0] for one, following in pairwise(rows)):
        raise Loss("pages", session.id).error()
    return session, rows[0][0], b"".join(row[2] for row in rows)


def _require_live(session: str, finish_reason: str | None, live: str | None) -> None:
    if finish_reason is None and live is None:
        raise Loss("live", session).error()


def number_of(session: str) -> str:
    """SQL for the place in history of the session, deleted or not, whose id is the SQL `session`."""
    return f"""(SELECT number FROM sessions WHERE {same("id", session)}
                UNION ALL SELECT number FROM tombstones WHERE {same("id", session)} LIMIT 1)"""


def is_prefill(column: str) -> str:
    """SQL. The range is for the index, in any collation. The row's own id decides."""
    starts = f"substr({column}, 1, {len(PREFILL)}) = '{PREFILL}'"
    return f"({column} BETWEEN '{PREFILL}' AND '{PREFILL}z' AND {starts})"


def _joining(first: str, siblings: Sequence[Sibling], records: Sequence[chunks.Record]) -> list[Statement]:
    """Saves a request's further sessions, in order. They take what they share from the first's rows."""
    if not siblings:
        return []
    shared = "created_at, minute, roster, user_id, matter, matter_key, scopes, accepting_ms, masking_ms"
    own = "id, owner, request, packs, tier, warm, unread, tag, prompt_tokens"
    rows = Batch(
        "id TEXT, owner TEXT, request {blob}, packs INTEGER, tier INTEGER, warm INTEGER, unread INTEGER, "
        "tag BIGINT, prompt_tokens INTEGER, place INTEGER",
        [
            (each.id, each.owner, *records[place], *each.ticket, len(each.new.prompt), place)
            for place, each in enumerate(siblings)
        ],
    )
    insert = f"""INSERT INTO sessions ({own}, {shared}) SELECT {own}, {shared}
                 FROM {{batch}} CROSS JOIN (SELECT {shared} FROM sessions WHERE {same("id", "$1")}) AS eldest
                 WHERE NOT EXISTS (SELECT 1 FROM tombstones AS t WHERE t.id = batch.id) ORDER BY place"""
    return [Statement(insert, (first,), rows)]


def new_id() -> str:
    return secrets.token_hex(12)


def _change_of(new: NewSession, change: terms.Change | None) -> terms.Change:
    """A session that was masked by nothing still lists its matter."""
    return change or terms.Change({terms.scope_of(new.matter): None})


def lock_for(session: str, user: str, scopes: Sequence[str], once: bytes | None, packs: int | None) -> str:
    """Keeps a session's deletion apart from any write that would make it, or keep its names or chunks."""
    return terms.lock_of(user) if scopes or packs else once.hex() if once else session


def _burying(sessions: Sequence[str]) -> list[Statement]:
    """A new tombstone erases its session."""
    sql = """INSERT INTO tombstones (id, number, once, deleted_at) SELECT id, number, once, $1
             FROM sessions WHERE id IN (SELECT id FROM {batch}) AND id || '' IN (SELECT id FROM {batch})
             ON CONFLICT DO NOTHING RETURNING 1"""
    return [Statement(sql, (time.time(),), _ids(sessions))]


_HER_PREFILLS = f"{is_prefill('id')} AND user_id || '' = $1"
_EXPIRING = """INSERT INTO expiries SELECT id FROM sessions WHERE id IN (SELECT id FROM {batch})
               ON CONFLICT DO NOTHING"""
_UNBARRED = """(NOT EXISTS (SELECT 1 FROM tombstones WHERE id = $1) AND (CAST($3 AS BIGINT) IS NULL
               OR $3 >= (SELECT count(*) FROM tombstones WHERE once = $2 AND once IS NOT NULL)))"""
_KEY_VALID = """(CAST($4 AS TEXT) IS NULL OR EXISTS (SELECT 1 FROM keys WHERE id = $4 AND revoked_at IS NULL
                AND (expires_at IS NULL OR expires_at > $5) {for_share}))"""
_PROGRESS = (
    "id",
    "created_at",
    "count",
    "dropped",
    "owner",
    "epoch",
    "finish_reason",
    "failure",
    "cached_tokens",
)
_decode = msgspec.msgpack.Decoder(NewSession).decode


def _request(row: Row) -> bytes:
    if not row[0]:
        raise Loss("sessions", row[1]).error()
    return bytes(row[0])


def _recipe(row: Row) -> recipes.Recipe:
    if (recipe := recipes.Recipe.decode(row[0])) is None:
        raise Loss("sessions", row[1]).error()
    return recipe


def _session(row: Row, new: NewSession, preview: str = "") -> Session:
    _, *progress, _, _, live = row
    _require_live(row[1], row[7], live)
    return Session(
        **msgspec.structs.asdict(new), **dict(zip(_PROGRESS, progress, strict=True)), stored_preview=preview
    )


def _ids(sessions: Sequence[str]) -> Batch:
    return Batch("id TEXT", [(session,) for session in dict.fromkeys(sessions)])


def _digest(user: str, key: str) -> bytes:
    return hashlib.sha256(f"{user}:{key}".encode(errors="surrogatepass")).digest()[:16]
