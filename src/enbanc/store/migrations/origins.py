"""Part of version 8: old continuations, and old first drafts with a family, refer to their origins.

`store/tables/families.py` explains those. The only link that earlier versions kept is a session's parent.
"""

import contextlib
from collections.abc import AsyncIterator

import msgspec

from enbanc.domain.session import Detail, NewSession
from enbanc.store.database import Batch, Conversion, Migration, Reader, Row, Statement, same
from enbanc.store.migrations.scopes import writing
from enbanc.store.tables import chunks
from enbanc.store.tables.families import origin_at, origin_of
from enbanc.store.tables.recipes import Recipe
from enbanc.store.tables.scopes import is_matter

_AT_ONCE = 200
_SESSIONS = f"{{batch}} CROSS JOIN sessions AS s WHERE {same('s.id', 'batch.id')}"
_WRITES = (
    f"""INSERT INTO scopes (user_id, scope, revision, names, choices)
        SELECT DISTINCT s.user_id, batch.origin, 0, 0, {{no_bytes}} FROM {_SESSIONS}
        ON CONFLICT DO NOTHING""",
    f"""INSERT INTO session_scopes SELECT s.id, batch.origin, s.user_id, 0 FROM {_SESSIONS}
        ON CONFLICT DO NOTHING""",
)
_NAMING = "UPDATE sessions SET scopes = batch.scopes FROM {batch} WHERE sessions.id {is_batch_id}"
_decode = msgspec.msgpack.Decoder(NewSession).decode


async def _records(database: Reader, sessions: list[str]) -> dict[str, NewSession | Recipe]:
    """Those that can be decoded. A record of removals has none."""
    sql, found = f"SELECT s.id, s.request FROM {_SESSIONS}", dict[str, NewSession | Recipe]()
    for name, request in await database.read(sql, batch=Batch("id TEXT", [(each,) for each in sessions])):
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            found[name] = Recipe.decode(request) or _decode(request)
    return found


async def _parents(database: Reader, sessions: list[str]) -> AsyncIterator[tuple[str, str]]:
    """Each continuation with its parent."""
    for at in range(0, len(sessions), _AT_ONCE):
        for name, record in (await _records(database, sessions[at : at + _AT_ONCE])).items():
            if parent := (record.short if isinstance(record, Recipe) else record).parent:
                yield name, parent


async def _by_words(database: Reader, session: str) -> list[str]:
    """Its origin, unless it is damaged."""
    new: NewSession | Recipe | None = (await _records(database, [session])).get(session)
    if isinstance(new, Recipe):
        [new] = await chunks.join(database, [new], Detail.TEXT)
    return [origin_of(new)] if new else []


async def convert(database: Reader) -> list[Statement]:
    """A line whose first draft is deleted goes by its oldest draft's words, and by that one's parent."""
    references, named = list[Row](), list[Row]()
    for (user,) in await database.read("SELECT DISTINCT user_id FROM sessions"):
        rows = await database.read("SELECT id, scopes FROM sessions WHERE user_id = $1 ORDER BY number", user)
        scopes: dict[str, list[str]] = {name: its.split(",") if its else [] for name, its in rows}
        parents = {name: parent async for name, parent in _parents(database, [*scopes])}
        oldest, origins = dict[str, str](), dict[str, list[str]]()
        for name, its in scopes.items():
            parent = parents.get(name, "")
            first = oldest[name] = oldest.get(parent, name)
            if parent or (its and not is_matter(its[0])):
                if first not in origins:
                    origins[first] = [origin_at(parents.get(first, first)), *await _by_words(database, first)]
                references += [(name, origin) for origin in origins[first]]
                named.append((name, ",".join(dict.fromkeys([*its, *origins[first]]))))
    return [
        *(each for sql in _WRITES for each in writing(sql, Batch("id TEXT, origin TEXT", references))),
        *writing(_NAMING, Batch("id TEXT, scopes TEXT", named)),
    ]


STEPS: Migration = (Conversion(convert),)
