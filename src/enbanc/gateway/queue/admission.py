"""Keeps the gate up to date from the store, and carries out what it decides.

Every gateway does this for the whole cluster. They see the same sessions and find the same order, and a
session changes hands only at the epoch that was read, so two that act at once start it once.
"""

import asyncio
import contextlib
import copy
import math
import random
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable
from dataclasses import dataclass
from typing import NoReturn

import structlog
from msgspec.structs import replace

from enbanc.config import GatewayConfig
from enbanc.gateway.cluster.affinities import affinity_of
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.queue.gate import Gate, Moves, News, Position
from enbanc.store import Lease, Store, StoreError, Unavailable, User
from enbanc.store.tables.queue import Open, Tier
from enbanc.tuning import Tuning
from enbanc.wire.feed import Cancel, Nudge
from enbanc.wire.feeds import Feeds

_CALM_S, _SOONEST_S = 0.5, 0.1
"""Between two reviews: while nobody waits, and while anybody does."""
_RESTS = 20
"""A review is followed by at least this multiple of the time for which it held the event loop."""
_PAGE, _NEWEST = 1000, 2000
"""A review reads a page of the open sessions in turn, and the newest. So its cost has a bound."""
_MOST_PAGES = 8
"""One that comes late reads so many at once, or a slow store would leave ended sessions in their seats."""
_LONG_QUEUE = 100
_FIRST_REVIEW_S = 2.0
_SPREAD_S = 5
"""Added to Retry-After at random, so that those refused together do not return together."""
_LONGEST_RETRY_S = 300
_log = structlog.get_logger()


@dataclass
class _Newcomer:
    session: Open
    position: Position | None
    saved: bool = False


