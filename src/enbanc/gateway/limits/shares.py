"""Each user's share of this gateway: its time, the store's time, and its memory.

A request is charged the seconds that it really took on the event loop, in threads and in the store's history
lane, whether or not its client stayed. While others use the gateway, a user who spends more than her
share falls into debt, and her requests and streams wait until time has paid it off. Nobody else waits.
"""

import asyncio
import contextlib
import time
from collections.abc import Iterator
from contextvars import ContextVar

from enbanc.gateway.http.replies import ApiError
from enbanc.store import lanes

TURNS = 8
"""One user's requests that may be worked on at once. Streaming and queueing for a place need no turn."""
LIGHT_TURNS = 64
"""The same for light requests, which start or follow a session and mostly wait for the store. With 8, a store
that answers in 0.1 s would hold up the busiest ordinary user. Each kind has so many, or her sessions would
write for nobody while their streams waited behind her starts."""
MOST_WAITING_PER_USER, MOST_WAITING = 2048, 4096
"""Requests that wait for a turn. Each holds its connection's buffer, of up to 64 KB."""
MOST_BYTES_PER_USER, MOST_BYTES = 32 << 20, 96 << 20
"""Bodies of unfinished requests. Parsed and tokenized, they take about five times as much."""
_MODEST_BYTES = 1 << 20
"""The second half of `MOST_BYTES` is kept for users who hold less than this."""
_SHARE = 0.25
"""Seconds of work for each second that passes. Users who are in debt at the same time split it."""
_CREDIT_S = 1.0
"""A user who was idle may spend this many seconds' share at once."""
_FLOOD_S, _COOL_OFF_S, _MOST_COOLING = 0.01, 1.0, 2048
"""A refusal this soon after her last is sent this late, or a client that ignores Retry-After would keep the
loop busy. So many may be late at once."""
_COMPANY_S = 5.0
"""For how long after her last work a user counts as present."""


class _Share:
    def __init__(self) -> None:
        self.paid_at = 0.0
        """When her debt will have been paid off, on the monotonic clock."""
        self.waiting = 0
        self.held_bytes = 0
        self.turns, self.light_turns = asyncio.Semaphore(TURNS), asyncio.Semaphore(LIGHT_TURNS)
        self.stream_turns = asyncio.Semaphore(LIGHT_TURNS)
        self.only_turn = asyncio.Lock()
        """In debt she gets one turn at a time, so that each is charged before the next begins."""
        self.paying = asyncio.Lock()
        self.only_thread = asyncio.Lock()
        """Each busy thread makes the event loop wait for the interpreter, so she gets one."""
        self.refused_at = -_COOL_OFF_S

    @property
    def behind(self) -> bool:
        return self.paying.locked() or self.paid_at > time.monotonic()


class Shares:
    def __init__(self, patience_s: float = 30) -> None:
        self.patience_s = patience_s
        """How long a request may wait for its turn."""
        self.requests = 0
        self.cooling = 0
        self.held_back_s = 0.0
        self.waiting = 0
        self.held_bytes = 0
        self._shares: dict[str, _Share] = {}
        """One for each user who has ever called."""
        self._debtors = 0
        self._latest: _Share | None = None
        self._latest_at = self._other_at = -_COMPANY_S
        """When `_latest`, and anybody but her, last had work done."""

    def of(self, user: str) -> _Share:
        return self._shares.get(user) or self._shares.setdefault(user, _Share())

    def charge(self, share: _Share, seconds: float) -> None:
        now = time.monotonic()
        if share is not self._latest:
            self._latest, self._other_at = share, self._latest_at
        self._latest_at = now
        if now - self._other_at < _COMPANY_S:
            owed = seconds * max(self._debtors, 1) / _SHARE
            share.paid_at = max(share.paid_at, now - _CREDIT_S) + owed

    async def pay(self, share: _Share) -> None:
        """Returns once she owes nothing. Her waiting requests go on one by one, in order."""
        async with share.paying:
            self._debtors += 1
            try:
                await asyncio.sleep(0)  # the request before this one takes its step, and is charged
                while (left := share.paid_at - time.monotonic()) > 0:
                    await asyncio.sleep(left)
                    self.held_back_s += left
            finally:
                self._debtors -= 1


