"""The index that narrows a search to the sessions that may match. It can be rebuilt, so no backup holds it.

`search_words` has a row for every session. Once the session has ended, a gateway writes its distinct words
there. A user's written rows are sealed into blocks, each with a Bloom filter of every run of up to four
characters in its words. A search reads the user's filters, and then only the blocks that they leave in.
The words of a long prompt are kept with its chunks, and its row has only those that they lack.
"""

import asyncio
import secrets
import zlib
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from enbanc.store.checksums import checked, unsound
from enbanc.store.database import Batch, Database, Row, Value, rechecked
from enbanc.store.integrity.inventory import lost_row, of_kind, read_whole, same, unseen
from enbanc.store.tables import chunks
from enbanc.store.tables.sessions import is_prefill, number_of

BLOCK = 64
"""Sessions in a block."""
_UNREAD, _LOOSE = -1, 0
"""The `block` of a row that has no words yet, and of one that has words but is in no block."""
_FILTER_BITS = 1 << 16
_RUN = 4
_FILTERS_AT_ONCE = 128
_ROWS_AT_ONCE = 256
_NEWEST = 1 << 62
_IN_BATCH = "session {is_batch_id} AND (session = batch.id) IS TRUE"
_BLOCK_UNINDEXED = "block + 0"
"""For a condition that must not tempt the planner away from the primary key."""
_RULED_OUT = "(SELECT block FROM {batch})"
_UNREACHED = f"""(SELECT max((SELECT 'sessions ' || i.id FROM inventory AS i WHERE {of_kind("sessions")}
                              AND i.user_id = $1 AND {same("i.number", "found.number")} LIMIT 1))
                  FROM found WHERE found.id IS NULL)"""
"""The proof that each row which may match led to its session. The `id` of any other is empty."""


class Unread(NamedTuple):
    """An ended session whose words the index lacks."""

    user: str
    number: int
    session: str
    packs: int | None


class Scan:
    """One search's way through a user's sessions, newest first. Each step is one short statement."""

    def __init__(
        self, database: Database, user: str, words: Sequence[str], before: str | None, matter: str | None
    ) -> None:
        self.done = False
        self._database = database
        self._user, self._words, self._before, self._matter = user, words, before, matter
        self._wanted = int.from_bytes(_filter(run for word in words for run in _longest_runs(word)))
        self._ruled_out: list[tuple[int]] = []
        self._last_filter: int | None = _LOOSE
        """None once every filter has been read."""
        self._below = _NEWEST

    async def step(self) -> list[str]:
        """The next sessions that hold every word or have not been read yet. There may be none in a step."""
        if self._last_filter is not None:
            await self._read_filters(self._last_filter)
            return []
        if self._before is not None:
            place = f"SELECT coalesce({number_of('$1')}, 0)"
            proofs = [lost_row(table) for table in ("sessions", "tombstones")]
            [(self._below,)] = await read_whole(self._database, place, proofs, self._before)
            self._before = None
        arguments: list[Value] = [self._user, self._below, self._matter, *self._words]
        reached = f"(SELECT CASE WHEN count(*) < {_ROWS_AT_ONCE} THEN 0 ELSE min(number) END FROM found)"
        passed = rechecked(f"i.user_id = $1 AND i.number < $2 AND i.number >= {reached}")
        rows = await read_whole(
            self._database,
            f"""SELECT session AS number,
                CASE WHEN words IS NULL OR {_holds(len(self._words))} OR {unsound("search_words")} THEN (
                    SELECT CASE WHEN {checked("sessions", "matter")} = coalesce($3, matter)
                                AND NOT {is_prefill("id")} THEN id ELSE '' END
                    FROM sessions WHERE {same("number", "session")} AND user_id = $1) ELSE '' END AS id
                FROM search_words
                WHERE {rechecked("user_id = $1 AND session < $2")} AND block NOT IN {_RULED_OUT}
                ORDER BY session DESC LIMIT {_ROWS_AT_ONCE}""",
            [unseen("search_words", passed, by="number", unless=f"r.block IN {_RULED_OUT}"), _UNREACHED],
            *arguments,
            batch=Batch("block BIGINT", self._ruled_out),
            order="1 DESC",
        )
        self.done = len(rows) < _ROWS_AT_ONCE
        self._below = rows[-1][0] if rows else 0
        return [session for _, session in rows if session]

    async def _read_filters(self, after: int) -> None:
        rows = await self._database.read(
            f"""SELECT block, bits FROM search_blocks
                WHERE user_id = $1 AND block > $2 AND NOT {unsound("search_blocks")}
                ORDER BY block LIMIT {_FILTERS_AT_ONCE}""",
            *(self._user, after),
        )
        wanted = self._wanted
        self._ruled_out += [(block,) for block, bits in rows if int.from_bytes(bits) & wanted != wanted]
        self._last_filter = rows[-1][0] if len(rows) == _FILTERS_AT_ONCE else None


