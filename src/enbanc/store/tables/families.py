"""The scopes of drafts with no matter, and which of them are kin.

Every continuation refers to the *origins* of its sources: an empty scope for each first draft that it grew
from, by whatever steps. A first draft with a Hide refers to its own.
Families are kin if their sessions refer to the same origin.
"""

from collections.abc import Iterable

from enbanc.domain.session import NewSession
from enbanc.store.database import Batch, Database, Statement, same
from enbanc.store.migrations.inventory import REFERENCE
from enbanc.store.tables.scopes import digest

_ORIGIN = "origin-"
_MEMBERS = f"""SELECT w.session_id AS id FROM {{batch}} CROSS JOIN session_scopes AS w
               WHERE {same("w.user_id", "$1")} AND {same("w.scope", "batch.id")}
               UNION SELECT i.id FROM {{batch}} CROSS JOIN inventory AS i
               WHERE {same("i.kind || ''", "'refers to ' || batch.id")} AND {same("i.user_id", "$1")}"""
_THEIRS = f"""SELECT w.scope, w.revision FROM members CROSS JOIN session_scopes AS w
              WHERE {same("w.session_id", "members.id")}
              UNION SELECT i.name, 0 FROM members CROSS JOIN inventory AS i
              WHERE {same("i.id", "members.id")} AND {REFERENCE}"""
_KIN = f"""WITH members AS ({_MEMBERS})
           SELECT theirs.scope, coalesce(max(s.revision), max(i.number), max(theirs.revision)) AS revision
           FROM ({_THEIRS}) AS theirs
           LEFT JOIN scopes AS s ON {same("s.user_id", "$1")} AND {same("s.scope", "theirs.scope")}
           LEFT JOIN inventory AS i ON {same("i.id", "$1 || ' ' || theirs.scope")} AND i.kind = 'scopes'
           WHERE substr(theirs.scope, 1, 1) <> '\t' GROUP BY theirs.scope"""
"""Each step also asks the inventory, so that no lost row hides a family. Reading that shows any damage."""


def family_of(session: str) -> str:
    """That of a session which has no scope. Its continuations found it."""
    return digest(session)[:24]


def origin_of(first: NewSession) -> str:
    """It goes by the words, so other seeds and alternatives of a first draft have the same one."""
    return _ORIGIN + digest([turn.content for turn in first.messages] or [first.prompt_text])


def origin_at(session: str) -> str:
    """Links the drafts that an older release saved below this one, even once it is deleted."""
    return _ORIGIN + digest(session)


def is_origin(scope: str) -> bool:
    return scope.startswith(_ORIGIN)


async def kin_of(database: Database, user: str, origins: Iterable[str]) -> dict[str, int]:
    """The revision of each family that has a choice and one of these origins."""
    sql = f"SELECT scope, revision FROM ({_KIN}) AS kin WHERE revision > 0 ORDER BY scope"
    batch = _ids(origins)
    rows = await database.read(sql, user, batch=batch) if batch.rows else ()
    return {row[0]: row[1] for row in rows}


def no_later_choice(user: str, origins: Iterable[str], revision: int) -> Statement:
    """A guard for a write that was drawn up from kin of at most that revision."""
    sql = f"SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM ({_KIN}) AS kin WHERE revision > $2)"
    return Statement(sql, (user, revision), _ids(origins), guard=True)


def _ids(names: Iterable[str]) -> Batch:
    return Batch("id TEXT", [(name,) for name in names])
