"""Heartbeats on their own thread, beside an event loop that is busy, stuck or idle."""

import asyncio
import contextlib
import math
import sqlite3
import time
from collections.abc import AsyncIterator
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from enbanc.coordinator.cells.steward import Steward
from enbanc.coordinator.cells.table import Table
from enbanc.coordinator.ownership import Membership
from enbanc.coordinator.ownership.notes import Note
from enbanc.coordinator.ownership.pulse import Pulse
from enbanc.coordinator.ownership.succession import DEAD_ROUNDS
from enbanc.coordinator.ownership.vitals import STUCK_S, Probe
from enbanc.coordinator.sessions import OwnedSessions
from enbanc.store import Coordinator, Unavailable
from tests.coordinator.court import HELLO, Court, until


class NoIntake:
    def want(self, sessions: object) -> None:
        pass


@pytest.fixture
async def membership(court: Court) -> AsyncIterator[Membership]:
    membership = Membership("east", str(court.folder / "store.db"), court.links, OwnedSessions(), NoIntake())
    running = asyncio.create_task(membership.run("127.0.0.1:1", "127.0.0.1:2"))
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


async def test_a_server_that_owes_an_answer_must_echo_though_its_twin_does(court: Court) -> None:
    servers = [await court.join(replace(HELLO, server=number)) for number in range(2)]
    await until(lambda: len(court.panel.seats) == 2)
    court.links.answered_at["a"] = math.inf
    for seat in court.panel.seats.values():
        seat.waits.asked(time.monotonic())
    servers[0]._transport.pause_reading()
    since = time.monotonic()
    await until(lambda: court.panel.echoes()["a/1"] > since + 0.6)
    echoes = court.panel.echoes()
    assert echoes["a/0"] < since + 0.3 < echoes["a"]


async def test_a_failed_read_after_an_outage_does_not_cost_the_others_their_grace(tmp_path) -> None:
    beats, failures = {"east": 0, "west": 0}, []

    async def heartbeat(*_, **__) -> None:
        beats["east"] += 1

    async def peers(_=None) -> list[Coordinator]:
        return [Coordinator(name, "", False, count, Note().encode()) for name, count in beats.items()]

    async def census(_, **__) -> SimpleNamespace:
        if failures:
            raise failures.pop()
        return SimpleNamespace(epochs={}, held={}, owners=set())

    async def rounds(count: int) -> None:
        for _ in range(count):
            probe.latest = probe.latest._replace(at=math.inf)
            await pulse._beat()
            with contextlib.suppress(Unavailable):
                await pulse._watch()

    probe = Probe(dict, lambda: False)
    pulse = Pulse("east", str(tmp_path / "store.db"), probe, lambda _: asyncio.sleep(0))
    pulse._loop.close()
    registry = SimpleNamespace(heartbeat=heartbeat, peers=peers)
    pulse._steward = Mock(Steward, table=Table(), is_busy=False)
    pulse._store = SimpleNamespace(registry=registry, ledger=SimpleNamespace(census=census))
    for _ in range(20):
        beats["west"] += 1
        await rounds(1)
    pulse.beat_at -= 5
    failures.append(Unavailable("the store is only just back"))
    await rounds(3 * DEAD_ROUNDS)
    assert not pulse._succession._peers["west"].dead
    await rounds(DEAD_ROUNDS)
    assert pulse._succession._peers["west"].dead
