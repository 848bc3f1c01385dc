"""Part of version 9: choices outlive the drafts that made them, and "no matter" is one scope.

Before, drafts with no matter had a scope for each family, and a scope went with the last session that
referred to it. Every Hide of any family now stands under "no matter". Their releases are dropped, since each
session has a copy of its own. The textless sessions that held a prefill's Hides expire as prefills do.
"""

import msgspec

from enbanc.store.checksums import unsound
from enbanc.store.database import Conversion, DropTrigger, Migration, Reader, Statement, Trigger, same
from enbanc.store.migrations import restoring, row_checksums
from enbanc.store.migrations.inventory import REFERENCE
from enbanc.store.tables.scopes import ELSEWHERE, NO_MATTER, Choice, by_key, choices_in

_FAMILY = "substr(scope, 1, 1) <> '\t'"
_ITS_USER, _ITS_SCOPE = "substr(id, 1, {position}(id, ' ') - 1)", "substr(id, {position}(id, ' ') + 1)"
_WITNESSED = f"""SELECT user_id, scope, max(revision) FROM (
                     SELECT user_id, scope, revision FROM session_scopes
                     UNION ALL SELECT user_id, scope, revision FROM scopes
                     UNION ALL SELECT {_ITS_USER}, {_ITS_SCOPE}, number FROM inventory WHERE kind = 'scopes'
                 ) AS known WHERE {_FAMILY} GROUP BY user_id, scope"""
_SOUND = f"""SELECT scope, revision, choices FROM scopes
             WHERE {same("user_id", "$1")} AND {_FAMILY} AND NOT {unsound("scopes")}
             ORDER BY revision, scope"""
_INSERT = "INSERT INTO scopes (user_id, scope, revision, names, choices) VALUES ($1, $2, $3, 0, $4)"
_MARK_LOST = "UPDATE inventory SET number = $2, choices_sum = NULL WHERE kind = 'scopes' AND id = $1"
_FOLLOWING = [
    step._replace(when="NEW.revision >= OLD.revision")
    for step in (*restoring.STEPS, *row_checksums.STEPS)
    if isinstance(step, Trigger) and step.name in ("relist_scopes", "redigest_scopes")
]
"""The entry is now the only witness to a scope's revision, so it must not follow a row that falls back."""


async def _merge(database: Reader) -> list[Statement]:
    """The new scope's revision is her count of changes, so of two states of a store the later has the higher.

    If a family was lost, the scope keeps the rest, and counts as lost until it is repaired or written off.
    """
    families: dict[str, dict[str, int]] = {}
    for user, scope, revision in await database.read(_WITNESSED):
        families.setdefault(user, {})[scope] = revision
    counts = {row[0]: row[1] for row in await database.read("SELECT user_id, version FROM choice_versions")}
    statements = []
    for user, wanted in families.items():
        rows = await database.read(_SOUND, user)
        held = {scope: revision for scope, revision, _ in rows}
        is_lost = any(held.get(scope, 0) < revision for scope, revision in wanted.items())
        chosen = (each for _, revision, content in rows for each in choices_in(content, revision))
        hides = by_key(Choice(each.spellings, each.hidden_at) for each in chosen if each.hidden_at)
        count = max(counts.get(user, 0), *wanted.values()) if hides or is_lost else 0
        content = msgspec.msgpack.encode([*hides.values()])
        statements.append(Statement(_INSERT, (user, NO_MATTER, count - is_lost, content)))
        statements += [Statement(_MARK_LOST, (f"{user} {NO_MATTER}", count))] * is_lost
    return statements


STEPS: Migration = (
    *map(DropTrigger, ("leave_scopes", "erase_scope", "erase_listed_scope", "list_references")),
    "DROP INDEX sessions_by_scope",
    "DROP TABLE session_scopes",
    f"DELETE FROM scopes WHERE {_FAMILY}",
    f"DELETE FROM inventory WHERE {REFERENCE} OR kind = 'scopes' AND substr({_ITS_SCOPE}, 1, 1) <> '\t'",
    Conversion(_merge),
    *(step for trigger in _FOLLOWING for step in (DropTrigger(trigger.name), trigger)),
    f"CREATE INDEX sessions_elsewhere ON sessions (user_id) WHERE {ELSEWHERE}",
)
