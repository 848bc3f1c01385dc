"""Users and their keys."""

import hashlib
import secrets
import time

import msgspec

from enbanc.store.database import Batch, Database, Row
from enbanc.store.lookups import Lookups


class User(msgspec.Struct, frozen=True):
    id: str
    name: str
    firm: str
    admin: bool


class Key(msgspec.Struct, frozen=True):
    """What is known about a key. The key itself is never stored."""

    id: str
    user: User
    created_at: float
    revoked_at: float | None


def new_key() -> str:
    return "enb-" + secrets.token_urlsafe(32)


def key_id(key: str) -> str:
    """Keys are long and random, so a fast hash is as safe as a slow one."""
    return hashlib.sha256(key.encode(errors="surrogatepass")).hexdigest()[:32]


class Accounts:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._holders = Lookups(self.holders)

    async def add_user(
        self, name: str, firm: str, *, admin: bool = False, user_id: str | None = None
    ) -> User:
        """The user of this name, firm and kind, who is created if new. A `user_id` sets namesakes apart."""
        user_id = user_id or hashlib.sha256(msgspec.msgpack.encode((name, firm, admin))).hexdigest()[:20]
        await self._database.write(
            "INSERT INTO users (id, name, firm, admin) VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING",
            *(user_id, name, firm, admin),
        )
        return User(user_id, name, firm, admin)

    async def add_key(self, user: str, key: str | None = None) -> str:
        """Gives a user one more key, a fresh one by default. A revoked key stays revoked."""
        key = key or new_key()
        await self._database.write(
            "INSERT INTO keys (id, user_id, created_at) VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
            *(key_id(key), user, time.time()),
        )
        return key

    async def authenticate(self, key: str) -> User | None:
        return await self._holders.get(key_id(key))

    async def users(self) -> list[User]:
        rows = await self._database.read("SELECT id, name, firm, admin FROM users ORDER BY firm, name")
        return [_user(row) for row in rows]

    async def keys(self) -> list[Key]:
        """Every key ever issued, revoked or not."""
        rows = await self._database.read(
            """SELECT users.id, name, firm, admin, keys.id, created_at, revoked_at
               FROM keys JOIN users ON users.id = keys.user_id ORDER BY firm, name, created_at"""
        )
        return [Key(row[4], _user(row), row[5], row[6]) for row in rows]

    async def revoke(self, key_or_user_id: str) -> int:
        """Revokes one key, or all of a user's, and says how many keys the id names."""
        rows = await self._database.write(
            "UPDATE keys SET revoked_at = coalesce(revoked_at, $2) WHERE id = $1 OR user_id = $1 RETURNING 1",
            *(key_or_user_id, time.time()),
        )
        return len(rows)

    async def holders(self, keys: list[str]) -> dict[str, User]:
        """The user of each of these key ids that is valid."""
        rows = await self._database.read(
            """SELECT users.id, name, firm, admin, keys.id FROM keys JOIN users ON users.id = keys.user_id
               WHERE keys.id IN (SELECT id FROM {batch}) AND revoked_at IS NULL""",
            batch=Batch("id TEXT", [(key,) for key in keys]),
        )
        return {row[4]: _user(row) for row in rows}


def _user(row: Row) -> User:
    return User(row[0], row[1], row[2], bool(row[3]))
