"""Requests whose sessions are wanted only while a connection lasts, and the gateways that hold those.

A lost row leaves its sessions to run to their end, so these tables are neither checked nor backed up.
"""

from typing import NamedTuple

from enbanc.store.database import EVEN_IF_LATE, Batch, Database, Statement, same

_SELECT = "SELECT sessions, gateway, beats FROM waiting_requests JOIN gateways ON name = gateway"
_SOME = 100
_KEPT = ""
"""In place of the digest of a request that no other can take over."""


class Held(NamedTuple):
    sessions: list[str]
    """The first names the request."""
    gateway: str
    beats: int
    """That gateway's, when this was read."""


class WaitingRequests:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def beat(self, gateway: str, beats: int) -> None:
        sql = "INSERT INTO gateways VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET name = $1, beats = $2"
        await self._database.write(sql, gateway, beats)

    async def beats(self) -> dict[str, int]:
        return {row[0]: row[1] for row in await self._database.read("SELECT name, beats FROM gateways")}

    async def strike_off(self, gateway: str, beats: int) -> None:
        sql = f"DELETE FROM gateways WHERE {same('name', '$1')} AND beats = $2"
        await self._database.write(sql, gateway, beats)

    @staticmethod
    def adding(digest: str | None, sessions: list[str], gateway: str) -> list[Statement]:
        """For the write that saves the sessions. Their gateway may not have beaten yet."""
        known = """INSERT INTO gateways SELECT $1, 0 WHERE NOT EXISTS (SELECT 1 FROM gateways WHERE name = $1)
                   ON CONFLICT DO NOTHING"""
        add = "INSERT INTO waiting_requests VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING"
        return [
            Statement(known, (gateway,)),
            Statement(add, (sessions[0], digest or _KEPT, ",".join(sessions), gateway)),
        ]

    async def alike(self, digest: str, *, but: str) -> list[Held]:
        """Those that other gateways hold."""
        return await self._find(f"{same('digest', '$1')} AND gateway <> $2", digest, but)

    async def held_by(self, gateway: str) -> list[Held]:
        return await self._find("gateway = $1", gateway)

    async def take(self, held: Held, gateway: str) -> bool:
        """False if another gateway was quicker, or its own has kept it."""
        sql = f"""UPDATE waiting_requests SET gateway = $3
                  WHERE {same("id", "$1")} AND gateway IN ($2, $3) AND digest <> $4 RETURNING 1"""
        taking = Statement(sql, (held.sessions[0], held.gateway, gateway, _KEPT), guard=True)
        return bool(await self._database.transact(taking, lock=held.sessions[0]))

    async def keep(self, sessions: list[str], gateway: str) -> bool:
        """Whether the gateway still holds the request. If so, no other can take it from now on."""
        sql = f"UPDATE waiting_requests SET digest = $3 WHERE {same('id', '$1')} AND gateway = $2 RETURNING 1"
        keeping = Statement(sql, (sessions[0], gateway, _KEPT), guard=True)
        return bool(await self._database.transact(keeping, lock=sessions[0]))

    async def end(self, sessions: list[str], gateway: str) -> None:
        """Forgets the request and cancels its open sessions, unless another gateway has taken it."""
        cancel = f"""UPDATE live SET finish_reason = 'cancelled'
                     WHERE id IN (SELECT id FROM {{batch}}) AND id || '' IN (SELECT id FROM {{batch}})
                     AND NOT EXISTS (SELECT 1 FROM waiting_requests WHERE id = $1 AND gateway <> $2)
                     {EVEN_IF_LATE}"""
        forget = f"DELETE FROM waiting_requests WHERE {same('id', '$1')} AND gateway = $2"
        await self._database.transact(
            Statement(cancel, (sessions[0], gateway), Batch("id TEXT", [(each,) for each in sessions])),
            Statement(forget, (sessions[0], gateway)),
            lock=sessions[0],
        )

    async def _find(self, where: str, *arguments: str) -> list[Held]:
        """Some, drawn at random."""
        rows = await self._database.read(
            f"{_SELECT} WHERE {where} ORDER BY random() LIMIT {_SOME}", *arguments
        )
        return [Held(sessions.split(","), gateway, beats) for sessions, gateway, beats in rows]
