"""The check and the repair of long prompts. A chunk never changes, so any copy that has it will do."""

from collections.abc import AsyncIterator

from enbanc.store.database import Batch, Database, Reader, Statement
from enbanc.store.integrity.inventory import Loss, ranges, same
from enbanc.store.migrations.chunks import IS_REF, LIST_REFS, UNHELD
from enbanc.store.tables import chunks
from enbanc.store.tables.recipes import Recipe
from enbanc.store.tables.scopes import lock_of

KINDS = "chunk_refs", "chunks", "erasure"
"""In the order of their repair."""
_AT_ONCE = 32
_LOST_REFS = f"""
    SELECT id FROM sessions WHERE id > $1 AND id <= $2 AND packs > 0
    AND (packs > (SELECT count(*) FROM chunk_refs WHERE {same("session_id", "sessions.id")})
         OR packs > (SELECT count(*) FROM inventory AS i WHERE {same("i.id", "sessions.id")} AND {IS_REF}))"""
_LEFT_OVER = f"SELECT DISTINCT user_id || ' ' || pack FROM chunks WHERE pack > $1 AND pack <= $2 AND {UNHELD}"


async def losses(database: Reader) -> AsyncIterator[list[Loss]]:
    async for sessions in incomplete(database):
        yield [Loss("chunks", session) for session in sessions]
    for kind, table, key, sql in (
        ("chunk_refs", "sessions", "id", _LOST_REFS),
        ("erasure", "chunks", "pack", _LEFT_OVER),
    ):
        async for ends in ranges(database, table, key):
            yield [Loss(kind, name) for (name,) in await database.read(sql, *ends)]


async def incomplete(database: Reader) -> AsyncIterator[list[str]]:
    """The sessions that hold a chunk that is not there."""
    distinct = "SELECT DISTINCT pack, held, chunks FROM chunk_refs WHERE pack > $1 AND pack <= $2"
    holders = f"SELECT session_id FROM chunk_refs WHERE {same('pack', '$1')} AND held = $2"
    async for ends in ranges(database, "chunk_refs", "pack"):
        refs = await database.read(distinct, *ends)
        for at in range(0, len(refs), _AT_ONCE):
            some = Batch("pack TEXT, held TEXT, chunks INTEGER", refs[at : at + _AT_ONCE])
            rows = await database.read(
                f"SELECT pack, held FROM {{batch}} WHERE {chunks.LACKS_SOME}", batch=some
            )
            yield [session for row in rows for (session,) in await database.read(holders, *row)]


async def mend(database: Database, copy: Reader | None, loss: Loss) -> None:
    if loss.kind == "erasure":
        user, pack = loss.id.split(" ", 1)
        erase = Statement(f"DELETE FROM chunks WHERE {same('pack', '$1')} AND {UNHELD}", (pack,))
        await database.transact(erase, lock=lock_of(user))
        return
    this = f"SELECT request FROM sessions WHERE {same('id', '$1')}"
    for (request,) in await database.read(this, loss.id):
        if recipe := Recipe.decode(request):
            entries = f"""{LIST_REFS} FROM chunk_refs AS NEW WHERE {same("session_id", "$1")}
                          ON CONFLICT DO NOTHING"""
            await database.transact(
                Statement(this, (loss.id,), guard=True),
                chunks.referring(chunks.refs_of(loss.id, recipe)),
                Statement(entries, (loss.id,)),
                chunks.adding(await chunks.lacked_by(database, copy, recipe) if copy else []),
                lock=lock_of(recipe.short.user),
            )
