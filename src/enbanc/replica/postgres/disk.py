"""A store node's folder, and getting the database in it into a state that can be trusted."""

import asyncio
import contextlib
import os
import re
import secrets
import shlex
import shutil
import signal
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Literal, NamedTuple

import psutil
import structlog
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from enbanc.files import sync_folder, write_private
from enbanc.replica.election.rules import EMPTY, Position
from enbanc.replica.election.timelines import (
    SEGMENT,
    History,
    Timelines,
    format_lsn,
    parse_lsn,
    parse_name,
)
from enbanc.replica.integrity import outcomes
from enbanc.replica.postgres import savepoints
from enbanc.replica.postgres.installed import postgres_for
from enbanc.replica.postgres.programs import Process, ProgramFailed, Programs
from enbanc.replica.postgres.spare import SpareLog
from enbanc.replica.postgres.startup import IdleClock, postmaster
from enbanc.wire import address

MEMBERS = "members.json"
STOP_S = 3
_POLL_S = 0.1
_OUT_OF_LOG_S = 5.0
"""How long a standby's recovery may be idle before it is taken to need a primary's log."""
_NO_TIMEOUT = f"--timeout={365 * 24 * 3600}"
_FLUSHERS = 32
"""A database has over a thousand files. PostgreSQL's programs would wait for each one's flush in turn."""
_LIVENESS = {"keepalives_idle": 2, "keepalives_interval": 1, "tcp_user_timeout": 10_000}
"""Left alone, a program that only reads takes two hours to learn that its server has gone."""
_LEFT_BY_A_PRIMARY = re.compile(r"cluster state:\s+(in production|in crash recovery|shutting down)")
_TIMELINES = re.compile(r"(?:checkpoint's TimeLineID|loc's timeline):\s+(\d+)")
_BAD_CHECKSUM = re.compile(r'checksum verification failed in file "\./([^"]+)"')
_HOLDS_NO_DATA = re.compile(r"base/[14]/.*|.*_(fsm|vm)(\.\d+)?")
"""The two templates that `initdb` makes, and the maps that PostgreSQL rebuilds."""
_FOLLOWED = re.compile(r"followed-(\d+)-(\d+)")
_TAG = "enbanc_tag-"
_NOTE = re.compile(rb"(\S+) (\d+) (\d+) (\d+) (\d+) (\d+) (\S*) +\n")
_REDO = "SELECT redo_lsn FROM pg_control_checkpoint()"
_Vet = Callable[[str, Path, int], Awaitable[None]]
"""Takes a source, the folder with its files, and a place in its log before which they hold every commit."""

Keep = Literal[False, "damaged", "ahead"]
"""Why a database that is replaced must be set aside."""

log = structlog.get_logger()


class BadSource(ProgramFailed):
    """The disk that was being copied has pages whose checksums are wrong."""

    def __init__(self, files: set[str]) -> None:
        super().__init__(f"verification failed in the source's {', '.join(sorted(files))}")
        self.harmless = bool(files) and all(map(_HOLDS_NO_DATA.fullmatch, files))


