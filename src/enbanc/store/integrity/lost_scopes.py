"""The check and the repair of what masking remembers. `tables/scopes.py` says what shows a loss to a read.

A scope changes, so it comes back only from a copy that has the digest in its entry.
"""

from collections.abc import AsyncIterator

from enbanc.store.checksums import unsound
from enbanc.store.database import Batch, Database, Reader, Statement
from enbanc.store.integrity.inventory import Loss, ranges, same
from enbanc.store.tables.scopes import lock_of, scopes_in, sessions_of

_SCOPES = "scopes (user_id, scope, revision, names, choices)"
_SCOPE = f"{same('user_id', '$1')} AND {same('scope', '$2')}"
_TERMS = f"{same('user_id', '$1')} AND {same('matter', '$2')}"
_DROP_UNSOUND = f"DELETE FROM terms WHERE {_TERMS} AND {unsound('terms')}"
_ENTRY = f"""inventory WHERE kind = 'scopes' AND {same("id", "$1 || ' ' || $2")}"""
_LAST = f"(SELECT number FROM {_ENTRY})"
_IS_LATEST = f"""coalesce((SELECT choices_sum FROM {_ENTRY}) = sha256(CAST($4 AS {{blob}})),
                          $3 = {_LAST} AND $3 <> 1)"""
"""An entry may lack its digest. Revision 1 then proves nothing, since every converted scope gets it."""
_LOST = f"""
    SELECT batch.owner || ' ' || batch.scope FROM {{batch}}
    WHERE (SELECT 1 FROM scopes AS s
           WHERE {same("s.user_id", "batch.owner")} AND {same("s.scope", "batch.scope")}
           AND s.revision >= batch.revision
           AND s.names <= (SELECT count(*) FROM terms
                           WHERE {same("user_id", "s.user_id")} AND {same("matter", "s.scope")}
                           AND NOT {unsound("terms")})
           LIMIT 1) IS NULL"""
_ITS_ENTRY = f"""SELECT 1 FROM inventory AS i
                 WHERE {same("i.id", "s.user_id || ' ' || s.scope")} AND i.kind = 'scopes' LIMIT 1"""
_UNLISTED = f"scopes AS s WHERE CASE WHEN ({_ITS_ENTRY}) IS NULL THEN NOT {unsound('scopes', alias='s')} END"
"""It reads no listed row's choices, since one that cannot be read would end the whole check."""


async def losses(database: Reader) -> AsyncIterator[list[Loss]]:
    async def lost(wanted: list[tuple[str, str, int]]) -> list[Loss]:
        batch = Batch("owner TEXT, scope TEXT, revision BIGINT", wanted)
        return [Loss("scopes", name) for (name,) in await database.read(_LOST, batch=batch)] if wanted else []

    async for ends in ranges(database, "inventory", "id"):
        sql = "SELECT id, number FROM inventory WHERE id > $1 AND id <= $2 AND (kind = 'scopes') IS TRUE"
        entries = [(name.partition(" "), revision) for name, revision in await database.read(sql, *ends)]
        yield await lost([(user, scope, revision) for (user, _, scope), revision in entries])
    async for ends in ranges(database, "sessions", "id"):
        sql = "SELECT DISTINCT user_id, scopes FROM sessions WHERE id > $1 AND id <= $2 AND scopes <> ''"
        rows = await database.read(sql, *ends)
        yield await lost(list({(user, scope, 0) for user, listed in rows for scope in scopes_in(listed)}))
    async for ends in ranges(database, "scopes", "user_id"):
        sql = f"SELECT user_id, scope FROM {_UNLISTED} AND user_id > $1 AND user_id <= $2"
        yield [Loss("scope_entries", " ".join(row)) for row in await database.read(sql, *ends)]


async def list_again(database: Database, name: str) -> None:
    sql = f"""INSERT INTO inventory (kind, id, number, count, choices_sum)
              SELECT 'scopes', user_id || ' ' || scope, revision, names, sha256(choices)
              FROM {_UNLISTED} AND {_SCOPE} ON CONFLICT DO NOTHING"""
    await database.transact(Statement(sql, key := name.split(" ", 1)), lock=lock_of(key[0]))


async def restore(database: Database, copy: Reader, name: str) -> None:
    """Its names come back only if the two share a session. Or else they may have been erased since."""
    user, _ = key = name.split(" ", 1)
    for revision, names, choices in await copy.read(
        f"SELECT revision, names, choices FROM scopes WHERE {_SCOPE} AND checksum = {{checksum}}(choices)",
        *key,
    ):
        insert = f"""INSERT INTO {_SCOPES}
                     SELECT $1, $2, {_LAST}, coalesce((SELECT count FROM {_ENTRY}), $5), $4
                     WHERE {_IS_LATEST} ON CONFLICT DO NOTHING"""
        await database.transact(
            Statement(f"DELETE FROM scopes WHERE {_SCOPE} AND {_IS_LATEST}", (*key, revision, choices)),
            Statement(insert, (*key, revision, choices, names)),
            lock=lock_of(user),
        )
    theirs = Batch("id TEXT", await copy.read(sessions_of("$1", "$2"), *key))
    shared = f"SELECT 1 FROM ({sessions_of('$1', '$2')}) AS ours WHERE id IN (SELECT id FROM {{batch}})"
    terms = await copy.read(
        f"SELECT id, term, kind FROM terms WHERE {_TERMS} AND NOT {unsound('terms')}", *key
    )
    await database.transact(Statement(_DROP_UNSOUND, key), lock=lock_of(user))
    insert = """INSERT INTO terms (user_id, matter, id, term, kind)
                SELECT $1, $2, id, term, kind FROM {batch} WHERE TRUE ON CONFLICT DO NOTHING"""
    await database.transact(
        Statement(shared, key, theirs, guard=True),
        Statement(insert, key, Batch("id TEXT, term TEXT, kind TEXT", terms)),
        lock=lock_of(user),
    )


async def give_up(database: Database, name: str) -> None:
    """The scope goes on with what is left of it, which may be nothing."""
    key, held = name.split(" ", 1), f"(SELECT count(*) FROM terms WHERE {_TERMS})"
    revision = f"coalesce({_LAST}, (SELECT revision FROM scopes WHERE {_SCOPE}), 0)"
    sql = f"""INSERT INTO {_SCOPES} SELECT $1, $2, {revision}, {held}, {{no_bytes}} WHERE TRUE
              ON CONFLICT (user_id, scope) DO UPDATE
              SET revision = excluded.revision, names = excluded.names"""
    await database.transact(Statement(_DROP_UNSOUND, key), Statement(sql, key), lock=lock_of(key[0]))
