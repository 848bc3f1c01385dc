"""The sessions behind one request, and their events as one stream."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import AsyncExitStack, aclosing, asynccontextmanager
from typing import NamedTuple

from aiohttp import web

from enbanc.domain.events import Done
from enbanc.domain.session import Session
from enbanc.gateway.context import CALLER, GATEWAY, Gateway, asking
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


@asynccontextmanager
async def running(request: web.Request, ask: Ask) -> AsyncIterator[Running]:
    """Start all the sessions, or leave none behind. Those still open when the block ends are cancelled."""
    gateway, user = request.app[GATEWAY], request[CALLER]
    sessions: list[Session] = []
    try:
        async with asking(request) as asker:
            sessions = [for_streaming(each) for each in await gateway.intake.start_all(asker, ask)]
        async with AsyncExitStack() as stack:
            streams = [
                await stack.enter_async_context(gateway.sessions.follow_new(each)) for each in sessions
            ]
            yield await stack.enter_async_context(following(gateway, sessions, streams))
    finally:
        for session in sessions:
            if session.open:
                gateway.intake.abandon(user, session.id)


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
                            stored = await gateway.store.sessions.get(sessions[index].id)
                        sessions[index] = for_streaming(stored or sessions[index])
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
