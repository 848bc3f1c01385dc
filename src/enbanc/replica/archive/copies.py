"""The database as it was at a place in its log, restored from the archive and running beside the live one."""

import asyncio
import contextlib
import shutil
import signal
from collections.abc import AsyncIterator
from pathlib import Path

import psutil

from enbanc.replica.archive.backrest import spare
from enbanc.replica.archive.catalog import Backup
from enbanc.replica.archive.failures import NoRoom
from enbanc.replica.archive.repository import Repository
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.installed import postgres_for
from enbanc.replica.postgres.programs import Process, ProgramFailed, Programs
from enbanc.store.database import Database, closing
from enbanc.store.postgres.database import PostgresDatabase
from enbanc.store.postgres.servers import LOST, Connection, Nodes, connect

_POLL_S = 0.05
_PORT = 2
"""Part of its socket's name."""
_NO_ROOM = "its disk has no room for a second database, which a repair needs"
_SMALL = 256 << 20
_AMPLE = 2 << 30
"""Room for a small copy and its log, that leaves elections what they need."""
_SETTINGS = {
    "listen_addresses": "",
    "port": _PORT,
    "hot_standby": "off",
    "synchronous_standby_names": "",
    "fsync": "off",
    "autovacuum": "off",
    "max_wal_size": "256MB",
    "dynamic_shared_memory_type": "mmap",
    "log_min_messages": "fatal",
    "log_error_verbosity": "terse",
    "log_min_error_statement": "panic",
}


class _Local(Nodes):
    silence = "the copy from the archive does not answer"

    async def dial(self, node: str) -> Connection:
        return await connect(host=node, port=_PORT, user="enbanc", password="", database="enbanc", ssl=False)

    async def answers(self, node: str) -> bool:
        with contextlib.suppress(*LOST):
            (await self.dial(node)).terminate()
            return True
        return False


def _fits_in_memory(size: int, memory: Path) -> bool:
    """pgBackRest flushes each of over a thousand files in turn, which is most of a small copy's time."""
    return size <= _SMALL and min(spare(memory), psutil.virtual_memory().available) >= _AMPLE


class Copies:
    """One at a time, each made from the files of the last."""

    def __init__(self, repository: Repository, disk: Disk, timeline: int, size: int) -> None:
        """`size` is that of the largest."""
        self._repository = repository
        self._disk = disk
        self._timeline = timeline
        self._folder = (disk.scratch if _fits_in_memory(size, disk.scratch) else disk.run) / "restored"

    @contextlib.asynccontextmanager
    async def at(self, backup: Backup, lsn: int) -> AsyncIterator[Database]:
        if not self._folder.exists() and backup.restored_size > self._repository.spare:
            raise NoRoom(_NO_ROOM)
        (self._folder / "postmaster.pid").unlink(missing_ok=True)
        await self._repository.restore(backup, self._timeline, lsn, self._folder)
        async with serving(self._disk.programs, self._folder, self._disk.scratch) as database:
            yield database

    async def discard(self) -> None:
        await asyncio.to_thread(shutil.rmtree, self._folder, ignore_errors=True)


@contextlib.asynccontextmanager
async def serving(programs: Programs, folder: Path, sockets: Path) -> AsyncIterator[Database]:
    """A restored folder, once it has replayed its log. It trusts whoever can enter `sockets`."""
    output, local = folder.with_suffix(".log"), _Local([str(sockets)])
    server = _start(programs, folder, sockets, output)
    try:
        while not await local.answers(str(sockets)):
            if spare(folder) < 0:
                raise NoRoom(_NO_ROOM)
            if server.poll() is not None:
                lines = (await asyncio.to_thread(output.read_text, errors="replace")).splitlines()
                raise ProgramFailed(" ".join(x for x in lines if "the database system" not in x)[-1000:])
            await asyncio.sleep(_POLL_S)
        async with closing(PostgresDatabase(local, few=True)) as database:
            yield database
    finally:
        server.send_signal(signal.SIGQUIT)
        while server.poll() is None:  # noqa: ASYNC110
            await asyncio.sleep(_POLL_S)


def _start(programs: Programs, folder: Path, sockets: Path, output: Path) -> Process:
    (access := sockets / "restored.conf").write_text("local enbanc enbanc trust\n")
    programs.hand_over(access)
    settings = _SETTINGS | {"hba_file": access, "unix_socket_directories": f'"{sockets}"'}
    options = [f"--{name}={value}" for name, value in settings.items()]
    with output.open("wb") as log:
        return programs.start(postgres_for(folder) / "postgres", "-D", folder, *options, output=log.fileno())
