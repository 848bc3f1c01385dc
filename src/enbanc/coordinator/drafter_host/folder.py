"""Keeps the drafter of a folder in use: through a swap of its files, and through the death of its process."""

import asyncio
import math
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import structlog

from enbanc.chores import describe
from enbanc.coordinator.drafter_host.process import DrafterProcess
from enbanc.coordinator.policy.drafting import Drafter
from enbanc.drafter.pace import Pace, paced
from enbanc.drafter.timing import is_cheap, measure
from enbanc.models.base import Model
from enbanc.models.drafters import is_table, load_drafter

_LOOK_EVERY_S = 1.0
_LONGEST_REST_S = 60.0
"""A process that keeps dying is started ever less often, and at last once in this time."""
_LATE_S = 0.15
"""By then the firms have usually answered for the position themselves."""
_MOST_UNGUESSED = 0.5
_log = structlog.get_logger()


class DrafterFolder:
    def __init__(self, name: str, path: Path, pace: Pace, apart: bool = False) -> None:
        """`name` is the drafter's in the log. If `apart`, it is never called in line. Raises ModelError."""
        self._name, self._path, self._pace, self._apart = name, path, pace, apart
        self._running: dict[asyncio.Task[None], DrafterProcess] = {}
        self._restart_at, self._rest_s = math.inf, 0.0
        self._is_dead = False
        self._first: Model | DrafterProcess | None = self._load()

    def is_late(self, now: float) -> bool:
        """Whether sessions are going without a drafter's guesses, because it is slow, frozen or dead.

        One that is overloaded still answers promptly, but not about the tokens that sessions need next.
        """
        late = [
            each.remote.take_unguessed() > _MOST_UNGUESSED or now - each.owed_since > _LATE_S
            for each in self._running.values()
        ]
        return self._is_dead or any(late)

    async def watch(self, use: Callable[[Drafter], None], on_guesses: Callable[[], None]) -> NoReturn:
        """Pass on each new drafter once its files have stopped changing. One that will not load is logged."""
        before, loaded, self._first = self._tried, self._first, None
        try:
            while True:
                if loaded:
                    self._use(loaded, use, on_guesses)
                await asyncio.sleep(_LOOK_EVERY_S)
                files, loaded = await asyncio.to_thread(self._files), None
                if files == before and (files != self._tried or time.monotonic() >= self._restart_at):
                    loaded = await self._reload()
                before = files
        finally:
            for task, process in self._running.items():
                task.cancel()
                process.end()

    def _load(self) -> Model | DrafterProcess:
        """A table costs little to open, so it is measured here. Anything else could hold up the sessions."""
        self._tried = self._files()
        if not self._apart and is_table(self._path):
            model = paced(load_drafter(self._path), self._pace)
            if is_cheap(measure(model)):
                return model
        return DrafterProcess(self._name, self._path, self._pace)

    async def _reload(self) -> Model | DrafterProcess | None:
        restarting, self._restart_at = self._restart_at < math.inf, math.inf
        try:
            return await asyncio.to_thread(self._load)
        except Exception as error:  # A back end can raise anything, and a drafter is never vital.
            _log.error("the new drafter will not load, so the old one stays", reason=str(error))
            if restarting:
                self._rest(0)
            return None

    def _use(
        self, loaded: Model | DrafterProcess, use: Callable[[Drafter], None], on_guesses: Callable[[], None]
    ) -> None:
        drafter = loaded if isinstance(loaded, Model) else loaded.remote
        use(drafter)
        self._is_dead = False
        for task, old in self._running.items():
            if old.remote.vocabulary.shares_tokens(drafter.vocabulary):
                task.cancel()
        if isinstance(loaded, DrafterProcess):
            task = asyncio.create_task(self._run(loaded, on_guesses))
            self._running[task] = loaded
            task.add_done_callback(self._running.pop)
        on_guesses()

    async def _run(self, process: DrafterProcess, on_guesses: Callable[[], None]) -> None:
        began = time.monotonic()
        try:
            reason = await process.run(on_guesses)
        except Exception as error:
            reason = describe(error)
        _log.error("the drafter's process will be started again", drafter=self._name, reason=reason)
        self._is_dead = True
        self._rest(time.monotonic() - began)

    def _rest(self, lived_s: float) -> None:
        self._rest_s = 0 if lived_s > _LONGEST_REST_S else min(2 * self._rest_s + 1, _LONGEST_REST_S)
        self._restart_at = time.monotonic() + self._rest_s

    def _files(self) -> object:
        try:
            found = {path.name: path.stat() for path in self._path.iterdir()}
        except OSError:
            return None
        return {name: (stat.st_ino, stat.st_size, stat.st_mtime_ns) for name, stat in found.items()}
