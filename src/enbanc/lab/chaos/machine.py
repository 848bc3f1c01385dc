"""One pretended machine: its processes and its clock."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import psutil

from enbanc.lab.chaos.network import run
from enbanc.lab.chaos.record import ChaosError


class Clock:
    """The time of day that one machine's programs see. It does not reach etcd, which bypasses libc."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def set(self, offset_s: int) -> None:
        with self._path.open("r+b") as shared:
            shared.write(offset_s.to_bytes(8, sys.byteorder, signed=True))

    def environment(self) -> dict[str, str]:
        library = self._path.with_name("clock.so")
        if shutil.which("cc") is None:
            raise ChaosError("a wrong clock needs a C compiler: install gcc, or choose other faults")
        if not library.exists():
            run("cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("clock.c"), "-ldl")
        self._path.write_bytes(bytes(8))
        return {"LD_PRELOAD": str(library), "ENBANC_CLOCK": str(self._path)}


class Machine:
    """It runs `enbanc up --host`, which restarts any of its nodes that dies."""

    def __init__(self, directory: Path, name: str, address: str, enter: list[str]) -> None:
        self.name = name
        self.address = address
        self.clock = Clock(directory / f"{name}.clock")
        self.environment: dict[str, str] = {}
        self.log = directory / "logs" / f"up-{name}.log"
        self._command = [
            *enter,
            sys.executable,
            "-m",
            "enbanc",
            "up",
            "--dir",
            str(directory),
            "--host",
            name,
        ]
        self._up: subprocess.Popen[bytes] | None = None

    @property
    def running(self) -> bool:
        return self._up is not None and self._up.poll() is None

    def power_on(self) -> None:
        if self._up:
            self._up.wait()
        self.log.parent.mkdir(exist_ok=True)
        with self.log.open("ab") as log:
            self._up = subprocess.Popen(
                [*self._command, "--parent", str(os.getpid())],
                env=os.environ | self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def processes(self) -> list[psutil.Process]:
        return _family(psutil.Process(self._up.pid)) if self._up and self.running else []

    @contextlib.contextmanager
    def frozen(self, node: str) -> Iterator[None]:
        with _stopped(self._node(node)):
            yield

    @contextlib.contextmanager
    def without(self, node: str) -> Iterator[None]:
        """Kill a node, and hold back its restart until the end of the block."""
        with _stopped(self.processes()[:1]):
            slay(self._node(node))
            yield

    def _node(self, node: str) -> list[psutil.Process]:
        config = f"{node.replace('/', '-')}.toml"
        for process in self.processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                if any(Path(word).name == config for word in process.cmdline()):
                    return _family(process)
        raise ChaosError(f"{node} is not running; see {self.log}")


def slay(processes: list[psutil.Process]) -> None:
    """All stand still before any dies, so that none can react to the death of another."""
    _send(processes, signal.SIGSTOP)
    _send(processes, signal.SIGKILL)


@contextlib.contextmanager
def _stopped(processes: list[psutil.Process]) -> Iterator[None]:
    _send(processes, signal.SIGSTOP)
    try:
        yield
    finally:
        _send(processes[::-1], signal.SIGCONT)


def _send(processes: list[psutil.Process], number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def _family(process: psutil.Process) -> list[psutil.Process]:
    return [process, *process.children(recursive=True)]
