"""One pretended machine: its processes, its clock and the speed of its disk."""

import contextlib
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import psutil

from enbanc.lab import processes
from enbanc.lab.chaos.network import run
from enbanc.lab.chaos.record import ChaosError


class Shim:
    """A C library that one machine's programs preload, and the number that steers it while they run.

    It does not reach etcd, which bypasses libc.
    """

    def __init__(self, directory: Path, machine: str, name: str) -> None:
        self._name = name
        self._library = directory / f"{name}.so"
        self._shared = directory / f"{machine}.{name}"

    def set(self, number: int) -> None:
        with self._shared.open("r+b") as shared:
            shared.write(number.to_bytes(8, sys.byteorder, signed=True))

    def preload(self, environment: dict[str, str]) -> None:
        if shutil.which("cc") is None:
            raise ChaosError("wrong clocks and slow disks need a C compiler: install gcc, or skip them")
        if not self._library.exists():
            source = Path(__file__).with_name(f"{self._name}.c")
            run("cc", "-O2", "-shared", "-fPIC", "-o", self._library, source, "-ldl")
        self._shared.write_bytes(bytes(16))
        self._shared.chmod(0o666)  # PostgreSQL runs as another user
        environment["LD_PRELOAD"] = f"{environment.get('LD_PRELOAD', '')} {self._library}".strip()
        environment[f"ENBANC_{self._name.upper()}"] = str(self._shared)


class Machine:
    """It runs `enbanc up --host`, which restarts any of its nodes that dies."""

    def __init__(self, directory: Path, name: str, address: str, enter: list[str]) -> None:
        self.name = name
        self.address = address
        self.clock = Shim(directory, name, "clock")
        """The seconds by which its time of day is off."""
        self.flushes = Shim(directory, name, "flushes")
        """The nanoseconds that its disk needs for each flush."""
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

    @property
    def supervisor(self) -> int:
        """The process of `enbanc up`, from which all the others descend."""
        if self._up is None or not self.running:
            raise ChaosError(f"machine {self.name} is not running; see {self.log}")
        return self._up.pid

    @contextlib.contextmanager
    def frozen(self, node: str) -> Iterator[None]:
        stopped = processes.freeze([self._node(node)])
        try:
            yield
        finally:
            processes.wake(stopped)

    @contextlib.contextmanager
    def without(self, node: str) -> Iterator[None]:
        """Kill a node, and hold back its restart until the end of the block."""
        with processes.held(self.supervisor):
            processes.kill([self._node(node)])
            yield

    def _node(self, node: str) -> int:
        config = f"{node.replace('/', '-')}.toml"
        for process in processes.family(self.supervisor):
            with contextlib.suppress(psutil.NoSuchProcess):
                if any(Path(word).name == config for word in process.cmdline()):
                    return int(process.pid)
        raise ChaosError(f"{node} is not running; see {self.log}")
