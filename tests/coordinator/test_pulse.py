"""Heartbeats on their own thread, beside an event loop that is busy, stuck or idle."""

import asyncio
import contextlib
import sqlite3
import time
from collections.abc import AsyncIterator

import pytest

from enbanc.coordinator.ownership import Membership
from enbanc.coordinator.ownership.pulse import STUCK_S
from enbanc.coordinator.sessions import Sessions
from tests.coordinator.court import HELLO, Court, until


class NoIntake:
    def want(self, sessions: object) -> None:
        pass


@pytest.fixture
async def membership(court: Court) -> AsyncIterator[Membership]:
    membership = Membership("east", str(court.folder / "store.db"), court.links, Sessions(), NoIntake())
    running = asyncio.create_task(membership.run("127.0.0.1:1"))
    await until(lambda: membership.fit)
    yield membership
    running.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await running


def beats(court: Court) -> int:
    with contextlib.closing(sqlite3.connect(court.folder / "store.db", timeout=60)) as database:
        return database.execute("SELECT beats FROM coordinators").fetchone()[0]


def block(seconds: float) -> None:
    time.sleep(seconds)


async def test_heartbeats_outlast_a_long_step_but_not_a_stuck_loop(
    court: Court, membership: Membership
) -> None:
    before = beats(court)
    block(STUCK_S + 1)
    stuck = beats(court)
    assert stuck > before + 1
    block(1)
    assert beats(court) == stuck
    assert not membership.fit
    await until(lambda: membership.fit)


async def test_a_link_echoes_whether_or_not_its_server_answers_work(court: Court) -> None:
    assert court.panel.echoes() == {"a": float("-inf")}
    server = await court.join(HELLO)
    await server.got.get()
    court.ask()
    since = time.monotonic()
    await until(lambda: court.panel.echoes()["a"] > since)

    server._transport.pause_reading()  # its heartbeats still come, but nothing reaches it
    await asyncio.sleep(0.1)
    since, [link] = time.monotonic(), court.links.servers.values()
    await until(lambda: link.heard_at > since + 0.6)
    assert court.panel.echoes()["a"] < link.heard_at - 0.25
