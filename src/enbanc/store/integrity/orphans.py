"""Sessions that are lost together with their entries. What is left of them knows only their numbers."""

from collections.abc import AsyncIterator

from enbanc.store.checksums import stray
from enbanc.store.database import Batch, Database, Reader, Statement, same
from enbanc.store.integrity.inventory import Loss, of_kind
from enbanc.store.migrations.inventory import LISTED

KIND = "orphans"
_WITNESSES = {"search_words": "session", "pages": "session", "live": "number"}
_AT_ONCE = 2000
_UNEXPLAINED = f"""SELECT number FROM {{batch}}
                   EXCEPT SELECT i.number FROM inventory AS i WHERE {of_kind("sessions")}
                   EXCEPT SELECT i.number FROM inventory AS i WHERE {of_kind("tombstones")}
                   EXCEPT SELECT number FROM tombstones"""


async def losses(database: Reader) -> AsyncIterator[list[Loss]]:
    for table, key in _WITNESSES.items():
        sql = f"""SELECT w.{key}, (SELECT 1 FROM sessions AS s WHERE {same("s.number", f"w.{key}")} LIMIT 1)
                  FROM {table} AS w WHERE w.{key} > $1 AND w.{key} + 0 > $1 ORDER BY 1 LIMIT {_AT_ONCE}"""
        after = 0
        while rows := await database.read(sql, after):
            after = max(number for number, _ in rows)
            rowless = Batch("number BIGINT", [(number,) for number, found in rows if not found])
            unknown = await database.read(_UNEXPLAINED, batch=rowless) if rowless.rows else ()
            yield [Loss(KIND, str(number)) for (number,) in unknown]


async def list_again(database: Database, copy: Reader, number: int) -> None:
    """From a copy in which it had ended. Any other would lack its ending, which only those two rows had.

    A restore can give a number again, so the copy's session must have the same user and tokens.
    """
    for table, key in _WITNESSES.items():
        await database.write(f"DELETE FROM {table} WHERE {same(key, '$1')} AND {stray(table)}", number)
    for table, columns in ("search_words", "user_id"), ("pages", "stop, data"):
        sql = f"SELECT {columns} FROM {table} WHERE {same('session', '$1')} ORDER BY 1"
        ours, theirs = [list(map(tuple, await each.read(sql, number))) for each in (database, copy)]
        if ours != theirs:
            return
    names = ["kind", "id", *LISTED["sessions"].kept]
    ended = f"{of_kind('sessions')} AND i.number = $1 AND i.finish_reason IS NOT NULL"
    for entry in await copy.read(f"SELECT {', '.join(names)} FROM inventory AS i WHERE {ended}", number):
        places = ", ".join(f"${n + 1}" for n in range(len(names)))
        await database.transact(
            Statement(
                "SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM tombstones WHERE id = $1)", entry[1:2], guard=True
            ),
            Statement(
                f"INSERT INTO inventory ({', '.join(names)}) VALUES ({places}) ON CONFLICT DO NOTHING", entry
            ),
        )


async def give_up(database: Database, number: int) -> None:
    erasing = (f"DELETE FROM {table} WHERE {same(key, '$1')}" for table, key in _WITNESSES.items())
    await database.transact(*(Statement(sql, (number,)) for sql in erasing))
