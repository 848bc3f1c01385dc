"""Whose Hides a restore may have lost."""

from enbanc.store.backup.reading import Reading
from enbanc.store.database import Reader, Row
from enbanc.store.layout import Layout
from enbanc.store.tables.scopes import choices_in, is_matter


async def anybody(restored: Reader) -> set[str]:
    return {user for (user,) in await restored.read("SELECT id FROM users WHERE NOT admin")}


async def by_counts(backup: Reader, record: Reader, tables: Layout) -> set[str]:
    """A record of removals holds no terms, but shows who has chosen any since."""
    then, now = [await _all(each, tables, "choice_versions", "version") for each in (backup, record)]
    return {user for user, _ in now - then}


async def by_choices(restored: Reader, later: Reader, tables: Layout) -> set[str]:
    """A matter that has no draft in the backup is gone, with its Hides. Its label can be used again."""
    ours, theirs = [await _all(each, tables, "scopes", "scope", "choices") for each in (restored, later)]
    kept, readable = ({row[:2] for row in rows} for rows in (ours, theirs))
    return {
        user
        for user, scope, choices in theirs - ours
        if (is_matter(scope) or (user, scope) in kept) and any(x.hidden_at for x in choices_in(choices, 1))
    } | {user for user, _ in await _all(later, tables, "session_scopes", "scope") - readable}


async def _all(database: Reader, tables: Layout, table: str, *columns: str) -> set[Row]:
    found = Reading(database, tables).whole(tables[table], ["user_id", *columns])
    return {tuple(row) async for rows in found for row in rows}
