"""Rosters, and the tokenizers that they name."""

import time

import msgspec

from enbanc.domain.roster import Roster
from enbanc.store.checksums import checked
from enbanc.store.database import Database, Statement
from enbanc.store.errors import RosterChanged, RosterRetired
from enbanc.store.integrity.inventory import lost, lost_row, read_whole, same
from enbanc.store.lookups import Lookups


class RosterRecord(msgspec.Struct, frozen=True):
    id: str
    roster: Roster
    current: bool
    """Whether new sessions get it."""
    created_at: float
    retired_at: float | None
    open_sessions: int


class Rosters:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._current = Lookups(self._read_current)

    async def adoptions(self) -> int:
        """How many times a roster has been made current."""
        return int((await self._database.read(_ADOPTIONS))[0][0])

    async def add(self, roster: Roster, *, current: bool = True, after: int | None = None) -> None:
        """With `after`, it changes nothing unless `adoptions` is still that, however late or often it lands.

        It then raises `RosterChanged`, unless this roster is among those that were adopted since.
        """
        insert = Statement(
            "INSERT INTO rosters (id, content, created_at) VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
            (roster.id, msgspec.json.encode(roster), time.time()),
        )
        if current:
            await self._adopt(roster.id, after, insert)
        else:
            await self._database.transact(insert, lock=_LOCK)

    async def make_current(self, roster: str) -> None:
        await self._adopt(roster, None)

    async def retire(self, roster: str) -> None:
        """Ends the roster's open sessions with `roster_retired`, and refuses new ones for good."""
        sql = f"""UPDATE rosters SET retired_at = coalesce(retired_at, $2)
                  WHERE {same("id", "$1")} AND id NOT IN ({CURRENT}) RETURNING 1"""
        if not await self._database.transact(Statement(sql, (roster, time.time()), guard=True), lock=_LOCK):
            raise RosterChanged(f"roster {roster} is unknown, or is current and must be replaced first")

    async def get(self, roster: str) -> Roster | None:
        """Any roster ever added. Rosters never change, so the answer can be cached."""
        sql = f"SELECT {_CONTENT} FROM rosters WHERE {same('id', '$1')}"
        rows = await read_whole(self._database, sql, [lost_row("rosters")], roster)
        return _decode(rows[0][0]) if rows else None

    async def current(self) -> Roster | None:
        return await self._current.get(None)

    async def all(self, most_sessions: int = 2**31 - 1) -> list[RosterRecord]:
        """It counts no more than `most_sessions` open sessions of each."""
        rows = await read_whole(
            self._database,
            f"""SELECT id, {_CONTENT}, id IN ({CURRENT}), created_at, retired_at,
                       (SELECT count(*) FROM (
                           SELECT 1 FROM live WHERE live.roster = rosters.id LIMIT {most_sessions}) AS x)
                FROM rosters""",
            [lost("rosters")],
            order="4, 1",
        )
        return [
            RosterRecord(name, _decode(content), bool(current), *rest)
            for name, content, current, *rest in rows
        ]

    async def last_weights(self) -> dict[str, float]:
        """Each firm's weight in the latest roster to be current that seated it."""
        sql = f"SELECT {_CONTENT}, adopted FROM rosters WHERE adopted > 0"
        rows = await read_whole(self._database, sql, [lost("rosters")], order="2")
        return {member.firm: member.weight for content, _ in rows for member in _decode(content).members}

    async def add_tokenizer(self, fingerprint: str, content: bytes) -> None:
        await self._database.write(
            "INSERT INTO tokenizers (fingerprint, content) VALUES ($1, $2) ON CONFLICT DO NOTHING",
            *(fingerprint, content),
        )

    async def tokenizer(self, fingerprint: str) -> bytes | None:
        sql = f"SELECT {checked('tokenizers', 'content')} FROM tokenizers WHERE {same('fingerprint', '$1')}"
        rows = await read_whole(self._database, sql, [lost_row("tokenizers")], fingerprint)
        return rows[0][0] if rows else None

    async def _adopt(self, roster: str, after: int | None, *first: Statement) -> None:
        adoption = Statement(
            f"""UPDATE rosters SET adopted = ({_ADOPTIONS}) + 1
                WHERE {same("id", "$1")} AND retired_at IS NULL
                AND (coalesce($2, ({_ADOPTIONS})) = ({_ADOPTIONS})) RETURNING 1""",
            (roster, after),
            guard=True,
        )
        if await self._database.transact(*first, adoption, lock=_LOCK):
            return
        if after in (None, await self.adoptions()):
            raise RosterRetired(f"roster {roster} is retired or unknown")
        if not await self._database.read(
            "SELECT 1 FROM rosters WHERE id = $1 AND adopted > $2", roster, after
        ):
            raise RosterChanged("another roster has become current")

    async def _read_current(self, _: list[None]) -> dict[None, Roster]:
        later = "i.retired_at IS NULL AND i.adopted > (SELECT coalesce(max(adopted), 0) FROM found)"
        sql = f"SELECT {_CONTENT}, adopted FROM rosters WHERE {same('id', f'({CURRENT})')}"
        rows = await read_whole(self._database, sql, [lost("rosters", later)])
        return {None: _decode(rows[0][0])} if rows else {}


CURRENT = "SELECT id FROM rosters WHERE adopted > 0 AND retired_at IS NULL ORDER BY adopted DESC, id LIMIT 1"
_CONTENT = checked("rosters", "content")
_ADOPTIONS = "SELECT coalesce(max(adopted), 0) FROM rosters"
_LOCK = "rosters"
_decode = msgspec.json.Decoder(Roster).decode
