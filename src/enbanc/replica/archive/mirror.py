"""Fetches from another node the files of its repository that this one's lacks.

pgBackRest backs up only a primary, so this is how a standby comes by backups, and by the log that it missed.
The files never change, and travel through the other node's PostgreSQL, which needs no further port.
"""

import asyncio
import contextlib
import shutil
from collections.abc import AsyncIterator, Iterable
from pathlib import Path

from enbanc.files import sync_folder
from enbanc.replica.archive.catalog import BACKUPS, INFO, Backup, Catalog
from enbanc.replica.archive.repository import FOLDER, Repository
from enbanc.replica.archive.rivals import has_rival
from enbanc.replica.election.timelines import History
from enbanc.replica.postgres.disk import Disk
from enbanc.store.postgres.servers import LOST, Connection, dial, glance

_PIECE = 1 << 20
_ANSWER_S = 30.0
_THEIRS = f"'../{FOLDER}/'"
_CATALOG = f"""
    WITH RECURSIVE entries (path, isdir, size) AS (
        SELECT '', true, 0::bigint
        UNION ALL
        SELECT folder.path || name || CASE WHEN file.isdir THEN '/' ELSE '' END, file.isdir, file.size
        FROM (SELECT path FROM entries WHERE isdir) AS folder,
            pg_ls_dir({_THEIRS} || folder.path, true, false) AS name,
            pg_stat_file({_THEIRS} || folder.path || name, true) AS file
        WHERE name <> 'latest')
    SELECT array_agg(path), array_agg(size), pg_read_file({_THEIRS} || '{INFO}', 0, 1 << 26, true)
    FROM entries WHERE NOT isdir
"""


class Source:
    def __init__(self, connection: Connection, catalog: Catalog, repository: Repository, disk: Disk) -> None:
        self.catalog = catalog
        self._connection = connection
        self._repository = repository
        self._disk = disk
        self._incoming = disk.run / "archive"

    async def is_rival(self, own: History) -> bool:
        """By its newest history, which alone its node mends."""
        sql = f"SELECT array_agg(pg_read_binary_file({_THEIRS} || path)) FROM unnest($1::text[]) AS path"
        [contents] = await glance(
            self._connection, sql, _ANSWER_S, paths := sorted(self.catalog.histories)[-1:]
        )
        return has_rival(zip(paths, contents or (), strict=True), own)

    async def fetch_backup(self, backup: Backup) -> None:
        folder = f"{BACKUPS}/{backup.label}"
        await self._fetch(folder, [path for path in self.catalog.sizes if path.startswith(f"{folder}/")])
        self._repository.spoiled.discard(backup.label)

    async def fetch_log(self, name: str) -> None:
        await self._fetch(self.catalog.log[name], [self.catalog.log[name]])
        self._repository.spoiled.discard(name)

    async def _fetch(self, whole: str, paths: Iterable[str]) -> None:
        """`whole` is a file or a folder, which appears complete or not at all."""
        try:
            for path in paths:
                (self._incoming / path).parent.mkdir(parents=True, exist_ok=True)
                with (self._incoming / path).open("wb") as file:
                    for at in range(0, self.catalog.sizes[path], _PIECE):
                        sql = f"SELECT pg_read_binary_file({_THEIRS} || $1, {at}, {_PIECE})"
                        [piece] = await glance(self._connection, sql, _ANSWER_S, path)
                        await asyncio.to_thread(file.write, piece)
            await asyncio.to_thread(self._install, self._incoming / whole, self._repository.folder / whole)
        finally:
            await asyncio.to_thread(shutil.rmtree, self._incoming, ignore_errors=True)

    def _install(self, fetched: Path, place: Path) -> None:
        for path in fetched, *fetched.rglob("*"):
            sync_folder(path)
        self._disk.programs.hand_over(self._incoming)
        while not place.parent.exists():  # so that the new folders, too, belong to pgBackRest's user
            fetched, place = fetched.parent, place.parent
        if place.is_dir():  # a backup that was cut short, or never listed
            shutil.rmtree(place)
        fetched.rename(place)
        sync_folder(place.parent)


@contextlib.asynccontextmanager
async def source(node: str, repository: Repository, disk: Disk) -> AsyncIterator[Source | None]:
    """None if the node's database does not answer, which its own status shows."""
    async with contextlib.AsyncExitStack() as stack:
        found = None
        with contextlib.suppress(*LOST):
            connection = await dial(node, disk.identity, "postgres")
            stack.callback(connection.terminate)
            paths, sizes, info = await glance(connection, _CATALOG, _ANSWER_S)
            catalog = Catalog.of(dict(zip(paths or (), sizes or (), strict=True)), info or "")
            found = Source(connection, catalog, repository, disk)
        yield found
