"""Tells a recovery that is slow from one that waits for log, so that no time limit interrupts the former."""

import asyncio
import contextlib
import time
from pathlib import Path

import psutil

_WORKING = psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP


class IdleClock:
    """It stands still while PostgreSQL's startup process flushes files or replays the log.

    An interrupted recovery begins again, so on a disk that is slow enough it would never end.
    """

    def __init__(self, data: Path) -> None:
        self._data = data
        self._startup: psutil.Process | None = None
        self._idle_s = 0.0
        self._read_at = time.monotonic()

    async def read(self, *, opened: bool = False) -> float:
        """It goes by samples, so read it often. Once the database has `opened`, all time counts."""
        working = not opened and await asyncio.to_thread(self._working)
        before, self._read_at = self._read_at, time.monotonic()
        if not working:
            self._idle_s += self._read_at - before
        return self._idle_s

    def skip(self) -> None:
        """Leaves out the time since it was last read."""
        self._read_at = time.monotonic()

    def _working(self) -> bool:
        with contextlib.suppress(OSError, ValueError, psutil.Error):
            if not (self._startup and self._startup.is_running()):
                pid = postmaster(self._data)
                self._startup = next(filter(_is_startup, psutil.Process(pid).children()), None)
            if self._startup:
                flushing = _title(self._startup).endswith("startup")  # Afterwards it names a file of log.
                return flushing or self._startup.status() in _WORKING
        return False


def postmaster(data: Path) -> int:
    return int((data / "postmaster.pid").read_text().partition("\n")[0])


def _is_startup(process: psutil.Process) -> bool:
    return ": startup" in _title(process)


def _title(process: psutil.Process) -> str:
    try:
        return " ".join(process.cmdline()).strip()
    except psutil.NoSuchProcess:
        return ""
