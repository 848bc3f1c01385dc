"""Sessions' accounts of their time. They are written apart from the tokens, many sessions at once."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

from enbanc.domain.session import FinishReason
from enbanc.domain.timing import LEAST_DELAY_S, LEAST_DELAY_SHARE, Cause, Timing
from enbanc.store.database import Batch, Database, Row, same
from enbanc.store.errors import Unavailable

SAVE_EVERY_S = 3.0
"""About how often a coordinator saves an open session's account."""
STALE_S = SAVE_EVERY_S + 2.0
"""An account that is further behind has no coordinator that keeps it."""
_RETRY_S = 0.25
_MOST_MS = (1 << 31) - 1
_LATEST = 1e11
"""A Unix time beyond any session's, whose minute still fits the index's INTEGER."""
_EXACT_BITS = 21
"""A time takes three bytes: so many bits, times a power of 4. It is exact up to 35 minutes."""


class Preparation(NamedTuple):
    """What a gateway spent on a session before it saved it."""

    accepting_ms: int
    masking_ms: int


class Addition(NamedTuple):
    """What a session's owner has counted since it last saved."""

    session: str
    epoch: int
    until_at: float
    """In Unix time."""
    timing: Timing


class Timed(NamedTuple):
    """A session with its account."""

    id: str
    user: str
    roster: str
    created_at: float
    finish_reason: FinishReason | None
    tokens: int
    tier: int
    accepting_ms: int
    masking_ms: int
    ordinary_ms: int
    """Its rounds, and the waits for all firms but the worst."""
    seconds: float
    delay_s: float
    timing: Timing


_OF_SESSION = f"""CROSS JOIN sessions AS s LEFT JOIN live ON {same("live.id", "s.id")}
                  WHERE {same("s.id", "t.session_id")}"""
_IN_BATCH = "t.session_id {is_batch_id} AND t.session_id || '' = batch.id"
_SECONDS = f"""(CASE WHEN s.finish_reason IS NULL AND $1 - t.until_at > {STALE_S} THEN $1 ELSE t.until_at END
                - t.created_at + CAST(s.accepting_ms + s.masking_ms AS FLOAT) / 1000)"""
_COUNT, _ORDINARY = "coalesce(live.count, s.count)", "CAST(t.ordinary_ms AS FLOAT) / 1000"
_DELAY = f"({_SECONDS} - CASE WHEN {_ORDINARY} * $2 > {_COUNT} THEN {_COUNT} / $2 ELSE {_ORDINARY} END)"
_SELECT = f"""SELECT s.id, s.user_id, s.roster, s.created_at, s.finish_reason, {_COUNT}, s.tier,
                     s.accepting_ms, s.masking_ms, t.ordinary_ms, {_SECONDS}, {_DELAY}, t.content
              FROM timings AS t {_OF_SESSION}"""
_STORED = f"""SELECT batch.id, (SELECT content FROM timings AS t WHERE {_IN_BATCH}),
                     coalesce((SELECT epoch FROM live WHERE {same("live.id", "batch.id")}),
                              (SELECT epoch FROM sessions AS s WHERE {same("s.id", "batch.id")}))
              FROM {{batch}}"""
_REPLACE = f"""UPDATE timings AS t SET content = batch.content, ordinary_ms = batch.ordinary_ms,
                   until_at = CASE WHEN batch.until_at > t.until_at THEN batch.until_at ELSE t.until_at END
               FROM {{batch}} WHERE {_IN_BATCH} AND t.content = batch.former RETURNING session_id"""
_REPLACEMENT = "id TEXT, former {blob}, content {blob}, ordinary_ms INTEGER, until_at FLOAT"


