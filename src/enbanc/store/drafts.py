"""Hidden folders in which a copy of the store is made. They hold prompts, so none may be left behind."""

import contextlib
import fcntl
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from enbanc.files import locked

_DRAFT, _OWNER = "backup", "backup-owner"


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
