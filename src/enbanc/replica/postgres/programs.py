"""Running PostgreSQL, Patroni and etcd so that they end when their node does."""

import asyncio
import contextlib
import ctypes
import os
import pwd
import re
import subprocess
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path

import psutil

from enbanc.replica.postgres.installed import postgres_for, require_programs
from enbanc.store import StoreError

Process = subprocess.Popen[bytes]

_POLL_S = 0.02
_PR_SET_CHILD_SUBREAPER = 36
_WITHHELD = re.compile(r"(PG|ETCD_|PATRONI_).*|(?i:.*_proxy)")
"""Variables that would change the programs' settings, or send their calls to each other through a proxy."""
_END_POSTMASTER = """
    read -r pid < "$1/postmaster.pid" && [ "/proc/${pid#-}/cwd" -ef "$1" ] &&
        kill -s QUIT "${pid#-}" && kill -s CONT "${pid#-}"
"""
# The tether leads the programs' process group and reads a pipe that only the node holds open. However the
# node ends, the pipe closes and the tether ends them. PostgreSQL leaves the group, so it is named apart.
_TETHER = f"trap '' HUP INT TERM; read line; {_END_POSTMASTER} kill -s KILL 0"


class ProgramFailed(Exception):
    """A program ended with an error, which the message quotes."""

    def __init__(self, message: str, output: str = "", status: int = 0) -> None:
        super().__init__(message)
        self.status = status
        self.output = output
        """All of it, since the message has only its end."""


class Programs:
    """The node's children. It adopts their orphans too, so that the whole node is one process tree."""

    def __init__(self, folder: Path, postgres_data: Path, needed: Sequence[Path] = ()) -> None:
        self.etcd = require_programs()
        self.postgres = postgres_for(postgres_data)
        self._folder = folder
        self._needed = folder.parent, self.postgres, self.etcd, *needed
        self._user = _unprivileged_user() if os.geteuid() == 0 else None
        self._prefix = self._dropping_root(self._user) if self._user else []
        self._known: dict[int, Process] = {}
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        subprocess.run(["sh", "-c", _END_POSTMASTER, "sh", postgres_data], capture_output=True, check=False)
        self._tether = subprocess.Popen(
            ["sh", "-c", _TETHER, "sh", postgres_data],
            stdin=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            process_group=0,
        )

    def hand_over(self, path: Path) -> None:
        """Gives the programs' user what the node wrote as root."""
        if self._user:
            owner = f"{self._user.pw_uid}:{self._user.pw_gid}"
            subprocess.run(["chown", "-R", owner, path], capture_output=True, check=False)

    def hand_over_empty(self, folder: Path) -> None:
        """A folder that the operator named, unless it holds anything of hers."""
        if self._user and not any(folder.iterdir()):
            self.hand_over(folder)

    def start(self, *command: str | Path, env: Mapping[str, str] = {}, output: int | None = None) -> Process:
        inherited = {name: value for name, value in os.environ.items() if not _WITHHELD.fullmatch(name)}
        process = subprocess.Popen(
            [*self._prefix, *command],
            cwd=self._folder,
            env={**inherited, "HOME": str(self._folder), "LC_ALL": "C", "PYTHONUTF8": "1", **env},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            process_group=self._tether.pid,
        )
        self._known[process.pid] = process
        return process

    async def run(self, *command: str | Path, capture: bool = True, env: Mapping[str, str] = {}) -> str:
        """The program's output, unless that is to go to the node's log. Cancelling this kills it."""
        with os.fdopen(os.memfd_create("output"), "rb") as output:
            process = self.start(*command, env=env, output=output.fileno() if capture else None)
            try:
                while process.poll() is None:  # noqa: ASYNC110
                    await asyncio.sleep(_POLL_S)
            finally:
                if process.poll() is None:
                    _kill(process.pid)
            output.seek(0)
            text = output.read().decode(errors="replace").strip()
        if process.returncode:
            message = f"{Path(command[0]).name} failed: {text[-1000:] or 'see above'}"
            raise ProgramFailed(message, text, process.returncode)
        return text

    def kill_started(self, *, sparing: Process | None = None) -> None:
        for process in self._known.values():
            if process is not sparing:
                process.kill()

    async def kill_all(self, *, sparing: Process | None = None) -> None:
        spared = {self._tether.pid, sparing.pid if sparing else None}
        while doomed := [child for child in psutil.Process().children() if child.pid not in spared]:
            for child in doomed:
                _kill(child.pid)
            await asyncio.sleep(_POLL_S)
            self.reap()

    def reap(self) -> None:
        """To PostgreSQL and Patroni, a server that has not been waited for is still running."""
        while ended := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            if ended.si_pid == self._tether.pid:
                raise StoreError("the process that ties the store's programs to this node was killed")
            if (process := self._known.get(ended.si_pid)) and process.returncode is None:
                process.wait()
            else:
                with contextlib.suppress(ChildProcessError):  # a thread may have just waited for its own
                    os.waitpid(ended.si_pid, 0)
        self._known = {pid: process for pid, process in self._known.items() if process.returncode is None}

    def _dropping_root(self, user: pwd.struct_passwd) -> list[str]:
        """PostgreSQL refuses to run as root. Its user gets leave to pass root's folders only if it must."""
        plain = ["setpriv", f"--reuid={user.pw_uid}", f"--regid={user.pw_gid}", "--clear-groups"]
        choices = [plain] + [
            [*plain, f"--inh-caps=+{cap}", f"--ambient-caps=+{cap}", "--securebits=+no_setuid_fixup"]
            for cap in ("dac_read_search", "dac_override")
        ]
        needed = map(str, self._needed)
        trial = [sys.executable, "-c", "import os, sys, patroni; [*map(os.stat, sys.argv[1:])]", *needed]
        for prefix in choices:
            with contextlib.suppress(OSError, subprocess.CalledProcessError):
                # Through env, because setpriv itself can still execute whatever root can.
                subprocess.run([*prefix, "env", *trial], capture_output=True, check=True)
                return prefix
        raise StoreError(
            f"cannot run PostgreSQL as {user.pw_name}: start this node as a user other than root"
        )


def _unprivileged_user() -> pwd.struct_passwd:
    try:
        return pwd.getpwnam("postgres")
    except KeyError:
        return pwd.getpwnam("nobody")


def _kill(pid: int) -> None:
    with contextlib.suppress(psutil.NoSuchProcess):
        parent = psutil.Process(pid)
        for process in [parent, *parent.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
