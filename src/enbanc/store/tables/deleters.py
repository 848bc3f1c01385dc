"""Whose texts were deleted lately, so that every gateway can drop what it has cached of theirs.

A tombstone names no user. So one short document has the latest deletions, each as a random mark and a tag.
"""

import secrets

from enbanc.store.database import Database, same
from enbanc.store.tables.registry import Registry
from enbanc.store.tables.scopes import digest, scopes_in

_DOCUMENT = "recent deletions"
_DIGITS = 6
"""Of a mark, and of a tag."""
_KEPT = 100


def tag_of(user: str) -> str:
    return digest(user)[:_DIGITS]


async def note(database: Database, user: str) -> None:
    await database.write(
        f"""INSERT INTO documents (name, content) VALUES ($1, $2) ON CONFLICT (name) DO UPDATE
            SET content = substr(CAST(excluded.content || documents.content AS {{blob}}),
                                 1, {2 * _DIGITS * _KEPT})
            WHERE documents.name || '' = $1""",
        *(_DOCUMENT, (secrets.token_hex(_DIGITS // 2) + tag_of(user)).encode()),
    )


async def note_owner(database: Database, session: str) -> tuple[str, list[str]] | None:
    """Returns her, and its scopes."""
    sql = f"SELECT user_id, scopes FROM sessions WHERE {same('id', '$1')}"
    for user, listed in await database.read(sql, session):
        await note(database, user)
        return user, scopes_in(listed)
    return None


class Deleters:
    """One gateway's view."""

    def __init__(self, registry: Registry) -> None:
        self._registry, self._seen = registry, set[str]()

    async def new(self) -> set[str] | None:
        """The tags of the deletions since the last call. None if there may have been more than are kept."""
        text = (await self._registry.get(_DOCUMENT) or b"").decode(errors="replace")
        entries = {text[at : at + 2 * _DIGITS] for at in range(0, len(text), 2 * _DIGITS)}
        new, self._seen = entries - self._seen, entries
        return {entry[_DIGITS:] for entry in new} if len(new) < _KEPT else None
