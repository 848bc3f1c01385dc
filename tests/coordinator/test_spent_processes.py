"""A process that has been in dispute is not seated again on the strength of a check of another process."""

import asyncio

import pytest
from msgspec.structs import replace

from enbanc.config import WorkerConfig
from enbanc.coordinator.firms.vetting import Vetting
from enbanc.store.tables.standing import ServerId, Standings, Tenure
from enbanc.wire.identity.credentials import Role
from enbanc.wire.link import Notice, Offers, Serve
from enbanc.worker.holdings import Holdings
from enbanc.worker.node import Worker
from tests.coordinator.court import HELLO, OFFER, Court, Server, until
from tests.worker.test_holdings import flat

SERVER = ServerId("a", 0)
ACCUSED, NEW = replace(HELLO, process=1), replace(HELLO, process=2)


async def is_seated(server: Server) -> bool:
    """Or else it is told that it is spent."""
    async with asyncio.timeout(60):
        while True:
            match await server.got.get():
                case Serve():
                    return True
                case Notice(spent=True):
                    return False


async def accuse(court: Court) -> tuple[Vetting, Server]:
    vetting, server = Vetting(court.store, court.links), await court.join(ACCUSED)
    assert await is_seated(server)
    court.links.on_dispute({SERVER: "it disagreed"}, None)
    await vetting.review()
    return vetting, server


async def leave(court: Court, server: Server) -> None:
    server.close("the link is lost")
    await until(lambda: not court.links.servers)


@pytest.mark.parametrize("mishap", ["none", "away", "finder dies"])
async def test_an_accused_process_is_never_seated_again(court: Court, mishap: str) -> None:
    vetting, server = await accuse(court)
    if mishap != "none":
        await leave(court, server)
    if mishap == "finder dies":
        court.restart()
        vetting = Vetting(court.store, court.links)
    await Standings(court.store).settle(SERVER)
    await vetting.review()
    if mishap != "none":
        server = await court.join(ACCUSED)
    assert not await is_seated(server) and not court.panel.seats
    await leave(court, server)
    server = await court.join(NEW)
    assert await is_seated(server)
    await leave(court, server)
    assert not await is_seated(await court.join(ACCUSED))


async def test_a_server_that_was_restarted_before_it_was_trusted_need_not_restart_again(court: Court) -> None:
    vetting, server = await accuse(court)
    await leave(court, server)
    server = await court.join(NEW)
    await until(lambda: court.links.servers)
    await Standings(court.store).settle(SERVER)
    await vetting.review()
    assert await is_seated(server)


async def test_a_process_that_a_hearing_clears_goes_on(court: Court) -> None:
    standings, vetting = Standings(court.store), Vetting(court.store, court.links)
    assert await is_seated(server := await court.join(ACCUSED))
    await standings.dispute(SERVER, "it disagreed", 7)
    await vetting.review()
    await standings.acquit(SERVER, 7)
    await vetting.review()
    assert await is_seated(server)


async def test_a_coordinator_that_missed_the_whole_dispute_drops_the_process_too(court: Court) -> None:
    standings, vetting, distrusted = Standings(court.store), Vetting(court.store, court.links), []
    court.links.on_distrust = distrusted.append
    assert await is_seated(server := await court.join(ACCUSED))
    await standings.dispute(SERVER, "it disagreed", 7)
    await standings.settle(SERVER)
    await vetting.review()
    court.links.note_tenure(SERVER, Tenure(seated=(1,)), float("inf"))  # a late answer from the store
    assert (court.panel.seats, distrusted) == ({}, ["a"])
    assert not await is_seated(server)


async def test_a_worker_does_not_outlive_its_dispute_whatever_it_scores(court: Court) -> None:
    standings, vetting = Standings(court.store), Vetting(court.store, court.links)
    config = WorkerConfig(firm="a", identity="", models=["m"], coordinators=[court.address])
    worker = Worker(config, court.issue(Role.FIRM, "a"), Holdings({"m": flat("model-a")}))
    running = asyncio.create_task(worker.run(asyncio.Event()))
    await until(lambda: court.panel.seats)
    await standings.dispute(SERVER, "it disagreed", 7)
    await vetting.review()
    await standings.settle(SERVER)
    await vetting.review()
    async with asyncio.timeout(60):
        assert await running


