"""Sessions as coordinators see them: who may write each, and the fenced append."""

import asyncio
from collections import Counter
from collections.abc import Iterable, Sequence

import msgspec
import structlog
from msgspec.structs import astuple

from enbanc.domain.session import FinishReason, Session
from enbanc.store.checksums import checked
from enbanc.store.database import Batch, Database, Row, same
from enbanc.store.errors import Damaged, StoreError, Unavailable
from enbanc.store.integrity.inventory import apart
from enbanc.store.sqlite.executor import HAS_MOVED
from enbanc.store.tables import segments
from enbanc.store.tables.sessions import Sessions

DISPUTE = "standing/dispute/"
"""A disputed server has a document of this name, followed by its own."""
_RETRY_S = 0.1


def is_dispute(name: str) -> str:
    """SQL. The range is for the index, in any collation. The row's own name decides."""
    return f"{name} BETWEEN 'standing/dispute' AND 'standing/disputf' AND {name} || '' LIKE '{DISPUTE}%'"


class Lease(msgspec.Struct, frozen=True):
    """Who is writing an open session."""

    session: str
    owner: str | None
    epoch: int
    roster: str


class Census(msgspec.Struct, frozen=True):
    """What one coordinator needs to know of the open sessions, several times a second."""

    epochs: dict[str, int]
    """Of its own, oldest first."""
    held: dict[str, int]
    """How many of those each roster has."""
    owners: set[str]
    """Every owner of an open session, and every listed coordinator, if `others` were asked for."""


class Append(msgspec.Struct, frozen=True):
    """The next tokens of one session. It may have none, if it only ends the session."""

    session: str
    epoch: int
    start: int
    """How many output tokens come before these."""
    tokens: list[int]
    servers: bytes
    """The tokens x firms matrix of the server numbers that were blended."""
    dropped: float = 0.0
    """The weighted dropped mass, summed over these tokens."""
    finish_reason: FinishReason | None = None
    failure: str | None = None
    cached_tokens: int = 0
    """Saved only with the session's first tokens."""
    before: bytes = b""
    """The stored provenance of the token before `start`, if it is known. It lets these take less room."""


class Committed(Append, frozen=True):
    """An append that is durable. Only `Ledger.append` makes one."""


class Receipt(msgspec.Struct, frozen=True):
    committed: list[Committed]
    refused: list[Append]
    """The session has ended, has another epoch or position, or met an unheeded dispute: stop writing it."""
    damaged: list[tuple[Append, Damaged]] = []
    """These need a row that the store cannot read or write. They have held up no other."""


class Ledger:
    def __init__(self, database: Database, sessions: Sessions) -> None:
        self._database = database
        self._sessions = sessions
        self._presumed: set[str] = set()
        """The sessions whose last append was only found to be there, and so may be an earlier try's."""

    async def leases(self) -> list[Lease]:
        """Every open session, oldest first."""
        rows = await self._database.read("SELECT id, owner, epoch, roster FROM live ORDER BY number")
        return [Lease(*row) for row in rows]

    async def leases_of(self, owners: Iterable[str]) -> list[Lease]:
        """Oldest first. A failover may yet undo what it says, but then `transfer` refuses the lease."""
        rows = await self._database.peek(
            """SELECT live.id, owner, epoch, roster FROM {batch} CROSS JOIN live
               WHERE owner || '' = batch.name || '' AND (owner = batch.name) IS TRUE ORDER BY number""",
            batch=Batch("name TEXT", [(owner,) for owner in owners]),
        )
        return [Lease(*row) for row in rows]

    async def census(self, owner: str, *, others: bool = True) -> Census:
        """A failover may yet undo what it says. That costs only time, since the store fences every append."""
        rows = await self._database.peek(_CENSUS if others else f"{_OWN} ORDER BY 4", owner)
        own = [row for row in rows if row[1] is not None]
        return Census(
            {session: epoch for session, _, epoch, _ in own},
            dict(Counter(roster for _, roster, *_ in own)),
            {name for name, roster, *_ in rows if roster is None},
        )

    async def transfer(self, owner: str | None, leases: Sequence[Lease]) -> list[str]:
        """Hands over those sessions that are still open at the lease's epoch, and fences off its holder.

        Returns those sessions, unless a failover made it repeat a write that had taken effect.
        """
        rows = await self._database.write(
            f"""UPDATE live SET owner = $1, epoch = live.epoch + 1 FROM {{batch}}
                WHERE {_AT_EPOCH} RETURNING live.id""",
            owner,
            batch=Batch("id TEXT, epoch INTEGER", sorted((lease.session, lease.epoch) for lease in leases)),
        )
        moved = {session for (session,) in rows}
        return [lease.session for lease in leases if lease.session in moved]

    async def fail(self, session: str, owner: str, failure: str) -> None:
        """Ends an owner's session where it stands, without reading it."""
        await self._database.write(
            f"UPDATE live SET finish_reason = 'failed', failure = $3 WHERE {same('id', '$1')} AND owner = $2",
            *(session, owner, failure),
        )

    async def append(self, appends: Sequence[Append], heeded: Iterable[str] = ()) -> Receipt:
        """Saves at most one append a session, all in one write.

        `heeded` names the disputed servers that had no part in them. If the store has a dispute with any
        other, all are refused.

        It waits out any outage, so its caller never has to handle an unknown outcome.
        """
        if len(by_session := {append.session: append for append in appends}) != len(appends):
            raise ValueError("a batch holds at most one append for each session")
        known = "".join(f"{DISPUTE}{server}|" for server in heeded)
        parts, damaged = await apart(lambda some: self._save(some, by_session, known), list(by_session))
        saved = set[str]().union(*parts)
        return Receipt(
            [Committed(*astuple(append)) for append in appends if append.session in saved],
            [append for append in appends if append.session not in saved and append.session not in damaged],
            [(by_session[session], error) for session, error in damaged.items()],
        )

    async def _save(self, sessions: list[str], by_session: dict[str, Append], known: str) -> set[str]:
        appends = [by_session[session] for session in sorted(sessions)]
        batch = Batch(_APPEND_COLUMNS, [_row(x, x.session not in self._presumed) for x in appends])
        try:
            rows = await self._database.write(_APPEND, known, batch=batch, repeatable=False, urgent=True)
            self._presumed.difference_update(sessions)
            return {session for (session,) in rows}
        except Unavailable as error:
            structlog.get_logger().warning("commits are waiting for the store", reason=str(error))
            self._presumed.update(each.session for each in appends if not each.finish_reason)
            return await self._settle(appends, known, batch)
        except StoreError as error:
            if str(error).endswith(HAS_MOVED):  # A sound store has no other reason.
                raise
            raise Damaged(str(error)) from None

    async def _settle(self, appends: Sequence[Append], known: str, batch: Batch) -> set[str]:
        """Repeats a write whose outcome is unknown, then looks at which appends took effect either time."""
        by_session = {append.session: append for append in appends}
        while True:
            try:
                await self._repeat(known, batch)
                # If a dispute refused the repeat, the first write may yet land, and must not.
                await self._database.write(_FENCE, batch=batch)
                parts, _ = await apart(self._sessions.get_many, list(by_session))
            except Unavailable:
                await asyncio.sleep(_RETRY_S)
                continue
            return {each.id for part in parts for each in part if _reflects(each, by_session[each.id])}

    async def _repeat(self, known: str, batch: Batch) -> None:
        try:
            await self._database.write(_APPEND, known, batch=batch)
        except Unavailable:
            raise
        except StoreError:  # They are fenced off, and then found unsaved.
            pass


