"""A real worker finds, keeps and forgets coordinators, whatever lies between."""

import asyncio
import contextlib
import itertools
import random
import time
from collections import Counter
from collections.abc import AsyncIterator

import pytest

from enbanc.config import WorkerConfig
from enbanc.coordinator.cells.revision import revise
from enbanc.coordinator.cells.table import Table
from enbanc.coordinator.firms.directory import Directory
from enbanc.coordinator.firms.links import Downlink, Links
from enbanc.coordinator.firms.trust import Trust
from enbanc.store.tables.registry import Seated
from enbanc.wire import address
from enbanc.wire.identity.credentials import Role
from enbanc.worker.holdings import Holdings
from enbanc.worker.joining.consortium import survey
from enbanc.worker.joining.routes import Route, Routes
from enbanc.worker.node import Worker
from tests.coordinator.court import Court, until
from tests.wire.paths import proxy, serving, splice
from tests.worker.test_holdings import flat

SERVER = "a", 0


class Site:
    """Coordinators' links, which are told who runs as the store would tell them."""

    def __init__(self, court: Court, stack: contextlib.AsyncExitStack) -> None:
        self.court, self.stack = court, stack
        self.credentials = court.issue(Role.FIRM, "a")
        self.links: dict[str, Links] = {}
        self.addresses: dict[str, str] = {}
        self.dials = Counter[str]()
        self.table, self.seated = Table(), frozenset[Seated]()
        self.published = ""
        """The address that all of them give, if it is not their own."""

    async def add(self, name: str) -> str:
        links = self.links[name] = Links(
            Trust(self.court.store, self.court.credentials), 4, lambda: None, lambda: None
        )
        links.directory = Directory(name)

        def accept() -> Downlink:
            self.dials[name] += 1
            return Downlink(links) if name in self.links else asyncio.Protocol()

        tls = self.court.credentials.for_firms
        listener = await asyncio.get_running_loop().create_server(accept, "127.0.0.1", 0, ssl=tls)
        self.stack.callback(listener.close)
        self.addresses[name] = address.join(*listener.sockets[0].getsockname())
        self.publish()
        return self.addresses[name]

    def retire(self, name: str) -> None:
        """Its port stays open, to count the dials."""
        links = self.links.pop(name)
        self.publish()
        for server in list(links.servers.values()):
            server.close("retired")

    def publish(self) -> None:
        running = {name: self.published or self.addresses[name] for name in self.links}
        self.table = revise(self.table, running, self.seated, settle=True)
        for links in self.links.values():
            links.publish(self.table, [])

    def config(self, *listed: str, **settings: object) -> WorkerConfig:
        return WorkerConfig(firm="a", identity="", models=["m"], coordinators=list(listed), **settings)

    @contextlib.asynccontextmanager
    async def worker(self, *listed: str, **settings: object) -> AsyncIterator[Worker]:
        worker = Worker(self.config(*listed, **settings), self.credentials, Holdings({"m": flat("m")}))
        running = asyncio.create_task(worker.run(asyncio.Event()))
        try:
            yield worker
        finally:
            assert running.cancel(), running.result()
            await asyncio.wait([running])

    async def balancer(self, choose) -> str:
        async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            await splice(reader, writer, self.addresses[choose(list(self.links))])

        return await self.stack.enter_async_context(serving(carry))

    async def all_linked(self) -> None:
        await until(lambda: all(SERVER in links.servers for links in self.links.values()))

    async def reports(self, name: str, count: int) -> None:
        """Wait while the worker sends so many heartbeats, two a second."""
        server = self.links[name].servers[SERVER]
        for _ in range(count):
            await until(lambda before=server.bytes_in: server.bytes_in > before)


@pytest.fixture
async def site(court: Court) -> AsyncIterator[Site]:
    async with contextlib.AsyncExitStack() as stack:
        yield Site(court, stack)


async def test_one_that_is_added_is_dialled_and_one_that_is_retired_is_not(site: Site) -> None:
    first = await site.add("first")
    async with site.worker(first):
        await site.all_linked()
        await site.add("second")
        await site.all_linked()
        site.retire("first")
        await site.reports("second", 2)
        dials = site.dials.copy()
        await site.reports("second", 12)
        assert site.dials == dials


async def test_after_a_restart_it_finds_them_though_all_that_it_lists_have_retired(site: Site) -> None:
    first, _ = await site.add("first"), await site.add("second")
    async with site.worker(first):
        await site.all_linked()
    site.retire("first")
    await until(lambda: not site.links["second"].servers)
    await site.add("third")
    assert [each.passed for each in (await survey(site.config(first), site.credentials)).findings] == [
        True
    ] * 3
    async with site.worker(first):
        await site.all_linked()


async def test_a_listed_coordinator_is_dialled_while_the_others_cannot_say_who_runs(site: Site) -> None:
    listed = await site.add("first"), await site.add("second")
    async with site.worker(*listed):
        await site.all_linked()
        second, first = site.links["second"], site.links["first"]
        site.retire("second")
        await site.reports("first", 2)
        site.links["second"] = second
        first.directory.lapse(first.servers.values())
        await site.all_linked()


