"""The committed tokens of the sessions that someone is reading.

Coordinators' feeds deliver them fast but may drop some. The store has them all. The hub merges
the two into one gapless list for each session, and its readers hold only a position in that list.
"""

import asyncio
import math
import time
from array import array
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import NoReturn

import structlog

from enbanc.domain.session import Detail, FinishReason, Transcript
from enbanc.store import Damaged, Store, StoreError
from enbanc.store.integrity.inventory import apart
from enbanc.wire.feed import SavedTokens

SWEEP_S = 0.5
_RETRY_S = 0.1
_BATCH = 250


class Tail:
    """One session's durable output, as far as this gateway knows it."""

    def __init__(self) -> None:
        self.tokens = array("I")
        self.finish_reason: FinishReason | None = None
        self.failure: str | None = None
        self.owner: str | None = None
        """As of the last look in the store, which is never long ago while nothing arrives.

        A commit clears it, since that may come from a new owner, in a cell that lacks no firm.
        """
        self.damaged = False
        """Whether the store has lost the rest."""
        self.readers = 0
        self.quiet = False
        """Whether nothing has arrived since the last sweep."""
        self.due = math.inf
        """When a reader wants to be woken, to the nearest sweep, even if nothing has changed."""
        self._early: dict[int, Sequence[int]] = {}
        self._changed = asyncio.Event()

    @property
    def has_gap(self) -> bool:
        return bool(self._early)

    def extend(self, start: int, tokens: Sequence[int]) -> None:
        """Add committed tokens. They may repeat known ones, or come before their turn."""
        if start > len(self.tokens):
            self._early[start] = tokens
            return
        self.tokens.extend(tokens[len(self.tokens) - start :])
        while self._early and (start := min(self._early)) <= len(self.tokens):
            self.tokens.extend(self._early.pop(start)[len(self.tokens) - start :])
        self.quiet = False
        self.wake()

    def absorb(self, transcript: Transcript) -> None:
        self.damaged, self.owner = False, transcript.session.owner
        self.extend(transcript.start, transcript.tokens)
        if transcript.session.finish_reason is not None:
            self.finish_reason, self.failure = transcript.session.finish_reason, transcript.session.failure

    def wake(self) -> None:
        self.due = math.inf
        self._changed.set()

    async def wait(self, until: float = math.inf) -> None:
        self.due = min(self.due, until)
        self._changed.clear()
        await self._changed.wait()


class Hub:
    def __init__(self, store: Store, on_damage: Callable[[Damaged], None]) -> None:
        self.store_reads = 0
        """How often the store had something for a reader that no feed had brought."""
        self.draining = False
        """Once set, readers that can resume on another gateway leave."""
        self.closing = False
        """Once set, all readers leave."""
        self._store = store
        self._on_damage = on_damage
        self._tails: dict[str, Tail] = {}
        self._doubtful: set[str] = set()
        self._doubt = asyncio.Event()

    @property
    def readers(self) -> int:
        return sum(tail.readers for tail in self._tails.values())

    @contextmanager
    def follow(self, session: str) -> Iterator[Tail]:
        """Enter before reading the session from the store, so that no commit falls between the two."""
        tail = self._tails.get(session) or self._tails.setdefault(session, Tail())
        tail.readers += 1
        try:
            yield tail
        finally:
            tail.readers -= 1
            if not tail.readers:
                del self._tails[session]

    def read_here(self, commits: list[SavedTokens]) -> list[SavedTokens]:
        """Every gateway hears every commit, and most are for the others' readers."""
        tails = self._tails
        return [commit for commit in commits if commit.session in tails]

    def on_commits(self, commits: list[SavedTokens]) -> None:
        for commit in commits:
            if tail := self._tails.get(commit.session):
                tail.extend(commit.start, commit.tokens)
                tail.owner = None
                if commit.ended or tail.has_gap:
                    self.check([commit.session])

    def check(self, sessions: Iterable[str]) -> None:
        """Compare these sessions with the store soon."""
        self._doubtful.update(sessions)
        self._doubt.set()

    def check_all(self) -> None:
        self.check(self._tails)

    def wake(self, sessions: Iterable[str]) -> None:
        for session in sessions:
            if tail := self._tails.get(session):
                tail.wake()

    def wake_all(self) -> None:
        for tail in self._tails.values():
            tail.wake()

    async def sweep(self, queue: Callable[[], Container[str]]) -> NoReturn:
        """Doubt the sessions that have gone quiet: some ends and commits are announced by nobody.

        Those in the `queue` are spared, since admission follows that in the store already.
        """
        while True:
            await asyncio.sleep(SWEEP_S)
            if quiet := [session for session, tail in self._tails.items() if tail.quiet]:
                queued = queue()
                self.check(quiet := [session for session in quiet if session not in queued])
                self.wake(quiet)
            now = time.monotonic()
            for tail in self._tails.values():
                if tail.due <= now:
                    tail.wake()
                tail.quiet = True

    async def repair(self) -> NoReturn:
        """Settle doubts, many sessions to a query."""
        while True:
            await self._doubt.wait()
            self._doubt.clear()
            sessions, self._doubtful = list(self._doubtful), set()
            try:
                for first in range(0, len(sessions), _BATCH):
                    _, damaged = await apart(self._catch_up, sessions[first : first + _BATCH])
                    for session, loss in damaged.items():
                        self._on_damage(loss)
                        if tail := self._tails.get(session):
                            tail.damaged = True
                            tail.wake()
            except StoreError as error:
                structlog.get_logger().debug("streams are waiting for the store", reason=str(error))
                await asyncio.sleep(_RETRY_S)
                self.check(sessions)

    async def _catch_up(self, sessions: list[str]) -> None:
        tails = {session: self._tails[session] for session in sessions if session in self._tails}
        if not tails:
            return
        stored = await self._store.sessions.progress(list(tails))
        behind = []
        for name, tail in tails.items():
            if name not in stored:  # deleted
                tail.finish_reason = tail.finish_reason or "cancelled"
                tail.wake()
                continue
            count, finish_reason, tail.owner = stored[name]
            if tail.readers and (count > len(tail.tokens) or finish_reason != tail.finish_reason):
                behind.append(name)
        if behind:
            self.store_reads += len(behind)
            after = min(len(tails[name].tokens) for name in behind)
            for transcript in await self._store.sessions.read_many(behind, after, Detail.STATE):
                tails[transcript.session.id].absorb(transcript)
