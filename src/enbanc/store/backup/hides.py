"""Whose Hides a restore may have lost."""

from enbanc.store.backup.reading import Reading
from enbanc.store.database import Database, Reader, Row
from enbanc.store.layout import Layout
from enbanc.store.tables.families import is_origin
from enbanc.store.tables.scopes import choices_in, is_matter
from enbanc.store.tables.unstarted import failing

_WAITED = "it had not started when the store was backed up, and its masking may be outdated; send it again"


async def anybody(restored: Reader) -> set[str]:
    sql = "SELECT id FROM users WHERE NOT admin UNION SELECT user_id FROM choice_versions"
    return {user for (user,) in await restored.read(sql)}


async def withdraw_waiting(restored: Database) -> int:
    """A later Hide, rule or revocation would have failed those that have no token, and none is known."""
    waiting = [name for (name,) in await restored.read("SELECT id FROM live WHERE count = 0")]
    await restored.transact(failing(waiting, _WAITED))
    return len(waiting)


async def by_choices(restored: Reader, later: Reader, tables: Layout) -> set[str]:
    """A matter that has no draft in the backup is gone, with its Hides. Its label can be used again.

    So is a family, whose Hides may have bound its kin if she has any continuation.
    """
    ours, theirs = [await _all(each, tables, "scopes", "scope", "choices") for each in (restored, later)]
    kept, readable = ({row[:2] for row in rows} for rows in (ours, theirs))
    continuing = {user for user, scope in readable if is_origin(scope)}
    return {
        user
        for user, scope, choices in theirs - ours
        if (is_matter(scope) or (user, scope) in kept or user in continuing)
        and any(x.hidden_at for x in choices_in(choices, 1))
    } | {user for user, _ in await _all(later, tables, "session_scopes", "scope") - readable}


async def _all(database: Reader, tables: Layout, table: str, *columns: str) -> set[Row]:
    found = Reading(database, tables).whole(tables[table], ["user_id", *columns])
    return {tuple(row) async for rows in found for row in rows}
