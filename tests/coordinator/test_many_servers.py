"""What keeps hundreds of links cheap must hide no server's state."""

import asyncio
import socket
import time
from collections import Counter

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from enbanc.coordinator.firms import bulletin, door
from enbanc.coordinator.firms.links import Downlink
from enbanc.coordinator.placement.loads import SERVER, other_than
from enbanc.gateway.queue.forecast import Forecast, Reader
from enbanc.gateway.routes.metrics import _servers
from enbanc.sockets import open_listeners
from enbanc.wire import address
from enbanc.wire.feed import ServerStatus, Status
from enbanc.wire.feeds import Feeds, _Feed
from enbanc.wire.link import ServerReport
from tests.coordinator.court import HELLO, Court, until


def status_of(servers: list[ServerStatus], name: str = "one", *, partial: bool = False) -> Status:
    return Status(name, 0, {}, {}, {}, servers, {}, partial=partial)


def row(number: int, state: str = "serving", firm: str = "a") -> ServerStatus:
    return ServerStatus(firm, number, state, "", [], 10, 1, 2, 3)


@pytest.mark.parametrize("count", [2, 3, 4, 5, 7, 20])
def test_a_servers_copies_keep_to_three_twins_and_every_server_keeps_as_many(count):
    servers = np.zeros(count, SERVER)
    servers["present"] = True
    copies = [[other_than(servers, home, salt, 3) for salt in range(12)] for home in range(count)]
    assert all(
        len(set(own) - {home}) == len(set(own)) == min(count - 1, 3) for home, own in enumerate(copies)
    )
    assert Counter(copy for own in copies for copy in own) == dict.fromkeys(range(count), 12)


async def test_the_newest_caller_is_greeted_ahead_of_those_that_have_given_up(court: Court, monkeypatch):
    """Each of the others would hold the only turn for a minute."""
    for name, value in {"_AT_ONCE": 1, "_TURN_S": 60, "_HANDSHAKE_S": 60, "_STALE_S": 60}.items():
        monkeypatch.setattr(door, name, value)
    [listener] = await open_listeners("127.0.0.1", 0)
    court.address = address.join(*listener.getsockname())
    entrance = door.Door(lambda: Downlink(court.links), court.credentials.for_firms)
    silent = [socket.create_connection(listener.getsockname()) for _ in range(20)]
    running = asyncio.create_task(entrance.run([listener]))
    await until(lambda: len(entrance._waiting) == 19)
    await court.join(HELLO)
    await until(lambda: len(entrance._waiting) == 20)
    silent.pop().close()
    await until(lambda: court.links.servers)
    assert len(entrance._waiting) >= 18
    running.cancel()
    await asyncio.wait([running])
    for each in silent:
        each.close()


async def test_idle_servers_are_told_of_in_turn_but_a_change_at_once(court: Court, monkeypatch):
    monkeypatch.setattr(bulletin, "FEW_LINKS", 2)
    monkeypatch.setattr("enbanc.coordinator.firms.links.SILENCE_S", 600)
    for number in range(3):
        await court.join(replace(HELLO, server=number))
    await until(lambda: len(court.panel.seats) == 3)
    teller, links = bulletin.Bulletin(), court.links.servers
    feed = _Feed(feeds := Feeds(lambda _: None, lambda: None, lambda: None), "")

    def tell() -> int:
        partial, news = teller.is_partial, teller.news(links.values(), time.monotonic())
        sent = msgspec.msgpack.encode(status_of(news, partial=partial))
        feed.on_message(msgspec.msgpack.decode(sent, type=Status))
        return len(news)

    assert (tell(), sum(tell() for _ in range(12))) == (3, 3)
    assert feeds.statuses[0].servers == [each.status() for each in links.values()]
    links["a", 1].heard_at -= 601
    tell()
    assert feeds.serving.keys() == {("a", 0), ("a", 2)}
    links["a", 2].close("gone")
    teller.forget()
    tell()
    assert (len(feeds.statuses[0].servers), feeds.serving.keys()) == (2, {("a", 0)})


async def test_a_resting_server_is_excused_only_for_its_rest(court: Court, monkeypatch):
    monkeypatch.setattr("enbanc.wire.link.REST_S", 600)
    await court.join(HELLO)
    await until(lambda: court.panel.seats)
    line = court.links.servers["a", 0]
    line.on_message(ServerReport(rests=True))
    line.heard_at -= 3
    assert line.state == "serving"
    later = time.monotonic() + 603
    with monkeypatch.context() as patched:
        patched.setattr(time, "monotonic", lambda: later)
        assert line.state == "silent"


def test_a_server_serves_until_every_coordinator_has_lost_it():
    feeds = Feeds(lambda _: None, lambda: None, lambda: None)

    async def follow() -> None:
        first, second = _Feed(feeds, "first"), _Feed(feeds, "second")
        first.on_message(status_of([row(0)]))
        second.on_message(status_of([row(0, "silent")], "two"))
        assert feeds.serving.keys() == {("a", 0)}
        first.on_close("lost")
        assert not feeds.serving

    asyncio.run(follow())


def test_a_scrape_of_thousands_of_links_is_small_and_keeps_the_totals():
    servers = [row(number, firm=str(firm)) for firm in range(24) for number in range(20)]
    found = {each.name: each.samples for each in _servers([status_of(servers, str(n)) for n in range(20)])}
    assert {len(samples) for samples in found.values()} == {480}
    assert sum(sample.value for sample in found["enbanc_server_bytes_in"]) == 10 * 480 * 20


def test_a_cold_cluster_is_taken_to_bear_as_much_more_as_its_smallest_firm_has_servers():
    def output(*servers: int) -> float:
        forecast = Forecast(13)
        forecast.note_readers((Reader(str(at), n, 0, 0) for at, x in enumerate(servers) for n in range(x)), 1)
        return forecast.output

    assert output(20, 30) == 5 * output(4, 30) == 5 * output(1, 1)
