"""pgBackRest, for one repository."""

import abc
import asyncio
import contextlib
import re
import shutil
import tempfile
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path

import structlog

from enbanc.files import write_private
from enbanc.replica.archive.catalog import BACKUPS, MANIFEST, STANZA, Backup, Catalog
from enbanc.replica.archive.failures import Hindrance
from enbanc.replica.election.timelines import is_history
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.programs import ProgramFailed, Programs
from enbanc.wire import address

_TURN_S = 0.5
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
_SPOILED = re.compile(r"backup: (\S+), status: invalid|invalid \w+ '?[\d-]+/\w+/([0-9A-F]{24})-")


def spare(folder: Path) -> int:
    """Bytes of its disk that a database does not need. It is negative if the disk is nearly full."""
    usage = shutil.disk_usage(folder)
    return beyond_reserve(usage.free, usage.total)


def beyond_reserve(free: int, total: int) -> int:
    return free - min(_RESERVE, total // 10)


class BackRest(abc.ABC):
    def __init__(self, programs: Programs, settings: Path) -> None:
        """`settings` is the file to write, in a private folder that the programs can write to."""
        self._programs = programs
        self._settings = settings
        self._env = {"TZ": "UTC"}  # for the labels
        self._histories: dict[tuple[str, int], bytes] = {}
        """As each file was when it was first read, since the node's own may rot too."""
        self.spoiled: set[str] = set()
        """The labels of backups, and the names of files of log, that `verify` could not read back."""

    async def catalog(self) -> Catalog:
        """From a fresh listing of all that is there."""
        return (await self._listing()).despite(self.spoiled)

    @abc.abstractmethod
    async def _listing(self) -> Catalog: ...

    async def verify(self) -> None:
        """Reads every backup and whole file of log, and compares it with its checksum."""
        report = await self._run("verify", "--output=text", "--log-level-stderr=info")
        self.spoiled = {label or name for label, name in _SPOILED.findall(report)}
        if self.spoiled:
            structlog.get_logger().warning("an archive has damaged files", names=sorted(self.spoiled))

    def configure(self, options: Mapping[str, object]) -> None:
        # By default these are folders of pgBackRest's package, which only the user postgres may enter.
        locks, spool = map(self._settings.with_suffix, (".locks", ".spool"))
        options = {**_OPTIONS, "lock-path": locks, "spool-path": spool, **options}
        text = "".join(f"{name}={value}\n" for name, value in options.items())
        write_private(self._settings, f"[{STANZA}]\n{text}".encode())
        self._programs.hand_over(self._settings)

    def attach(self, node: str, disk: Disk, options: Mapping[str, object]) -> None:
        """Configures it for a node's database."""
        host, port = address.split(node)
        self.configure({"pg1-path": disk.data, "pg1-port": port, **options})
        self._env |= {
            "PGHOST": host,
            "PGUSER": "postgres",
            "PGSSLMODE": "verify-full",
            "PGSSLROOTCERT": str(disk.identity / "ca.pem"),
            "PGSSLCERT": str(disk.identity / "cert.pem"),
            "PGSSLKEY": str(disk.identity / "key.pem"),
        }

    async def claim(self) -> None:
        """Makes the repository if need be. It fails if that is another database's."""
        await self._run("stanza-create", "--no-online")

    async def push(self, file: Path) -> None:
        if file.name in self.spoiled and (path := (await self._listing()).log.get(file.name)):
            await self.discard(path)
        await self._run("archive-push", file)
        self.spoiled.discard(file.name)

    async def keep_history(self, file: Path, suffix: str = "") -> None:
        """Reads a timeline's history back, and pushes it unless it is right. No checksum covers one."""
        number, found = await asyncio.to_thread(lambda: (file.stat().st_ino, file.read_bytes()))
        right, held = self._histories.setdefault((file.name, number), found), b""
        with tempfile.TemporaryDirectory(dir=self._settings.parent) as folder:
            await asyncio.to_thread(self._programs.hand_over, Path(folder))
            copy = Path(folder, file.name + suffix)
            with contextlib.suppress(ProgramFailed):
                held = await asyncio.to_thread(copy.read_bytes) if await self.get(copy) else b""
            if not is_history(right):
                if not is_history(held):
                    raise Hindrance("the node's history of timelines is damaged, so replace its disk")
            elif held != right:
                await asyncio.to_thread(write_private, copy, right)
                await asyncio.to_thread(self._programs.hand_over, copy)
                await self.push(copy)

    async def get(self, file: Path) -> bool:
        """Writes the file of log with that name there, if the repository has it."""
        try:
            await self._run("archive-get", file.name, file)
        except ProgramFailed as error:
            if error.status != 1 or error.output:
                raise
            return False
        return True

    async def back_up(self, require_room: Callable[[], Awaitable[None]]) -> None:
        """Only on a primary. It stops as soon as `require_room` raises."""
        backup = asyncio.create_task(self._run("backup", "--type=full"))
        try:
            while not backup.done():
                await require_room()
                await asyncio.wait([backup], timeout=_TURN_S)
            backup.result()
        finally:
            backup.cancel()
            await asyncio.gather(backup, return_exceptions=True)

    async def keep_last(self, backups: int) -> None:
        """Removes the others and their log. It also lists the backups whose folders have been put here."""
        await self._run("expire", f"--repo1-retention-full={backups}")

    async def keep(self, kept: list[Backup], held: list[Backup]) -> None:
        """Removes the other backups, and the log before the first that stays."""
        for backup in held:
            if backup > kept[0] and backup not in kept:
                await self.discard(f"{BACKUPS}/{backup.label}/{MANIFEST}", f"{BACKUPS}/{backup.label}")
        manifests = [path for path in (await self._listing()).sizes if path.endswith(MANIFEST)]
        await self.keep_last(sum(path > f"{BACKUPS}/{kept[0].label}" for path in manifests))

    async def discard(self, *paths: str) -> None:
        for path in paths:
            await self._run("repo-rm", "--recurse", path)

    async def unpack(self, backup: Backup, timeline: int, folder: Path, *options: str) -> None:
        """Started, the folder replays the log, and then becomes a primary of its own."""
        source = f"--set={backup.label}", f"--target-timeline={timeline}"
        await self._run("restore", "--delta", f"--pg1-path={folder}", *source, *options)

    async def _run(self, *arguments: str | Path, into: Path | None = None) -> str:
        redirection = ("sh", "-c", 'exec "$@" > "$0"', into) if into else ()
        settings = f"--config={self._settings}", f"--stanza={STANZA}"
        return await self._programs.run(*redirection, "pgbackrest", *settings, *arguments, env=self._env)
