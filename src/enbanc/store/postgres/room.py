"""How many of a server's connections are taken."""

import asyncpg

from enbanc.store.postgres.servers import Connection, glance

_GLANCE_S = 10.0
_OF_SERVER = """(SELECT sum(numbackends) + {more} FROM pg_stat_database)::float / (
    current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int
    - coalesce(current_setting('reserved_connections', true)::int, 0))"""
_OF_DATABASE = """(SELECT (pg_stat_get_db_numbackends(oid) + {more})::float / datconnlimit
    FROM pg_database WHERE datname = current_database() AND datconnlimit > 0)"""
_OF_ROLE = """(SELECT (SELECT count(*) + {more} FROM pg_stat_activity WHERE usename = rolname)::float
    / rolconnlimit FROM pg_roles WHERE rolname = session_user AND rolconnlimit > 0)"""


class Room:
    """A limit that the role may not read is not heeded."""

    def __init__(self) -> None:
        self._shares = [_OF_SERVER, _OF_DATABASE, _OF_ROLE]

    async def taken(self, connection: Connection, more: int = 0) -> float:
        """The share that is taken of the tightest limit, or would be with so many more connections."""
        try:
            return await _greatest(connection, *self._shares, more=more)
        except asyncpg.InsufficientPrivilegeError:
            self._shares = [share for share in self._shares if await _may_read(connection, share)]
            return await _greatest(connection, *self._shares, more=more)


async def _greatest(connection: Connection, *shares: str, more: int = 0) -> float:
    sql = f"SELECT greatest({', '.join(('0', *shares))})".format(more=more)
    [share] = await glance(connection, sql, _GLANCE_S)
    return float(share)


async def _may_read(connection: Connection, share: str) -> bool:
    try:
        await _greatest(connection, share)
    except asyncpg.InsufficientPrivilegeError:
        return False
    return True
