"""The check and the repair of what masking remembers. `terms.py` says how its reads prove themselves whole.

A scope changes, so it comes back only from a copy that has the revision and digest in its entry.
"""

from collections.abc import AsyncIterator

from enbanc.store.checksums import unsound
from enbanc.store.database import Batch, Database, Reader, Statement
from enbanc.store.integrity.inventory import Loss, ranges, same
from enbanc.store.migrations.inventory import LIST_REFERENCES, REFERENCE
from enbanc.store.tables.scopes import lock_of

_SCOPES = "scopes (user_id, scope, revision, names, choices)"
_SCOPE = f"{same('user_id', '$1')} AND {same('scope', '$2')}"
_TERMS = f"{same('user_id', '$1')} AND {same('matter', '$2')}"
_DROP_UNSOUND = f"DELETE FROM terms WHERE {_TERMS} AND {unsound('terms')}"
_ENTRY = f"""inventory WHERE kind = 'scopes' AND {same("id", "$1 || ' ' || $2")}"""
_LAST = f"""(SELECT max(revision) FROM (SELECT revision FROM session_scopes WHERE {_SCOPE}
             UNION ALL SELECT number FROM {_ENTRY}) AS known)"""
_IS_LATEST = (
    f"$3 = {_LAST} AND coalesce((SELECT choices_sum FROM {_ENTRY}) = sha256(CAST($4 AS {{blob}})), $3 <> 1)"
)
"""An entry may lack its digest. Revision 1 then proves nothing, since every converted scope gets it."""
_LOST_SCOPES = f"""
    SELECT w.user_id || ' ' || w.scope
    FROM (SELECT user_id, scope, max(revision) AS revision FROM session_scopes
          WHERE session_id > $1 AND session_id <= $2 GROUP BY user_id, scope) AS w
    WHERE (SELECT 1 FROM scopes AS s
           WHERE {same("s.user_id", "w.user_id")} AND {same("s.scope", "w.scope")}
           AND s.revision >= w.revision
           AND s.names <= (SELECT count(*) FROM terms
                           WHERE {same("user_id", "s.user_id")} AND {same("matter", "s.scope")}
                           AND NOT {unsound("terms")})
           LIMIT 1) IS NULL"""
_COMMAS = "length(scopes) - length(replace(scopes, ',', ''))"
_LOST_REFERENCES = f"""
    SELECT id FROM sessions WHERE id > $1 AND id <= $2 AND scopes <> ''
    AND ({_COMMAS} >= (SELECT count(*) FROM session_scopes WHERE {same("session_id", "sessions.id")})
         OR {_COMMAS} >= (SELECT count(*) FROM inventory AS i
                          WHERE {same("i.id", "sessions.id")} AND {REFERENCE}))"""


async def losses(database: Reader) -> AsyncIterator[list[Loss]]:
    for kind, table, key, sql in (
        ("scopes", "session_scopes", "session_id", _LOST_SCOPES),
        ("session_scopes", "sessions", "id", _LOST_REFERENCES),
    ):
        async for ends in ranges(database, table, key):
            yield [Loss(kind, name) for (name,) in await database.read(sql, *ends)]


async def refer_all_again(copy: Database) -> None:
    """Before anything is erased from a copy, which has neither a lost reference nor its entry."""
    async for ends in ranges(copy, "sessions", "id"):
        for (session,) in await copy.read(_LOST_REFERENCES, *ends):
            await refer_again(copy, session)


async def refer_again(database: Database, session: str) -> None:
    """The session's own row names its scopes, and their present revisions are as good a witness as any."""
    sql = f"SELECT user_id, scopes FROM sessions WHERE {same('id', '$1')}"
    for user, scopes in await database.read(sql, session):
        last = """(SELECT max(revision) FROM (
                   SELECT revision FROM scopes WHERE user_id = $2 AND scope = batch.id
                   UNION ALL SELECT number FROM inventory WHERE kind = 'scopes' AND id = $2 || ' ' || batch.id
                   ) AS known)"""
        insert = f"""INSERT INTO session_scopes SELECT $1, batch.id, $2, coalesce({last}, 0) FROM {{batch}}
                     WHERE EXISTS (SELECT 1 FROM sessions WHERE id = $1) ON CONFLICT DO NOTHING"""
        batch = Batch("id TEXT", [(each,) for each in scopes.split(",")])
        entries = f"""{LIST_REFERENCES} FROM session_scopes AS NEW WHERE {same("session_id", "$1")}
                      ON CONFLICT DO NOTHING"""
        await database.transact(
            Statement(insert, (session, user), batch), Statement(entries, (session,)), lock=lock_of(user)
        )


async def restore(database: Database, copy: Reader, name: str) -> None:
    """The two must share a session, or the copy's might be an earlier matter of that name, since deleted."""
    user, scope = key = name.split(" ", 1)
    theirs = await copy.read(f"SELECT session_id FROM session_scopes WHERE {_SCOPE}", *key)
    shared = f"SELECT 1 FROM session_scopes WHERE {_SCOPE} AND session_id IN (SELECT id FROM {{batch}})"
    statements = [Statement(shared, key, Batch("id TEXT", theirs), guard=True)]
    for revision, names, choices in await copy.read(
        f"SELECT revision, names, choices FROM scopes WHERE {_SCOPE} AND checksum = {{checksum}}(choices)",
        *key,
    ):
        insert = f"""INSERT INTO {_SCOPES} SELECT $1, $2, $3, coalesce((SELECT count FROM {_ENTRY}), $5), $4
                     WHERE {_IS_LATEST} ON CONFLICT DO NOTHING"""
        statements += [
            Statement(f"DELETE FROM scopes WHERE {_SCOPE} AND {_IS_LATEST}", (*key, revision, choices)),
            Statement(insert, (user, scope, revision, choices, names)),
        ]
    terms = await copy.read(
        f"SELECT id, term, kind FROM terms WHERE {_TERMS} AND NOT {unsound('terms')}", *key
    )
    await database.transact(Statement(_DROP_UNSOUND, key), lock=lock_of(user))
    insert = """INSERT INTO terms (user_id, matter, id, term, kind)
                SELECT $1, $2, id, term, kind FROM {batch} WHERE TRUE ON CONFLICT DO NOTHING"""
    statements.append(Statement(insert, key, Batch("id TEXT, term TEXT, kind TEXT", terms)))
    await database.transact(*statements, lock=lock_of(user))


async def give_up(database: Database, name: str) -> None:
    """The scope goes on with what is left of it, which may be nothing."""
    key, held = name.split(" ", 1), f"(SELECT count(*) FROM terms WHERE {_TERMS})"
    sql = f"""INSERT INTO {_SCOPES}
                     SELECT $1, $2, {_LAST}, {held}, {{no_bytes}}
              WHERE EXISTS (SELECT 1 FROM session_scopes WHERE {_SCOPE})
              ON CONFLICT (user_id, scope) DO UPDATE
              SET revision = excluded.revision, names = excluded.names"""
    await database.transact(Statement(_DROP_UNSOUND, key), Statement(sql, key), lock=lock_of(key[0]))
