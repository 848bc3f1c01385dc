"""Who may start a session now, who waits, and who is told to come back.

While the cluster is not busy, everybody starts at once. Once it is, a user who already holds a
large share of the open sessions waits, so a bulk job cannot crowd the others. At the hard limit
everybody waits, and each place that comes free goes to the waiting user who holds the fewest.

A request waits before its session exists, so neither a refusal nor hanging up leaves one behind.
"""

import asyncio
import contextlib
import random
from collections import Counter, deque
from collections.abc import AsyncIterator
from typing import NoReturn

from enbanc.config import GatewayConfig
from enbanc.gateway.http.replies import ApiError, draining
from enbanc.gateway.limits.shares import visit
from enbanc.store import Store, StoreError

_RECOUNT_S = 0.5
_RECOUNT_WHILE_QUEUED_S = 0.05
_RETRY_AFTER_S = (5, 15)
"""A range, so that those refused together do not return together."""


class Admission:
    def __init__(self, config: GatewayConfig, store: Store) -> None:
        self.waiting = 0
        self._config = config
        self._store = store
        self._open: Counter[str] = Counter()
        """Sessions by user: the store's last count, over all gateways, plus ours since."""
        self._total = 0
        self._starting: Counter[str] = Counter()
        self._started: Counter[str] = Counter()
        """Those that the count now under way may miss."""
        self._queues: dict[str, deque[asyncio.Future[bool]]] = {}
        self._queued = asyncio.Event()

    def has_room(self, user: str) -> bool:
        return user not in self._queues and self._may_start(user)

    def refuse_if_full(self, user: str) -> None:
        """Raise if the user could neither start nor wait."""
        config = self._config
        full = len(self._queues.get(user, ())) >= config.queue_per_user or self.waiting >= config.max_queued
        if full and not self.has_room(user):
            raise self._refusal()

    @contextlib.asynccontextmanager
    async def place(self, user: str) -> AsyncIterator[None]:
        """Wait for a place. Create the session inside the block."""
        visit().step_aside()
        if self.has_room(user):
            self._take(user)
        else:
            await self._queue(user)
        try:
            yield
        finally:
            self._settle(user)

    def close(self) -> None:
        """Send everyone who waits to another gateway."""
        for queue in self._queues.values():
            for turn in queue:
                if not turn.done():
                    turn.set_result(False)

    async def count(self) -> NoReturn:
        while True:
            self._started.clear()
            with contextlib.suppress(StoreError):
                stored = await self._store.sessions.open_by_user()
                self._open = Counter(stored) + self._started + self._starting
                self._total = self._open.total()
                self._call_next()
            if self._queues:
                await asyncio.sleep(_RECOUNT_WHILE_QUEUED_S)
                continue
            self._queued.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_RECOUNT_S):
                    await self._queued.wait()

    def _may_start(self, user: str) -> bool:
        config = self._config
        modest = self._open[user] < config.user_share * self._total
        return self._total < config.max_sessions and (self._total < config.busy_sessions or modest)

    def _take(self, user: str) -> None:
        self._open[user] += 1
        self._starting[user] += 1
        self._total += 1

    def _settle(self, user: str) -> None:
        self._started[user] += 1
        self._starting[user] -= 1
        if not self._starting[user]:
            del self._starting[user]

    async def _queue(self, user: str) -> None:
        self.refuse_if_full(user)
        turn: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._queues.setdefault(user, deque()).append(turn)
        self.waiting += 1
        self._queued.set()
        try:
            await asyncio.wait([turn], timeout=self._config.queue_wait_s)
        except asyncio.CancelledError:
            if turn.done() and turn.result():
                self._settle(user)
            raise
        finally:
            self._leave(user, turn)
        if not turn.done():
            raise self._refusal()
        if not turn.result():
            raise draining()

    def _leave(self, user: str, turn: asyncio.Future[bool]) -> None:
        if turn in (queue := self._queues.get(user, deque())):
            queue.remove(turn)
            self.waiting -= 1
            if not queue:
                del self._queues[user]

    def _call_next(self) -> None:
        while users := [user for user in self._queues if self._may_start(user)]:
            user = min(users, key=self._open.__getitem__)
            turn = self._queues[user][0]
            self._leave(user, turn)
            if not turn.done():
                self._take(user)
                turn.set_result(True)

    def _refusal(self) -> ApiError:
        if self._total >= self._config.max_sessions:
            code, message = "over_capacity", "the service is writing as many sessions as it can"
        else:
            code, message = "over_fair_share", "the service is busy, and many of its sessions are yours"
        return ApiError(429, code, message, retry_after=random.randint(*_RETRY_AFTER_S))
