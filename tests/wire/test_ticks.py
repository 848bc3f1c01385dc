"""A rest between two polls of the sockets."""

import asyncio
import time

from enbanc.wire import ticks


async def test_what_was_started_goes_before_a_rest_and_a_loop_that_is_behind_takes_none(monkeypatch):
    events = []
    monkeypatch.setattr(ticks.time, "sleep", lambda _: events.append("rest"))
    asyncio.get_running_loop().call_soon(events.append, "started")
    assert await ticks.rest(0) > 0
    assert not events
    assert await ticks.rest(until := time.monotonic() + 3600) == until
    assert events == ["started", "rest"]
