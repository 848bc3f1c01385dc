"""A node's own pgBackRest repository."""

import asyncio
import contextlib
import os
import shutil
from pathlib import Path

from enbanc.replica.archive.catalog import BACKUPS, INFO, MANIFEST, STANZA, Backup, Catalog
from enbanc.replica.config import StoreConfig
from enbanc.replica.election.timelines import format_lsn
from enbanc.replica.postgres.disk import Disk
from enbanc.wire import address

FOLDER = "archive"
_RESERVE = 2 << 30
"""Free space that is left to the database, or a tenth of a small disk. Its log can grow by this much."""
_OPTIONS = {
    "compress-type": "zst",
    "compress-level": 1,
    "repo1-bundle": "y",
    "repo1-retention-history": 0,
    "start-fast": "y",
    "resume": "n",
    "expire-auto": "n",
    "archive-check": "n",  # The node pushes the log, so PostgreSQL never waits for the archive.
    "log-level-console": "off",
    "log-level-stderr": "error",
    "log-level-file": "off",
}


class NoRoom(Exception):
    pass


class Repository:
    def __init__(self, config: StoreConfig, disk: Disk) -> None:
        self.folder = disk.data.with_name(FOLDER)
        self._config = config
        self._disk = disk
        self._settings = disk.settings / "pgbackrest.conf"

    async def open(self) -> None:
        """Once the node has a database."""
        options = _OPTIONS | {"repo1-path": self.folder, "lock-path": self._disk.scratch / "locks"}
        text = "".join(f"{name}={value}\n" for name, value in options.items())
        port = address.split(self._config.node)[1]
        self._disk.write(
            self._settings, f"[global]\n{text}[{STANZA}]\npg1-path={self._disk.data}\npg1-port={port}\n"
        )
        await self._run("stanza-create", "--no-online")

    async def catalog(self) -> Catalog:
        return await asyncio.to_thread(self._catalog)

    @property
    def limit(self) -> int:
        gigabytes = self._config.archive_gb
        return int(gigabytes * 1e9) if gigabytes else shutil.disk_usage(self.folder.parent).total // 4

    @property
    def spare(self) -> int:
        """Bytes of the disk that the database does not need. It is negative if the disk is nearly full."""
        usage = shutil.disk_usage(self.folder.parent)
        return usage.free - min(_RESERVE, usage.total // 10)

    def capacity(self, held: Catalog) -> int:
        return min(self.limit, held.size + self.spare)

    def require_room(self, held: Catalog, size: int) -> None:
        if size > self.spare:
            raise NoRoom("its disk is nearly full")
        if held.size + size > self.limit:
            raise NoRoom("it has reached archive_gb")

    async def push(self, file: Path) -> None:
        await self._run("archive-push", file)

    async def back_up(self) -> None:
        """Only on a primary."""
        await self._run("backup", "--type=full")

    async def keep_last(self, backups: int) -> None:
        """Removes the others and their log. It also lists the backups whose folders have been put here."""
        await self._run("expire", f"--repo1-retention-full={backups}")

    async def discard(self, *paths: str) -> None:
        for path in paths:
            if (self.folder / path).is_dir():
                await asyncio.to_thread(shutil.rmtree, self.folder / path)
            else:
                (self.folder / path).unlink(missing_ok=True)

    async def discard_unfinished(self) -> None:
        folders = (self.folder / BACKUPS).glob("*-*F")
        await self.discard(*(f"{BACKUPS}/{f.name}" for f in folders if not (f / MANIFEST).exists()))

    async def restore(self, backup: Backup, timeline: int, lsn: int, folder: Path) -> None:
        """Started, the folder replays the log up to that place, and then becomes a primary of its own."""
        target = "--type=lsn", f"--target={format_lsn(lsn)}", "--target-exclusive", "--target-action=promote"
        source = f"--set={backup.label}", f"--target-timeline={timeline}"
        await self._run("restore", "--delta", f"--pg1-path={folder}", *source, *target)

    def _catalog(self) -> Catalog:
        sizes, info = {}, ""
        for parent, _, names in os.walk(self.folder):
            for path in (Path(parent, name) for name in names):
                with contextlib.suppress(FileNotFoundError):
                    sizes[str(path.relative_to(self.folder))] = path.stat().st_size
        with contextlib.suppress(FileNotFoundError):
            info = (self.folder / INFO).read_text(errors="replace")
        return Catalog.of(sizes, info)

    async def _run(self, command: str, *arguments: str | Path) -> None:
        identity = self._disk.identity
        env = {
            "TZ": "UTC",  # for the labels
            "PGHOST": address.split(self._config.node)[0],
            "PGUSER": "postgres",
            "PGSSLMODE": "verify-full",
            "PGSSLROOTCERT": str(identity / "ca.pem"),
            "PGSSLCERT": str(identity / "cert.pem"),
            "PGSSLKEY": str(identity / "key.pem"),
        }
        settings = f"--config={self._settings}", f"--stanza={STANZA}"
        await self._disk.programs.run("pgbackrest", *settings, command, *arguments, env=env)
