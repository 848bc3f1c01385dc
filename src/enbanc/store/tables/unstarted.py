"""The open sessions that have no token yet, whose prompts may not have reached the firms."""

from collections.abc import Collection

from enbanc.store.database import EVEN_IF_LATE, Batch, Database, rechecked, same


class Unstarted:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def before(self, session: str, sources: Collection[str]) -> list[str]:
        """Those saved before it that are its `sources` or refer to its own scope, oldest first.

        Nothing need link drafts with no matter, so if it has sources, any of those may be of its line.
        """
        rows = await self._database.read(
            f"""SELECT s.id, s.matter, s.scopes, later.scopes FROM sessions AS later CROSS JOIN live
                CROSS JOIN sessions AS s WHERE {same("later.id", "$1")} AND live.user_id = later.user_id
                AND live.count = 0 AND live.number < later.number AND {same("s.id", "live.id")}
                ORDER BY live.number""",
            session,
        )
        return [
            name
            for name, matter, scopes, its in rows
            if name in sources or (sources and not matter) or (its and its.split(",")[0] in scopes.split(","))
        ]

    async def of(self, users: Collection[str]) -> list[str]:
        sql = "SELECT id FROM live WHERE user_id IN (SELECT id FROM {batch}) AND count = 0 ORDER BY number"
        return [name for (name,) in await self._database.read(sql, batch=_ids(users))]

    async def fail(self, sessions: Collection[str], failure: str) -> list[str]:
        """Returns those that it ended. One that has got a token meanwhile goes on."""
        sql = f"""UPDATE live SET finish_reason = 'failed', failure = $1
                  WHERE {rechecked("id IN (SELECT id FROM {batch})")} AND count = 0
                  RETURNING id {EVEN_IF_LATE}"""
        return [name for (name,) in await self._database.write(sql, failure, batch=_ids(sessions))]


def _ids(names: Collection[str]) -> Batch:
    return Batch("id TEXT", [(name,) for name in names])
