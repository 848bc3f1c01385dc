"""Hidden folders in which a copy of the store is made. They hold prompts, so none may be left behind."""

import asyncio
import contextlib
import fcntl
import os
import shutil
import tempfile
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from enbanc.files import locked

_DRAFT, _OWNER = "backup", "backup-owner"
_PATIENCE_S = 120.0


@contextlib.contextmanager
def draft_beside(file: Path) -> Iterator[Path]:
    """The path for a new database. First it removes the drafts that killed runs have left in that folder."""
    for folder in file.parent.glob(".*.????????"):
        with contextlib.suppress(OSError):
            names = os.listdir(folder)
            if f"{_DRAFT}-lock" in names and all(name.partition("-")[0] == _DRAFT for name in names):
                with locked(folder / _OWNER, fcntl.LOCK_EX | fcntl.LOCK_NB):
                    shutil.rmtree(folder)
    with (
        tempfile.TemporaryDirectory(prefix=f".{file.name}.", dir=file.parent) as own,
        locked(Path(own, _OWNER), fcntl.LOCK_EX),
    ):
        yield Path(own, _DRAFT)


@contextlib.contextmanager
def draft_folder(parent: Path) -> Iterator[Path]:
    """The same for a database that is a folder."""
    with draft_beside(parent / "enbanc") as draft:
        draft.with_name(f"{_DRAFT}-lock").touch()
        draft.mkdir()
        yield draft


@contextlib.asynccontextmanager
async def sole_replacer(file: Path) -> AsyncIterator[None]:
    """It has a lock of its own, since whoever started the backup may hold one on the file or its folder."""
    lock, deadline = file.with_name(f".{file.name}.replacing"), time.monotonic() + _PATIENCE_S
    while True:
        with open(os.open(lock, os.O_RDWR | os.O_CREAT, 0o600), "rb") as handle:  # noqa: ASYNC230
            if _take(handle.fileno(), lock):
                try:
                    yield
                finally:
                    lock.unlink(missing_ok=True)
                return
        if time.monotonic() > deadline:
            raise TimeoutError(f"another backup has held {lock} for {_PATIENCE_S:g} s; nothing was changed")
        await asyncio.sleep(0.1)


def _take(handle: int, lock: Path) -> bool:
    try:
        fcntl.flock(handle, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return os.path.samestat(os.fstat(handle), lock.stat())  # Its last holder may have removed it.
    except (BlockingIOError, FileNotFoundError):
        return False
