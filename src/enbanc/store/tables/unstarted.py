"""The open sessions that have no token yet, whose prompts may not have reached the firms."""

from collections.abc import Collection

from enbanc.store.database import EVEN_IF_LATE, Batch, Database, Row, Statement, rechecked, same


class Unstarted:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def before(self, session: str, sources: Collection[str]) -> list[str]:
        """Those saved before it that its Hides reach, oldest first."""
        rows = await self._database.read(
            f"""SELECT s.id, s.matter, s.scopes, later.scopes FROM sessions AS later CROSS JOIN live
                CROSS JOIN sessions AS s WHERE {same("later.id", "$1")} AND live.user_id = later.user_id
                AND live.count = 0 AND live.number < later.number AND {same("s.id", "live.id")}
                ORDER BY live.number""",
            session,
        )
        return [row[0] for row in rows if _is_reached(row, row[3].split(",")[0], sources)]

    async def reached_from(self, user: str, scope: str, sources: Collection[str]) -> list[str]:
        """`before`, for a session of that scope which is yet to be saved."""
        sql = f"""SELECT s.id, s.matter, s.scopes FROM live CROSS JOIN sessions AS s WHERE live.user_id = $1
                  AND live.count = 0 AND {same("s.id", "live.id")} ORDER BY live.number"""
        return [row[0] for row in await self._database.read(sql, user) if _is_reached(row, scope, sources)]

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


def _is_reached(row: Row, scope: str, sources: Collection[str]) -> bool:
    """Nothing need link drafts with no matter, so if there are sources, any of those may be of their line."""
    name, matter, scopes = row[0], row[1], row[2]
    return bool(name in sources or (sources and not matter) or (scope and scope in scopes.split(",")))


def _ids(names: Collection[str]) -> Batch:
    return Batch("id TEXT", [(name,) for name in names])
