"""A firm's servers find each other over real sockets, and only each other."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from unittest.mock import AsyncMock, Mock

import pytest

from enbanc.config import WorkerConfig
from enbanc.coordinator.firms import links
from enbanc.lab.ports import Ports
from enbanc.tuning import Tuning
from enbanc.wire.identity.credentials import Role
from enbanc.wire.link import Accused, Frozen, Linked
from enbanc.worker import node
from enbanc.worker.holdings import Holdings
from enbanc.worker.twins import network
from enbanc.worker.twins.exchange import Exchange
from enbanc.worker.twins.network import Twins
from tests.coordinator.court import Court, until
from tests.worker.test_watched import Failing


@dataclass
class Running:
    twins: Twins
    task: asyncio.Task[None]
    told: list = field(default_factory=list)


class Firm:
    def __init__(self, court: Court, ports: Ports) -> None:
        self.court, self.running = court, []
        self.addresses = [f"127.0.0.1:{ports.reserve()}" for _ in range(3)]

    def start(
        self,
        server: int,
        firm: str = "a",
        addresses: list[str] | None = None,
        exchange: Exchange | None = None,
        fixed: bool = True,
    ) -> Running:
        settings = {"identity": "", "models": ["m"], "coordinators": ["c:1"]}
        config, told = (
            WorkerConfig(
                firm=firm, server=server if fixed else None, twins=addresses or self.addresses, **settings
            ),
            [],
        )
        twins = Twins(config, exchange or Exchange({}, Tuning()), told.append, lambda: None, lambda: True)
        twins.trust(self.court.credentials.firms_root.pem(), server)
        task = asyncio.create_task(twins.run(self.court.issue(Role.FIRM, firm)))
        self.running.append(Running(twins, task, told))
        return self.running[-1]


@pytest.fixture
async def firm(court: Court) -> AsyncIterator[Firm]:
    with contextlib.closing(Ports()) as ports:
        yield (firm := Firm(court, ports))
        for each in firm.running:
            each.task.cancel()
        await asyncio.gather(*(each.task for each in firm.running), return_exceptions=True)


def linked(server: Running) -> frozenset[int]:
    return next((each.twins for each in reversed(server.told) if isinstance(each, Linked)), frozenset())


async def test_twins_link_and_tell_the_coordinators_who_comes_and_goes(firm: Firm) -> None:
    servers = [firm.start(number) for number in range(3)]
    await until(lambda: [linked(each) for each in servers] == [{1, 2}, {0, 2}, {0, 1}])
    servers[2].task.cancel()
    await until(lambda: [linked(each) for each in servers[:2]] == [{1}, {0}])
    firm.start(2)
    await until(lambda: linked(servers[0]) == {1, 2})


@pytest.mark.parametrize("word", ["heard", "lost", "never repeated"])
async def test_a_twin_drops_the_states_of_a_server_that_fails_its_probes(
    firm: Firm, monkeypatch, word
) -> None:
    monkeypatch.setattr(node, "_PROBE_S", 0.05)
    credentials = firm.court.issue(Role.FIRM, "a")
    if word != "never repeated":  # Only then does the coordinator pass it on.
        monkeypatch.setattr(links.Downlink, "tell_doubts", lambda *_: None)

    def serve(number: int, model: Failing) -> node.Worker:
        settings = {"identity": "", "models": ["m"], "coordinators": [firm.court.address]}
        config = WorkerConfig(firm="a", server=number, twins=firm.addresses[:2], **settings)
        worker = node.Worker(config, credentials, Holdings({"m": model}))
        firm.running.append(Running(worker.twins, asyncio.create_task(worker.run(asyncio.Event()))))
        return worker

    faulty, sound = serve(0, model := Failing()), serve(1, Failing())
    sound.scorer.exchange.taken, sound.caches.forget_sessions = 1, (forget := Mock())
    await until(lambda: faulty.scorer.exchange.linked and sound.scorer.exchange.linked)
    if word != "heard":
        faulty.twins.outgoing[1].send = lambda _: None
    assert not forget.called
    model.wrong = True
    await until(firm.running[0].task.done)
    if word != "lost":
        await until(lambda: forget.called)
    restarted, drops_when_linked = serve(0, Failing()), []
    link, restarted.twins.tell_doubts = restarted.scorer.exchange.link, Mock()  # A beat could come later.
    restarted.scorer.exchange.link = lambda twin: (drops_when_linked.append(forget.call_count), link(twin))
    await until(lambda: restarted.scorer.exchange.linked)
    assert drops_when_linked[0] == forget.call_count == 1


async def test_a_doubt_that_one_server_has_heard_reaches_its_twins_and_their_coordinator(firm: Firm) -> None:
    workers, credentials = [], firm.court.issue(Role.FIRM, "a")
    for number in range(2):
        settings = {"identity": "", "models": ["m"], "coordinators": [firm.court.address]}
        config = WorkerConfig(firm="a", server=number, twins=firm.addresses[:2], **settings)
        workers.append(worker := node.Worker(config, credentials, Holdings({"m": Failing()})))
        firm.running.append(Running(worker.twins, asyncio.create_task(worker.run(asyncio.Event()))))
    await until(lambda: all(each.scorer.exchange.linked for each in workers))
    firm.court.links.on_distrust = distrust = Mock()
    for uplink in workers[0].connections:
        uplink.report = lambda *_: None
    node.Uplink(workers[0]).on_message(Accused(2, 7))  # from another coordinator
    await until(lambda: distrust.called)
    assert [each.scorer.exchange.doubts for each in workers] == [{(2, 7)}] * 2


async def test_a_pass_that_never_ends_is_reported(firm: Firm) -> None:
    watcher, hung = firm.start(0), firm.start(1)
    await until(lambda: linked(watcher) and linked(hung))
    watcher.told.clear()
    hung.twins.begin_pass(0.01)
    await until(lambda: Frozen(1) in watcher.told)


async def test_nothing_is_sent_to_another_firm_at_a_twins_address(firm: Firm, capsys) -> None:
    own, printed = firm.start(0), []
    firm.start(1, "b")
    await until(
        lambda: printed.append("".join(capsys.readouterr())) or "certificate there" in "".join(printed)
    )
    assert not own.twins.outgoing
    assert not any(isinstance(each, Linked) for each in own.told)


async def test_nothing_is_sent_to_a_twin_that_the_settings_do_not_lead_to(firm: Firm) -> None:
    """It has the firm's certificate, it dials in, and a coordinator names it."""
    own, listed = (firm.start(number, addresses=firm.addresses[:2]) for number in range(2))
    unlisted = firm.start(2)
    own.twins.keep_to(frozenset([1, 2]))
    await until(lambda: linked(listed) and own.twins.incoming.keys() == {1, 2})
    assert (own.twins.outgoing.keys(), unlisted.twins.incoming, own.twins.faults()) == ({1}, {}, {2: "cut"})


