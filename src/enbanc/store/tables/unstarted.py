"""The open sessions that have no token yet, whose prompts may not have reached the firms."""

from collections.abc import Collection
from typing import NamedTuple

from enbanc.store.database import EVEN_IF_LATE, Batch, Database, Statement, rechecked, same
from enbanc.store.tables.scopes import NO_MATTER

_REACHED = f"""SELECT s.id FROM live CROSS JOIN sessions AS s
               WHERE live.user_id = $1 AND live.count = 0 AND {same("s.id", "live.id")}
               AND ($2 AND s.matter = '' OR s.id IN (SELECT id FROM {{batch}} WHERE kind = 'source')
                    OR {{position}}(s.scopes, $3) > 0)
               AND s.id NOT IN (SELECT id FROM {{batch}} WHERE kind = 'known')"""


class Reach(NamedTuple):
    """The sessions that a Hide binds, which are those that heed its scope, and its request's sources.

    Nothing need link drafts with no matter, so if there are sources, any of those may have their words.
    """

    user: str
    scope: str
    sources: Collection[str]

    def beyond(self, known: Collection[str]) -> Statement:
        """Finds those that wait, apart from the `known`."""
        kinds = {"source": self.sources, "known": known}
        batch = Batch("id TEXT, kind TEXT", [(name, kind) for kind in kinds for name in kinds[kind]])
        return Statement(
            _REACHED, (self.user, bool(self.sources) or self.scope == NO_MATTER, self.scope), batch
        )

    def only(self, known: Collection[str]) -> list[Statement]:
        """A guard that no other waits.

        A write with no matter takes no lock of its user's, but holds its key's row. So this first waits for
        those that are under way, and the later ones wait for this.
        """
        keys = "SELECT 1 FROM keys WHERE user_id = $1 ORDER BY id {for_update}"
        others = self.beyond(known)
        guard = others._replace(sql=f"SELECT 1 WHERE NOT EXISTS ({others.sql})", guard=True)
        return [*[Statement(keys, (self.user,))] * (self.scope == NO_MATTER), guard]


class Unstarted:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def within(self, reach: Reach, known: Collection[str]) -> list[str]:
        sql, arguments, batch, _ = reach.beyond(known)
        return [name for (name,) in await self._database.read(sql, *arguments, batch=batch)]

    async def of(self, users: Collection[str]) -> list[str]:
        sql = "SELECT id FROM live WHERE user_id IN (SELECT id FROM {batch}) AND count = 0 ORDER BY number"
        return [name for (name,) in await self._database.read(sql, batch=_ids(users))]

    async def fail(self, sessions: Collection[str], failure: str) -> list[str]:
        """Returns those that it ended. One that has got a token meanwhile goes on."""
        write = failing(sessions, failure)
        rows = await self._database.write(f"{write.sql} {EVEN_IF_LATE}", failure, batch=write.batch)
        return [name for (name,) in rows]


def failing(sessions: Collection[str], failure: str) -> Statement:
    sql = f"""UPDATE live SET finish_reason = 'failed', failure = $1
              WHERE {rechecked("id IN (SELECT id FROM {batch})")} AND count = 0 RETURNING id"""
    return Statement(sql, (failure,), _ids(sessions))


def _ids(names: Collection[str]) -> Batch:
    return Batch("id TEXT", [(name,) for name in names])
