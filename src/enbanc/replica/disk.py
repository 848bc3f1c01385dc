"""A store node's folder, and getting the database in it into a state that can be trusted."""

import asyncio
import contextlib
import re
import shlex
import shutil
from collections.abc import AsyncIterator
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from enbanc.files import sync_folder
from enbanc.replica.installed import postgres_for
from enbanc.replica.programs import Process, ProgramFailed, Programs
from enbanc.wire import address

_LIVENESS = {"keepalives_idle": 2, "keepalives_interval": 1, "tcp_user_timeout": 10_000}
"""Left alone, a program that only reads takes two hours to learn that its server has gone."""
_LEFT_BY_A_PRIMARY = re.compile(r"cluster state:\s+(in production|in crash recovery|shutting down)")


class Disk:
    def __init__(self, folder: Path, scratch: Path) -> None:
        self.data = folder / "postgres"
        self.run = folder / "run"
        self.scratch = scratch
        self.etcd = scratch / "etcd"
        self.settings = scratch / "settings"
        """PostgreSQL's, which Patroni rewrites for each election."""
        self.config = f"--config-file={self.settings / 'postgresql.conf'}"
        self.identity = self.run / "identity"
        self.revoked_pem = self.run / "crl.pem"
        self.revoked_der = self.run / "crl.der"
        """The same list for etcd, which since 3.6 reads no PEM."""
        self.careful_rewind = self.run / "pg_rewind"
        self.pulse = self.run / "pulse"
        self.permit = scratch / "permit"
        """Patroni must remove this file to promote, and only winning an election creates it."""
        self.set_aside = folder / "postgres.damaged"
        """The last database that was found damaged. Nothing reads it again."""
        self._incoming = folder / "postgres.new"
        self._rewinding = folder / "rewinding"
        self._rewind_failed = self.run / "rewind-failed"
        self.run.mkdir(parents=True, exist_ok=True)
        folder.chmod(0o700)
        self.programs = Programs(self.run, self.data)

    @property
    def exists(self) -> bool:
        return (self.data / "global" / "pg_control").exists()

    @property
    def has_remains(self) -> bool:
        return any(self.data.glob("*"))

    @property
    def rewinding(self) -> bool:
        """A rewind that was interrupted, or failed, leaves files that are neither old nor new."""
        return self._rewinding.exists()

    @property
    def rewind_failed(self) -> bool:
        return self._rewind_failed.exists()

    def prepare(self, identity: Path) -> None:
        shutil.rmtree(self.run, ignore_errors=True)
        shutil.rmtree(self._incoming, ignore_errors=True)
        self.identity.mkdir(parents=True)
        self.settings.mkdir(parents=True, exist_ok=True)
        self.programs.hand_over(self.scratch)
        for name in "ca.pem", "cert.pem", "key.pem":
            Path(shutil.copyfile(identity / name, self.identity / name)).chmod(0o600)
        self.write_revocations((identity / "crl.pem").read_bytes())
        self._write_rewind()
        self.programs.hand_over(self.run.parent)

    def write_revocations(self, pem: bytes) -> None:
        der = x509.load_pem_x509_crl(pem).public_bytes(Encoding.DER)
        for path, content in (self.revoked_pem, pem), (self.revoked_der, der):
            self.write("crl.new", content).replace(path)

    def _write_rewind(self) -> None:
        defaults = self.write(
            "service.conf", "[rewind]\n" + "".join(f"{k}={v}\n" for k, v in _LIVENESS.items())
        )
        rewind, marker, failed, service = (
            shlex.quote(str(path))
            for path in (self.programs.postgres / "pg_rewind", self._rewinding, self._rewind_failed, defaults)
        )
        script = f"""#!/bin/sh
            [ "$1" = --help ] && exec {rewind} --help
            touch {marker} && sync {marker} "$(dirname {marker})" || exit
            export PGSERVICEFILE={service} PGSERVICE=rewind
            {rewind} "$@" && rm {marker} && exec sync "$(dirname {marker})"
            touch {failed}; exit 1
        """
        self.write(self.careful_rewind.name, script).chmod(0o700)

    def write(self, name: str | Path, content: str | bytes) -> Path:
        """A relative name is in `run`."""
        path = self.run / name
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        self.programs.hand_over(path)
        return path

    def login(self, node: str) -> str:
        """A libpq connection string for a node's PostgreSQL."""
        host, port = address.split(node)
        values = {
            "host": host,
            "port": port,
            "user": "postgres",
            "sslmode": "verify-full",
            "connect_timeout": 3,
            **_LIVENESS,
        }
        files = {"sslrootcert": "ca.pem", "sslcert": "cert.pem", "sslkey": "key.pem"}
        values |= {key: self.identity / name for key, name in files.items()}
        return " ".join(f"{key}={quoted(value)}" for key, value in values.items())

    async def start_as_standby(self, node: str) -> None:
        """Starts PostgreSQL for Patroni to adopt, so that recovery need not wait for etcd or Patroni.

        A crashed primary must recover in this way, which adds nothing to its log. Patroni would recover it
        as a primary, and the checkpoint that this appends makes an old disk's log longer than it ever
        really was, and different from everyone else's at the same position.
        """
        self.data.chmod(0o700)
        (self.data / "postmaster.pid").unlink(missing_ok=True)
        was_primary = _LEFT_BY_A_PRIMARY.search(await self._postgres("pg_controldata", self.data))
        await self.programs.run("touch", self.data / "standby.signal")
        start = "start", "-D", self.data, "-t", "3600" if was_primary else "5", "-o", shlex.quote(self.config)
        try:
            await self.programs.run(self.programs.postgres / "pg_ctl", "--silent", *start, capture=False)
        except ProgramFailed:
            if was_primary or not (self.data / "postmaster.pid").exists():
                raise
            await self._stop_postgres()  # it may need log that only a primary has, so Patroni must start it
        else:
            if "FATAL" in (refusal := await self.refusal(node)) and "the database system is" not in refusal:
                raise ProgramFailed(refusal)

    async def refusal(self, node: str) -> str:
        """Why the node's PostgreSQL lets nobody in, if it does not."""
        try:
            await self._postgres("psql", "-Xw", "-c", "SELECT 1", self.login(node))
        except ProgramFailed as error:
            return str(error)
        return ""

    async def shut_down(self, *, sparing: Process | None = None) -> None:
        """Ends every program. Patroni goes first, or it would start PostgreSQL again."""
        self.programs.kill_started(sparing=sparing)
        await self._stop_postgres()
        await self.programs.kill_all(sparing=sparing)

    async def _stop_postgres(self) -> None:
        for mode in "fast", "immediate":
            with contextlib.suppress(ProgramFailed, OSError):
                await self._postgres("pg_ctl", "stop", "-D", self.data, "-m", mode, "-t", "3")

    async def create(self) -> None:
        script = self.write("create.sql", "CREATE ROLE enbanc LOGIN\nCREATE DATABASE enbanc OWNER enbanc\n")
        async with self._replacing() as folder:
            options = (
                "--username=postgres",
                "--encoding=UTF8",
                "--locale=C",
                "--data-checksums",
                "--auth=reject",
            )
            await self._postgres("initdb", "--no-sync", *options, folder)
            single = '"$0" --single -c exit_on_error=on -D "$1" postgres < "$2"'
            await self.programs.run("sh", "-c", single, self.programs.postgres / "postgres", folder, script)
            await self._postgres("initdb", "--sync-only", folder)

    async def copy(self, primary: str, *, damaged: bool) -> None:
        async with self._replacing(self.set_aside if damaged else None) as folder:
            options = "--checkpoint=fast", "--no-manifest", "--no-password"
            await self._postgres("pg_basebackup", *options, "-d", self.login(primary), "-D", folder)

    @contextlib.asynccontextmanager
    async def _replacing(self, set_aside: Path | None = None) -> AsyncIterator[Path]:
        """What was there stays until its replacement is complete."""
        await asyncio.to_thread(shutil.rmtree, self._incoming, ignore_errors=True)
        yield self._incoming
        if set_aside:
            await asyncio.to_thread(shutil.rmtree, set_aside, ignore_errors=True)
        if self.data.exists():
            self.data.rename(set_aside or self.run / "discarded")
        self._incoming.rename(self.data)
        self._rewinding.unlink(missing_ok=True)
        self._rewind_failed.unlink(missing_ok=True)
        sync_folder(self.data.parent)
        await asyncio.to_thread(shutil.rmtree, self.run / "discarded", ignore_errors=True)
        self.programs.postgres = postgres_for(self.data)  # a copy has the primary's version
        self._write_rewind()

    async def _postgres(self, program: str, *arguments: str | Path) -> str:
        return await self.programs.run(self.programs.postgres / program, *arguments)


def quoted(value: object) -> str:
    return "'" + re.sub(r"['\\]", r"\\\g<0>", str(value)) + "'"