class Timings:
    """A session's delay is all its time but that of ordinary writing at `floor` tokens a second or more."""

    def __init__(self, database: Database, history: Database) -> None:
        self._database, self._history = database, history

    async def get(self, session: str, now: float, floor: float) -> Timed | None:
        sql = f"{_SELECT} AND {same('t.session_id', '$3')}"
        return next(map(_timed, await self._database.read(sql, now, float(floor), session)), None)

    async def slow(
        self, now: float, floor: float, between: tuple[float, float], user: str | None, limit: int
    ) -> list[Timed]:
        """Those that were created in that period, the most delayed first."""
        since, until = (max(-_LATEST, min(float(each), _LATEST)) for each in between)
        rows = await self._history.read(
            f"""{_SELECT} AND t.created_at BETWEEN $3 AND $4 AND s.user_id = coalesce($5, s.user_id)
                AND CAST(t.created_at / 60 AS INTEGER)
                    BETWEEN CAST($3 / 60 AS INTEGER) AND CAST($4 / 60 AS INTEGER)
                AND {_DELAY} >= {LEAST_DELAY_S} AND {_DELAY} >= {LEAST_DELAY_SHARE} * {_SECONDS}
                ORDER BY {_DELAY} DESC LIMIT $6""",
            *(now, float(floor), since, until, user, limit),
        )
        return [_timed(row) for row in rows]

    async def add(self, additions: Sequence[Addition]) -> list[Addition]:
        """Takes one for a session at most, and returns those that crossed another write and must come again.

        A former owner may have gone on counting while it was frozen or cut off, so a long addition of its is
        left out. One whose outcome an outage hides may be lost, but none is counted twice.
        """
        ids = Batch("id TEXT", [(each.session,) for each in additions])
        stored = {row[0]: row[1:] for row in await self._database.read(_STORED, batch=ids)}
        rows, taken = [], []
        for addition in sorted(additions):
            session, epoch, until_at, timing = addition
            former, present_epoch = stored[session]
            if former is not None and (epoch == present_epoch or timing.total_s <= STALE_S):
                whole = _timing(former).plus(timing)
                rows.append((session, former, _encode(whole), _ordinary_ms(whole), until_at))
                taken.append(addition)
        while rows:
            try:
                done = await self._database.write(_REPLACE, batch=Batch(_REPLACEMENT, rows), repeatable=False)
            except Unavailable:
                taken = []
                await asyncio.sleep(_RETRY_S)
            else:
                saved = {session for (session,) in done}
                return [each for each in taken if each.session not in saved]
        return []


def _timing(content: bytes) -> Timing:
    """The number of causes and their times, and then each firm's place and time."""
    end = 1 + 3 * content[0] if content else 0
    firms = range(end, len(content), 5)
    return Timing(
        [_unpack_ms(content[at : at + 3]) for at in range(1, end, 3)],
        {int.from_bytes(content[at : at + 2]): _unpack_ms(content[at + 2 : at + 5]) for at in firms},
    )


def _encode(timing: Timing) -> bytes:
    firms = (firm.to_bytes(2) + _pack_ms(ms) for firm, ms in timing.firms.items())
    return b"".join([len(timing.causes).to_bytes(), *map(_pack_ms, timing.causes), *firms])


def _pack_ms(ms: int) -> bytes:
    ms = min(max(ms, 0), _MOST_MS)
    power = max(ms.bit_length() - _EXACT_BITS + 1, 0) // 2
    return (power << _EXACT_BITS | min(round(ms / 4**power), (1 << _EXACT_BITS) - 1)).to_bytes(3)


def _unpack_ms(packed: bytes) -> int:
    power, units = divmod(int.from_bytes(packed), 1 << _EXACT_BITS)
    return units << 2 * power


def _timed(row: Row) -> Timed:
    return Timed._make([*row[:-1], _timing(row[-1])])


def _ordinary_ms(timing: Timing) -> int:
    lesser = sum(sorted(timing.firms.values())[:-1])
    return min(timing.causes[Cause.ROUNDS] + timing.causes[Cause.OTHER_FIRMS] + lesser, _MOST_MS)
