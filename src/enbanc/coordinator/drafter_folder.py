"""Watches the drafter's folder, so that an operator can swap drafters while sessions run."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import structlog

from enbanc.models.base import Model
from enbanc.models.drafters import Hurried, load_drafter, open_any
from enbanc.models.paced import Pace, Paced
from enbanc.models.probe import probe

_LOOK_EVERY_S = 1.0
_log = structlog.get_logger()


class DrafterFolder:
    def __init__(self, path: Path, pace: Pace) -> None:
        """Raises ModelError."""
        self._path, self._pace = path, pace
        self.drafter = self._load()

    def _load(self) -> Model:
        self._tried = self._files()
        drafter = open_any(self._path) if any(self._pace) else load_drafter(self._path)
        probe(drafter)  # loads its kernels, which would otherwise hold up a session
        return Hurried(Paced(drafter, self._pace)) if any(self._pace) else drafter

    async def watch(self, use: Callable[[Model], None]) -> NoReturn:
        """Pass on each new drafter once its files have stopped changing. One that will not load is logged."""
        before = self._tried
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            files = await asyncio.to_thread(self._files)
            if files == before != self._tried:
                try:
                    self.drafter = await asyncio.to_thread(self._load)
                except Exception as error:  # A back end can raise anything, and a drafter is never vital.
                    _log.error("the new drafter will not load, so the old one stays", reason=str(error))
                else:
                    use(self.drafter)
            before = files

    def _files(self) -> object:
        try:
            found = {path.name: path.stat() for path in self._path.iterdir()}
        except OSError:
            return None
        return {name: (stat.st_ino, stat.st_size, stat.st_mtime_ns) for name, stat in found.items()}
