"""Erases the names that were detected in a matter, once no session lists it. Her choices stay."""

from collections.abc import Collection

from enbanc.store.database import Batch, Database, Statement, rechecked
from enbanc.store.integrity.inventory import lost, same
from enbanc.store.tables.scopes import lock_of, sessions_of

_UNUSED = f"names > 0 AND ({sessions_of('scopes.user_id', 'scopes.scope')} LIMIT 1) IS NULL"
_CHOSEN = f"{rechecked('user_id = $1 AND scope IN (SELECT id FROM {batch})')} AND {_UNUSED}"


async def unused(database: Database) -> set[tuple[str, str]]:
    """Each such matter, with its user."""
    return {
        (row[0], row[1]) for row in await database.read(f"SELECT user_id, scope FROM scopes WHERE {_UNUSED}")
    }


async def forget(database: Database, user: str, scopes: Collection[str]) -> None:
    """Of those that are unused. A session of hers that is lost may come back, and so keeps them all."""
    chosen, batch = f"SELECT scope FROM scopes WHERE {_CHOSEN}", Batch("id TEXT", [(x,) for x in scopes])
    if not (scopes and await database.read(chosen, user, batch=batch)):
        return
    if (await database.read(f"SELECT {lost('sessions', same('i.user_id', '$1'))}", user))[0][0]:
        return
    await database.transact(
        Statement(
            f"DELETE FROM terms WHERE {rechecked(f'user_id = $1 AND matter IN ({chosen})')}", (user,), batch
        ),
        Statement(f"UPDATE scopes SET names = 0 WHERE {_CHOSEN}", (user,), batch),
        lock=lock_of(user),
    )
