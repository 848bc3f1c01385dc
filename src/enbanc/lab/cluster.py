"""A handle on `enbanc up`, for tests, benchmarks and fault runs."""

import contextlib
import http.client
import os
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from signal import SIGKILL
from typing import Literal, Self

import msgspec

from enbanc.errors import Explained
from enbanc.lab import processes
from enbanc.lab.conditions import Conditions, plain
from enbanc.lab.manifest import Manifest, read_manifest, write_json

Direction = Literal["up", "down", "both"]
"""`up` is from a firm to the coordinators."""

_DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch(url: str, key: str | None = None, body: bytes | None = None) -> bytes:
    """GET, or POST a body, with no proxy in between. Raises OSError on any failure."""
    headers = {"Authorization": f"Bearer {key}"} if key else {}
    try:
        with _DIRECT.open(urllib.request.Request(url, body, headers), timeout=30) as response:
            return bytes(response.read())
    except http.client.HTTPException as error:
        raise ConnectionError(f"{url}: {error!r}") from None


class ClusterError(Explained):
    """The cluster did not reach the state that was waited for."""


class Traffic(msgspec.Struct, frozen=True):
    """Bytes carried since the link emulator started, by firm."""

    up: list[int]
    down: list[int]


class Cluster:
    """Runs `enbanc up` on `directory` for the length of a `with` block.

    `options` are further flags of `up`, and `env` further variables for every node.
    It has one coordinator on any machine, unless `options` ask for more.
    The cluster also stops if the calling process dies.
    """

    def __init__(
        self,
        directory: Path,
        conditions: Conditions | None = None,
        options: Sequence[str] = (),
        env: Mapping[str, str] | None = None,
    ) -> None:
        self.directory = directory
        self.conditions = conditions or plain()
        self.options = list(options)
        self.env = dict(env or {})
        self._up: subprocess.Popen[bytes] | None = None

    def __enter__(self) -> Self:
        return self.start()

    def __exit__(self, *_: object) -> None:
        self.stop()

    @property
    def manifest(self) -> Manifest:
        """The current `cluster.json`, read afresh."""
        return read_manifest(self.directory)

    @property
    def url(self) -> str:
        return self.manifest.url

    @property
    def supervisor(self) -> int:
        """The process of `enbanc up`."""
        if self._up is None or self._up.poll() is not None:
            raise ClusterError(f"this handle's cluster is not running; see {self.directory / 'up.log'}")
        return self._up.pid

    def start(self, timeout: float = 900) -> Self:
        """Return once the cluster can serve. After `stop` or `crash` it carries on with the same data."""
        supervisor = self.launch()
        try:
            self._wait(lambda manifest: manifest.supervisor == supervisor, timeout)
        except BaseException:
            self.stop()
            raise
        return self

    def launch(self) -> int:
        """As `start`, but it returns the supervisor at once."""
        conditions = self.directory / "conditions.json"
        write_json(conditions, self.conditions)
        command = [sys.executable, "-m", "enbanc", "up", "--dir", str(self.directory), "--port", "0"]
        command += ["--conditions", str(conditions), "--parent", str(os.getpid())]
        command += ["--coordinators", "1", *self.options]
        with (self.directory / "up.log").open("ab") as log:
            self._up = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                env=os.environ | self.env,
            )
        return self._up.pid

    def stop(self) -> None:
        if self._up is not None:
            self._up.terminate()
            self._up.wait()
            self._up = None

    def crash(self) -> None:
        """SIGKILL the supervisor and every node at once."""
        processes.wait_until_dead(processes.kill([self.supervisor]))
        self.stop()

    def signal(self, name: str, number: int) -> int:
        """Send a signal to one node, and return its pid. SIGSTOP freezes it and SIGCONT wakes it."""
        pid = self.manifest.process(name).pid
        os.kill(pid, number)
        return pid

    def kill(self, name: str, timeout: float = 120) -> None:
        """SIGKILL one node, and return once the supervisor has started another in its place."""
        pid = self.signal(name, SIGKILL)
        self._wait(lambda manifest: manifest.process(name).pid != pid, timeout)

    def cut(self, firm: int, direction: Direction = "both") -> None:
        """Silence a firm's link. As in a real partition, connections stay open and nothing arrives."""
        self._links(f"/firms/{firm}/cut?direction={direction}", b"")

    def heal(self, firm: int) -> None:
        self._links(f"/firms/{firm}/heal", b"")

    def traffic(self) -> Traffic:
        return msgspec.json.decode(self._links("/traffic"), type=Traffic)

    def _links(self, path: str, body: bytes | None = None) -> bytes:
        manifest = self.manifest
        return fetch(f"{manifest.links}{path}", manifest.admin_key, body)

    def _wait(self, reached: Callable[[Manifest], bool], timeout: float) -> None:
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline and (self._up is None or self._up.poll() is None):
            with contextlib.suppress(FileNotFoundError):
                if reached(self.manifest):
                    return
            time.sleep(0.05)
        log = (self.directory / "up.log").read_text(encoding="utf-8", errors="replace")
        raise ClusterError(f"the cluster in {self.directory} is not serving:\n{log[-4000:]}")