@pytest.mark.parametrize("order", ["in turn", "at random"])
async def test_every_coordinator_is_found_behind_a_plain_balancer(site: Site, order: str) -> None:
    turns, chance = itertools.count(), random.Random(1)
    entry = await site.balancer(
        chance.choice if order == "at random" else lambda all: all[next(turns) % len(all)]
    )
    for name in "abcde":
        await site.add(name)
    site.published = "127.0.0.1:1"
    site.publish()
    async with site.worker(entry) as worker:
        await site.all_linked()
        before = [links.servers[SERVER] for links in site.links.values()]
        await site.add("f")
        async with asyncio.timeout(10):
            await site.all_linked()
        assert [site.links[name].servers[SERVER] for name in "abcde"] == before
        assert not worker.notices
        found = await survey(site.config(entry), site.credentials)
    assert [(each.name, each.passed) for each in found.findings] == [(name, True) for name in "abcdef"]


async def test_two_spellings_of_one_coordinator_give_one_link_and_no_complaint(site: Site) -> None:
    listed = await site.add("only")
    async with site.worker(listed, listed.replace("127.0.0.1", "localhost")) as worker:
        await site.all_linked()
        await site.reports("only", 4)
        assert (site.dials["only"], len(worker.connections), worker.notices) == (2, 1, {})


async def test_a_second_server_with_the_same_number_is_still_told_so(site: Site) -> None:
    listed = await site.add("only")
    async with site.worker(listed, server=0):
        await site.all_linked()
        async with site.worker(listed, server=0) as rival:
            await until(lambda: "already connected" in str(rival.notices))


async def test_without_discovery_only_the_list_is_dialled_and_the_check_says_who_is_left_out(
    site: Site,
) -> None:
    first, _ = await site.add("first"), await site.add("second")
    async with site.worker(first, discover=False):
        await until(lambda: site.links["first"].servers)
        await site.reports("first", 4)
    found = await survey(site.config(first, discover=False), site.credentials)
    assert [(each.name, each.passed) for each in found.findings] == [("first", True), ("second", False)]
    assert site.dials["second"] == 0


@pytest.mark.parametrize("discover", [True, False], ids=["with discovery", "without"])
async def test_a_link_that_dies_behind_a_relay_is_replaced_after_its_timeout(
    site: Site, discover: bool
) -> None:
    target, turns, lost = await site.add("only"), itertools.count(), set()

    async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        turn = next(turns)
        await splice(reader, writer, target, lambda: turn not in lost)

    async with serving(relay) as entry, site.worker(entry, discover=discover) as worker:
        await site.all_linked()
        await site.reports("only", 1)
        [old], lost_at = worker.connections, time.monotonic()
        lost.add(0)
        await until(lambda: old not in worker.connections and len(worker.connections) == 1)
        await site.all_linked()
        assert 3 < time.monotonic() - lost_at < 8


@pytest.mark.parametrize("discover", [True, False])
async def test_a_dial_that_hangs_holds_up_no_other(site: Site, discover: bool) -> None:
    """As behind a proxy that has picked a dead front. The dials that lose are ended."""
    own, hung = await site.add("first"), []

    async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if len(hung) < 2:
            hung.append(reader)
            await reader.read()
        else:
            await splice(reader, writer, own)

    async with serving(carry) as relay, site.worker(relay, link_timeout_s=600, discover=discover):
        await site.all_linked()
        await until(lambda: all(each.at_eof() for each in hung))
        await site.reports("first", 4)
        assert site.dials["first"] == 1


async def test_a_coordinator_that_stands_still_keeps_its_link(site: Site) -> None:
    target, awake = await site.add("only"), asyncio.Event()

    async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with contextlib.closing(sink):
            while data := await source.read(1 << 16):
                await awake.wait()
                sink.write(data)

    async def kernel(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        far_reader, far_writer = await asyncio.open_connection(*address.split(target))
        await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

    awake.set()
    site.links["only"].timeout_s = 60  # It counts no silence while it stands still.
    async with serving(kernel) as entry, site.worker(entry, link_timeout_s=1) as worker:
        await site.all_linked()
        await site.reports("only", 1)
        [link], seat = worker.connections, site.links["only"].servers[SERVER]
        awake.clear()
        await until(lambda: link.quiet_s > 2)
        awake.set()
        await site.reports("only", 4)
        assert (worker.connections, site.links["only"].servers[SERVER]) == ({link}, seat)


async def test_the_worker_and_its_check_go_through_the_proxy(site: Site) -> None:
    async with proxy(await site.add("only")) as (where, _), site.worker("far.test:443", proxy=where):
        await site.all_linked()
        [found] = (await survey(site.config("far.test:443", proxy=where), site.credentials)).findings
        assert found.passed and found.detail.endswith(f"ms, through the proxy {where}")
    [found] = (await survey(site.config("far.test:443", proxy=where), site.credentials)).findings
    assert not found.passed and found.detail.startswith(f"the proxy {where} cannot be reached")


def test_a_firm_whose_list_has_led_to_a_coordinator_keeps_to_its_list() -> None:
    routes, front = Routes(["link.example.org:443"]), Route("link.example.org:443", "east")
    routes.learn({"east": "a.example.org:8401"})
    assert routes.to("east") == [[front], [Route("a.example.org:8401")]]
    assert [routes.label(front, turn) for turn in range(4)] == ["a", "a", "", ""]
    routes.led(front.address, "east")
    assert routes.to("east") == [[front], []]
