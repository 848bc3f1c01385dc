"""What a user can do with sessions, apart from how any route spells it."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing, asynccontextmanager

from enbanc.config import GatewayConfig
from enbanc.domain.request import Limits, RequestError, SessionRequest, resolve
from enbanc.domain.session import NewSession, Session, Transcript
from enbanc.gateway.catalog import Catalog
from enbanc.gateway.coordinators import Coordinators
from enbanc.gateway.events import Event, events
from enbanc.gateway.hub import Hub
from enbanc.gateway.replies import ApiError, no_such_session
from enbanc.store import RosterRetired, Store, User

_SHORT_PROMPT = 2000
"""Characters. Tokenizing fewer is quicker than a trip to a thread and back."""


class Sessions:
    def __init__(
        self, config: GatewayConfig, store: Store, catalog: Catalog, hub: Hub, coordinators: Coordinators
    ) -> None:
        self._config = config
        self._limits = Limits(
            prompt_tokens=config.max_prompt_tokens, output_tokens=config.max_output_tokens, k=config.max_k
        )
        self._store = store
        self._catalog = catalog
        self._hub = hub
        self._coordinators = coordinators
        self._tokenizing = ThreadPoolExecutor(2, "tokenize")

    async def start(self, user: User, request: SessionRequest, once: str) -> tuple[Session, bool]:
        """The durable session, and whether it is new. The same `once` never makes a second one."""
        if user.admin:
            raise ApiError(403, "user_key_required", "the admin key writes no text; use a user's key")
        new = await self._draw_up(user, request)
        if self._coordinators.feeds.absent(new.roster) != [] and (
            earlier := await self._store.sessions.by_idempotency_key(user.id, once)
        ):
            return earlier, False
        owner = await self._coordinators.choose(new.roster, self._config.admission_wait_s)
        try:
            session, created = await self._store.sessions.create(new, idempotency_key=once, owner=owner)
        except RosterRetired:
            raise ApiError(503, "roster_retired", "the roster has just changed", retry_after=1) from None
        self._coordinators.feeds.nudge(session.id, session.owner)
        return session, created

    async def get(self, user: User, session_id: str) -> Session:
        session = await self._store.sessions.get(session_id)
        if session is None or session.user != user.id:
            raise no_such_session()
        return session

    async def read(self, user: User, session_id: str) -> Transcript:
        transcript = await self._store.sessions.read(session_id)
        if transcript is None or transcript.session.user != user.id:
            raise no_such_session()
        return transcript

    async def text(self, transcript: Transcript) -> str:
        """What a stream has said by the end of the transcript."""
        stream = await self._catalog.text_stream(transcript.session)
        return stream.feed(transcript.tokens).text + ("" if transcript.session.open else stream.held)

    async def cancel(self, user: User, session_id: str) -> None:
        transcript = await self.read(user, session_id)
        if transcript.session.open:
            await self._store.sessions.cancel(session_id, text=await self.text(transcript))
            self._coordinators.feeds.cancel(session_id)
            self._hub.check([session_id])

    @asynccontextmanager
    async def follow(
        self, user: User, session_id: str, after: int = 0
    ) -> AsyncIterator[AsyncGenerator[Event, None]]:
        """The session's events. Every refusal comes on entering, before the first of them."""
        with self._hub.follow(session_id) as tail:
            transcript = await self.read(user, session_id)
            session = transcript.session
            last = session.settings.max_tokens if session.open else session.count
            if after > last:
                raise RequestError(f"after can be at most {last} for this session", "after")
            tail.absorb(transcript)
            text = await self._catalog.text_stream(session)
            feeds, heartbeat_s = self._coordinators.feeds, self._config.heartbeat_s
            async with aclosing(events(session, tail, text, feeds, after, heartbeat_s)) as stream:
                yield stream

    async def _draw_up(self, user: User, request: SessionRequest) -> NewSession:
        entry = await self._catalog.current()
        if request.roster not in (None, entry.id):
            raise RequestError(f"a new session can only have the current roster, {entry.id}", "roster")

        def draw_up() -> NewSession:
            prompt, settings = resolve(request, entry.roster, entry.tokenizer.encode, self._limits)
            text = request.prompt if isinstance(request.prompt, str) else entry.tokenizer.decode(prompt)
            return NewSession(
                user=user.id, roster=entry.id, prompt=prompt, settings=settings, prompt_text=text
            )

        if len(request.prompt) < _SHORT_PROMPT:
            return draw_up()
        return await asyncio.get_running_loop().run_in_executor(self._tokenizing, draw_up)
