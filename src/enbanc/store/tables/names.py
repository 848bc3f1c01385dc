"""Erases a matter's detected names and releases, once no session lists it. Its Hides stay.

A release must not free a name in a later matter that has the same label.
"""

import contextlib
from collections.abc import Collection

from enbanc.store.database import Batch, Database, Statement
from enbanc.store.errors import Damaged
from enbanc.store.integrity.inventory import lost, same
from enbanc.store.tables.scopes import NO_MATTER, Change, Scopes, sessions_of

_UNUSED = f"""scope <> '{NO_MATTER}' AND (names > 0 OR length(choices) > 1)
              AND ({sessions_of("scopes.user_id", "scopes.scope")} LIMIT 1) IS NULL"""
_OWN = f"{same('user_id', '$1')} AND {same('scope', '$2')}"


async def unused(database: Database) -> set[tuple[str, str, int, int]]:
    """Each such matter that holds anything: its user and scope, its revision and its count of names."""
    rows = await database.read(f"SELECT user_id, scope, revision, names FROM scopes WHERE {_UNUSED}")
    return {(user, scope, revision, names) for user, scope, revision, names in rows}


async def forget(database: Database, user: str, scopes: Collection[str]) -> None:
    """Of those that are unused. A damaged one waits for its repair."""
    sql = "SELECT scope, names FROM scopes WHERE user_id = $1 AND scope IN (SELECT id FROM {batch})"
    batch, is_whole = Batch("id TEXT", [(each,) for each in scopes]), False
    for scope, names in await database.read(f"{sql} AND {_UNUSED}", user, batch=batch) if scopes else ():
        with contextlib.suppress(Damaged):
            revision, choices, _ = (await Scopes(database).read(user, [scope])).scopes[scope]
            hides = [each for each in choices if each.hidden_at]
            if names or len(hides) < len(choices):
                if not (is_whole := is_whole or await _has_all_sessions(database, user)):
                    return
                change = Change({scope: revision}, hides if len(hides) < len(choices) else None)
                await Scopes(database).change(user, change, _erasing_names(user, scope))


async def _has_all_sessions(database: Database, user: str) -> bool:
    """One that is lost may come back, and may be of any matter."""
    return not (await database.read(f"SELECT {lost('sessions', same('i.user_id', '$1'))}", user))[0][0]


def _erasing_names(*key: str) -> list[Statement]:
    return [
        Statement(f"SELECT 1 WHERE NOT EXISTS ({sessions_of('$1', '$2')})", key, guard=True),
        Statement(f"DELETE FROM terms WHERE {same('user_id', '$1')} AND {same('matter', '$2')}", key),
        Statement(f"UPDATE scopes SET names = 0 WHERE {_OWN}", key),
    ]
