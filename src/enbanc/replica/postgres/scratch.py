"""A folder in memory, for what elections must write and nobody reads after a restart.

On the node's disk, those writes would fail or crawl just when a full or slow disk calls for an election.
"""

import contextlib
import fcntl
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import structlog

_MEMORY = Path("/dev/shm")
_PREFIX = "enbanc-store-"
_LEAST_FREE = 512 << 20
"""etcd sets aside 64 MB for each file of its log, and holds two or three."""


@contextlib.contextmanager
def scratch(fallback: Path) -> Iterator[Path]:
    """A new private folder. It is locked while in use, so that the next node can remove a killed one's."""
    for left in _MEMORY.glob(f"{_PREFIX}*"):
        with contextlib.suppress(OSError), _locked(left):
            shutil.rmtree(left)
    if not os.access(_MEMORY, os.W_OK) or shutil.disk_usage(_MEMORY).free < _LEAST_FREE:
        structlog.get_logger().warning(f"{_MEMORY} lacks 512 MiB, so a full disk will stop elections too")
        yield fallback
        return
    unlisted = Path(tempfile.mkdtemp(dir=_MEMORY))
    with _locked(unlisted):
        folder = unlisted.rename(_MEMORY / f"{_PREFIX}{unlisted.name}")
        try:
            yield folder
        finally:
            shutil.rmtree(folder, ignore_errors=True)


@contextlib.contextmanager
def _locked(folder: Path) -> Iterator[None]:
    handle = os.open(folder, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(handle, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(handle)
