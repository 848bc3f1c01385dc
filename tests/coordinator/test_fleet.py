"""Servers come and go with no numbers to pick, and none sheds a dispute or inherits another's."""

import asyncio
import contextlib
import itertools
import random
import time
from collections.abc import AsyncIterator

import pytest
from msgspec.structs import replace

from enbanc.config import WorkerConfig
from enbanc.coordinator.firms import fleet, numbering
from enbanc.coordinator.firms.links import Links
from enbanc.coordinator.firms.trust import Trust
from enbanc.coordinator.firms.vetting import Vetting
from enbanc.coordinator.repeating import repeat
from enbanc.lab.ports import Ports
from enbanc.store import Unavailable
from enbanc.store.tables.standing import Cap, ServerId, Standings, Tenure
from enbanc.wire.fleet import Apply
from enbanc.wire.identity.credentials import Role
from enbanc.worker import node
from enbanc.worker.holdings import Holdings
from enbanc.worker.marks import marks_of
from tests.coordinator.court import HELLO, Court, until
from tests.coordinator.test_elastic_firm import readiness
from tests.worker.test_holdings import flat


class Running:
    def __init__(self, worker: node.Worker) -> None:
        self.worker, self.stop = worker, asyncio.Event()
        self.task = asyncio.create_task(worker.run(self.stop))


class Firm:
    """Real workers with the same settings, before a coordinator that does its chores."""

    def __init__(self, court: Court, monkeypatch: pytest.MonkeyPatch) -> None:
        self.court, self.standings, self._monkeypatch = court, Standings(court.store), monkeypatch
        self.credentials = court.issue(Role.FIRM, "a")
        self.tasks: list[asyncio.Task] = []
        vetting = Vetting(court.store, court.links)
        for chore in vetting.review, vetting.announce, vetting.save_caps, court.links.fleet.review:
            self.tasks.append(asyncio.create_task(repeat(0.05, chore)))

    def launch(self, *marks: str, own_disk: bool = True, **settings: object) -> Running:
        config = WorkerConfig(
            firm="a", identity="", models=["m"], coordinators=[self.court.address], **settings
        )
        self._monkeypatch.setattr(node, "marks_of", lambda _: marks)
        credentials = self.court.issue(Role.FIRM, "a") if own_disk else self.credentials
        running = Running(node.Worker(config, credentials, Holdings({"m": flat("model-a")})))
        self.tasks.append(running.task)
        return running

    async def start(self, *marks: str, own_disk: bool = True) -> Running:
        """Until it is seated, or has been told why not."""
        worker = (running := self.launch(*marks, own_disk=own_disk)).worker
        await until(lambda: worker.routes or worker.notices)
        return running

    async def crash(self, running: Running) -> None:
        running.task.cancel()
        await until(lambda: ("a", running.worker.number) not in self.court.links.servers)

    async def stop(self, running: Running) -> None:
        running.stop.set()
        await running.task

    async def presence(self, number: int, expected: str) -> None:
        await until(lambda: self.court.links.tenures[ServerId("a", number)].presence == expected)

    async def expects(self, *numbers: int) -> None:
        async with asyncio.timeout(60):
            while (await self.standings.read()).expected() != {("a", number) for number in numbers}:  # noqa: ASYNC110
                await asyncio.sleep(0.02)

    async def accuse(self, running: Running) -> None:
        self.court.links.on_dispute({ServerId("a", running.worker.number): "it disagreed"}, None)
        await until(lambda: running.worker.notices and running.worker.accusations.held)


