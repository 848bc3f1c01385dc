"""Writing a small file or a folder so that a crash leaves either the old content or the new."""

import contextlib
import fcntl
import os
import shutil
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path


def write_private(path: Path, content: bytes) -> None:
    """Replace `path` atomically and durably. Only its owner can read it."""
    path.parent.mkdir(parents=True, exist_ok=True)
    handle, scratch = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(handle, "wb") as file:
            file.write(content)
            file.flush()
            os.fsync(handle)
        os.replace(scratch, path)
    finally:
        Path(scratch).unlink(missing_ok=True)
    sync_folder(path.parent)


def build_once(folder: Path, build: Callable[[Path], None]) -> Path:
    """Have `build` fill `folder` unless it exists. It appears whole or not at all, also after a power cut."""
    if folder.is_dir():
        return folder
    partial = folder.with_name(f"{folder.name}.partial")
    folder.parent.mkdir(parents=True, exist_ok=True)
    with (folder.parent / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not folder.is_dir():
            shutil.rmtree(partial, ignore_errors=True)
            partial.mkdir()
            build(partial)
            for path in partial.rglob("*"):
                sync_folder(path)  # It syncs a file's content just as well.
            partial.rename(folder)
    return folder


@contextlib.contextmanager
def locked(path: Path, how: int) -> Iterator[None]:
    """Hold an `flock` on a folder, or on a file, which is made if need be."""
    handle = os.open(path, os.O_RDONLY if path.is_dir() else os.O_RDWR | os.O_CREAT, 0o600)
    try:
        fcntl.flock(handle, how)
        yield
    finally:
        os.close(handle)


def sync_folder(folder: Path) -> None:
    """Make the names in `folder` durable."""
    handle = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(handle)
    finally:
        os.close(handle)
