"""Freezing and killing whole families of processes, as when their machine stops."""

import contextlib
import signal
import time
from collections.abc import Callable, Iterable, Iterator, Sequence

import psutil

_PATIENCE_S = 240.0
_STILL = (psutil.STATUS_STOPPED, psutil.STATUS_DISK_SLEEP, psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD)
"""One that waits for its disk will stop before it runs any more of its own code."""


def family(root: int) -> list[psutil.Process]:
    """A process and all its descendants, or nothing if it is gone."""
    try:
        process = psutil.Process(root)
        return [process, *process.children(recursive=True)]
    except psutil.NoSuchProcess:
        return []


def is_alive(process: psutil.Process) -> bool:
    return _status(process) not in (psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD)


def send(processes: Iterable[psutil.Process], number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def freeze(roots: Iterable[int]) -> list[psutil.Process]:
    """Return once these families stand still, with any child that was forked meanwhile."""
    roots, stopped = list(roots), list[psutil.Process]()
    while found := [each for root in roots for each in family(root) if each not in stopped]:
        send(found, signal.SIGSTOP)
        _wait(found, "stop", lambda process: _status(process) in _STILL)
        stopped += found
    return stopped


def wake(processes: Sequence[psutil.Process]) -> None:
    """Children first, so that no parent finds its own still stopped."""
    send(reversed(processes), signal.SIGCONT)


def kill(roots: Iterable[int]) -> list[psutil.Process]:
    """All of these families stand still before any dies, so that none can react to the death of another."""
    send(doomed := freeze(roots), signal.SIGKILL)
    return doomed


def wait_until_dead(processes: Sequence[psutil.Process]) -> None:
    _wait(processes, "die", lambda process: not is_alive(process))


@contextlib.contextmanager
def held(pid: int) -> Iterator[None]:
    """Stop a supervisor but not its nodes, so that it restarts none until the block ends."""
    send(supervisor := family(pid)[:1], signal.SIGSTOP)
    try:
        yield
    finally:
        wake(supervisor)


def _status(process: psutil.Process) -> str:
    try:
        return str(process.status() if process.is_running() else psutil.STATUS_DEAD)
    except psutil.NoSuchProcess:
        return str(psutil.STATUS_DEAD)


def _wait(processes: Sequence[psutil.Process], verb: str, done: Callable[[psutil.Process], bool]) -> None:
    deadline = time.monotonic() + _PATIENCE_S
    while processes := [process for process in processes if not done(process)]:
        if time.monotonic() > deadline:
            raise TimeoutError(f"{processes[0]} would not {verb}")
        time.sleep(0.002)
