"""While the event loop is behind, each stream gets fewer and larger events.

An event costs the same however many tokens it has, and events are most of a busy gateway's work. Left alone
they would crowd out new connections, which are accepted only a few in each turn of the loop.
"""

import asyncio
import itertools
import time
from collections.abc import Callable
from typing import NoReturn

from enbanc.wire.feed import SavedTokens

_TICK_S, _LATE_S = 0.05, 0.02
_STEP_S, _LEAST_S, _MOST_S = 0.02, 0.1, 0.4
"""The hold grows by a step at a late tick, shrinks by a fifth of one at others, and acts from the least."""


class Bunching:
    def __init__(self, deliver: Callable[[list[SavedTokens]], None]) -> None:
        self._deliver = deliver
        self._hold_s = 0.0
        self._held: dict[str, tuple[float, list[SavedTokens]]] = {}
        """Each session's commits, and since when. Oldest first."""

    def on_commits(self, commits: list[SavedTokens]) -> None:
        """A session's first and last are never held."""
        if self._hold_s < _LEAST_S and not self._held:
            self._deliver(commits)
            return
        now = time.monotonic()
        for commit in commits:
            self._held.setdefault(commit.session, (now, []))[1].append(commit)
            if commit.ended or not commit.start:
                self._deliver(self._held.pop(commit.session)[1])

    def tick(self, now: float, *, late: bool) -> None:
        self._hold_s = min(max(self._hold_s + (_STEP_S if late else -_STEP_S / 5), 0), _MOST_S)
        since = now - self._hold_s * (self._hold_s >= _LEAST_S)
        for session in list(itertools.takewhile(lambda name: self._held[name][0] <= since, self._held)):
            self._deliver(self._held.pop(session)[1])

    async def run(self) -> NoReturn:
        while True:
            due = time.monotonic() + _TICK_S
            await asyncio.sleep(_TICK_S)
            self.tick(now := time.monotonic(), late=now > due + _LATE_S)
