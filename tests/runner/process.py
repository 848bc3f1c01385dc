"""Runs a job in a fork of the process that collected the tests, so that they are collected only once.

A keeper stands between the two. It adopts the job's orphans, so that their processor time is counted, and
kills whatever the job leaves running.
"""

import contextlib
import ctypes
import io
import json
import os
import signal
import sys
import tempfile
import time
import traceback
import warnings
from collections.abc import Callable, Collection, Iterator, Sequence
from pathlib import Path
from typing import Any

import psutil
import pytest

_SET_PDEATHSIG, _SET_CHILD_SUBREAPER = 1, 36
_TEARDOWN_S = 15
STOPS = signal.SIGINT, signal.SIGTERM
"""Block these while you make a `Fork`. Each of its processes unblocks them once it can heed them."""


class Fork:
    """`folder` gets the tests' temporary files. Unless `cores` is empty, the job runs only on those."""

    def __init__(self, items: Sequence[pytest.Item], folder: Path, cores: Collection[int]) -> None:
        self.folder, self.cores = folder, cores
        self.status: int | None = None
        """The exit status, once it has ended."""
        folder.mkdir(mode=0o700)
        for name in "events", "output":
            (folder / name).touch()
        self._read = 0
        self._keeper = _fork(lambda: _keep(items, folder, cores))

    def events(self) -> Iterator[list[Any]]:
        """What `_Sender` has sent since the last call. Once `status` is set, that is all."""
        ended, status = os.waitpid(self._keeper, os.WNOHANG)
        if ended:
            self.status = os.waitstatus_to_exitcode(status)
        with (self.folder / "events").open("rb") as events:
            events.seek(self._read)
            while (line := events.readline()).endswith(b"\n"):
                self._read += len(line)
                yield json.loads(line)


def interrupt(forks: Collection[Fork]) -> None:
    """As Ctrl-C would, so that their fixtures unmount disks and stop nodes."""
    keepers = [fork._keeper for fork in forks if fork.status is None]
    for keeper in keepers:
        os.kill(keeper, signal.SIGTERM)
    for keeper in keepers:
        os.waitpid(keeper, 0)


def _fork(main: Callable[[], int]) -> int:
    sys.stdout.flush()
    if child := os.fork():
        return child
    status = 1
    try:
        status = main()
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(status)


def _keep(items: Sequence[pytest.Item], folder: Path, cores: Collection[int]) -> int:
    # Linux shares a busy machine equally between sessions, so one job's many processes starve no other's.
    os.setsid()
    if sys.platform == "linux":
        for option, value in (_SET_CHILD_SUBREAPER, 1), (_SET_PDEATHSIG, signal.SIGTERM):
            ctypes.CDLL(None).prctl(option, value, 0, 0, 0)
        if cores:
            os.sched_setaffinity(0, cores)
    tester = _fork(lambda: _test(items, folder))
    signal.signal(signal.SIGALRM, lambda *_: os.kill(tester, signal.SIGKILL))
    signal.signal(signal.SIGTERM, lambda *_: (os.kill(tester, signal.SIGINT), signal.alarm(_TEARDOWN_S)))
    signal.pthread_sigmask(signal.SIG_UNBLOCK, STOPS)
    while (ended := os.wait())[0] != tester:
        pass
    for number in signal.SIGTERM, signal.SIGALRM:
        signal.signal(number, signal.SIG_IGN)
    while left := psutil.Process().children():  # Their own children then become ours.
        for child in left:
            child.kill()
        for child in left:
            os.waitpid(child.pid, 0)
    status = os.waitstatus_to_exitcode(ended[1])
    return 128 - status if status < 0 else status


def _test(items: Sequence[pytest.Item], folder: Path) -> int:
    config = items[0].config
    # pytest captures into files that the parent has open too, and only the parent may write to the terminal.
    capture = config.pluginmanager.get_plugin("capturemanager")._global_capturing
    for stream in capture.out, capture.err:
        with (folder / "output").open("a") as output, tempfile.TemporaryFile() as own:
            os.dup2(own.fileno(), stream.tmpfile.fileno(), inheritable=False)
            os.dup2(output.fileno(), stream.targetfd_save, inheritable=False)
            os.dup2(output.fileno(), stream.targetfd)
    config._tmp_path_factory._basetemp = folder  # type: ignore[attr-defined]
    sender = _Sender(config, folder / "events")
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's background jobs ignore it.
    signal.pthread_sigmask(signal.SIG_UNBLOCK, STOPS)
    used = 0.0
    try:
        for item, following in zip(items, [*items[1:], None], strict=True):
            began, before = time.monotonic(), used
            config.hook.pytest_runtest_protocol(item=item, nextitem=following)
            used = max(_processor_seconds(os.getppid()), before)
            sender.send("ended", time.monotonic() - began, used - before)
    finally:
        items[0].session._setupstate.teardown_exact(None)
    return 0


class _Sender:
    def __init__(self, config: pytest.Config, path: Path) -> None:
        self._config, self._events = config, io.StringIO()
        config.pluginmanager.register(self)  # This replays every earlier warning, which the parent has.
        self._events = path.open("a", encoding="ascii", buffering=1)

    def send(self, *event: object) -> None:
        self._events.write(json.dumps(event, default=str) + "\n")

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self.send(
            "report", self._config.hook.pytest_report_to_serializable(config=self._config, report=report)
        )

    def pytest_warning_recorded(self, warning_message: warnings.WarningMessage, nodeid: str) -> None:
        text = f"{warning_message.category.__name__}: {warning_message.message}"
        self.send("warning", text, warning_message.filename, warning_message.lineno, nodeid)


def _processor_seconds(pid: int) -> float:
    """Of a process and all its descendants, living or dead. psutil would read every process to find them."""
    seconds = 0.0
    with contextlib.suppress(OSError, psutil.Error):
        seconds += sum(psutil.Process(pid).cpu_times()[:4])
        for thread in os.listdir(f"/proc/{pid}/task"):
            for child in Path(f"/proc/{pid}/task/{thread}/children").read_bytes().split():
                seconds += _processor_seconds(int(child))
    return seconds