async def test_twins_behind_one_name_find_each_other_as_they_come(firm: Firm, monkeypatch) -> None:
    hosts, port = ["127.0.0.2", "127.0.0.3"], firm.addresses[0].split(":")[1]
    monkeypatch.setattr(network, "addresses_of", AsyncMock(side_effect=lambda *_: list(hosts)))
    servers = [firm.start(number, addresses=[f"twins.example:{port}"], fixed=False) for number in (7, 3, 5)]
    await until(lambda: sum(bool(linked(each)) for each in servers) == 2)
    hosts.append("127.0.0.4")
    await until(lambda: [linked(each) for each in servers] == [{3, 5}, {5, 7}, {3, 7}])


async def test_a_server_keeps_links_to_the_twins_of_its_cells_only(firm: Firm) -> None:
    """Their numbers are not their places in the list, so each must be sought."""
    servers = {number: firm.start(number, fixed=False) for number in (254, 0, 4)}
    for cells in [{254, 0}, {4}], [{254, 4}, {0}], [{254, 0, 4}], [{0, 4}, {254}]:
        wanted = {number: frozenset(cell - {number}) for cell in cells for number in cell}
        for number, server in servers.items():
            server.twins.keep_to(wanted[number])
        await until(
            lambda wanted=wanted: all(
                linked(each) == each.twins.outgoing.keys() == each.twins.incoming.keys() == wanted[number]
                for number, each in servers.items()
            )
        )
        assert not any(each.twins.faults() for each in servers.values())


async def test_a_twin_is_found_where_another_used_to_be(firm: Firm) -> None:
    own, first = firm.start(0), firm.start(1)
    own.twins.keep_to(frozenset([1]))
    await until(lambda: linked(own) == {1})
    first.task.cancel()
    await until(lambda: not linked(own))
    firm.start(8, fixed=False)
    own.twins.keep_to(frozenset([8]))
    await until(lambda: linked(own) == {8})


async def test_a_list_that_lacks_this_servers_own_address_is_named(firm: Firm, capsys) -> None:
    (host, port), printed = firm.addresses[0].split(":"), []
    async with await asyncio.start_server(lambda _, writer: writer.close(), host, port):
        firm.start(1, addresses=firm.addresses[:1])
        await until(
            lambda: printed.append("".join(capsys.readouterr())) or "is this machine's" in "".join(printed)
        )


async def test_a_failed_dial_names_a_twin_and_no_coordinator(firm: Firm, capsys) -> None:
    host, port = firm.addresses[1].split(":")
    async with await asyncio.start_server(lambda _, writer: writer.close(), host, port):
        firm.start(0)
        await until(lambda: "no twin answers there" in "".join(capsys.readouterr()))
