"""An idle server rests only where its coordinator has many links, and goes on reporting."""

import asyncio

import pytest

from enbanc.coordinator.firms import links
from enbanc.wire.link import ServerReport
from enbanc.worker.node import Worker
from tests.coordinator.court import Court, until
from tests.worker.test_stopping import worker as worker


async def test_it_rests_only_while_it_may(
    court: Court, worker: Worker, monkeypatch: pytest.MonkeyPatch
) -> None:
    rests, hear = [], links.Downlink.on_message

    def overhear(line: links.Downlink, message: object) -> None:
        if isinstance(message, ServerReport):
            rests.append(message.rests)
        hear(line, message)

    monkeypatch.setattr(links.Downlink, "on_message", overhear)
    running = asyncio.create_task(worker.run(asyncio.Event()))
    try:
        await until(lambda: len(rests) >= 9)
        assert not any(rests)
        [line] = court.links.servers.values()
        monkeypatch.setattr(links, "FEW_LINKS", 0)
        await until(lambda: rests[-2:] == [True, True])
        monkeypatch.setattr(links, "FEW_LINKS", 1)
        await until(lambda: not any(rests[-5:]))
        assert list(court.links.servers.values()) == [line]
    finally:
        running.cancel()
        await asyncio.wait([running])
