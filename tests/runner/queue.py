"""Starts the jobs as cores come free, and hands their reports to pytest as if the tests had run here."""

import os
import shutil
import signal
import sys
import tempfile
import time
import warnings
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

import psutil
import pytest

from tests.runner.plan import Job, may_start
from tests.runner.process import STOPS, Fork, interrupt
from tests.runner.times import Cost, Measured

_POLL_S = 0.02
_LOOK_S = 0.5


@dataclass
class _Running:
    job: Job
    fork: Fork
    ended: int = 0
    """How many of its tests."""
    failed: set[str] = field(default_factory=set)


class Queue:
    def __init__(self, session: pytest.Session, jobs: Sequence[Job], cores: Sequence[int]) -> None:
        self.measured: list[Measured] = []
        self.logs: dict[str, Path] = {}
        """The folder of each test that failed."""
        self.unfinished = {session.items[case.index].nodeid for job in jobs for case in job.cases}
        self._session, self._hook, self._cores = session, session.config.hook, cores
        self._waiting, self._running = deque(jobs), list[_Running]()
        self._started = 0
        # pytest's own folders are removed three runs later, even by runs in another checkout.
        self._files = Path(tempfile.mkdtemp(prefix="enbanc-tests-")).resolve()
        self._idle = _Idle(cores)

    def run(self) -> None:
        try:
            while (self._waiting or self._running) and not self._session.shouldfail:
                idle = self._idle.cores()
                if self._waiting and may_start(
                    self._waiting[0], [each.job for each in self._running], len(self._cores), idle
                ):
                    self._start(self._waiting.popleft())
                else:
                    time.sleep(_POLL_S)
                for running in [*self._running]:
                    self._follow(running)
        finally:
            interrupt([each.fork for each in self._running])
            if not self.logs:
                shutil.rmtree(self._files, ignore_errors=True)

    def _start(self, job: Job) -> None:
        self._started += 1
        folder = self._files / f"job-{self._started}"
        taken = {core for each in self._running for core in each.fork.cores}
        own = [core for core in self._cores if core not in taken][: int(job.cores)] if job.timed else []
        items = [self._session.items[case.index] for case in job.cases]
        signal.pthread_sigmask(signal.SIG_BLOCK, STOPS)
        try:
            self._running.append(_Running(job, Fork(items, folder, own)))
        finally:
            signal.pthread_sigmask(signal.SIG_UNBLOCK, STOPS)
        if job.heavy:
            self._idle = _Idle(self._cores)

    def _follow(self, running: _Running) -> None:
        for kind, *details in running.fork.events():
            if kind == "report":
                config = self._session.config
                self._report(
                    running, self._hook.pytest_report_from_serializable(config=config, data=details[0])
                )
            elif kind == "warning":
                text, file, line, test = details
                message = warnings.WarningMessage(text, Warning, file, line)
                self._hook.pytest_warning_recorded.call_historic(
                    kwargs={"warning_message": message, "when": "runtest", "nodeid": test, "location": None}
                )
            else:
                case = running.job.cases[running.ended]
                test = self._session.items[case.index].nodeid
                self.unfinished.discard(test)
                if test not in running.failed:
                    self.measured.append(Measured(test, case.heavy, Cost(*details)))
                running.ended += 1
        if running.fork.status is not None:
            self._running.remove(running)
            if running.ended < len(running.job.cases):
                self._crashed(running)
            if not running.failed:
                shutil.rmtree(running.fork.folder, ignore_errors=True)

    def _report(self, running: _Running, report: pytest.TestReport) -> None:
        if isinstance(report.longrepr, list):  # A skip's place and reason, which JSON has made a list.
            report.longrepr = tuple(report.longrepr)
        self._hook.pytest_runtest_logreport(report=report)
        if report.failed:
            running.failed.add(report.nodeid)
            self.logs[report.nodeid] = running.fork.folder
            terminal = self._session.config.pluginmanager.get_plugin("terminalreporter")
            terminal.write(f"\nFAILED {report.nodeid}, with its files in {running.fork.folder}\n", flush=True)

    def _crashed(self, running: _Running) -> None:
        """The test that was running has failed. Those behind it have not run, and get a new process."""
        case, *rest = running.job.cases[running.ended :]
        item = self._session.items[case.index]
        output = (running.fork.folder / "output").read_text(encoding="utf-8", errors="replace")
        reason = f"its process ended with status {running.fork.status}\n{output[-2000:]}"
        self._report(running, pytest.TestReport(item.nodeid, item.location, {}, "failed", reason, "call"))
        if rest:
            self._waiting.appendleft(Job(rest))


class _Idle:
    """How many of these cores were idle during the last look. None were, until the first has ended."""

    def __init__(self, cores: Sequence[int]) -> None:
        self._cores, self._idle = cores, 0.0
        self._began, self._before = time.monotonic(), self._seconds()

    def cores(self) -> float:
        if (passed := time.monotonic() - self._began) >= _LOOK_S:
            seconds = self._seconds()
            self._idle = (seconds - self._before) / passed
            self._began, self._before = time.monotonic(), seconds
        return self._idle

    def _seconds(self) -> float:
        times = psutil.cpu_times(percpu=True)
        return sum(times[core].idle + getattr(times[core], "iowait", 0) for core in self._cores)


def usable_cores() -> list[int]:
    return sorted(os.sched_getaffinity(0)) if sys.platform == "linux" else [*range(os.cpu_count() or 1)]
