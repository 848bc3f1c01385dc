"""Keeps a standby able to take the log at full speed if its disk turns slow.

PostgreSQL has a setting for neither of these. A standby that falls behind confirms no commit until it
has caught up, which is a pause once the other standby is lost.
"""

import asyncio
import contextlib
import ctypes
import itertools
import os
import socket
from collections.abc import Callable
from pathlib import Path

import psutil
import structlog

from enbanc.replica.probe import Reading

_EVERY_S = 0.5
_FILES_AHEAD = 6
"""Of 16 MiB each: about a minute of log at 400 sessions."""
_ROOM = 8 << 20
_SYS_PIDFD_GETFD = 438


async def keep_ready(data: Path, latest: Callable[[], Reading | None]) -> None:
    """It reads one file a turn, over and over, since a kernel may drop pages that lie unused."""
    widened = None
    for turn in itertools.count():
        await asyncio.sleep(_EVERY_S)
        if not ((reading := latest()) and reading.receiver):
            continue
        if widened != (widened := reading.receiver):
            await asyncio.to_thread(widen, widened)
        with contextlib.suppress(OSError):  # a file was renamed meanwhile
            coming = await asyncio.to_thread(coming_files, data, reading.timeline, reading.received)
            if coming:
                await asyncio.to_thread(_cache, coming[turn % len(coming)])


def coming_files(data: Path, timeline: int, lsn: int) -> list[Path]:
    """The file of log that is being written, and the spare ones that will be next."""
    current = f"{timeline:08X}{lsn >> 32:08X}{lsn >> 24 & 0xFF:08X}"
    files = sorted(data.glob(f"pg_wal/{timeline:08X}{'?' * 16}"))
    return [file for file in files if file.name >= current][:_FILES_AHEAD]


def _cache(file: Path) -> None:
    """The log arrives in pieces that end mid-page. In a reused file that is not cached, each costs a read."""
    with file.open("rb") as log:
        while log.read(1 << 20):
            pass


def widen(receiver: int) -> None:
    """Enlarges the receive buffer of this process's sockets, which is all that it can take for each flush.

    Linux starts it at 128 kB. Without the right to debug the process, as in many containers, it stays so.
    """
    try:
        process = os.pidfd_open(receiver)
        try:
            for connection in psutil.Process(receiver).net_connections("tcp"):
                _widen(process, connection.fd)
        finally:
            os.close(process)
    except (OSError, psutil.Error) as error:
        structlog.get_logger().info("the log's receive buffer keeps its size", reason=str(error))


def _widen(process: int, descriptor: int) -> None:
    """A low-water mark grows the buffer for good. SO_RCVBUF has a far lower limit, and stops its growth."""
    copy = ctypes.CDLL(None, use_errno=True).syscall(_SYS_PIDFD_GETFD, process, descriptor, 0)
    if copy < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    with socket.socket(fileno=copy) as link:
        for mark in _ROOM, 1:
            link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, mark)
