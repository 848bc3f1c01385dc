"""A standby's second copy of its last two files of log.

Whenever PostgreSQL connects, it fetches its current file from the beginning, over what it had. So one bad
block on the primary would become every node's. The copy is never flushed, and nothing rests on it: it is
put back only where that turns log which cannot be read into log which can.
"""

import asyncio
import contextlib
import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import structlog

from enbanc.replica.archive.soundness import flaw
from enbanc.replica.election.timelines import SEGMENT, Timelines, parse_name
from enbanc.replica.postgres.programs import Programs

FOLDER = "spare-log"
_COPY_S, _COMPARE_S = 0.05, 0.5
_END = 32

log = structlog.get_logger()


class SpareLog:
    def __init__(self, data: Path, scratch: Path, timelines: Timelines, programs: Programs) -> None:
        self.mends = 0
        self._log = data / "pg_wal"
        self._folder = data.with_name(FOLDER)
        self._trials = scratch / FOLDER
        self._timelines = timelines
        self._programs = programs
        self._lock = asyncio.Lock()
        self._compared: dict[str, int] = {}
        """When each file had last been written, as it was found equal to its copy."""

    async def keep(self, received: Callable[[], int | None]) -> NoReturn:
        """`received` gives the end of a standby's log, 0 on a primary, and None if PostgreSQL is down."""
        copied, due = None, 0.0
        while True:
            await asyncio.sleep(_COPY_S)
            if (end := received()) is None:
                continue
            with contextlib.suppress(OSError):  # a full disk goes without
                if end and end != copied:
                    async with self._lock:
                        await asyncio.to_thread(self._extend, copied := end)
                if time.monotonic() > due:
                    copied, due = None, time.monotonic() + _COMPARE_S
                    await self.mend(only_rewritten=True)
                    async with self._lock:
                        await asyncio.to_thread(self._trim, end)

    async def mend(self, *, only_rewritten: bool = False, after_a_stop: bool = False) -> None:
        """After a stop, damage that reaches the copy's end is left. It may go on, and would be hidden."""
        async with self._lock:
            if not only_rewritten:
                self._compared.clear()
            for name in await asyncio.to_thread(self._names):
                with contextlib.suppress(OSError):  # the checks say what that means
                    await self._mend(name, _END * after_a_stop)

    def clear(self) -> None:
        shutil.rmtree(self._folder, ignore_errors=True)

    async def _mend(self, name: str, unharmed: int) -> None:
        file, trial = self._log / name, self._trials / name
        try:
            if not (different := await asyncio.to_thread(self._try_if_different, name)):
                return
            kept, found = different
            able = len(found) == SEGMENT and found.endswith(kept[len(kept) - unharmed :], 0, len(kept))
            fault = able and await flaw(self._programs, file, 0, len(kept))
            if fault and not await flaw(self._programs, trial, 0, len(kept)):
                if not (await asyncio.to_thread((self._folder / name).read_bytes)).startswith(kept):
                    return  # It was cleared meanwhile, so the file may be another log's.
                await asyncio.to_thread(_overwrite, file, kept)
                self.mends += 1
                log.warning("a file of log was mended from this node's spare copy", reason=fault)
            else:
                await asyncio.to_thread((self._folder / name).unlink)
        finally:
            trial.unlink(missing_ok=True)

    def _try_if_different(self, name: str) -> tuple[bytes, bytes] | None:
        """The copy and the file, if they differ. The file as it would be mended is then among the trials."""
        if (written := (self._log / name).stat().st_mtime_ns) == self._compared.get(name):
            return None
        kept, found = (self._folder / name).read_bytes(), (self._log / name).read_bytes()
        if found.startswith(kept):
            self._compared[name] = written
            return None
        self._trials.mkdir(exist_ok=True)
        (self._trials / name).write_bytes(kept + found[len(kept) :])
        self._programs.hand_over(self._trials)
        return kept, found

    def _extend(self, end: int) -> None:
        self._folder.mkdir(exist_ok=True)
        last = (end - 1) // SEGMENT
        for number in last - 1, last:
            file = self._timelines.newest_file(number)
            if number == last or (self._folder / file.name).exists():
                with file.open("rb") as source, (self._folder / file.name).open("ab") as copy:
                    if not copy.tell():
                        copy.write(self._inherited(file.name))
                    source.seek(copy.tell())
                    copy.write(source.read(max(0, end - number * SEGMENT - copy.tell())))

    def _inherited(self, name: str) -> bytes:
        """A timeline's first file begins with its parent's log."""
        timeline, number = parse_name(name)
        for parent, fork in reversed(self._timelines.history(timeline).forks.items()):
            with contextlib.suppress(FileNotFoundError):
                kept = (self._folder / f"{parent:08X}{name[8:]}").read_bytes()
                return kept[: max(0, fork - number * SEGMENT)]
        return b""

    def _trim(self, end: int) -> None:
        for name in self._names():
            if not end or parse_name(name)[1] < (end - 1) // SEGMENT - 1:
                (self._folder / name).unlink()
                self._compared.pop(name, None)

    def _names(self) -> list[str]:
        with contextlib.suppress(OSError):
            return [path.name for path in self._folder.glob("[0-9A-F]" * 24)]
        return []


def _overwrite(file: Path, beginning: bytes) -> None:
    with file.open("r+b") as opened:
        opened.write(beginning)
        opened.flush()
        os.fsync(opened.fileno())
