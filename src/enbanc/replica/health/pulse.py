"""Whether this node's disk still takes writes. PostgreSQL goes on answering when it does not."""

import asyncio
import contextlib
import math
import os
import shutil
import statistics
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Literal

DiskState = Literal["sound", "full", "stuck", "damaged"]
"""A pulse cannot see the last."""

_PERIOD_S = 0.25
_REMEMBERED = 32
"""Flushes: 8 s of them on a disk that is well."""
_SPARING_S = 8.0
"""Between flushes of our own, while a very slow disk shows by the log that it works."""
_LEAST_FREE = 32 << 20
"""Two files of PostgreSQL's log."""


class Pulse:
    """A margin between `prompt` and a bad `state` keeps disks that falter together from accusing anyone."""

    def __init__(
        self,
        path: Path,
        patience_s: float,
        logged: Callable[[], int] = int,
        note: Callable[[], bytes] = lambda: b"\n",
    ) -> None:
        """`logged` is how far a standby has flushed the log that it is receiving, or else 0.

        `note` gives what to write, always of the same length and within one sector.
        """
        self._path = path
        self._logged = logged
        self._note = note
        self._patience_s = patience_s
        self._flushed_at = time.monotonic()
        self._lapsed_at = -math.inf
        self.full = False
        self._took_s = deque([0.0], maxlen=5)
        self._medians_s = deque([0.0], maxlen=_REMEMBERED)

    @property
    def state(self) -> DiskState:
        if time.monotonic() - self._flushed_at <= 2 * self._patience_s:
            return "sound"
        return "full" if self.full else "stuck"

    @property
    def flush_s(self) -> float:
        """The highest recent median. A slow disk seems fast once its primary is lost and the log stops."""
        return max(self._medians_s.copy())  # another thread appends

    @property
    def prompt(self) -> bool:
        now = time.monotonic()
        return now - self._flushed_at < self._patience_s and now - self._lapsed_at > 2 * self._patience_s

    async def run(self) -> None:
        while True:
            with contextlib.suppress(OSError):
                if await asyncio.to_thread(self._flush):
                    now = time.monotonic()
                    if now - self._flushed_at >= self._patience_s:
                        self._lapsed_at = now
                    self._flushed_at = now
            # A slow disk needs its time for the log.
            await asyncio.sleep(min(max(_PERIOD_S, 3 * self._medians_s[-1]), self._patience_s / 3))
            if min(self._took_s[-1], self._medians_s[-1]) > _PERIOD_S and self._logged() and not self.full:
                await self._make_way()

    async def _make_way(self) -> None:
        """Our flushes would take a third of such a disk's time, and every commit would queue behind them."""
        until, moved_at, logged = time.monotonic() + _SPARING_S, time.monotonic(), self._logged()
        while time.monotonic() < min(until, moved_at + self._patience_s * 2 / 3):
            await asyncio.sleep(_PERIOD_S / 2)
            if logged != (logged := self._logged()) and logged:
                moved_at = self._flushed_at = time.monotonic()

    def _flush(self) -> bool:
        """Rewrites the note in place, which costs the file system's journal nothing. False if full."""
        self.full = shutil.disk_usage(self._path.parent).free < _LEAST_FREE
        began, file = time.monotonic(), os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            os.write(file, self._note())
            os.fdatasync(file)
        finally:
            os.close(file)
        self._took_s.append(time.monotonic() - began)
        self._medians_s.append(statistics.median_low(self._took_s))
        return not self.full
