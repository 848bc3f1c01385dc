"""The database as it was at a place in its log, restored from the archive and running beside the live one."""

import asyncio
import contextlib
import shutil
import signal
from collections.abc import AsyncIterator

from enbanc.replica.archive.catalog import Backup
from enbanc.replica.archive.repository import NoRoom, Repository
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.programs import Process, ProgramFailed
from enbanc.store.database import Database, closing
from enbanc.store.postgres.database import PostgresDatabase
from enbanc.store.postgres.servers import LOST, Connection, Nodes, connect

_POLL_S = 0.05
_PORT = 2
"""Part of its socket's name."""
_NO_ROOM = "its disk has no room for a second database, which a repair needs"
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


class Copies:
    """One at a time, each made from the files of the last. It trusts whoever opens its private socket."""

    def __init__(self, repository: Repository, disk: Disk, timeline: int) -> None:
        self._repository = repository
        self._disk = disk
        self._timeline = timeline
        self._folder = disk.run / "restored"
        self._output = disk.run / "restored.log"
        self._local = _Local([str(disk.scratch)])

    @contextlib.asynccontextmanager
    async def at(self, backup: Backup, lsn: int) -> AsyncIterator[Database]:
        if not self._folder.exists() and backup.restored_size > self._repository.spare:
            raise NoRoom(_NO_ROOM)
        (self._folder / "postmaster.pid").unlink(missing_ok=True)
        await self._repository.restore(backup, self._timeline, lsn, self._folder)
        server = self._start()
        try:
            await self._opened(server)
            async with closing(PostgresDatabase(self._local, few=True)) as database:
                yield database
        finally:
            server.send_signal(signal.SIGQUIT)
            while server.poll() is None:  # noqa: ASYNC110
                await asyncio.sleep(_POLL_S)

    async def discard(self) -> None:
        await asyncio.to_thread(shutil.rmtree, self._folder, ignore_errors=True)

    def _start(self) -> Process:
        disk = self._disk
        access = disk.write(disk.scratch / "restored.conf", "local enbanc enbanc trust\n")
        settings = _SETTINGS | {"hba_file": access, "unix_socket_directories": f'"{disk.scratch}"'}
        options = [f"--{name}={value}" for name, value in settings.items()]
        with self._output.open("wb") as output:
            postgres = disk.programs.postgres / "postgres"
            return disk.programs.start(postgres, "-D", self._folder, *options, output=output.fileno())

    async def _opened(self, server: Process) -> None:
        while server.poll() is None:
            if self._repository.spare < 0:
                raise NoRoom(_NO_ROOM)
            with contextlib.suppress(*LOST):
                (await self._local.dial(str(self._disk.scratch))).terminate()
                return
            await asyncio.sleep(_POLL_S)
        lines = (await asyncio.to_thread(self._output.read_text, errors="replace")).splitlines()
        raise ProgramFailed(" ".join(line for line in lines if "the database system" not in line)[-1000:])
