"""The sessions behind one request, and their events as one stream."""

import asyncio
import hmac
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import AsyncExitStack, aclosing, asynccontextmanager
from functools import partial
from typing import NamedTuple

from aiohttp import web
from msgspec.structs import replace

from enbanc.domain.events import Done
from enbanc.domain.session import Detail, Session
from enbanc.gateway.cluster.outage import outwait
from enbanc.gateway.context import GATEWAY, MAX_BODY, Gateway, asking, bearer, drop_body, upload
from enbanc.gateway.http.replies import StoreAway, outcome_unknown
from enbanc.gateway.masking.revealing import for_streaming
from enbanc.gateway.reading.events import Event
from enbanc.gateway.reading.sessions import Events
from enbanc.gateway.starting.intake import Ask
from enbanc.store import StoreError

_USAGE_S = 4.0
"""A figure for the usage is not worth a longer silence, or a second one."""
Indexed = tuple[int, Event]
"""An event, and the place of its session among the request's."""


class Running(NamedTuple):
    sessions: list[Session]
    """Each is replaced by its final record before its `Done` comes, for the sake of `cached_tokens`."""
    events: AsyncIterator[Indexed]
    """They stop once every session is done, or one has ended early."""


async def start(request: web.Request, ask: Ask) -> list[Session]:
    """Start all the sessions or none, unless they wait already. Enter `running` with them at once."""
    gateway = request.app[GATEWAY]
    sessions: list[Session] = []
    try:
        async with asking(request) as asker:
            asker.tied_by = await _digest(request)
            taken = await gateway.takeover.take(asker.tied_by)
            sessions = taken or await gateway.intake.start_all(asker, ask)
            asker.has_written = True
    except BaseException:
        if sessions:
            gateway.intake.abandon(partial(gateway.takeover.end, [each.id for each in sessions]))
        raise
    return sessions


@asynccontextmanager
async def running(request: web.Request, sessions: list[Session]) -> AsyncIterator[Running]:
    """Those still open when the block ends are cancelled, unless they are left for another gateway."""
    gateway, ids = request.app[GATEWAY], [each.id for each in sessions]
    try:
        async with AsyncExitStack() as stack:
            streams = [
                await stack.enter_async_context(gateway.sessions.follow_new(each)) for each in sessions
            ]
            run = await stack.enter_async_context(following(gateway, sessions, streams))
            yield Running(sessions, await stack.enter_async_context(aclosing(_own(gateway, ids, run.events))))
    finally:
        left = gateway.hub.closing and gateway.takeover.can_be_taken(ids) and any(x.open for x in sessions)
        if not left:
            gateway.intake.abandon(partial(gateway.takeover.end, ids))


async def _own(
    gateway: Gateway, ids: list[str], events: AsyncIterator[Indexed]
) -> AsyncGenerator[Indexed, None]:
    """Holds back the last event if another gateway has given the sessions away, or has cancelled them."""
    takeover, unfinished = gateway.takeover, len(ids)
    async for index, event in events:
        if isinstance(event, Done):
            unfinished -= 1
            in_doubt = ended_early(event) or (not unfinished and takeover.can_be_taken(ids))
            if in_doubt and not await _is_kept(gateway, ids, event):
                raise outcome_unknown()
        yield index, event


async def _is_kept(gateway: Gateway, ids: list[str], last: Done) -> bool:
    try:
        return await outwait(partial(gateway.takeover.keep, ids), gateway.config.store_wait_s)
    except (StoreAway, StoreError):
        return ended_early(last)  # No text is given twice, and nothing that was cancelled is sent again.


def drop_prompts(request: web.Request, run: Running) -> None:
    """Thousands of requests may wait for minutes."""
    run.sessions[:] = map(_light, run.sessions)
    drop_body(request)


def _light(session: Session) -> Session:
    """An answer needs only the length of the prompt."""
    return replace(for_streaming(session), prompt=range(len(session.prompt)), prompt_text="", messages=())


async def _digest(request: web.Request) -> str:
    """The store lacks the key, so the digest tells it nothing of the prompt."""
    content = b"%b %b" % (request.path.encode(), await upload(request, MAX_BODY))
    return hmac.digest(bearer(request).encode(), content, "sha256").hex()


@asynccontextmanager
async def following(
    gateway: Gateway, sessions: list[Session], streams: list[Events]
) -> AsyncIterator[Running]:
    """Sessions that go on when the block ends."""

    async def events() -> AsyncGenerator[Indexed, None]:
        answering = True
        async with aclosing(_merged(streams)) as merged:
            async for index, event in merged:
                if isinstance(event, Done) and answering and not gateway.coordinators.isolated:
                    try:
                        async with asyncio.timeout(_USAGE_S):
                            stored = await gateway.store.sessions.get(sessions[index].id, Detail.STATE)
                        sessions[index] = _light(stored) if stored else sessions[index]
                    except (StoreError, TimeoutError):
                        answering = False
                yield index, event
                if isinstance(event, Done) and ended_early(event):
                    return

    async with aclosing(events()) as stream:
        yield Running(sessions, stream)


def ended_early(done: Done) -> bool:
    return done.finish_reason not in ("stop", "length")


async def _merged(streams: list[Events]) -> AsyncGenerator[Indexed, None]:
    """A stream is asked for its next event only once its last has been taken, so nothing queues."""
    if len(streams) == 1:  # The usual case needs no task for each event.
        async for event in streams[0]:
            yield 0, event
        return
    asking = {asyncio.ensure_future(anext(stream, None)): index for index, stream in enumerate(streams)}
    try:
        while asking:
            ready, _ = await asyncio.wait(asking, return_when=asyncio.FIRST_COMPLETED)
            for task in ready:
                index = asking.pop(task)
                if (found := task.result()) is not None:
                    yield index, found
                    asking[asyncio.ensure_future(anext(streams[index], None))] = index
    finally:
        for task in asking:
            task.cancel()
        await asyncio.gather(*asking, return_exceptions=True)  # A running generator cannot be closed.
