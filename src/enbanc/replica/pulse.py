"""Whether this node's disk still takes writes. PostgreSQL goes on answering when it does not."""

import asyncio
import contextlib
import math
import os
import shutil
import time
from pathlib import Path

_PERIOD_S = 0.25
_LEAST_FREE = 32 << 20
"""Two files of PostgreSQL's log."""


class Pulse:
    """Between `sound` and `ailing` lies a margin, so that nodes whose disks falter together accuse nobody."""

    def __init__(self, path: Path, patience_s: float) -> None:
        self._path = path
        self._patience_s = patience_s
        self._flushed_at = time.monotonic()
        self._lapsed_at = -math.inf

    @property
    def ailing(self) -> bool:
        return time.monotonic() - self._flushed_at > 2 * self._patience_s

    @property
    def sound(self) -> bool:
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
            await asyncio.sleep(min(_PERIOD_S, self._patience_s / 4))

    def _flush(self) -> bool:
        """Rewrites one byte in place, which costs the file system's journal nothing. False if full."""
        file = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
        try:
            os.write(file, b"\n")
        finally:
            os.close(file)
        return shutil.disk_usage(self._path).free >= _LEAST_FREE