class Admission:
    def __init__(self, config: GatewayConfig, store: Store, feeds: Feeds) -> None:
        self._config, self._store, self._feeds = config, store, feeds
        self.gate = Gate(config, Tuning())
        self._newcomers: dict[str, _Newcomer] = {}
        """Those admitted here that a reading of the store may have missed."""
        self._running: dict[int, Open] = {}
        """By number. Like the gate's `waiters` it is a copy, in which an end may show a few reviews late."""
        self._swept = self._swept_running = self._last = 0
        self._read_at = time.monotonic()
        self.failure: StoreError | None = None
        """Why nothing can leave the queue, if that will not pass by itself."""
        self._reviewed, self._hurry = asyncio.Event(), asyncio.Event()

    def position(self, session: str) -> Position | None:
        """None if it does not wait, or this gateway has yet to learn that it does."""
        newcomer = self._newcomers.get(session)
        return self.gate.position(session) or (newcomer.position if newcomer else None)

    @property
    def is_full(self) -> bool:
        """Whether even a lawyer with the first turn would be refused."""
        return self._refusal(self._asking("", "", Tier.ORDINARY)) is not None

    @property
    def is_long(self) -> bool:
        """Whether so many lawyers wait that no seat would stay empty for want of one more."""
        return self.gate.lawyers.waiting >= _LONG_QUEUE

    def refuse_if_full(self, user: User, *, bulk: bool) -> None:
        """Raises if none of her sessions could be taken, even one whose text has been read."""
        tier = Tier.BULK if bulk else Tier.ORDINARY
        if refusal := self._refusal(self._asking(user.id, user.firm, tier)):
            raise refusal

    @contextlib.asynccontextmanager
    async def admit(self, session: Open) -> AsyncIterator[Open]:
        """Gives the session as it is to be saved inside the block: without its owner, if it must wait."""
        await _await(self._reviewed, _FIRST_REVIEW_S)
        session = self.gate.classed(session)
        if refusal := self._refusal(session):
            raise refusal
        if self.failure and self.gate.prospect(session):
            raise copy.copy(self.failure)
        if position := self.gate.arrive(session):
            session = replace(session, owner=None)
        self._newcomers[session.id] = newcomer = _Newcomer(session, position)
        if position or self.gate.crowded:
            self._hurry.set()
        try:
            yield session
        finally:
            newcomer.saved = True

    async def run(self) -> NoReturn:
        while True:
            self._hurry.clear()
            held_s = 0.0
            try:
                held_s, self.failure = await self._review(), None
            except Unavailable:
                pass
            except StoreError as error:
                if str(error) != str(self.failure):
                    _log.error("no session can leave the queue", reason=str(error))
                self.failure = error
            self._reviewed.set()
            await asyncio.sleep(max(_SOONEST_S, min(_RESTS * held_s, _CALM_S)))
            if not self.gate.waiting:
                await _await(self._hurry, _CALM_S - _SOONEST_S)

    def _asking(self, user: str, firm: str, tier: Tier) -> Open:
        """A request with nothing to read, at the coordinator that has the fewest sessions."""
        idlest = min(self._feeds.statuses, key=lambda status: status.sessions, default=None)
        return Open("", "", user, firm, tier, 0, 0, None, owner=idlest.coordinator if idlest else "")

    def _refusal(self, session: Open) -> ApiError | None:
        if not (prospect := self.gate.prospect(session)) and session.owner is not None:
            return None
        config, (own, everybody) = self._config, self.gate.company(session)
        place, wait_s = (prospect[0].place, prospect[1]) if prospect else (1, 0.0)
        is_full = own >= config.queue_per_user or everybody >= config.max_queued
        if not is_full and (wait_s < config.queue_wait_s or session.tier == Tier.BULK):
            return None
        if own >= config.queue_per_user or 2 * own > place:
            code, message = "over_fair_share", f"{own:,} of your sessions are waiting already"
        else:
            code, message = (
                "over_capacity",
                f"the service is full, and the wait would be {wait_s:,.0f} s or more",
            )
        excess_s = max((wait_s - config.queue_wait_s) * (session.tier != Tier.BULK), wait_s / place, 1)
        retry_s = min(excess_s, _LONGEST_RETRY_S - _SPREAD_S) + random.uniform(0, _SPREAD_S)
        return ApiError(429, code, message, retry_after=math.ceil(retry_s))

    async def _review(self) -> float:
        """Returns for how long it held the event loop."""
        saved = [name for name, each in self._newcomers.items() if each.saved]
        seen = await self._read()
        began, feeds = time.monotonic(), self._feeds
        for name in (*saved, *(each.id for each in seen)) if self._newcomers else ():
            self._newcomers.pop(name, None)
        statuses = feeds.statuses
        held_back = {name for status in statuses for name, each in status.queue.items() if each.held_back}
        news = News(
            {status.coordinator: (status.cell, status.costs) for status in statuses},
            held_back.union(*(status.paused for status in statuses)),
            {name for status in statuses for name, each in status.queue.items() if each.lacks_room},
            lambda roster: feeds.absent(roster) == [],
        )
        sessions = [*self._running.values(), *(each.session for each in self._newcomers.values())]
        moves = self.gate.review(
            began, sessions, news, lambda x: feeds.choose(x.roster, affinity_of(x.ticket))
        )
        held_s = time.monotonic() - began
        await self._carry_out(moves)
        return held_s

    async def _read(self) -> list[Open]:
        """Behind a long queue, the running sessions have a turn of their own, so that ends show soon."""
        is_first, before, self._read_at = not self._last, self._read_at, time.monotonic()
        size = _PAGE * min(max(int((self._read_at - before) / _CALM_S), 1), _MOST_PAGES)
        seen = await self._renew(self._swept, size)
        self._swept = seen[-1].number if len(seen) == size else 0
        if self._swept:
            seen += await self._renew(self._last, _NEWEST)
        if is_first and self._swept:
            seen += await self._renew(0, self._config.max_sessions, running=True)
        elif len(self.gate.waiters.sessions) >= _PAGE:
            page = await self._renew(self._swept_running, size, running=True)
            self._swept_running, seen = page[-1].number if len(page) == size else 0, seen + page
        return seen

    async def _renew(self, after: int, limit: int, *, running: bool = False) -> list[Open]:
        page = await self._store.queue.page(after, limit, running=running)
        until = page[-1].number if len(page) == limit else math.inf
        self._running = {number: x for number, x in self._running.items() if not after < number <= until}
        self._running.update((each.number, each) for each in page if each.owner is not None)
        if not running:
            self.gate.waiters.renew([each for each in page if each.owner is None], after, until)
            self._last = max(self._last, page[-1].number if page else 0)
        return page

    async def _carry_out(self, moves: Moves) -> None:
        """A coordinator that misses a message finds the change in the store.

        A session counts as started whichever gateway's write wins, so no gateway fills its seat again.
        """
        shares = defaultdict[str | None, list[Open]](list)
        for session in moves.start:
            shares[session.owner].append(session)
            self._running[session.number] = replace(session, epoch=session.epoch + 1)
        stopped = await self._transfer(None, moves.stop)
        for session in moves.stop:
            if session.id in stopped:
                self._running.pop(session.number, None)
                self._feeds.tell(session.owner, Cancel(session.id))
        await asyncio.gather(*(self._start(owner, each) for owner, each in shares.items() if owner))

    async def _start(self, owner: str, sessions: list[Open]) -> None:
        for name in await self._transfer(owner, sessions):
            self._feeds.tell(owner, Nudge(name))

    async def _transfer(self, owner: str | None, sessions: Iterable[Open]) -> set[str]:
        leases = [Lease(each.id, each.owner, each.epoch, each.roster) for each in sessions]
        return set(await self._store.ledger.transfer(owner, leases)) if leases else set()


async def _await(event: asyncio.Event, at_most_s: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(at_most_s):
            await event.wait()
