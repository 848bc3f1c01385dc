"""Removes what deleted files held, in writes so short that no commit waits long behind one.

A file's tombstone lists it in the table `erasures`, where it stays until nothing of it is left.
"""

import contextlib

from enbanc.store.checksums import flawed
from enbanc.store.database import Batch, Database, Statement, rechecked, same
from enbanc.store.errors import Damaged
from enbanc.store.integrity.inventory import unlisting
from enbanc.store.tables import batch_ids, deleters, names
from enbanc.store.tables.batches import Batches
from enbanc.store.tables.files import Files
from enbanc.store.tables.scopes import Scopes
from enbanc.store.tables.sessions import Sessions
from enbanc.store.tables.uptime import MINUTES

_PIECES_AT_ONCE = 128
_SESSIONS_AT_ONCE = 32
_NAMED = rechecked("id IN (SELECT id FROM {batch})")
_UNUSED = f"""NOT EXISTS (SELECT 1 FROM batches WHERE finish_reason IS NULL
                         AND 'file-' || substr(batches.id, 7, 20) = files.id) AND NOT {flawed("files")}"""


class Erasures:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._files, self._batches = Files(database), Batches(database)

    async def erase(self, file: str) -> None:
        """Deletes a file with all that it holds. A result file holds the sessions of its lines."""
        for (user,) in await self._database.read(f"SELECT user_id FROM files WHERE {same('id', '$1')}", file):
            await deleters.note(self._database, user)
        await self._files.delete(file)
        if source := batch_ids.source_of(file):
            await self._erase_results(*source)
        else:
            await self._remove_range("file_pieces", batch_ids.pieces(file))
        await self._database.write(f"DELETE FROM erasures WHERE {same('id', '$1')}", file)

    async def erase_due(self) -> None:
        """The files that have expired, and those whose upload or erasure was left unfinished."""
        rows = await self._database.read(
            f"""SELECT id, FALSE FROM erasures WHERE due <= ({MINUTES})
                AND NOT EXISTS (SELECT 1 FROM files WHERE files.id = erasures.id)
                UNION SELECT id, TRUE FROM files WHERE due <= ({MINUTES}) AND {_UNUSED}"""
        )
        for file, has_expired in rows:
            with contextlib.suppress(Damaged):  # It waits for its repair.
                if has_expired and (source := batch_ids.source_of(file)):
                    await self._expire_results(*source)
                else:
                    await self.erase(file)

    async def _expire_results(self, batch: str, failed: bool) -> None:
        """Its sessions stay in her history."""
        await self._remove("files", [batch_ids.result_file(batch, failed=failed)])
        async for results in self._batches.results(batch):
            own = [batch_ids.result(batch, x.place) for x in results if bool(x.failure) == failed]
            await self._remove("batch_results", own)

    async def erase_older(self, minute: int) -> int:
        """For retention: erases one file, or else ended batches that have none. Says how many."""
        old = f"SELECT id FROM files WHERE minute < $1 AND {_UNUSED} LIMIT 1"
        for (file,) in await self._database.read(old, minute):
            await self.erase(file)
            return 1
        stem = "'file-' || substr(batches.id, 7)"
        rows = await self._database.read(
            f"""SELECT id FROM batches WHERE minute < $1 AND finish_reason IS NOT NULL AND NOT EXISTS
                (SELECT 1 FROM files WHERE id IN ({stem} || '-output', {stem} || '-errors')) LIMIT 100""",
            minute,
        )
        for (batch,) in rows:  # An expiry may have been interrupted.
            await self.forget_results(batch)
        await self._remove("batches", [batch for (batch,) in rows])
        return len(rows)

    async def forget_results(self, batch: str) -> None:
        """Removes a batch's results and result files, but not its sessions, which stay in her history."""
        await self._remove("files", [batch_ids.result_file(batch, failed=each) for each in (False, True)])
        await self._remove_range("batch_results", batch_ids.results(batch))

    async def _remove_range(self, table: str, ends: batch_ids.Range) -> None:
        after, end = ends
        while ids := await self._held(table, (after, end), _PIECES_AT_ONCE):
            await self._remove(table, ids)
            after = ids[-1]

    async def _erase_results(self, batch: str, failed: bool) -> None:
        """Sessions are found by their ids, since a line that failed may not know of all its own."""
        if (record := await self._batches.get(batch)) is None:
            return
        sessions, scopes = Sessions(self._database), set[str]()
        await sessions.delete_prefills(record.user)  # They may have a line's prompt.
        file = batch_ids.result_file(batch, failed=failed)
        async for results in self._batches.results(batch):
            if not (places := {each.place for each in results if bool(each.failure) == failed}):
                continue
            for prefix in "", "resp_":
                after, end = (
                    prefix + batch_ids.session(batch, at, 999) for at in (min(places) - 1, max(places))
                )
                while ids := await self._held("sessions", (after, end), _SESSIONS_AT_ONCE):
                    if own := await self._still_held(
                        file, [x for x in ids if batch_ids.place_of(x) in places]
                    ):
                        scopes.update(*(await Scopes(self._database).of(own)).values())
                        await sessions.delete_together(record.user, own)
                    after = ids[-1]
            await self._remove("batch_results", [batch_ids.result(batch, place) for place in places])
        await names.forget(self._database, record.user, scopes)

    async def _still_held(self, file: str, sessions: list[str]) -> list[str]:
        """All but those that were undeleted since the file's deletion, which a restore repeats."""
        sql = f"""SELECT id FROM {{batch}} WHERE NOT EXISTS (
                  SELECT 1 FROM undeletions AS u CROSS JOIN tombstones AS t
                  WHERE {same("u.id", "batch.id")} AND {same("t.id", "$1")}
                  AND u.deleted_at >= t.deleted_at)"""
        rows = await self._database.read(sql, file, batch=Batch("id TEXT", [(each,) for each in sessions]))
        return [session for (session,) in rows]

    async def _held(self, table: str, ids: batch_ids.Range, limit: int) -> list[str]:
        """The first ids in a range, with those of lost rows, which a repair would bring back."""
        first = f"{batch_ids.IN_RANGE} ORDER BY id LIMIT {limit}"
        rows = await self._database.read(
            f"""SELECT id FROM (SELECT id FROM {table} WHERE {first}) AS present
                UNION SELECT id FROM (SELECT id FROM inventory
                                      WHERE (kind = '{table}') IS TRUE AND {first}) AS listed
                ORDER BY 1 LIMIT {limit}""",
            *ids,
        )
        return [name for (name,) in rows]

    async def _remove(self, table: str, ids: list[str]) -> None:
        if ids:
            batch = Batch("id TEXT", [(name,) for name in ids])
            delete = Statement(f"DELETE FROM {table} WHERE {_NAMED}", batch=batch)
            await self._database.transact(delete, unlisting(table, _NAMED, batch=batch), lock=table)
