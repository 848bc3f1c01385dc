"""A node's own pgBackRest repository."""

import asyncio
import contextlib
import os
import shutil
import time
from pathlib import Path

import structlog

from enbanc.files import sync_folder
from enbanc.replica.archive.backrest import BackRest, spare
from enbanc.replica.archive.catalog import INFO, Backup, Catalog
from enbanc.replica.archive.failures import NoRoom
from enbanc.replica.archive.rivals import has_rival
from enbanc.replica.config import StoreConfig
from enbanc.replica.election.timelines import History, format_lsn
from enbanc.replica.postgres.disk import Disk

FOLDER = "archive"


class Repository(BackRest):
    def __init__(self, config: StoreConfig, disk: Disk) -> None:
        super().__init__(disk.programs, disk.scratch / "pgbackrest.conf")
        self.folder = disk.data.with_name(FOLDER)
        self._config = config
        self._disk = disk

    async def open(self) -> None:
        """Once the node has a database."""
        self.attach(self._config.node, self._disk, {"repo1-path": self.folder})
        await self.claim()

    def set_aside_if_rival(self, own: History) -> None:
        """It goes where the database of that history went, and stays as long."""
        files = ((path, (self.folder / path).read_bytes()) for path in self._catalog().histories)
        if has_rival(files, own):
            place = self._disk.set_aside / f"{FOLDER}-{time.time_ns()}"
            structlog.get_logger().error("the archive is of another history", set_aside_as=str(place))
            place.parent.mkdir(exist_ok=True)
            self.folder.rename(place)
            sync_folder(self.folder.parent)
            self.spoiled, self._histories = set(), {}

    async def _listing(self) -> Catalog:
        return await asyncio.to_thread(self._catalog)

    @property
    def limit(self) -> int:
        gigabytes = self._config.archive_gb
        return int(gigabytes * 1e9) if gigabytes else shutil.disk_usage(self.folder.parent).total // 4

    @property
    def spare(self) -> int:
        return spare(self.folder.parent)

    def capacity(self, held: Catalog) -> int:
        return min(self.limit, held.size + self.spare)

    def require_room(self, held: Catalog, size: int) -> None:
        if size > self.spare:
            raise NoRoom("its disk is nearly full")
        if held.size + size > self.limit:
            raise NoRoom("it has reached archive_gb")

    async def discard(self, *paths: str) -> None:
        for path in paths:
            if (self.folder / path).is_dir():
                await asyncio.to_thread(shutil.rmtree, self.folder / path)
            else:
                (self.folder / path).unlink(missing_ok=True)

    async def restore(self, backup: Backup, timeline: int, lsn: int, folder: Path) -> None:
        """Started, the folder replays the log up to that place, and then becomes a primary of its own."""
        target = "--type=lsn", f"--target={format_lsn(lsn)}", "--target-exclusive", "--target-action=promote"
        await self.unpack(backup, timeline, folder, *target)

    def _catalog(self) -> Catalog:
        sizes, info = {}, ""
        for parent, _, names in os.walk(self.folder):
            for path in (Path(parent, name) for name in names):
                with contextlib.suppress(FileNotFoundError):
                    sizes[str(path.relative_to(self.folder))] = path.stat().st_size
        with contextlib.suppress(FileNotFoundError):
            info = (self.folder / INFO).read_text(errors="replace")
        return Catalog.of(sizes, info)
