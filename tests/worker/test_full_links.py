"""Answers wait at the server and not on its link, where heartbeats would wait behind them."""

import asyncio
import os

from enbanc.config import WorkerConfig
from enbanc.wire.frames import frame
from enbanc.wire.identity.credentials import Role
from enbanc.worker.holdings import Holdings
from enbanc.worker.node import Worker
from tests.coordinator.court import Court, until
from tests.worker.test_holdings import flat


async def test_no_pass_starts_until_a_live_coordinator_has_read_the_answers(court: Court) -> None:
    """The kernel takes them all at once, as a proxy would, so only the coordinator can tell."""
    config = WorkerConfig(firm="a", identity="", models=["m"], coordinators=[court.address])
    worker, stop = (
        Worker(config, court.issue(Role.FIRM, "a"), Holdings({"m": flat("model-a")})),
        asyncio.Event(),
    )
    running = asyncio.create_task(worker.run(stop))
    await until(lambda: worker.routes)
    [uplink], [downlink] = worker.connections, court.links.servers.values()

    downlink.on_payload = lambda *_: None

    def fill(parts: int) -> None:
        downlink._transport.pause_reading()
        for _ in range(parts):
            uplink.answer(frame(1, os.urandom(8192)))
        assert uplink.congested()

    fill(5)
    downlink._transport.resume_reading()
    await until(lambda: not uplink.congested())
    assert uplink.ponged_at

    downlink.write = lambda _: None
    fill(20)
    await until(lambda: not uplink.congested())
    assert worker.routes
    stop.set()
    await running
