"""For how many minutes the installation has served. Sessions age by this, since any date may be wrong."""

from enbanc.store.checksums import flawed
from enbanc.store.database import Database, Statement

NEWEST_MINUTE = "SELECT coalesce(max(minute), 0) FROM sessions"
MINUTES = f"""SELECT coalesce(
    (SELECT minutes FROM uptime WHERE id = 0 AND NOT {flawed("uptime")}), ({NEWEST_MINUTE}))"""
"""If its row is lost or damaged, the count goes on from the newest session's, so none is deleted early."""


class Uptime:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def minutes(self) -> int:
        return int((await self._database.read(MINUTES))[0][0])

    async def advance(self, minutes: int) -> None:
        """Raises the count to `minutes`. It never falls, so nodes that time the same minute count it once."""
        sql = """INSERT INTO uptime (id, minutes) VALUES (0, $1)
                 ON CONFLICT (id) DO UPDATE SET minutes = $1 WHERE uptime.minutes < $1"""
        await self._database.transact(
            Statement(f"DELETE FROM uptime WHERE {flawed('uptime')}"), Statement(sql, (minutes,))
        )
