"""Starts nodes, restarts any that dies, and takes them all down with it."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from enbanc.lab import interrupts
from enbanc.lab.cluster import ClusterError
from enbanc.lab.manifest import Process

_POLL_S = 0.05
_GRACE_S = 10.0
_STEADY_S = 30.0
_LONGEST_BACKOFF_S = 2.0
# The guard leads the nodes' process group and reads a pipe that only the supervisor holds open.
# However the supervisor ends, SIGKILL included, the pipe closes and the guard kills the group.
_GUARD = ["/bin/sh", "-c", "trap '' HUP INT TERM; read line; kill -s KILL 0"]


@dataclass(frozen=True, kw_only=True)
class Node:
    """How to start one process."""

    role: str
    name: str
    command: Sequence[str]
    data_dir: Path
    log: Path
    firm: int | None = None
    hosted: Sequence["Node"] = ()
    """The nodes that it runs, if it is none itself."""


@dataclass
class _Child:
    node: Node
    process: subprocess.Popen[bytes]
    started: float
    early_deaths: int = 0
    restart_at: float | None = None


class Supervisor:
    """`lock` is a file descriptor that stays open until the last node has been killed.

    The end of the process `parent` counts as Ctrl-C.
    """

    def __init__(self, lock: int, parent: int | None = None) -> None:
        self._parent = parent
        self._guard = subprocess.Popen(_GUARD, stdin=subprocess.PIPE, process_group=0, pass_fds=[lock])
        self._children: list[_Child] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        # The store goes last, so that the others can still write while they finish.
        self._stop([child for child in self._children if child.node.role != "store"])
        self._stop([child for child in self._children if child.node.role == "store"])
        self._guard.communicate()

    def start(self, nodes: Iterable[Node]) -> None:
        self._children += [_Child(node, self._spawn(node), time.monotonic()) for node in nodes]

    def tend(self) -> list[Node]:
        """Wait a moment. Then restart the dead, at once unless they keep dying, and return those."""
        time.sleep(_POLL_S)
        if self._parent is not None and os.getppid() != self._parent:
            raise KeyboardInterrupt
        with interrupts.deferred():
            return self._revive()

    def _revive(self) -> list[Node]:
        now, revived = time.monotonic(), []
        for child in self._children:
            if child.process.poll() is None:
                continue
            if child.restart_at is None:
                failed = child.process.returncode >= 0 and now - child.started < _STEADY_S
                child.early_deaths = child.early_deaths + 1 if failed else 0
                child.restart_at = now + min(0.25 * child.early_deaths**2, _LONGEST_BACKOFF_S)
            if now >= child.restart_at:
                child.process, child.started, child.restart_at = self._spawn(child.node), now, None
                revived.append(child.node)
        return revived

    def wait_for(self, reached: Callable[[], bool]) -> None:
        """Tend the nodes until `reached`, but give up on a node that fails three starts in a row."""
        while not reached():
            self.tend()
            for node in (child.node for child in self._children if child.early_deaths >= 3):
                log = node.log.read_text(encoding="utf-8", errors="replace")
                raise ClusterError(f"{node.name} does not start. The end of {node.log}:\n{log[-2000:]}")

    def processes(self) -> list[Process]:
        return [
            Process(
                role=node.role,
                name=node.name,
                firm=node.firm,
                pid=child.process.pid,
                data_dir=str(node.data_dir),
                log=str(child.node.log),
            )
            for child in self._children
            for node in child.node.hosted or [child.node]
        ]

    def _spawn(self, node: Node) -> subprocess.Popen[bytes]:
        for each in node, *node.hosted:
            each.data_dir.mkdir(parents=True, exist_ok=True)
        node.log.parent.mkdir(parents=True, exist_ok=True)
        with node.log.open("ab") as log:
            return subprocess.Popen(
                node.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=self._guard.pid
            )

    @staticmethod
    def _stop(children: list[_Child]) -> None:
        for child in children:
            if child.process.poll() is None:
                os.kill(child.process.pid, signal.SIGTERM)
                os.kill(child.process.pid, signal.SIGCONT)
        deadline = time.monotonic() + _GRACE_S
        for child in children:
            with contextlib.suppress(subprocess.TimeoutExpired):
                child.process.wait(max(deadline - time.monotonic(), 0))
            child.process.kill()
            child.process.wait()
