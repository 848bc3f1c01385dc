"""The consortium's published standard texts."""

import hashlib
import time

import msgspec

from enbanc.domain.search import distinct_words, query_words
from enbanc.store.checksums import checked
from enbanc.store.database import Database, Statement
from enbanc.store.integrity.inventory import Loss, lost, lost_row, read_whole, same, unlisting
from enbanc.store.tables.registry import Registry

MOST_PRECEDENTS = 2000
MOST_CHARACTERS = 10_000_000
"""Of all the texts together. Every coordinator and server holds their tokens."""
_PREVIEW = 200
_TITLE, _START, _WORDS, _TEXT = (checked("precedents", x) for x in ("title", "preview", "words", "content"))
_SUMMARY = f"id, {_TITLE} AS title, {_START} AS preview, characters, created_at"
_NONE_LOST = [lost("precedents")]


class PrecedentSummary(msgspec.Struct, frozen=True):
    """A published precedent in a list. `preview` is its text, cut short."""

    id: str
    title: str
    preview: str
    characters: int
    created_at: float


class Precedent(PrecedentSummary, frozen=True):
    """A published precedent. A prompt that starts with its text starts warm."""

    text: str


class Precedents:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def publish(self, title: str, text: str) -> Precedent | None:
        """None if there is no room. The id comes from the content, so publishing twice does no harm."""
        name = hashlib.sha256(msgspec.msgpack.encode((title, text))).hexdigest()[:24]
        words = distinct_words(f"{title}\n{text}")
        insert = Statement(
            f"""INSERT INTO precedents (id, title, preview, characters, created_at, words, content)
                SELECT $1, $2, $3, $4, $5, $6, $7
                WHERE (SELECT count(*) FROM precedents) < {MOST_PRECEDENTS}
                  AND (SELECT coalesce(sum(characters), 0) FROM precedents) <= $8
                ON CONFLICT DO NOTHING RETURNING 1""",
            (name, title, text[:_PREVIEW], len(text), time.time(), words, text, MOST_CHARACTERS - len(text)),
        )
        await self._database.transact(insert, lock="precedents")
        if published := await self.get(name):
            await Registry(self._database).note_change()
        return published

    async def withdraw(self, precedent: str) -> None:
        """Only the publication that it has seen, so that it spares a later one if it lands late."""
        named = same("id", "$1")
        found = await self._database.read(
            f"""SELECT created_at FROM precedents WHERE {named}
                UNION ALL SELECT created_at FROM inventory WHERE kind = 'precedents' AND {named}""",
            precedent,
        )
        if len(found) == 1:  # The other row may come back from a standby, and with it the precedent.
            raise Loss("precedents", precedent).error()
        if found:
            seen, arguments = f"{named} AND created_at = $2", (precedent, found[0][0])
            await self._database.transact(
                Statement(f"DELETE FROM precedents WHERE {seen}", arguments),
                unlisting("precedents", seen, arguments),
                lock="precedents",
            )
            await Registry(self._database).note_change()

    async def get(self, precedent: str) -> Precedent | None:
        sql = f"SELECT {_SUMMARY}, {_TEXT} AS content FROM precedents WHERE {same('id', '$1')}"
        rows = await read_whole(self._database, sql, [lost_row("precedents")], precedent)
        return Precedent(*rows[0]) if rows else None

    async def starting_like(self, text: str) -> list[str]:
        """The texts of those whose preview is a start of `text`."""
        rows = await read_whole(
            self._database,
            f"SELECT {_TEXT} FROM precedents WHERE preview = substr($1, 1, length(preview))",
            _NONE_LOST,
            text[:_PREVIEW].partition("\0")[0],
        )
        return [row[0] for row in rows]

    async def ids(self) -> list[str]:
        """The oldest first."""
        sql = "SELECT id, created_at FROM precedents"
        return [row[0] for row in await read_whole(self._database, sql, _NONE_LOST, order="2, 1")]

    async def search(self, query: str = "") -> list[PrecedentSummary]:
        """Those whose title or text has every word of the query, in order of title."""
        words = query_words(query)
        holds = " AND ".join(["TRUE", *(f"{{position}}({_WORDS}, ${n}) > 0" for n, _ in enumerate(words, 1))])
        sql = f"SELECT {_SUMMARY} FROM precedents WHERE {holds}"
        rows = await read_whole(self._database, sql, _NONE_LOST, *words)
        return sorted(
            (PrecedentSummary(*row) for row in rows), key=lambda each: (each.title.casefold(), each.id)
        )
