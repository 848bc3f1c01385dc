"""From a request to a durable session that a coordinator is working on."""

import asyncio
import contextlib
import math
import secrets
import time
from collections.abc import Coroutine
from functools import partial
from typing import Any, TypeVar

from msgspec.structs import replace

from enbanc.config import GatewayConfig
from enbanc.domain.request import (
    Limits,
    RequestError,
    ResponseSessionRequest,
    SessionRequest,
    dated,
    resolve,
    tidied,
)
from enbanc.domain.roster import Roster
from enbanc.domain.session import NewSession, Session
from enbanc.gateway import idempotency
from enbanc.gateway.catalog import Catalog, Entry
from enbanc.gateway.coordinators import Coordinators
from enbanc.gateway.limits.admission import Admission
from enbanc.gateway.masking import previews
from enbanc.gateway.masking.masker import Masker
from enbanc.gateway.metrics import Metrics
from enbanc.gateway.outage import outwait
from enbanc.gateway.replies import ApiError
from enbanc.gateway.sessions import Sessions
from enbanc.gateway.tokenizing import Tokenizing
from enbanc.store import RosterRetired, Store, User

_LAST_WRITES_S = 2.0
_LATE_WRITE_S = 1.0
_SHORT = 1 << 16
"""Characters. A longer prompt is not tokenized before it is known to be needed."""
_Result = TypeVar("_Result")
_Started = tuple[Session, bool]