class OverShare(ApiError):
    def __init__(self, what: str, *, own: bool) -> None:
        code, whose = ("over_fair_share", "of your ") if own else ("over_capacity", "")
        super().__init__(429, code, f"too many {whose}{what} are waiting at this gateway", retry_after=5)


class Visit:
    """One request's use of its user's share. Until `begin`, and for the admin, nothing is charged."""

    def __init__(self, shares: Shares) -> None:
        self.arrived_at = time.monotonic()
        self._shares = shares
        self._share: _Share | None = None
        self._turn_of: asyncio.Semaphore | None = None
        self._has_only_turn = self._in_flood = False
        self._held_bytes = 0

    async def begin(self, user: str, *, light: bool = False, follows: bool = False) -> None:
        """Waits for a turn, which lasts until `step_aside` or the end of the request."""
        if self._turn_of:
            return
        shares, share = self._shares, self._shares.of(user)
        light_turns = share.stream_turns if follows else share.light_turns
        self._share, turns = share, light_turns if light else share.turns
        full = share.waiting >= MOST_WAITING_PER_USER
        if full or (shares.waiting >= MOST_WAITING and turns.locked()):
            raise self._refusal(share, "requests", own=full)
        share.waiting += 1
        shares.waiting += 1
        try:
            async with asyncio.timeout(shares.patience_s):
                await turns.acquire()
                self._turn_of = turns
                await self.pace()
        except TimeoutError:
            raise self._refusal(share, "requests", own=True) from None
        finally:
            share.waiting -= 1
            shares.waiting -= 1

    async def pace(self) -> None:
        if (share := self._share) is None:
            return
        self._yield_only_turn(share)
        if share.behind:
            if self._turn_of:
                self._has_only_turn = await share.only_turn.acquire()
            await self._shares.pay(share)

    def step_aside(self) -> None:
        if self._share and self._turn_of:
            self._yield_only_turn(self._share)
            self._turn_of.release()
            self._turn_of = None

    def charge(self, seconds: float) -> None:
        if self._share:
            self._shares.charge(self._share, seconds)

    @property
    def only_thread(self) -> asyncio.Lock | None:
        return self._share.only_thread if self._share else None

    async def cool_off(self) -> None:
        """Call before sending the answer."""
        if self._in_flood and self._shares.cooling < _MOST_COOLING:
            self.step_aside()
            self._shares.cooling += 1
            try:
                await asyncio.sleep(_COOL_OFF_S)
            finally:
                self._shares.cooling -= 1

    def hold(self, size: int) -> None:
        """Counts `size` more bytes of the body until the request ends, or refuses it."""
        if (share := self._share) is None:
            return
        mine, everybodys = share.held_bytes + size, self._shares.held_bytes + size
        if mine > MOST_BYTES_PER_USER or (mine > _MODEST_BYTES and everybodys > MOST_BYTES // 2):
            raise self._refusal(share, "long prompts", own=True)
        if everybodys > MOST_BYTES:
            raise self._refusal(share, "long prompts", own=False)
        self._held_bytes += size
        share.held_bytes, self._shares.held_bytes = mine, everybodys

    def let_go(self) -> None:
        """Of its turn and its body."""
        self.step_aside()
        if self._share:
            self._share.held_bytes -= self._held_bytes
            self._shares.held_bytes -= self._held_bytes
            self._held_bytes = 0

    @contextlib.contextmanager
    def current(self) -> Iterator[None]:
        """Makes this the visit that `visit()` gives, and ends it with the block."""
        ours, stores = _visit.set(self), lanes.payer.set(self.charge)
        try:
            yield
        finally:
            self.let_go()
            _visit.reset(ours)
            lanes.payer.reset(stores)

    def _refusal(self, share: _Share, what: str, *, own: bool) -> OverShare:
        now = time.monotonic()
        self._in_flood, share.refused_at = now - share.refused_at < _FLOOD_S, now
        return OverShare(what, own=own)

    def _yield_only_turn(self, share: _Share) -> None:
        if self._has_only_turn:
            self._has_only_turn = False
            share.only_turn.release()


_NOBODY = Visit(Shares())
_visit: ContextVar[Visit] = ContextVar("visit")


def visit() -> Visit:
    """The running request's. In one of the gateway's own chores, its methods do nothing.

    Call `pace` between the steps of long work, and `step_aside` before a wait that takes no work.
    """
    return _visit.get(_NOBODY)
