"""What nodes publish to each other: live coordinators, and the installation's small documents."""

import msgspec

from enbanc.store.database import Database


class Coordinator(msgspec.Struct, frozen=True):
    name: str
    address: str
    """Where gateways reach it."""
    draining: bool
    beats: int
    """Grows with each heartbeat. Watchers time its silence on their own clocks."""


class Registry:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def heartbeat(self, name: str, address: str, *, draining: bool = False) -> None:
        """Registers the coordinator if it is not listed, and counts a beat."""
        await self._database.write(
            """INSERT INTO coordinators (name, address, draining, beats) VALUES ($1, $2, $3, 1)
               ON CONFLICT (name)
               DO UPDATE SET address = $2, draining = $3, beats = coordinators.beats + 1""",
            *(name, address, draining),
        )

    async def coordinators(self) -> list[Coordinator]:
        rows = await self._database.read(
            "SELECT name, address, draining, beats FROM coordinators ORDER BY name"
        )
        return [Coordinator(name, address, bool(draining), beats) for name, address, draining, beats in rows]

    async def remove(self, name: str, *, beats: int | None = None) -> None:
        """Strikes a coordinator off; with `beats`, only if it has been silent since that beat."""
        await self._database.write(
            "DELETE FROM coordinators WHERE name = $1 AND beats = coalesce($2, beats)", name, beats
        )

    async def put(self, name: str, content: bytes) -> None:
        await self._database.write(
            """INSERT INTO documents (name, content) VALUES ($1, $2)
               ON CONFLICT (name) DO UPDATE SET content = $2""",
            *(name, content),
        )

    async def get(self, name: str) -> bytes | None:
        rows = await self._database.read("SELECT content FROM documents WHERE name = $1", name)
        return rows[0][0] if rows else None
