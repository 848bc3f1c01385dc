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
from enbanc.gateway.queue.forecast import Reader
from enbanc.gateway.queue.gate import Gate, Moves, Outlook, Position
from enbanc.store import Lease, Store, StoreError, Unavailable, User
from enbanc.store.tables.queue import Open, Tier
from enbanc.tuning import Tuning
from enbanc.wire.feed import Cancel, Nudge
from enbanc.wire.feeds import Feeds

_REVIEW_S, _SOONEST_S = 0.25, 0.1
_RESTS = 20
"""A review is followed by at least this multiple of the time for which it held the event loop."""
_PAGE, _NEWEST = 500, 2000
_FIRST_REVIEW_S = 2.0
_MEASURING = 1 / 30
"""Until a queue has lasted this share of the longest wait, its speed is a guess, and refuses nobody."""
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
        self._swept = 0
        self.failure: StoreError | None = None
        """Why nothing can leave the queue, if that will not pass by itself."""
        self._reviewed, self._hurry = asyncio.Event(), asyncio.Event()

    def outlook(self) -> Outlook:
        return self.gate.outlook()

    def position(self, session: str) -> Position | None:
        """None if it does not wait, or this gateway has yet to learn that it does."""
        newcomer = self._newcomers.get(session)
        return self.gate.position(session) or (newcomer.position if newcomer else None)

    @property
    def is_full(self) -> bool:
        """Whether even a lawyer with the first turn would be refused."""
        return self._refusal(_asking("", "", Tier.ORDINARY)) is not None

    def refuse_if_full(self, user: User, *, bulk: bool) -> None:
        """Raises if none of her sessions could be taken, even one whose text is warm."""
        tier = Tier.BULK if bulk else Tier.ORDINARY
        if refusal := self._refusal(_asking(user.id, user.firm, tier, warm=True)):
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
            await asyncio.sleep(max(_SOONEST_S, min(_RESTS * held_s, 2 * _REVIEW_S)))
            if not self.gate.waiting:
                await _await(self._hurry, _REVIEW_S - _SOONEST_S)

    def _refusal(self, session: Open) -> ApiError | None:
        if (position := self.gate.prospect(session, at_best=True)) is None and session.tier != Tier.BULK:
            return None
        config, (own, everybody) = self._config, self.gate.company(session)
        place, wait_s = position[:2] if position else (1, 0.0)
        measured = self.gate.queue_age_s >= _MEASURING * config.queue_wait_s and not self.gate.is_stalled
        excess_s = wait_s - config.queue_wait_s if measured and session.tier != Tier.BULK else 0
        waits = position or session.owner is None
        if waits and (own >= config.queue_per_user or everybody >= config.max_queued):
            excess_s = max(excess_s, wait_s / place, 1)
        if excess_s <= 0:
            return None
        if own >= config.queue_per_user or 2 * own > place:
            code, message = "over_fair_share", f"{own:,} of your sessions are waiting already"
        else:
            code, message = "over_capacity", f"the service is full, and the wait would be {wait_s:,.0f} s"
        retry_s = min(excess_s, _LONGEST_RETRY_S - _SPREAD_S) + random.uniform(0, _SPREAD_S)
        return ApiError(429, code, message, retry_after=math.ceil(retry_s))

    async def _review(self) -> float:
        """The queue is read first, so a session that another gateway starts meanwhile is seen to run."""
        saved = [name for name, each in self._newcomers.items() if each.saved]
        seen = await self._read_queue()
        running = await self._store.queue.running()
        began = time.monotonic()
        for name in (*saved, *seen, *(each.id for each in running)) if self._newcomers else ():
            self._newcomers.pop(name, None)
        statuses = self._feeds.statuses
        servers = [server for server in self._feeds.servers.values() if server.state == "serving"]
        resting = {name for s in statuses for name, each in s.queue.items() if each.held_back}
        moves = self.gate.review(
            began,
            running + [each.session for each in self._newcomers.values()],
            (Reader(x.firm, x.server, x.read - x.read_apart, x.token_s) for x in servers),
            resting.union(*(status.paused for status in statuses)),
            lambda roster: self._feeds.absent(roster) == [],
            {name for status in statuses for name, each in status.queue.items() if each.lacks_room},
        )
        held_s = time.monotonic() - began
        await self._carry_out(moves)
        return held_s

    async def _read_queue(self) -> list[str]:
        """One page in turn, which finds what others have changed, and then the newest."""
        waiters, after = self.gate.waiters, self._swept
        page = await self._store.queue.waiting(after, _PAGE)
        waiters.renew(after, page, to_the_end=len(page) < _PAGE)
        self._swept = page[-1].number if len(page) == _PAGE else 0
        if self._swept:
            newest = await self._store.queue.waiting(after := waiters.last, _NEWEST)
            waiters.renew(after, newest, to_the_end=True)
            page += newest
        return [each.id for each in page]

    async def _carry_out(self, moves: Moves) -> None:
        """A coordinator that misses a message finds the change in the store."""
        stopped = await self._transfer(None, moves.stop)
        for session in moves.stop:
            if session.id in stopped:
                self._feeds.tell(session.owner, Cancel(session.id))
        shares = defaultdict[str | None, list[Open]](list)
        for session in moves.start:
            shares[self._feeds.choose(session.roster, affinity_of(session.ticket))].append(session)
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


def _asking(user: str, firm: str, tier: Tier, *, warm: bool = False) -> Open:
    return Open("", "", user, firm, tier, warm, 0, None, owner="")
