"""The sessions behind one request, and their events as one stream."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import AsyncExitStack, aclosing, asynccontextmanager, suppress
from typing import NamedTuple

from enbanc.domain.events import Done
from enbanc.domain.request import SessionRequest
from enbanc.domain.session import Session
from enbanc.gateway.context import Gateway
from enbanc.gateway.events import Event
from enbanc.gateway.replies import ApiError
from enbanc.gateway.sessions import Events
from enbanc.store import StoreError, User

Indexed = tuple[int, Event]
"""An event, and the place of its session among the request's."""


class Running(NamedTuple):
    sessions: list[Session]
    """Each is replaced by its final record before its `Done` comes, for the sake of `cached_tokens`."""
    events: AsyncIterator[Indexed]
    """They stop once every session is done, or one has ended early."""


@asynccontextmanager
async def running(gateway: Gateway, user: User, asked: list[SessionRequest]) -> AsyncIterator[Running]:
    """Start all the sessions, or leave none behind. Those still open when the block ends are cancelled."""
    sessions: list[Session] = []
    streams: list[Events] = []

    try:
        async with AsyncExitStack() as stack:
            for request in asked:
                session, _ = await gateway.intake.start(user, request)
                sessions.append(session)
                streams.append(await stack.enter_async_context(gateway.sessions.follow_new(session)))
            yield await stack.enter_async_context(following(gateway, sessions, streams))
    except Exception:
        while 0 < len(sessions) < len(asked):
            with suppress(ApiError):  # It is gone already.
                await gateway.sessions.delete(sessions[-1].id)
            sessions.pop()
        raise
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
        async with aclosing(_merged(streams)) as merged:
            async for index, event in merged:
                if isinstance(event, Done):
                    with suppress(StoreError):  # A figure for the usage is not worth failing the answer.
                        sessions[index] = (
                            await gateway.store.sessions.get(sessions[index].id) or sessions[index]
                        )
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
