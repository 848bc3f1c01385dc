"""What one reader of a session is told, whichever protocol carries it."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncGenerator, Callable

from enbanc.domain.events import Commit, Done, Paused, Queued, Reading, Resumed
from enbanc.domain.text import TextStream, ThoughtStream
from enbanc.gateway.http.replies import store_damaged
from enbanc.gateway.masking.revealing import RevealedStream, WatchedStream
from enbanc.gateway.reading.hub import Tail
from enbanc.wire.feeds import Feeds

_MOST_TOKENS = 1024
"""In one event, so that a backlog makes no line too long for a client's buffer."""
_STATUS_LAG_S = 0.5
"""Tokens can show that a firm is back before its coordinator's status does."""
_QUIET_S = 1.5
"""A session that has had no token for this long may be in the queue."""


class Heartbeat:
    """There has been nothing to say for a while."""


Event = Commit | Paused | Resumed | Queued | Reading | Done | Heartbeat


def reading_of(session: str, feeds: Feeds) -> Reading | None:
    return next((status.reading[session] for status in feeds.statuses if session in status.reading), None)


async def events(
    session: str,
    roster: str,
    tail: Tail,
    text: TextStream,
    feeds: Feeds,
    after: int,
    place_s: float,
    leave: Callable[[], bool],
    place: Callable[[], Queued | None],
    *,
    thought: ThoughtStream | None,
    queued: bool,
    heartbeat_s: float,
) -> AsyncGenerator[Event, None]:
    """The session from output token `after` to its end, or until it is time to `leave`.

    Nothing is queued for the reader: whatever was committed while it was busy is one event.
    """
    said: list[str] = []
    read: Reading | None = None
    spoke_at, resumed_at = time.monotonic(), -math.inf
    place_at = spoke_at + _QUIET_S * (not queued)
    while not leave():
        if text.count < after:
            text.feed(skipped := tail.tokens[text.count : after])
            if thought:
                thought.feed(skipped)
        start = text.count
        fresh = [] if text.finish_reason else tail.tokens[start : start + _MOST_TOKENS].tolist()
        finish_reason = text.finish_reason or tail.finish_reason
        waiting = [] if finish_reason else feeds.waiting_for(session, roster, tail.owner)
        # A coordinator that has just started names no firm yet, which is no reason to say resumed.
        if said and (fresh or (not waiting and feeds.absent(roster) == [])):
            said, resumed_at = [], time.monotonic()
            yield Resumed()
        elif fresh:
            taken, released = text.feed(fresh)
            place_at = time.monotonic() + _QUIET_S
            yield (commit := Commit(start, fresh[:taken], released, thought.feed(fresh) if thought else ""))
            if not (commit.text or commit.thought):
                continue  # OpenAI's streams show nothing of a hidden thought, so heartbeats must go on.
        elif finish_reason:
            unknown = text.unknown_placeholders() if isinstance(text, RevealedStream | WatchedStream) else []
            last_thought, thought_tokens = (thought.held, thought.count) if thought else ("", 0)
            yield Done(finish_reason, start, text.held, tail.failure, unknown, last_thought, thought_tokens)
            return
        elif tail.damaged:
            raise store_damaged()
        elif waiting and waiting != said and _is_current(waiting, feeds, time.monotonic() - resumed_at):
            said = waiting
            yield Paused(waiting)
        # The hub wakes a quiet session's readers twice a second, which sets the pace of these.
        elif (tail.quiet or not start) and (reading := reading_of(session, feeds)) != read:
            if (read := reading) is None:
                continue
            yield read
        elif (now := time.monotonic()) >= place_at:
            found = place()
            place_at = now + (place_s if found else _QUIET_S)
            if not found:
                continue
            yield found
        elif now - spoke_at >= heartbeat_s:
            yield Heartbeat()
        else:
            if waiting and waiting != said:
                await _wait(tail, resumed_at + _STATUS_LAG_S)
            else:
                await tail.wait(min(place_at, spoke_at + heartbeat_s))
            continue
        spoke_at = time.monotonic()


async def _wait(tail: Tail, until: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(until - time.monotonic()):
            await tail.wait()


def _is_current(waiting: list[str], feeds: Feeds, resumed_s: float) -> bool:
    """Tokens that a firm scored before it left may be committed long after, and do not show that it is back.

    A coordinator tells of a server that joins before it can have any answer from it.
    """
    return resumed_s > _STATUS_LAG_S or not set(waiting) <= {firm for firm, _ in feeds.servers}