_OWN = "SELECT id, roster, epoch, number FROM live WHERE owner || '' = $1 AND (owner = $1) IS TRUE"
_CENSUS = f"""
    WITH RECURSIVE owners (name) AS (
        SELECT name FROM (SELECT name FROM coordinators UNION ALL SELECT '') AS listed UNION
        SELECT (SELECT owner FROM live WHERE owner || '' > owners.name || '' AND (owner > owners.name) IS TRUE
                ORDER BY owner || '' LIMIT 1) FROM owners WHERE name IS NOT NULL)
    {_OWN} UNION ALL SELECT name, NULL, 0, 0 FROM owners WHERE name <> '' ORDER BY 4
"""
"""It hops through the index from each owner to the next, and so reads one row of each other owner's.

It starts from every listed name, so that no stale entry of the index can make it hop over one of those.
"""
_APPEND_COLUMNS = """id TEXT, epoch INTEGER, start INTEGER, stop INTEGER, opening {blob}, segment {blob},
                     dropped FLOAT, finish_reason TEXT, failure TEXT, cached INTEGER"""
_AT_EPOCH = "live.id {is_batch_id} AND (live.id = batch.id) IS TRUE AND live.epoch = batch.epoch"
"""Rows are locked in the batch's order. Every batch is sorted by id, so no two writes wait for each other."""
_AT_START = f"{_AT_EPOCH} AND live.count = batch.start"
_APPEND = f"""
    UPDATE live SET count = batch.stop,
                    tail = CAST(coalesce(nullif({checked("live", "tail")}, {{no_bytes}}), batch.opening)
                                || batch.segment AS {{blob}}),
                    dropped = live.dropped + batch.dropped,
                    finish_reason = batch.finish_reason, failure = batch.failure, cached = batch.cached
    FROM {{batch}} WHERE {_AT_START} AND NOT EXISTS (
        SELECT 1 FROM documents WHERE {is_dispute("name")} AND replace($1, name || '|', '') = $1)
    RETURNING live.id
"""
_FENCE = f"UPDATE live SET epoch = live.epoch + 1 FROM {{batch}} WHERE {_AT_START} RETURNING live.id"


def _reflects(session: Session, append: Append) -> bool:
    """An epoch has one writer, so nothing else can have brought the session to this point."""
    return (
        session.epoch == append.epoch
        and session.count == append.start + len(append.tokens)
        and append.finish_reason in (None, session.finish_reason)
    )


def _row(append: Append, knows_before: bool) -> Row:
    return (
        append.session,
        append.epoch,
        append.start,
        append.start + len(append.tokens),
        *segments.pack_after(append.before if knows_before else b"", append.tokens, append.servers),
        float(append.dropped),
        append.finish_reason,
        append.failure,
        append.cached_tokens,
    )