@pytest.mark.parametrize(
    "missed",
    [
        "an open dispute",
        "a settled one",
        "one that was found elsewhere",
        "an open one of 0.4",
        "a settled one of 0.4",
    ],
)
async def test_a_twin_that_missed_a_dispute_drops_what_it_took(court: Court, missed: str) -> None:
    standings, vetting = Standings(court.store), Vetting(court.store, court.links)
    config = WorkerConfig(firm="a", server=2, identity="", models=["m"], coordinators=[court.address])
    worker = Worker(config, court.issue(Role.FIRM, "a"), Holdings({"m": flat("model-a")}))
    worker.scorer.exchange.taken, lanes_when_dropped = 1, []
    worker.caches.forget_sessions = lambda: lanes_when_dropped.append(len(worker.routes))
    present = missed == "one that was found elsewhere"
    if not missed.endswith("0.4"):  # Only a coordinator's first reading looks for those.
        await vetting.review()
    await standings.dispute(SERVER, "it disagreed", 7)
    if missed.endswith("0.4"):
        await court.store.registry.delete(f"standing/tenure/{SERVER}")
    if missed.startswith("a settled one"):
        await standings.settle(SERVER)
        await standings.take_number(SERVER, 2, ())
    if not present:
        await vetting.review()
    running = asyncio.create_task(worker.run(asyncio.Event()))
    try:
        await until(lambda: worker.routes)
        await vetting.review()
        for link in court.links.servers.values():
            link.send(Notice("all has been said"))
        await until(lambda: worker.notices)
        assert lanes_when_dropped == [present]
    finally:
        running.cancel()


@pytest.mark.parametrize("restarts", ["nobody", "the coordinator", "both"])
async def test_a_dispute_outlives_a_restore_of_the_store(court: Court, restarts: str) -> None:
    standings, vetting = Standings(court.store), Vetting(court.store, court.links)
    config = WorkerConfig(firm="a", identity="", models=["m"], coordinators=[court.address])
    credentials = court.issue(Role.FIRM, "a")

    def start() -> tuple[Worker, asyncio.Task[bool]]:
        worker = Worker(config, credentials, Holdings({"m": flat("model-a")}))
        return worker, asyncio.create_task(worker.run(asyncio.Event()))

    worker, running = start()
    try:
        await until(lambda: worker.routes)
        court.links.on_dispute({SERVER: "it disagreed"}, None)
        await vetting.review()
        court.links.servers[SERVER].send(Notice("all has been said"))
        await until(lambda: "all has been said" in worker.notices.values())
        for kind in "dispute", "tenure":
            await court.store.registry.delete(f"standing/{kind}/{SERVER}")
        assert not (await standings.read()).disputes
        if restarts == "both":
            running.cancel()
            await until(lambda: not court.links.servers)
        if restarts != "nobody":
            for link in list(court.links.servers.values()):
                link.close("the coordinator stops")
            court.restart()
            vetting = Vetting(court.store, court.links)
        if restarts == "both":
            worker, running = start()
        await until(lambda: court.links.servers)
        for _ in range(3):
            await vetting.review()
            assert SERVER in court.links.disputed and not court.panel.seats
        await standings.settle(SERVER)
        await vetting.review()
        await until(lambda: running.done() or court.panel.seats)
        assert running.done() == (restarts != "both")  # Only a process that was accused must end.
        await until(lambda: not list(credentials.folder.glob("dispute-*")))
    finally:
        running.cancel()


@pytest.mark.parametrize("standing", ["in dispute", "spent"])
async def test_a_barred_server_pins_no_probes_of_a_new_model(court: Court, standing: str) -> None:
    vetting, server = await accuse(court)
    if standing == "spent":
        await Standings(court.store).settle(SERVER)
        await vetting.review()
    panel, wrong = court.convene("model-b"), replace(OFFER, model="model-b", probe="wrong")
    server.send(Offers([wrong]))
    link = court.links.servers[SERVER]
    await until(lambda: link._is_usable(wrong))  # The store has been asked about it.
    assert await court.store.registry.get("probe/a/model-b") is None
    await court.join(replace(HELLO, server=1, process=3, offers=[replace(wrong, probe="right")]))
    await until(lambda: panel.seats)
