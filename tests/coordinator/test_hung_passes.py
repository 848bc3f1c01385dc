"""A server whose pass hangs covers for nobody, even at a coordinator that has asked it nothing."""

import asyncio
import time

from enbanc.config import WorkerConfig
from enbanc.wire.identity.credentials import Role
from enbanc.worker.holdings import Holdings
from enbanc.worker.node import Worker
from tests.coordinator.court import Court, until
from tests.worker.test_holdings import flat


async def test_a_twin_in_an_overdue_pass_is_silent_and_gives_no_cover(court: Court) -> None:
    def worker(number: int) -> Worker:
        config = WorkerConfig(
            firm="a", server=number, identity="", models=["m"], coordinators=[court.address]
        )
        return Worker(config, identity, Holdings({"m": flat("model-a")}))

    def states() -> list[str]:
        return [server.state for _, server in sorted(court.links.servers.items())]

    identity, stop = court.issue(Role.FIRM, "a"), asyncio.Event()
    twins = [worker(0), worker(1)]
    running = [asyncio.create_task(each.run(stop)) for each in twins]
    try:
        await until(lambda: states() == ["serving"] * 2 and court.links.servers["a", 0]._cover() == "covered")
        twins[1]._long_pass_until = time.monotonic()  # as a pass does that is expected to be short
        await until(lambda: states() == ["serving", "silent"])
        assert court.links.servers["a", 0]._cover() != "covered"
    finally:
        for task in running:
            task.cancel()
        await asyncio.gather(*running, return_exceptions=True)
