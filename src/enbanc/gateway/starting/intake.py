"""From a request to durable sessions that a coordinator is working on.

A request is one write, which has all its sessions and carries its own conditions. So it is safe however late
or often it lands: see `Sessions.create`.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from msgspec.structs import asdict, replace

from enbanc.config import GatewayConfig
from enbanc.domain.request import Limits, RequestError, SessionRequest, dated, seed_of
from enbanc.domain.session import PREFILL, NewSession, Session
from enbanc.domain.turn import today
from enbanc.gateway.cluster.affinities import affinity_of
from enbanc.gateway.cluster.catalog import Catalog, Entry
from enbanc.gateway.cluster.coordinators import Coordinators
from enbanc.gateway.cluster.outage import outwait
from enbanc.gateway.http.replies import ApiError, StoreAway, invalid_key
from enbanc.gateway.limits.shares import visit
from enbanc.gateway.masking import previews
from enbanc.gateway.masking.forgotten import require_told
from enbanc.gateway.masking.masker import Context, NowMasked
from enbanc.gateway.masking.withdrawing import Looks, Withdrawals
from enbanc.gateway.queue.admission import Admission
from enbanc.gateway.reading.sessions import SessionService
from enbanc.gateway.routes.metrics import Metrics
from enbanc.gateway.starting import idempotency
from enbanc.gateway.starting.door import Door
from enbanc.gateway.starting.proposals import Draft, Drafts
from enbanc.gateway.starting.takeover import Takeover
from enbanc.store import RosterRetired, Store, StoreError, User
from enbanc.store.database import Statement
from enbanc.store.errors import KeyRevoked
from enbanc.store.tables.batches import BatchLine
from enbanc.store.tables.queue import Open
from enbanc.store.tables.recipes import is_long
from enbanc.store.tables.scopes import Change
from enbanc.store.tables.sessions import Conditions, Outdated, Sibling, new_id
from enbanc.store.tables.timings import Preparation
from enbanc.wire.feed import Nudge

_LAST_WRITES_S = 2.0
_TURN_S = 5.0
"""Bounded, or in an outage each request would wait out the patience of all those before it."""
_Result = TypeVar("_Result")
_Started = tuple[Session, bool]
Ask = Callable[[bool], list[SessionRequest]]
"""Gives a request's sessions, told whether the roster has a chat template. They have one matter and mask."""


@dataclass
class Asker:
    """One HTTP request, however often its handler runs."""

    user: User
    key_id: str
    idempotency_key: str | None = None
    deletions: int | None = None
    """How many sessions with that key had been deleted when it came."""
    line: BatchLine | None = None
    """The line of a batch that it stands for. That names its sessions."""
    tied_by: str | None = None
    """If its sessions are wanted only while its connection lasts, the digest by which a resend finds them."""
    has_written: bool = False
    """Whether it has sent a write that the store did not turn down."""
    must_mask: bool = False
    """Whether it was drawn up unmasked, and then met a Hide or a rule."""
    arrived_at: float = field(default_factory=time.monotonic)
    masking_s: float = 0.0

    def preparation(self) -> Preparation:
        accepting_s = time.monotonic() - self.arrived_at - self.masking_s
        return Preparation(round(1000 * accepting_s), round(1000 * self.masking_s))


@dataclass
class _Write:
    first: Sibling
    siblings: list[Sibling]
    conditions: Conditions
    beside: list[Statement]