class Intake:
    def __init__(
        self,
        config: GatewayConfig,
        store: Store,
        catalog: Catalog,
        coordinators: Coordinators,
        admission: Admission,
        sessions: Sessions,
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
        self._metrics = metrics
        self._tokenizing = Tokenizing()
        self._masker = Masker(store, catalog)
        self._token_ids: dict[int, int] = {}
        """One object for each id, so that a waiting prompt takes 8 bytes a token rather than 40."""
        self._errands: set[asyncio.Task[Any]] = set()

    async def start(
        self, user: User, request: SessionRequest, key: str | None = None
    ) -> tuple[Session, bool]:
        """The durable session, and whether it is new rather than an earlier one with this key."""
        if user.admin:
            raise ApiError(403, "user_key_required", "the admin key writes no text; use a user's key")
        began = time.monotonic()
        started = await self._start_unchecked(user, request, key)
        session, created = started or await self._start_checked(user, request, key)
        if created:
            self._metrics.start_seconds.observe(time.monotonic() - began)
        else:
            idempotency.require_same(request, session)
        return session, created

    async def _start_unchecked(self, user: User, request: SessionRequest, key: str | None) -> _Started | None:
        """The usual case takes one wait for the store, since the write itself finds a repeated key or a newer
        roster. None if the request would have to wait or be refused, which a repeated one must not be.
        """
        entry = self._catalog.latest
        if entry is None or request.mask or request.parent or request.preview or request.length > _SHORT:
            return None
        with contextlib.suppress(RequestError):
            if self._is_clear(user, entry):
                new = await self.draw_up(user, request, entry.roster)
                if self._is_clear(user, entry):
                    async with self._admission.place(user.id):
                        return await self._save(user, request, new, key, if_current=True)
        return None

    def _is_clear(self, user: User, entry: Entry) -> bool:
        return self._admission.has_room(user.id) and self._coordinators.feeds.absent(entry.id) == []

    async def _start_checked(self, user: User, request: SessionRequest, key: str | None) -> _Started:
        earlier, roster = await asyncio.gather(self._earlier(user, key), self._store.rosters.current())
        if earlier:
            return earlier, False
        self._admission.refuse_if_full(user.id)  # before paying to tokenize
        new = await self.draw_up(user, request, roster)
        queued = not self._admission.has_room(user.id)
        async with self._admission.place(user.id):
            if queued and await self._outdated(new):
                new = await self.draw_up(user, request)
            while not (started := await self._save(user, request, new, key)):
                new = await self.draw_up(user, request)
        return started

    def abandon(self, user: User, session_id: str) -> None:
        """Cancel a session soon, whatever becomes of the request that asks."""
        self._errand(outwait(lambda: self._sessions.cancel(user, session_id), math.inf))

    async def close(self) -> None:
        if self._errands:
            await asyncio.wait(self._errands, timeout=_LAST_WRITES_S)
        for errand in self._errands:
            errand.cancel()
        self._tokenizing.close()
        self._masker.detector.close()

    async def _earlier(self, user: User, key: str | None) -> Session | None:
        return await self._store.sessions.by_idempotency_key(user.id, key) if key else None

    async def draw_up(self, user: User, request: SessionRequest, roster: Roster | None = None) -> NewSession:
        """The session that the request would start."""
        entry = await (self._catalog.get(roster.id) if roster else self._catalog.current())
        if request.roster not in (None, entry.id):
            raise RequestError(f"a new session can only have the current roster, {entry.id}", "roster")
        parent = None
        if request.parent is not None:
            parent = await self._store.sessions.get(request.parent)
            if parent is None or parent.user != user.id:
                raise RequestError("parent must be the id of one of your sessions", "parent")

        async def tokenize(text: SessionRequest) -> NewSession:
            return await self._tokenizing.run(
                user.id, text.length, partial(self._tokenize, user, text, entry)
            )

        request = dated(request)  # Its masked form must have the same date.
        new = await tokenize(request)  # Its limit on tokens also bounds the work of masking.
        if request.mask or (parent and parent.masking and request.mask is None):
            new = await self._masker.mask(new, request, parent, tokenize)
        previews.require(request.preview, new)
        return new

    def _tokenize(self, user: User, request: SessionRequest, entry: Entry) -> NewSession:
        request = tidied(request)
        tokenizer, clause_start = entry.tokenizer, request.clause_start
        prompt, settings = resolve(
            request, entry.roster, tokenizer.encode_whole, self.limits, chat=tokenizer.encode_messages
        )
        if request.messages:
            text = tokenizer.decode(prompt) + " " * settings.space_in_prompt
            words = request.open_text if text.endswith(request.open_text) else request.open_text.strip()
            clause_start = text.rfind(words) if words in text else max(len(text) - len(words), 0)
        else:
            text = request.open_text or tokenizer.decode(prompt)
        if clause_start > len(text):
            raise RequestError("clause_start lies past the end of the prompt", "clause_start")
        return NewSession(
            user=user.id,
            roster=entry.id,
            prompt=list(map(self._token_ids.setdefault, prompt, prompt)),
            settings=settings,
            prompt_text=text,
            messages=request.messages,
            matter=request.matter.strip(),
            parent=request.parent,
            clause_start=clause_start,
            instructions_length=(
                request.instructions_length if isinstance(request, ResponseSessionRequest) else None
            ),
            servers_registered=True,
        )

    async def _outdated(self, new: NewSession) -> bool:
        return (await self._catalog.current()).id != new.roster

    async def _save(
        self,
        user: User,
        request: SessionRequest,
        new: NewSession,
        key: str | None,
        *,
        if_current: bool = False,
    ) -> _Started | None:
        """None if the roster that `new` was drawn up for cannot serve, and another has replaced it."""
        new = replace(new, request_digest=idempotency.digest(request) if key else b"")
        affinity = self._coordinators.affinities.of(new)
        try:
            owner = await self._coordinators.choose(new.roster, self._config.admission_wait_s, affinity)
        except ApiError:
            if await self._outdated(new):
                return None
            raise
        self._coordinators.require_disclosure((await self._catalog.get(new.roster)).roster, new.settings)
        # The store's answer may be lost, so even a request with no key is written under one.
        once = key or secrets.token_hex(16)
        writing = self._errand(self._create(request, new, once, owner, if_current))
        try:
            session, created = await asyncio.shield(writing)
        except RosterRetired:
            return None
        except (ApiError, asyncio.CancelledError):
            if not key:  # Nobody will ever ask for this session.
                self._errand(self._undo(writing, user, once))
            raise
        return session, created or not key

    async def _create(
        self, request: SessionRequest, new: NewSession, once: str, owner: str, if_current: bool
    ) -> _Started:
        session, created = await outwait(
            lambda: self._store.sessions.create(
                new, idempotency_key=once, owner=owner, if_current=if_current
            ),
            self._config.store_wait_s,
        )
        self._coordinators.feeds.nudge(session, new=created)
        if session.masking and session.request_digest == new.request_digest:  # or the key was reused
            await outwait(partial(self._masker.remember, session, request), math.inf)
        return session, created

    async def _undo(self, writing: asyncio.Task[Any], user: User, once: str) -> None:
        await asyncio.wait([writing])
        find = partial(self._store.sessions.by_idempotency_key, user.id, once)
        if (session := await outwait(find, math.inf)) is None:
            # A write that was waiting for a standby shows only after the first read that outlasted it.
            await asyncio.sleep(_LATE_WRITE_S)
            session = await outwait(find, math.inf)
        if session:
            await outwait(partial(self._sessions.delete, session.id), math.inf)

    def _errand(self, work: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
        """Work that must outlive its request."""

        def forget(task: asyncio.Task[_Result]) -> None:
            self._errands.discard(task)
            with contextlib.suppress(ApiError, RosterRetired, asyncio.CancelledError):
                task.result()

        task = asyncio.create_task(work)
        self._errands.add(task)
        task.add_done_callback(forget)
        return task
