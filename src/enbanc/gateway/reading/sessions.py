"""What can be done with a session that exists, apart from how any route spells it."""

import math
import time
from collections import Counter
from collections.abc import AsyncGenerator, AsyncIterator, Iterator
from contextlib import aclosing, asynccontextmanager, contextmanager

from enbanc.config import GatewayConfig
from enbanc.domain.events import Queued, Reading
from enbanc.domain.request import RequestError
from enbanc.domain.session import PREFILL, Detail, Session, Transcript
from enbanc.domain.text import ThoughtText
from enbanc.gateway.cluster.catalog import Catalog
from enbanc.gateway.cluster.coordinators import Coordinators
from enbanc.gateway.http.replies import ApiError, no_such_session
from enbanc.gateway.queue.admission import Admission
from enbanc.gateway.reading.events import Event, events, reading_of
from enbanc.gateway.reading.hub import Hub, Tail
from enbanc.store import Store, User
from enbanc.store.tables import deleters, names

Events = AsyncGenerator[Event, None]
MOST_STREAMS_PER_USER = 4000
_STOPPED = "it had not started when you stopped a batch, or a session that had no token either"


class SessionService:
    def __init__(
        self,
        config: GatewayConfig,
        store: Store,
        catalog: Catalog,
        hub: Hub,
        coordinators: Coordinators,
        admission: Admission,
    ) -> None:
        self._config = config
        self._store = store
        self._catalog = catalog
        self._hub = hub
        self._coordinators = coordinators
        self._admission = admission
        self._feeds = coordinators.feeds
        self._streams: Counter[str] = Counter()

    async def get(self, user: User, session_id: str) -> Session:
        """With `Detail.STATE`."""
        session = await self._store.sessions.get(session_id, Detail.STATE)
        if session is None or session.user != user.id:
            raise no_such_session()
        return session

    async def read(self, user: User, session_id: str, detail: Detail) -> Transcript:
        transcript = await self._store.sessions.read(session_id, 0, detail)
        if transcript is None or transcript.session.user != user.id:
            raise no_such_session()
        return transcript

    def place(self, session_id: str, *, owned: bool = False, begun: bool = False) -> Queued | None:
        """Those whose prompts the firms have yet to read are the head of the queue.

        If the store has just said that it is `owned`, that is newer than admission's list of waiters.
        So are the tokens of one that has `begun`, since only bulk work goes back to the queue.
        """
        position = None if owned else self._admission.position(session_id)
        if position and (position.bulk or not begun):
            unread = sum(len(status.queue) for status in self._feeds.live.values())
            wait_s = math.ceil(position.wait_s) if position.wait_s else None
            return Queued(unread + position.place, wait_s, "bulk" if position.bulk else "queue")
        return self._feeds.place(session_id, begun=begun)

    def reading(self, session_id: str) -> Reading | None:
        return reading_of(session_id, self._feeds)

    def queued(self) -> set[str]:
        return {each.id for each in self._admission.gate.waiters.sessions.values()}

    @contextmanager
    def connection(self, user: User) -> Iterator[None]:
        """Counts one that may stay open for long, so that no user can take all of the gateway's."""
        if self._streams[user.id] >= MOST_STREAMS_PER_USER:
            raise ApiError(429, "too_many_streams", "close some of your streams first", retry_after=5)
        self._streams[user.id] += 1
        try:
            yield
        finally:
            self._streams[user.id] -= 1

    async def text(self, transcript: Transcript) -> str:
        """What a stream has said by the end of the transcript."""
        stream = await self._catalog.text_stream(transcript.session)
        return stream.feed(transcript.tokens).text + ("" if transcript.session.open else stream.held)

    async def thought(self, transcript: Transcript) -> ThoughtText:
        stream = await self._catalog.thought_stream(transcript.session)
        return stream.read(transcript.tokens, whole=not transcript.session.open) if stream else ThoughtText()

    async def cancel(self, user: User, session_id: str) -> None:
        session = await self.get(user, session_id)
        await self.withdraw_prefills(session)  # First, or they would take its place.
        if session.open:
            await self._store.sessions.cancel(session_id)
            self.closed(session_id)

    async def withdraw_prefills(self, stopped: Session) -> None:
        """If it has no token, the firms may lack its text, which any of her prefills that wait may have."""
        if not (stopped.count or stopped.id.startswith(PREFILL)):
            await self.withdraw_prefills_of(stopped.user)

    async def withdraw_prefills_of(self, user: str) -> None:
        unstarted = self._store.unstarted
        if waiting := [name for name in await unstarted.of([user]) if name.startswith(PREFILL)]:
            for name in await unstarted.fail(waiting, _STOPPED):
                self.closed(name)

    async def delete(self, session_id: str) -> None:
        """Erase a session, whoever owns it. A draft takes along her prefills, which may have its prompt.

        They go first, so that a retry finds them, and again afterwards, since one may land meanwhile.
        """
        owner = await deleters.note_owner(self._store.database, session_id)
        drafter = owner[0] if owner and not session_id.startswith(PREFILL) else None
        await self._erase_prefills(drafter)
        if not await self._store.sessions.delete(session_id):
            raise no_such_session()
        self.closed(session_id, deleted=True)
        await self._erase_prefills(drafter)
        if owner:
            await names.forget(self._store.database, *owner)

    async def _erase_prefills(self, user: str | None) -> None:
        for name in await self._store.sessions.prefills(user) if user else ():
            await self._store.sessions.delete(name)
            self.closed(name, deleted=True)

    @asynccontextmanager
    async def follow(
        self, user: User, session_id: str, after: int, heartbeat_s: float = math.inf
    ) -> AsyncIterator[Events]:
        """The session's events, for a client that can resume. Every refusal comes on entering."""
        with self.connection(user), self._hub.follow(session_id) as tail:
            async with aclosing(await self._resume(user, session_id, tail, after, heartbeat_s)) as stream:
                yield stream

    @asynccontextmanager
    async def follow_new(self, session: Session, *, resumable: bool = False) -> AsyncIterator[Events]:
        """The events of a session that this request started. The hub fetches any that it missed."""
        with self._hub.follow(session.id) as tail:
            async with aclosing(await self._events(session, tail, 0, resumable=resumable)) as stream:
                del session  # and its prompt
                yield stream

    async def _resume(
        self, user: User, session_id: str, tail: Tail, after: int, heartbeat_s: float
    ) -> Events:
        """Apart from `follow`, so that a stream does not keep its session's prompt in memory."""
        transcript = await self.read(user, session_id, Detail.STATE)
        session = transcript.session
        last = session.settings.max_tokens if session.open else session.count
        if after > last:
            raise RequestError(f"after can be at most {last} for this session", "after")
        tail.absorb(transcript)
        return await self._events(session, tail, after, heartbeat_s, resumable=True)

    async def _events(
        self, session: Session, tail: Tail, after: int, heartbeat_s: float = math.inf, *, resumable: bool
    ) -> Events:
        text, session_id = await self._catalog.text_stream(session), session.id

        known, heard_at = 0, time.monotonic()

        def leave() -> bool:
            nonlocal known, heard_at
            if resumable:
                return self._hub.draining or self._coordinators.isolated
            if not self._coordinators.isolated or len(tail.tokens) > known or text.count < known:
                known, heard_at = len(tail.tokens), time.monotonic()
            elif time.monotonic() - heard_at > self._config.store_wait_s:
                raise self._coordinators.isolation.refusal()  # or heartbeats would keep its client for ever
            return self._hub.closing

        return events(
            *(session.id, session.roster, tail, text, self._feeds, after, self._config.heartbeat_s, leave),
            lambda: self.place(session_id, begun=bool(after or len(tail.tokens))),
            thought=await self._catalog.thought_stream(session),
            queued=session.state == "queued",
            heartbeat_s=min(heartbeat_s, self._config.heartbeat_s),
        )

    def closed(self, session_id: str, *, deleted: bool = False) -> None:
        self._feeds.cancel(session_id, deleted=deleted)
        self._hub.check([session_id])