class Intake:
    def __init__(
        self,
        config: GatewayConfig,
        store: Store,
        catalog: Catalog,
        coordinators: Coordinators,
        admission: Admission,
        sessions: SessionService,
        takeover: Takeover,
        metrics: Metrics,
    ) -> None:
        self.limits = Limits(
            prompt_tokens=config.max_prompt_tokens, output_tokens=config.max_output_tokens, k=config.max_k
        )
        self._config = config
        self._store = store
        self._catalog = catalog
        self._coordinators = coordinators
        self._admission = admission
        self._sessions = sessions
        self._takeover = takeover
        self._metrics = metrics
        self._drafts = Drafts(store, catalog, self.limits)
        self.withdrawals = Withdrawals(store, self._drafts.masker.detector, sessions.closed)
        self._writing: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._door = Door()
        self._errands: set[asyncio.Task[Any]] = set()

    async def start(self, asker: Asker, request: SessionRequest) -> _Started:
        """The durable session, and whether it is new rather than an earlier one with this key."""
        earlier = await self._earlier(asker)
        session, created = (earlier, False) if earlier else (await self._start(asker, lambda _: [request]))[0]
        if not created:
            idempotency.require_same(request, session)
        return session, created

    async def start_all(self, asker: Asker, ask: Ask) -> list[Session]:
        """Starts them all on one roster, or leaves none behind. End tied ones with `Takeover`."""
        return [session for session, _ in await self._start(asker, ask)]

    async def keep_hides(self, user: User, request: SessionRequest) -> None:
        """Saves only the Hides of a batch's line that has failed."""
        context, looks = await self._drafts.context(user, request), Looks()
        while True:
            change = context.change(await asyncio.to_thread(lambda: context.choices().changed()))
            if await self._store.scopes.change(
                user.id, change, await self.withdrawals.before_hide(context, looks)
            ):
                return await self._note_withdrawn(looks.due)
            await self._drafts.masker.refresh(context)

    async def preview(
        self, user: User, request: SessionRequest, progress: previews.Progress
    ) -> previews.Preview:
        """The masking of the session that a request with a `mask` would start."""
        context = await self._drafts.context(user, request)
        context.progress = progress
        draft = await self._drafts.draw_up(user, dated(request), await self._catalog.current(), context)
        return previews.of((await draft.finish())[0], context.read.version)

    def forget(self, user: str) -> None:
        """Drops what is cached of her texts."""
        self._drafts.forget(user)

    async def keep_expiring(self) -> None:
        await self._drafts.keep_expiring()

    def abandon(self, cancel: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Cancel sessions soon, whatever becomes of the request that asks."""
        self._errand(outwait(cancel, math.inf))

    async def close(self, patience_s: float) -> None:
        """Nobody else knows of the errands, so they get that long to outlast an outage."""
        if self._errands:
            await asyncio.wait(self._errands, timeout=max(patience_s, _LAST_WRITES_S))
        for errand in self._errands:
            errand.cancel()
        self._drafts.close()

    async def _earlier(self, asker: Asker) -> Session | None:
        if (key := asker.idempotency_key) is None:
            return None
        earlier, deletions = await self._store.sessions.under_key(asker.user.id, key)
        if asker.deletions is None:
            asker.deletions = deletions
        return earlier

    async def _start(self, asker: Asker, ask: Ask) -> list[_Started]:
        """The usual request does not read the roster, since the write itself finds a newer one."""
        if asker.user.admin:
            raise ApiError(403, "user_key_required", "the admin key writes no text; use a user's key")
        entry = self._catalog.latest
        if entry is None or self._coordinators.feeds.absent(entry.id) != []:
            entry = await self._catalog.current()
        while True:
            try:
                return await self._start_on(entry, asker, ask(entry.roster.vocabulary.chat))
            except RosterRetired:
                entry = await self._catalog.current()
            except NowMasked:
                asker.must_mask = True
            except (RequestError, ApiError) as error:
                if isinstance(error, StoreAway) or getattr(error, "status", 400) in (401, 429):
                    raise
                tried, entry = entry, await self._catalog.current()
                if entry.id == tried.id:
                    raise

    async def _start_on(self, entry: Entry, asker: Asker, asked: list[SessionRequest]) -> list[_Started]:
        user, date, began = asker.user, today(), time.monotonic()
        self._admission.refuse_if_full(user, bulk=asked[0].service_tier == "flex")  # before any work
        is_known = self._door.is_known(user.id, asked[0])
        await (
            self._door.enter_in_spare_time()
            if self._admission.is_long and not is_known
            else self._door.enter()
        )
        digest = idempotency.digest(asked[0]) if asker.idempotency_key else b""
        sent: list[_Write] = []
        try:
            context = await self._drafts.context(user, asked[0], must_mask=asker.must_mask)
            drawn_at = time.monotonic()
            is_seen = not (asker.line or asked[0].id_prefix.startswith(PREFILL))
            await require_told(self._store, context, has_mask=bool(asked[0].mask), is_seen=is_seen)
            drafts: list[Draft] = []
            for shared, choices in itertools.groupby(asked, lambda each: replace(each, seed=None)):
                draft = await self._drafts.draw_up(user, dated(shared, date), entry, context)
                drafts += [draft.seeded(seed_of(each)) for each in choices]
            for draft in drafts:  # Any of them may be refused.
                await draft.finish()
            asker.masking_s += (time.monotonic() - drawn_at) * context.masked
            visit().step_aside()
            started = await self._save(asker, drafts, context, digest, sent)
            for _ in started:
                self._metrics.start_seconds.observe((time.monotonic() - began) / len(started))
        except BaseException as error:
            if sent and not (asker.idempotency_key or asker.line):  # Nobody will ever ask for these sessions.
                undoing = self._errand(self._undo(sent[-1], asker))
                if isinstance(error, Exception) and not isinstance(error, StoreAway):
                    await asyncio.wait([undoing], timeout=self._config.store_wait_s)
            raise
        return started

    async def _save(
        self, asker: Asker, drafts: list[Draft], context: Context, digest: bytes, sent: list[_Write]
    ) -> list[_Started]:
        """Notes in `sent` what it last sent to the store."""
        news, change = await self._finish(drafts, context)
        roster, line, prefix = news[0].roster, asker.line, drafts[0].request.id_prefix
        if self._coordinators.feeds.absent(roster) != [] and (await self._catalog.current()).id != roster:
            raise RosterRetired("it was replaced while the request waited")
        ids = [prefix + (line.session(choice) if line else new_id()) for choice in range(len(news))]
        async with contextlib.AsyncExitStack() as stack:
            seats = [
                await stack.enter_async_context(self._admitted(asker, *each))
                for each in zip(ids, news, strict=True)
            ]
            await self.withdrawals.before_hide(context, looks := Looks(ids))  # It may take long.
            await stack.enter_async_context(self._turn(news, change))
            while True:
                news, change = await self._finish(drafts, context)
                first, *siblings = (
                    Sibling(seat.id, replace(new, request_digest=digest), seat.owner, seat.ticket)
                    for seat, new in zip(seats, news, strict=True)
                )
                guard, beside = (line.guard, [line.starting]) if line else (None, [])
                if asker.tied_by:
                    waits = news[0].bulk or any(seat.owner is None for seat in seats)
                    beside += self._takeover.tying(ids, asker.tied_by if waits else None)
                conditions = Conditions(
                    True, asker.key_id, asker.deletions, change, guard, asker.user.masked_firms
                )
                beside += await self.withdrawals.before_hide(context, looks)
                sent[:] = [_Write(first, siblings, conditions, beside)]
                try:
                    started = await self._send(sent[0], asker)
                    break
                except KeyRevoked:
                    raise invalid_key() from None
                except Outdated:
                    await self._drafts.masker.refresh(context)
                    if not first.new.masking:
                        await self._require_no_rule(asker)
        await self._note_withdrawn(looks.due)
        return started

    async def _finish(self, drafts: list[Draft], context: Context) -> tuple[list[NewSession], Change]:
        finished = [await draft.finish() for draft in drafts]
        change = await self._drafts.masker.together(context, [change for _, change in finished])
        return [new for new, _ in finished], change

    @contextlib.asynccontextmanager
    async def _admitted(self, asker: Asker, session_id: str, new: NewSession) -> AsyncIterator[Open]:
        ticket, owner = self._coordinators.affinities.ticket(new), None
        if not new.bulk or self._coordinators.feeds.absent(new.roster) == []:  # Bulk work outwaits a firm.
            owner = await self._coordinators.choose(
                new.roster, self._config.admission_wait_s, affinity_of(ticket)
            )
        self._coordinators.require_disclosure((await self._catalog.get(new.roster)).roster, new.settings)
        arrival = Open(session_id, new.roster, new.user, asker.user.firm, *ticket, owner=owner)
        async with self._admission.admit(arrival) as admitted:
            self._coordinators.affinities.note_saved(new)
            if not session_id.startswith(PREFILL):
                self._coordinators.latencies.follow(session_id, asker.arrived_at, admitted.ticket)
            if is_long(new):  # Its ticket was dear, and its request may have many.
                await asyncio.sleep(0)
            yield admitted

    async def _require_no_rule(self, asker: Asker) -> None:
        if (user := (await self._store.accounts.holders([asker.key_id])).get(asker.key_id)) is None:
            raise invalid_key()
        asker.user = user
        if user.always_masked:
            raise NowMasked

    async def _note_withdrawn(self, due: list[str]) -> None:
        if due:
            await outwait(partial(self.withdrawals.after_write, due), self._config.store_wait_s)

    @contextlib.asynccontextmanager
    async def _turn(self, news: list[NewSession], change: Change) -> AsyncIterator[None]:
        """The store writes a user's scopes and chunks one at a time. Waiting here spares its connections."""
        async with contextlib.AsyncExitStack() as stack:
            if change.scopes or any(map(is_long, news)):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_TURN_S):
                        await stack.enter_async_context(
                            self._writing.setdefault(news[0].user, asyncio.Lock())
                        )
            yield

    async def _send(self, write: _Write, asker: Asker) -> list[_Started]:
        before, asker.has_written = asker.has_written, True
        try:
            return await asyncio.shield(self._errand(self._create(write, asker)))
        except (Outdated, RosterRetired):
            asker.has_written = before
            raise

    async def _create(self, write: _Write, asker: Asker) -> list[_Started]:
        first, created = await outwait(
            lambda: self._store.sessions.create(
                write.first.new,
                idempotency_key=asker.idempotency_key,
                owner=write.first.owner,
                session_id=write.first.id,
                conditions=write.conditions,
                ticket=write.first.ticket,
                preparation=asker.preparation(),
                siblings=write.siblings,
                beside=write.beside,
            ),
            self._config.store_wait_s,
        )
        sessions = [first] + [
            Session(**asdict(each.new), id=each.id, created_at=first.created_at, owner=each.owner)
            for each in write.siblings
        ]
        for session in sessions:
            self._coordinators.feeds.tell(session.owner, Nudge(session.id))
        return [(session, created) for session in sessions]

    async def _undo(self, write: _Write, asker: Asker) -> None:
        first, ids = write.first, [each.id for each in (write.first, *write.siblings)]
        bar = partial(self._store.sessions.bar, first.id, first.new, write.conditions.change, write.siblings)
        await outwait(bar, math.inf)
        for name in ids:
            self._sessions.closed(name, deleted=True)
        if asker.tied_by:
            await outwait(partial(self._takeover.end, ids), math.inf)

    def _errand(self, work: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
        """Work that must outlive its request."""

        def forget(task: asyncio.Task[_Result]) -> None:
            self._errands.discard(task)
            with contextlib.suppress(ApiError, StoreError, asyncio.CancelledError):
                task.result()

        task = asyncio.create_task(work)
        self._errands.add(task)
        task.add_done_callback(forget)
        return task
