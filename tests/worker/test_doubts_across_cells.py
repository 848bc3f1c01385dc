"""A twin that took states and then changed cells shares no link and no coordinator with their source."""

import asyncio
import contextlib

import pytest

from enbanc.config import WorkerConfig
from enbanc.coordinator.engine import Engine
from enbanc.coordinator.firms.links import Downlink, Links
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.firms.trust import Trust
from enbanc.coordinator.firms.vetting import Vetting
from enbanc.coordinator.repeating import repeat
from enbanc.lab.ports import Ports
from enbanc.store.tables.standing import ServerId
from enbanc.wire import address
from enbanc.wire.identity.credentials import Role
from enbanc.worker import node
from enbanc.worker.holdings import Holdings
from tests.coordinator.court import TOKENIZER, Court, until
from tests.worker.test_watched import Failing


@pytest.mark.parametrize("fault", ["a failed probe", "a dispute"])
async def test_a_doubt_reaches_the_twin_in_another_cell(court: Court, monkeypatch, fault: str) -> None:
    monkeypatch.setattr(node, "_PROBE_S", 0.05)
    other = Links(Trust(court.store, court.credentials), 60, lambda: None, lambda: None)
    other.add(Panel(court.panel.roster, TOKENIZER, Engine(court.panel.roster, None), 0.0))
    async with contextlib.AsyncExitStack() as stack:
        listener = await asyncio.get_running_loop().create_server(
            lambda: Downlink(other), "127.0.0.1", 0, ssl=court.credentials.for_firms
        )
        stack.callback(listener.close)
        there = address.join(*listener.sockets[0].getsockname())
        ports = stack.enter_context(contextlib.closing(Ports()))
        twins, tasks = [f"127.0.0.1:{ports.reserve()}" for _ in range(2)], []
        stack.push_async_callback(lambda: asyncio.gather(*tasks, return_exceptions=True))
        stack.callback(lambda: [task.cancel() for task in tasks])
        for links in court.links, other:
            tasks.append(asyncio.create_task(repeat(0.05, Vetting(court.store, links).review)))

        async def serve(number: int, coordinator: str, model: Failing) -> node.Worker:
            settings = {"identity": "", "models": ["m"], "coordinators": [coordinator], "twins": twins}
            config = WorkerConfig(firm="a", server=number, **settings)
            worker = node.Worker(config, court.issue(Role.FIRM, "a"), Holdings({"m": model}))
            tasks.append(asyncio.create_task(worker.run(asyncio.Event())))
            await until(lambda: worker.routes or worker.notices)
            return worker

        source = await serve(0, court.address, model := Failing())
        moved, dropped, distrusted = await serve(1, there, Failing()), [], []
        await until(lambda: source.scorer.exchange.linked and moved.scorer.exchange.linked)
        moved.scorer.exchange.taken, moved.caches.forget_sessions = 1, lambda: dropped.append(True)
        other.on_distrust = distrusted.append
        for worker in source, moved:
            worker.twins.keep_to(frozenset())
        await until(lambda: not any(x.twins.incoming or x.twins.outgoing for x in (source, moved)))
        assert not (dropped or distrusted)

        if fault == "a dispute":
            court.links.on_dispute({ServerId("a", 0): "it disagreed"}, None)
        else:
            model.wrong = True
        await until(lambda: dropped and distrusted)
        assert {server for server, _ in moved.scorer.exchange.doubts} == {0} and moved.routes

        if fault == "a dispute":
            tasks[2].cancel()
            assert "it disagreed" in str((await serve(0, there, Failing())).notices)
