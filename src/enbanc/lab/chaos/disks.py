"""A node's folder as a file system of its own, which can fill up, go back in time and lose power."""

import contextlib
import fcntl
import os
import shutil
import struct
import time
from abc import ABC, abstractmethod
from collections.abc import Iterator
from pathlib import Path

from enbanc.lab.chaos.network import run
from enbanc.lab.chaos.record import ChaosError

_SIZE = 8 << 30
_EXT4_IOC_SHUTDOWN = 0x8004587D
_WITHOUT_FLUSHING = struct.pack("I", 2)


def can_lose_writes() -> bool:
    """Whether this process can make a real file system on a loop device."""
    return os.geteuid() == 0 and os.access("/dev/loop-control", os.W_OK) and bool(shutil.which("mkfs.ext4"))


def mount_disk(folder: Path) -> "Disk":
    return BlockDisk(folder) if can_lose_writes() else MemoryDisk(folder)


class Disk(ABC):
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._copy = folder.with_name(f"{folder.name}.copy")
        for each in (self._folder, self._copy):
            each.mkdir(parents=True, exist_ok=True)
        run("mount", "-t", "tmpfs", "copy", self._copy)
        self.copy()
        self._create()
        self.revert()

    @abstractmethod
    def _create(self) -> None: ...

    @abstractmethod
    def full(self) -> contextlib.AbstractContextManager[None]: ...

    @abstractmethod
    def lose_power(self) -> None:
        """Call it once every process that uses the disk has been killed."""

    def wipe(self) -> None:
        _empty(self._folder)

    def copy(self) -> None:
        _replace(self._copy, self._folder)

    def revert(self) -> None:
        _replace(self._folder, self._copy)

    def close(self) -> None:
        run("umount", "--lazy", self._folder, self._copy)


class BlockDisk(Disk):
    """ext4 in a sparse file. A loss of power takes whatever was not flushed."""

    @property
    def _image(self) -> Path:
        return self._folder.with_name(f"{self._folder.name}.image")

    def _create(self) -> None:
        with self._image.open("wb") as image:
            image.truncate(_SIZE)
        run("mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init", self._image)
        self._mount()

    @contextlib.contextmanager
    def full(self) -> Iterator[None]:
        path, end, size = self._folder / "filler", 0, _SIZE
        with path.open("wb") as filler:
            while size >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), end, size)
                    end += size
                except OSError:
                    size //= 2
        yield
        path.unlink(missing_ok=True)

    def lose_power(self) -> None:
        root = os.open(self._folder, os.O_RDONLY)
        fcntl.ioctl(root, _EXT4_IOC_SHUTDOWN, _WITHOUT_FLUSHING)
        os.close(root)
        _insist("umount", self._folder)  # killed processes take a moment to let go
        self._mount()

    def close(self) -> None:
        super().close()
        self._image.unlink()

    def _mount(self) -> None:
        run("mount", "-o", "loop,noinit_itable", self._image, self._folder)


class MemoryDisk(Disk):
    """What a user other than root can mount. It keeps every write, flushed or not."""

    def _create(self) -> None:
        run("mount", "-t", "tmpfs", "-o", f"size={_SIZE}", "disk", self._folder)

    @contextlib.contextmanager
    def full(self) -> Iterator[None]:
        """Shrink it to what it holds. That fails if it has grown since it was measured."""
        resize = 'mount --options-mode ignore -o remount,size={} "$0"'
        _insist("sh", "-c", resize.format('$(($(df -B1 --output=used "$0" | tail -n 1) | 1))'), self._folder)
        yield
        run("sh", "-c", resize.format(_SIZE), self._folder)

    def lose_power(self) -> None:
        pass


def _insist(*command: str | Path) -> None:
    for _ in range(200):
        with contextlib.suppress(ChaosError):
            return run(*command)
        time.sleep(0.05)
    return run(*command)


def _empty(folder: Path) -> None:
    run("find", folder, "-mindepth", "1", "-delete")


def _replace(target: Path, source: Path) -> None:
    _empty(target)
    run("cp", "--archive", f"{source}/.", target)
    run("sync", "--file-system", target)