class SearchIndex:
    """Any number of gateways may fill it at once: every write leaves it correct by itself."""

    def __init__(self, database: Database) -> None:
        self._database = database

    def scan(
        self, user: str, words: Sequence[str], *, before: str | None = None, matter: str | None = None
    ) -> Scan:
        """`words` come from `query_words`, and there is at least one."""
        return Scan(self._database, user, words, before, matter)

    async def unread(self, after: Unread | None, limit: int, part: int = 0, parts: int = 1) -> list[Unread]:
        """In the order of users. Sessions are dealt out into `parts` by their numbers."""
        rows = await self._database.read(
            f"""SELECT w.user_id, w.session, s.id, s.packs FROM search_words AS w CROSS JOIN sessions AS s
                WHERE w.block = {_UNREAD} AND (w.user_id, w.session) > ($1, $2) AND w.session % $4 = $5
                      AND {same("s.number", "w.session")} AND s.finish_reason IS NOT NULL
                ORDER BY w.user_id, w.session LIMIT $3""",
            *(after[:2] if after else ("", 0)),
            *(limit, parts, part),
        )
        return [Unread(*row) for row in rows]

    async def add(self, read: Sequence[tuple[Unread, str]]) -> None:
        """Saves each session's `distinct_words`, and seals the blocks that this completes."""
        rows = []
        for each, words in read:
            if held := await self._chunks_words(each.number) if each.packs else []:
                words = await asyncio.to_thread(_others, words, held)
            rows.append((each.number, words, len(held)))
        await self._database.write(
            f"""UPDATE search_words SET words = batch.words, chunks = batch.chunks, block = {_LOOSE}
                FROM {{batch}} WHERE {_IN_BATCH} AND {_BLOCK_UNINDEXED} = {_UNREAD}""",
            batch=Batch("id BIGINT, words TEXT, chunks INTEGER", rows),
        )
        for (user,) in await self._database.read(
            f"""SELECT user_id FROM search_words WHERE block = {_LOOSE}
                AND user_id IN (SELECT id FROM {{batch}}) GROUP BY user_id HAVING count(*) >= {BLOCK}""",
            batch=Batch("id TEXT", [(each.user,) for each, _ in read]),
        ):
            await self._seal(user)

    async def _chunks_words(self, number: int) -> list[str]:
        return [row[0] for row in await self._database.read(f"SELECT chunks.words {_held('$1')}", number)]

    async def _filter_of(self, rows: Sequence[Row]) -> bytes:
        texts = {words for _, words, _ in rows}
        for number, _, count in rows:
            texts.update(held := await self._chunks_words(number) if count else [])
            if len(held) < count:  # Some are lost, so it may rule nothing out.
                return b"\xff" * (_FILTER_BITS // 8)
        return await asyncio.to_thread(lambda: _filter(_all_runs(texts)))

    async def _seal(self, user: str) -> None:
        """The filter is saved first, so no row is ever in a block that lacks one."""
        rows = await self._database.read(
            f"""SELECT session, words, chunks FROM search_words
                WHERE block = {_LOOSE} AND user_id = $1 AND NOT {unsound("search_words")}
                ORDER BY session LIMIT {BLOCK}""",
            user,
        )
        if len(rows) < BLOCK:  # another gateway has sealed them since they were counted
            return
        block = 1 + secrets.randbits(62)
        bits = await self._filter_of(rows)
        await self._database.write(
            "INSERT INTO search_blocks (user_id, block, bits) VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
            *(user, block, bits),
        )
        if not await self._database.write(
            f"""UPDATE search_words SET block = $1 FROM {{batch}}
                WHERE {_IN_BATCH} AND {_BLOCK_UNINDEXED} IN ({_LOOSE}, $1) RETURNING 1""",
            block,
            batch=Batch("id BIGINT", [(session,) for session, *_ in rows]),
        ):  # another gateway sealed them all first
            await self._database.write(
                "DELETE FROM search_blocks WHERE user_id = $1 AND block = $2", user, block
            )


def _held(number: str) -> str:
    return f"""FROM sessions AS s CROSS JOIN chunk_refs AS r CROSS JOIN chunks
               WHERE {same("s.number", number)} AND {same("r.session_id", "s.id")} AND {chunks.of("r")}"""


def _holds(count: int) -> str:
    """SQL for whether a row may hold so many words, from $4 on. It may if one of its chunks is lost."""
    tests = [f"{{position}}(?.words, ${n}) > 0" for n in range(4, 4 + count)]
    own = [test.replace("?", "search_words") for test in tests]
    shared = [f"count(CASE WHEN {test.replace('?', 'chunks')} THEN 1 END) > 0" for test in tests]
    either = " AND ".join(f"({one} OR {other})" for one, other in zip(own, shared, strict=True))
    return f"""CASE WHEN search_words.chunks = 0 THEN {" AND ".join(own)} ELSE (
               SELECT count(*) < search_words.chunks OR {either} {_held("search_words.session")}) END"""


def _others(words: str, held: list[str]) -> str:
    known = {word for text in held for word in text.split()}
    return " ".join(word for word in words.split() if word not in known)


def _longest_runs(word: str) -> list[str]:
    return [word[at : at + _RUN] for at in range(max(1, len(word) - _RUN + 1))]


def _all_runs(texts: Iterable[str]) -> set[str]:
    words = {word for text in texts for word in text.split()}
    longest = {word[at : at + _RUN] for word in words for at in range(len(word))}
    return {run[:length] for run in longest for length in range(1, _RUN + 1)}


def _filter(runs: Iterable[str]) -> bytes:
    bits = bytearray(_FILTER_BITS // 8)
    for run in runs:
        byte, bit = divmod(zlib.crc32(run.encode()) % _FILTER_BITS, 8)
        bits[byte] |= 1 << bit
    return bytes(bits)
