"""The scopes of drafts with no matter. Those that grew from one draft have names that start alike."""

from collections.abc import Iterable

from enbanc.store.database import Batch, Database, same
from enbanc.store.tables.scopes import digest, new_family

_STEM = 12


def family_of(session: str) -> str:
    """That of a session which has no scope. Its continuations found it."""
    return digest(session)[: 2 * _STEM]


def branch_of(family: str) -> str:
    return family[:_STEM] + new_family()[_STEM:]


async def kin_of(database: Database, user: str, families: Iterable[str]) -> list[str]:
    """The families with any choice that grew from the same drafts as these."""
    stems = [(stem,) for stem in {each[:_STEM] for each in families}]
    sql = f"""SELECT s.scope FROM {{batch}} CROSS JOIN scopes AS s WHERE {same("s.user_id", "$1")}
              AND s.scope BETWEEN batch.id AND batch.id || 'g' AND s.revision > 0 ORDER BY s.scope"""
    rows = await database.read(sql, user, batch=Batch("id TEXT", stems)) if stems else ()
    return [scope for (scope,) in rows]