@pytest.fixture
async def firm(court: Court, monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[Firm]:
    monkeypatch.setattr(fleet, "_LOST_S", 2.0)
    yield (firm := Firm(court, monkeypatch))
    for task in firm.tasks:
        task.cancel()
    await asyncio.gather(*firm.tasks, return_exceptions=True)


async def test_identical_servers_that_start_together_get_the_lowest_numbers(firm: Firm) -> None:
    workers = [firm.launch("host", own_disk=False).worker for _ in range(5)]
    await until(lambda: all(worker.routes for worker in workers))
    assert sorted(worker.number for worker in workers) == [0, 1, 2, 3, 4]
    await firm.expects(0, 1, 2, 3, 4)


async def test_coordinators_that_allot_at_once_give_no_number_twice(court: Court) -> None:
    """Each process asks all three."""
    fleets = [
        Links(Trust(court.store, court.credentials), 60, lambda: None, lambda: None).fleet for _ in range(3)
    ]
    asked = [each.allot("a", Apply(n, (f"host {n}",))) for n in range(1, 9) for each in fleets]
    assert sorted(await asyncio.gather(*asked)) == sorted([*range(8)] * 3)
    tenures = (await Standings(court.store).read()).tenures
    assert sorted(tenure.allotted for tenure in tenures.values()) == [*range(1, 9)]


async def test_a_server_is_ready_only_while_it_is_used_and_stays(firm: Firm, monkeypatch) -> None:
    async def answers(status: int) -> None:
        async with asyncio.timeout(60):
            while await readiness(port) != status:  # noqa: ASYNC110
                await asyncio.sleep(0.02)

    monkeypatch.setattr(node, "_FAREWELL_S", 600.0)
    monkeypatch.setattr(firm.court.links.fleet, "hear_leaving", lambda *_: None)
    firm.court.links.remove(firm.court.panel.id)
    with contextlib.closing(Ports()) as ports:
        running = firm.launch("host", metrics=f"127.0.0.1:{(port := ports.reserve())}")
        await until(lambda: firm.court.links.servers)
        await answers(503)
        firm.court.convene("model-a")
        await answers(200)
        running.stop.set()
        await answers(503)
        assert running.worker.routes


async def test_a_clean_stop_is_no_loss(firm: Firm, monkeypatch) -> None:
    monkeypatch.setattr(node, "_FAREWELL_S", 60.0)
    _, second = await firm.start("one"), await firm.start("two")
    await firm.expects(0, 1)
    await firm.stop(second)
    assert (await firm.standings.read()).expected() == {("a", 0)}
    await firm.presence(1, "left")
    assert ("a", 1) in firm.court.links.caps  # It may only be restarting.
    monkeypatch.setattr(fleet, "_EXPECTED_S", 0.0)
    await until(lambda: firm.court.links.caps.keys() == {("a", 0)})


@pytest.mark.parametrize("ends", ["crash", "stop"])
async def test_a_server_that_restarts_gets_its_number_and_a_newcomer_another(firm: Firm, ends: str) -> None:
    first, _ = await firm.start("one"), await firm.start("two")
    await getattr(firm, ends)(first)
    await firm.presence(0, "lost" if ends == "crash" else "left")
    assert [(await firm.start(host)).worker.number for host in ("three", "one")] == [2, 0]
    await firm.expects(0, 1, 2)


@pytest.mark.parametrize("comes", ["later", "before the loss is seen"])
async def test_a_crash_is_a_loss_until_the_server_is_replaced(firm: Firm, comes: str, monkeypatch) -> None:
    first, second, _ = [await firm.start(host) for host in ("one", "two", "three")]
    await firm.expects(0, 1, 2)
    for number in range(3):  # They have run for long.
        tenure = firm.court.links.tenures[server := ServerId("a", number)]
        assert await firm.standings.swap(server, tenure, replace(tenure, came_at=0.0))
    monkeypatch.setattr(fleet, "_LOST_S", 2.0 if comes == "later" else 600.0)
    await firm.crash(first)
    if comes == "later":
        await firm.presence(0, "lost")
        await firm.stop(second)
        await firm.presence(1, "left")
        await firm.start("two")
        await firm.presence(1, "joined")
        await firm.court.links.fleet.review()
        assert ("a", 0) in (await firm.standings.read()).expected()  # A restart replaces nobody.
    await firm.start("four")
    monkeypatch.setattr(fleet, "_LOST_S", 2.0)
    await firm.expects(1, 2, 3)


async def test_a_server_that_another_cell_hears_is_neither_lost_nor_succeeded(firm: Firm) -> None:
    elsewhere, gone = await firm.start("host"), await firm.start("other")
    await firm.expects(0, 1)
    firm.court.links.elsewhere = frozenset([elsewhere.worker.dialler.process])
    for each in elsewhere, gone:
        await firm.crash(each)
    await firm.presence(1, "lost")
    assert (await firm.start("host")).worker.number == 2
    assert firm.court.links.tenures[ServerId("a", 0)].presence == "joined"


@pytest.mark.parametrize("ends", ["crash", "stop"])
@pytest.mark.parametrize("returns_as", [("host", "kernel 2"), ("container 2", "kernel")], ids=" ".join)
async def test_a_dispute_follows_its_server_and_spares_a_newcomer(firm: Firm, ends, returns_as, monkeypatch):
    monkeypatch.setattr(numbering, "REST_S", 0.0)
    await firm.accuse(faulty := await firm.start("host", "kernel"))
    neighbour = await firm.start("container 3", "kernel")
    await getattr(firm, ends)(faulty)
    await firm.presence(0, "lost" if ends == "crash" else "left")
    newcomer = await firm.start("elsewhere")
    assert [(each.worker.number, bool(each.worker.routes)) for each in (neighbour, newcomer)] == [
        (1, True),
        (2, True),
    ]
    await firm.expects(0, 1, 2)
    restarted = await firm.start(*returns_as)
    assert (restarted.worker.number, restarted.worker.routes) == (0, {})
    await firm.standings.settle(ServerId("a", 0))
    await until(lambda: restarted.worker.routes)


@pytest.mark.parametrize("is_known_by", ["its settings", "its former number"])
async def test_a_server_in_dispute_gets_no_clean_number_while_a_neighbour_has_its_own(firm, is_known_by):
    await firm.accuse(faulty := await firm.start("settings", "host"))
    await firm.crash(faulty)
    neighbour = await firm.start("other settings" if is_known_by == "its settings" else "settings", "host")
    assert (neighbour.worker.number, neighbour.worker.routes) == (0, {})
    worker = firm.launch("settings", "host").worker
    worker.former = 0 if is_known_by == "its former number" else None
    await until(lambda: worker.routes or worker.notices)
    assert (worker.number, worker.routes) == (None, {})
    assert "a/0" in "".join(worker.notices.values())
    await firm.standings.settle(ServerId("a", 0))
    await until(lambda: worker.routes and neighbour.worker.routes)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-2: it passes for a second replica")
async def test_a_successor_that_starts_before_a_server_in_dispute_has_ended_is_not_used(firm: Firm) -> None:
    await firm.accuse(await firm.start("settings", "host", own_disk=False))
    assert not (await firm.start("settings", "host", own_disk=False)).worker.routes


async def test_a_quick_restart_does_not_outrun_the_news_of_the_crash(firm: Firm, monkeypatch) -> None:
    monkeypatch.setattr(fleet, "_PATIENCE_S", 60.0)
    await firm.accuse(faulty := await firm.start("host"))
    firm.court.links.elsewhere = frozenset([faulty.worker.dialler.process])
    await firm.crash(faulty)
    choices, choose = [], numbering.choose
    monkeypatch.setattr(numbering, "choose", lambda *a, **k: choices.append(choose(*a, **k)) or choices[-1])
    worker = firm.launch("host").worker
    await until(lambda: choices)
    firm.court.links.elsewhere = frozenset()
    await until(lambda: worker.routes or worker.notices)
    assert (choices[0], worker.number, worker.routes) == (None, 0, {})


async def test_a_server_that_restarts_by_itself_is_not_taken_for_its_stopped_twin(firm: Firm) -> None:
    """They are alike in every mark, and both were in dispute."""
    trusted, faulty = [await firm.start("host", own_disk=False) for _ in range(2)]
    for each in trusted, faulty:
        await firm.accuse(each)
    await firm.stop(faulty)
    await firm.presence(1, "left")
    await firm.standings.settle(ServerId("a", 0))
    assert await trusted.task
    (worker := firm.launch("host", own_disk=False).worker).former = 0
    await until(lambda: worker.routes or worker.notices)
    assert (worker.number, bool(worker.routes)) == (0, True)


async def test_no_newcomer_gets_the_fixed_number_of_a_server_that_is_refused(firm: Firm) -> None:
    await firm.court.join(replace(HELLO, offers=[]))
    await until(lambda: firm.court.links.tenures)
    assert (await firm.start("host")).worker.number == 1


async def test_a_server_that_stops_before_it_has_served_leaves_nothing_behind(firm: Firm) -> None:
    firm.court.links.remove(firm.court.panel.id)
    running = firm.launch("host")
    await until(lambda: firm.court.links.servers and firm.court.links.caps)
    await firm.stop(running)
    await until(lambda: not firm.court.links.caps)
    standing = await firm.standings.read()
    assert (standing.expected(), standing.changing(time.time())) == (set(), set())


async def test_a_restored_store_that_never_knew_a_server_does_not_clear_it(firm: Firm) -> None:
    first, faulty = await firm.start("one"), await firm.start("host", own_disk=False)
    await firm.accuse(faulty)
    for each in first, faulty:
        await firm.crash(each)
    for task in firm.tasks:
        task.cancel()
    await asyncio.wait(firm.tasks)
    for kind, number in itertools.product(("dispute", "tenure", "cap"), range(2)):
        await firm.court.store.registry.delete(f"standing/{kind}/a/{number}")
    firm.court.restart()
    firm.tasks.append(asyncio.create_task(repeat(0.05, Vetting(firm.court.store, firm.court.links).review)))
    restarted, twin = [await firm.start(host, own_disk=False) for host in ("host", "one")]
    assert (restarted.worker.number, restarted.worker.routes, twin.worker.number) == (1, {}, 0)


async def test_the_one_server_of_an_earlier_release_keeps_its_dispute(firm: Firm) -> None:
    await firm.court.store.registry.put("standing/tenure/a/0", b'{"seated":[5],"spent":[],"disputes":[]}')
    await firm.standings.note_cap(ServerId("a", 0), Cap(128, True, frozenset(["model-a"])))
    await firm.standings.dispute(ServerId("a", 0), "it disagreed", 7)
    worker = (await firm.start("host")).worker
    assert (worker.number, worker.routes) == (0, {})


async def test_a_server_whose_number_went_to_its_successor_starts_afresh(firm: Firm, monkeypatch) -> None:
    cut_off = await firm.start("host")
    cut_off.worker.dialler._review = lambda _: []
    firm.court.links.servers["a", 0].close("the network is cut")
    assert (await firm.start("host")).worker.number == 0
    del cut_off.worker.dialler._review
    async with asyncio.timeout(60):
        assert await cut_off.task


async def test_a_server_with_a_number_is_seated_again_while_the_store_is_away(firm: Firm, monkeypatch):
    async def away(*_: object) -> None:
        raise Unavailable("the store is away")

    worker = (await firm.start("one")).worker
    with monkeypatch.context() as outage:
        for task in firm.tasks[:4]:
            task.cancel()
        for way in "read", "read_urgently", "write":
            outage.setattr(firm.court.store.database, way, away)
        feeds, newcomer = set(worker.routes), firm.launch("two").worker
        firm.court.links.servers["a", 0].close("the link is lost")
        await until(lambda: worker.routes.keys() - feeds)
        assert newcomer.number is None
    await until(lambda: newcomer.routes)


def test_a_year_of_daily_churn_uses_no_more_numbers_than_its_busiest_day() -> None:
    """No machine ever returns, and one server in twenty crashes."""
    rng, tenures, processes = random.Random(1), dict[int, Tenure](), itertools.count(1)
    for day in range(365):
        now = time.time() + day * 86400
        for _ in range(60 - sum(tenure.presence == "joined" for tenure in tenures.values())):
            applicant = Apply(process := next(processes), (str(process),))
            heard = {n: "heard" if each.presence == "joined" else "vacant" for n, each in tenures.items()}
            number = numbering.choose(applicant, tenures, heard, (), now, patient=True)
            tenures[number] = Tenure((process,), marks=applicant.marks)
        for number in numbering.replaced(tenures):
            tenures[number] = replace(tenures[number], presence="left", left_at=now)
        assert not any(tenure.presence == "lost" for tenure in tenures.values())
        for number in rng.sample([n for n, each in tenures.items() if each.presence == "joined"], 40):
            strength = numbering.strength(tenures.values(), now)
            ended = "lost" if rng.random() < 0.05 else "left"
            tenures[number] = replace(tenures[number], presence=ended, left_at=now, strength=strength)
    assert max(tenures) < 70


def test_marks_tell_accelerators_and_settings_apart(monkeypatch) -> None:
    config = WorkerConfig(firm="a", identity="", models=["m"], coordinators=["c:1"])
    own, configured = set(marks_of(config)), set(marks_of(replace(config, max_entries=7)))
    assert own == set(marks_of(config)) and len(own - configured) == 1
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "7")
    assert own.isdisjoint(marks_of(config))
