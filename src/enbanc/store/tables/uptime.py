"""For how many minutes the installation has served. Sessions age by this, since any date may be wrong."""

from enbanc.store.database import Database

MINUTES = "SELECT coalesce((SELECT minutes FROM uptime WHERE id = 0), (SELECT max(minute) FROM sessions), 0)"
"""If its row is lost, the count goes on from the newest session's, so none is deleted early."""


class Uptime:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def minutes(self) -> int:
        return int((await self._database.read(MINUTES))[0][0])

    async def advance(self, minutes: int) -> None:
        """Raises the count to `minutes`. It never falls, so nodes that time the same minute count it once."""
        await self._database.write(
            """INSERT INTO uptime VALUES (0, $1)
               ON CONFLICT (id) DO UPDATE SET minutes = $1 WHERE uptime.minutes < $1""",
            minutes,
        )