class Lineage(NamedTuple):
    system: str
    timeline: int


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
        self.pulse = self.run / "pulse"
        self.permit = scratch / "permit"
        """Patroni must remove this file to promote, and only winning an election creates it."""
        self.first_start = scratch / "first-start"
        """Patroni must remove this file to start PostgreSQL. It is for one that cannot open by itself."""
        self.wish = scratch / "wish"
        self.set_aside = folder / "postgres.damaged"
        """The last database that was found damaged. Nothing reads it again."""
        self.surpasses = self.set_aside / "has-commits-that-the-store-lacks"
        self.members = folder / MEMBERS
        self.parked = folder / "parked.zip"
        self._incoming = folder / "postgres.new"
        self._complete = folder / "postgres.ready"
        self._rewinding = folder / "rewinding"
        self._surplus = folder / "surplus"
        self._held = folder / "held"
        self._lock = folder / "lock"
        self.run.mkdir(parents=True, exist_ok=True)
        folder.chmod(0o700)
        with self._lock.open("a") as lock:
            self._origin = os.fstat(lock.fileno())
        self.surplus = self._surplus.exists()
        """Whether the database has been given up. It counts again once it is a copy of the primary's."""
        self.followed = max(self._kept_places().values(), default=EMPTY)
        """How far it had last replayed as a standby. What it had received may end in part of a record."""
        self.flushed = 0
        """How far its log was last seen to be on the disk. A replay that ends earlier has met damage."""
        self.confirmed, self.confirmed_in = EMPTY, ""
        """How much of its log a quorum was last seen to have, and in which reign."""
        self._recall_note()
        self.timelines = Timelines(folder, self.data)
        self.programs = Programs(self.run, self.data)
        self.spare = SpareLog(self.data, scratch, self.timelines, self.programs)

    def note(self) -> bytes:
        """What the pulse writes, so that after a restart a log that was cut short is not taken for old."""
        facts = self._tag, self.flushed, *self.followed, *self.confirmed, self.confirmed_in
        return " ".join(map(str, facts)).encode().ljust(159) + b"\n"

    def _recall_note(self) -> None:
        with contextlib.suppress(OSError):
            note = self.pulse.is_file() and _NOTE.fullmatch(self.pulse.read_bytes())
            if note and note[1] == self._tag.encode() and not self.surplus:
                self.flushed = int(note[2])
                self.followed = max(self.followed, Position(int(note[3]), int(note[4])))
                self.confirmed, self.confirmed_in = (
                    Position(int(note[5]), int(note[6])),
                    note[7].decode("latin-1"),
                )

    @property
    def _tag(self) -> str:
        """Ties the note to the database. Unlike its edition, it outlasts the operator's copy of the disk."""
        with contextlib.suppress(OSError):
            return min((path.name for path in self.data.glob(f"{_TAG}*")), default="")
        return ""

    def _tag_anew(self, database: Path) -> None:
        """A copy or a rewind brings its source's."""
        for outdated in database.glob(f"{_TAG}*"):
            outdated.unlink()
        self._mark(tag := database / f"{_TAG}{secrets.token_hex(8)}", present=True)
        self.programs.hand_over(tag)

    def witness(self, name: str) -> str:
        """The node's name together with this folder's, which is when it was first used."""
        return f"{name}-{self._origin.st_mtime_ns:x}"

    @property
    def edition(self) -> str:
        """A name for the database's files, which changes when they are replaced."""
        try:
            return self.witness(f"{(self.data / 'PG_VERSION').stat().st_mtime_ns:x}")
        except OSError:
            return ""

    @property
    def swapped(self) -> bool:
        """Whether the folder is no longer the one that the node started with, as after a late mount."""
        try:
            return not os.path.samestat(self._origin, self._lock.stat())
        except FileNotFoundError:
            return True

    @property
    def exists(self) -> bool:
        return (self.data / "global" / "pg_control").exists()

    @property
    def whole(self) -> bool:
        """A rewind that was interrupted, or failed, leaves files that are neither old nor new."""
        return self.exists and not (self.surplus or self._rewinding.exists())

    @property
    def lost(self) -> bool:
        """Whether it has had a database, which it did not give up and cannot start."""
        held = self._held.exists() or self.set_aside.exists() or any(self.data.glob("*"))
        return held and not (self.whole or self.surplus)

    def prepare(self, identity: Path) -> None:
        for spent in set(self.run.glob("*")) - {self.pulse}:
            shutil.rmtree(spent, ignore_errors=True) if spent.is_dir() else spent.unlink()
        if self._complete.exists() and not self.data.exists():
            self._install()
        for unused in self._incoming, self._complete:
            shutil.rmtree(unused, ignore_errors=True)
        if self.exists:
            with contextlib.suppress(OSError):  # a full disk must not keep it from voting
                self._held.touch()
                if not self._tag:
                    self._tag_anew(self.data)
        self.identity.mkdir(parents=True)
        with contextlib.suppress(OSError):
            write_private(self.pulse, self.note())
        self.settings.mkdir(parents=True, exist_ok=True)
        self.programs.hand_over(self.scratch)
        for name in "ca.pem", "cert.pem", "key.pem":
            Path(shutil.copyfile(identity / name, self.identity / name)).chmod(0o600)
        self.write_revocations((identity / "crl.pem").read_bytes())
        self.programs.hand_over(self.run.parent)

    def write_revocations(self, pem: bytes) -> None:
        der = x509.load_pem_x509_crl(pem).public_bytes(Encoding.DER)
        for path, content in (self.revoked_pem, pem), (self.revoked_der, der):
            self.write("crl.new", content).replace(path)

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
        for slot in self.data.glob("pg_replslot/*"):
            await asyncio.to_thread(shutil.rmtree, slot, ignore_errors=True)
        await self.spare.mend(after_a_stop=True)
        await self.forget_unentered_timelines()
        control = await self._control()
        await self.programs.run("touch", self.data / "standby.signal")
        if await savepoints.shut_out(self.programs, self.data, control):
            await self._start_earlier()
            control = await self._control()
        was_primary = _LEFT_BY_A_PRIMARY.search(control)
        pg_ctl, clock = self.programs.postgres / "pg_ctl", IdleClock(self.data)
        start = "start", "--silent", _NO_TIMEOUT, "-D", self.data, "-o", shlex.quote(self.config)
        starting = asyncio.create_task(self.programs.run(pg_ctl, *start, capture=False))
        try:
            while not starting.done():
                if not was_primary and await clock.read() > _OUT_OF_LOG_S and self.has_postmaster:
                    await self._stop_postgres()  # Patroni starts it again, and has it follow the primary.
                    self.first_start.touch()
                    return
                await asyncio.wait([starting], timeout=_POLL_S)
            starting.result()
        finally:
            starting.cancel()
            await asyncio.gather(starting, return_exceptions=True)
        if "FATAL" in (refusal := await self.refusal(node)) and "the database system is" not in refusal:
            raise ProgramFailed(refusal)

    @property
    def has_postmaster(self) -> bool:
        """One that was killed leaves its file behind, and any process may get its number."""
        with contextlib.suppress(OSError, ValueError, psutil.Error):
            process = psutil.Process(postmaster(self.data))
            return process.name() == "postgres" and psutil.Process() in process.parents()
        return False

    def reload(self) -> None:
        """Makes PostgreSQL read its settings, though nobody can log in."""
        if self.has_postmaster:
            os.kill(postmaster(self.data), signal.SIGHUP)

    async def is_shut_out(self) -> bool:
        return await savepoints.shut_out(self.programs, self.data, await self._control())

    async def _start_earlier(self) -> None:
        """The control file must first say how far replay has to go. A primary's does so after one replay."""
        if _LEFT_BY_A_PRIMARY.search(await self._control()):
            server = self.programs.start(self.programs.postgres / "postgres", "-D", self.data, self.config)
            while _LEFT_BY_A_PRIMARY.search(await self._control()):
                if server.poll() is not None:
                    raise ProgramFailed("postgres failed: see above")
                await asyncio.sleep(_POLL_S)
            server.send_signal(signal.SIGQUIT)
            while server.poll() is None:  # noqa: ASYNC110
                await asyncio.sleep(_POLL_S)
        if label := await savepoints.earlier_start(self.programs, self.timelines, await self._control()):
            log.info("replaying from an earlier checkpoint, since the last met too many savepoints")
            write_private(self.data / "backup_label", label.encode())
            self.programs.hand_over(self.data / "backup_label")

    async def _control(self) -> str:
        return await self._postgres("pg_controldata", self.data)

    async def lineage(self) -> Lineage | None:
        """What the control file says, if it can be believed."""
        try:
            text = await self._control()
        except ProgramFailed:
            return None
        system, timelines = re.search(r"system identifier:\s+(\d+)", text), _TIMELINES.findall(text)
        return Lineage(system[1], max(map(int, timelines))) if system and "WARNING" not in text else None

    async def history_at(self, primary: str, timeline: int) -> History:
        name = self.timelines.history_file(timeline).name
        question = f"SELECT encode(pg_read_binary_file('pg_wal/{name}'), 'escape')"
        text = await self._postgres("psql", "-XAtw", "-c", question, self.login(primary))
        return History.parse(timeline, text)

    def has_commits_beyond(self, other: History) -> bool:
        """Whether that history lacks log of this database's which a quorum had."""
        if self.confirmed == EMPTY:
            return False
        with contextlib.suppress(OSError):
            if not self.timelines.history(self.confirmed.timeline).leads_to(other):
                return True
        return not other.includes(*self.confirmed)

    def skip_timelines(self, own: int, number: int) -> None:
        """So that a promotion begins timeline `number`."""
        if gaps := self.timelines.gaps(own, number):
            for gap in gaps:
                gap.touch()
            self.programs.hand_over(gaps[0].parent)

    async def forget_unentered_timelines(self) -> None:
        self.timelines.mend_histories()
        if lineage := await self.lineage():
            self.timelines.forget_unentered(lineage.timeline)

    async def refusal(self, node: str) -> str:
        """Why the node's PostgreSQL lets nobody in, if it does not."""
        try:
            await self._postgres("psql", "-Xw", "-c", "SELECT 1", self.login(node))
        except ProgramFailed as error:
            return str(error)
        return ""

    async def has_record(self, lsn: int) -> bool:
        """Whether a whole and sound record of log begins here."""
        first = self.timelines.newest_file(lsn // SEGMENT)
        last = max(first.parent.glob(first.name[:8] + "?" * 16), default=first)
        return not await self._complaint("-n1", "-s", format_lsn(lsn), first, last)

    async def has_bad_record(self, checked: int, end: Position) -> bool:
        """Since the record at `checked`. An election waits for this, so it reads only the last two files."""
        if checked >= end.lsn:
            return False
        files = self.timelines.leading_to(end.lsn - 1, end.timeline)[:2]
        starts = {
            file: parse_name(file.name)[1] * SEGMENT for file in files if file.name[:8] == files[0].name[:8]
        }
        if not (unchecked := [file for file, start in starts.items() if start + SEGMENT > checked]):
            return False
        start = max(checked, starts[unchecked[-1]])
        said = await self._complaint(
            "-s", format_lsn(start), "-e", format_lsn(end.lsn), unchecked[-1], files[0]
        )
        return "error in WAL record" in said or (start == checked and "could not find a valid record" in said)

    async def _complaint(self, *part_of_log: str | Path) -> str:
        try:
            await self._postgres("pg_waldump", "--quiet", *part_of_log)
        except ProgramFailed as error:
            return str(error)
        return ""

    async def shut_down(self, *, sparing: Process | None = None, patience_s: int = STOP_S) -> None:
        """Ends every program. PostgreSQL gets `patience_s` in which to stop cleanly."""
        self.programs.kill_started(sparing=sparing)
        if not self.swapped:  # another disk's file of process ids may name anybody
            await self._stop_postgres(patience_s)
        await self.programs.kill_all(sparing=sparing)
        for spent in self.first_start, self.wish:
            spent.unlink(missing_ok=True)

    async def _stop_postgres(self, patience_s: int = STOP_S) -> None:
        for mode, seconds in ("fast", patience_s), ("immediate", STOP_S):
            with contextlib.suppress(ProgramFailed, OSError):
                if seconds and self.has_postmaster:
                    await self._postgres("pg_ctl", "stop", "-D", self.data, "-m", mode, "-t", str(seconds))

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
            outcomes.trust(folder)
            self.programs.hand_over(folder)

    async def copy(self, source: str, vet: _Vet, *, keep: Keep, verify: bool = True) -> None:
        """`vet` sees the copy before it is used. `keep` sets the old database aside."""
        options = ["--checkpoint=fast", "--no-manifest", "--no-password", "--no-sync"]
        options += [] if verify else ["--no-verify-checksums"]
        try:
            async with self._replacing(keep=keep) as folder:
                await self._postgres("pg_basebackup", *options, "-d", self.login(source), "-D", folder)
                label = (folder / "backup_label").read_text().removeprefix("START WAL LOCATION:")
                await vet(source, folder, parse_lsn(label.split()[0]))
        except ProgramFailed as error:
            if "checksum error occurred" in error.output:  # so it got to the end, and has named every file
                raise BadSource(set(_BAD_CHECKSUM.findall(error.output))) from error
            raise

    def keep_followed(self) -> None:
        """Until the database is replaced. It is all in a file's name, which a full disk still takes."""
        if self.followed != EMPTY:
            try:
                self._mark(self.data.with_name("followed-{}-{}".format(*self.followed)), present=True)
            except OSError as error:
                log.error("a restart would forget how far the damaged database had got", reason=str(error))

    def forget_followed(self) -> None:
        self.followed = EMPTY
        for place in self._kept_places():
            place.unlink(missing_ok=True)

    def _kept_places(self) -> dict[Path, Position]:
        names = {path: _FOLLOWED.fullmatch(path.name) for path in self.data.parent.iterdir()}
        return {path: Position(int(name[1]), int(name[2])) for path, name in names.items() if name}

    def give_up(self) -> None:
        """Only after this may the database be changed in place, or removed."""
        self._forget_log()
        try:
            self._mark(self._surplus, present=True)
        finally:
            self.surplus = self._surplus.exists()

    def _forget_log(self) -> None:
        self.flushed, self.confirmed, self.confirmed_in = 0, EMPTY, ""
        self.spare.clear()

    async def reclaim(self) -> None:
        """Once a rewound database has opened, and before it may confirm a commit."""
        await asyncio.to_thread(self._mark, self._surplus, present=False)
        self.surplus = False

    async def clear(self, *, set_aside_too: bool = False) -> None:
        self.give_up()
        for folder in (
            [self.data, self.set_aside] if set_aside_too and not self.surpasses.exists() else [self.data]
        ):
            await asyncio.to_thread(shutil.rmtree, folder, ignore_errors=True)

    async def rewind(self, primary: str, vet: _Vet) -> None:
        """`vet` sees what the primary's files brought. If it objects, only a copy can follow."""
        assert self.surplus
        source = self.login(primary)
        # pg_rewind goes by the last checkpoint.
        answer = await self._postgres(
            "psql", "-XAtw", "-vON_ERROR_STOP=1", "-c", "CHECKPOINT", "-c", _REDO, source
        )
        await asyncio.to_thread(self._mark, self._rewinding, present=True)
        await self._postgres("pg_rewind", "-D", self.data, "--source-server", source)
        label = self.data / "backup_label"  # There is none if nothing had to be rewound.
        start = label.exists() and re.search(r"\(file (\w{24})\)", label.read_text())
        if start and not ((to := await self.lineage()) and self.timelines.unbroken(start[1], to.timeline)):
            raise ProgramFailed("the primary no longer has the log that a rewound database needs")
        if start:
            await vet(primary, self.data, parse_lsn(answer.splitlines()[-1]))
        await asyncio.to_thread(self._tag_anew, self.data)
        await asyncio.to_thread(self._mark, self._rewinding, present=False)

    def _mark(self, marker: Path, *, present: bool) -> None:
        marker.touch() if present else marker.unlink(missing_ok=True)
        sync_folder(marker.parent)

    @contextlib.asynccontextmanager
    async def _replacing(self, *, keep: Keep = False) -> AsyncIterator[Path]:
        """What was there stays until its replacement is complete, and a crash leaves one or the other."""
        discarded = self.run / "discarded"
        for unused in self._incoming, self._complete, discarded:
            await asyncio.to_thread(shutil.rmtree, unused, ignore_errors=True)
        try:
            yield self._incoming
            await asyncio.to_thread(self._tag_anew, self._incoming)
            await self._flush(self._incoming)
        except ProgramFailed:
            await asyncio.to_thread(shutil.rmtree, self._incoming, ignore_errors=True)
            raise
        if keep and self.data.exists():
            os.utime(self.data)
            if keep == "ahead" or self.surpasses.exists():
                self._mark(self.data / self.surpasses.name, present=True)
            if self.surpasses.exists():  # It is the only copy of those, so it goes inside the next.
                self.set_aside.rename(self.data / self.set_aside.name)
            await asyncio.to_thread(shutil.rmtree, self.set_aside, ignore_errors=True)
        self._incoming.rename(self._complete)
        self._mark(self._held, present=True)
        if self.data.exists():
            self.data.rename(self.set_aside if keep else discarded)
        self._install()
        await asyncio.to_thread(shutil.rmtree, discarded, ignore_errors=True)

    async def _flush(self, folder: Path) -> None:
        paths = await asyncio.to_thread(lambda: [folder, *folder.rglob("*")])
        listing = self.write(self.scratch / "unflushed", b"\0".join(map(os.fsencode, paths)))
        await self.programs.run("xargs", "-0", "-a", listing, f"-P{_FLUSHERS}", "-n16", "sync")

    def _install(self) -> None:
        self._forget_log()
        self._complete.rename(self.data)
        sync_folder(self.data.parent)
        for outdated in self._rewinding, *self._kept_places():
            outdated.unlink(missing_ok=True)
        self._mark(self._surplus, present=False)
        self.surplus = False
        self.programs.postgres = postgres_for(self.data)  # a copy has the primary's version

    async def _postgres(self, program: str, *arguments: str | Path) -> str:
        return await self.programs.run(self.programs.postgres / program, *arguments)


def quoted(value: object) -> str:
    return "'" + re.sub(r"['\\]", r"\\\g<0>", str(value)) + "'"
