"""Keeps a standby able to take the log at full speed if its disk turns slow.

A standby that falls behind confirms no commit until it has caught up, which is a pause once the other
standby is lost.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Callable
from pathlib import Path

from enbanc.replica.election.timelines import file_name
from enbanc.replica.postgres.probe import Reading

_EVERY_S = 0.5
_FILES_AHEAD = 6
"""Of 16 MiB each: about a minute of log at 400 sessions."""


async def keep_ready(data: Path, latest: Callable[[], Reading | None]) -> None:
    """It reads one file a turn, over and over, since a kernel may drop pages that lie unused."""
    for turn in itertools.count():
        await asyncio.sleep(_EVERY_S)
        if not ((reading := latest()) and reading.streaming):
            continue
        with contextlib.suppress(OSError):  # a file was renamed meanwhile
            coming = await asyncio.to_thread(coming_files, data, reading.timeline, reading.received)
            if coming:
                await asyncio.to_thread(_cache, coming[turn % len(coming)])


def coming_files(data: Path, timeline: int, lsn: int) -> list[Path]:
    """The file of log that is being written, and the spare ones that will be next."""
    current = file_name(timeline, lsn)
    files = sorted(data.glob(f"pg_wal/{timeline:08X}{'?' * 16}"))
    return [file for file in files if file.name >= current][:_FILES_AHEAD]


def _cache(file: Path) -> None:
    """The log arrives in pieces that end mid-page. In a reused file that is not cached, each costs a read."""
    with file.open("rb") as log:
        while log.read(1 << 20):
            pass
