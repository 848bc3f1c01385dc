"""Scripted servers on real sockets, against a real engine."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable

import msgspec
import pytest
from enbanc.coordinator.engine import Engine
from msgspec.structs import replace

from enbanc.coordinator.links import Downlink, Links
from enbanc.coordinator.panel import Panel
from enbanc.domain.roster import Member, Roster
from enbanc.domain.settings import Settings
from enbanc.models.standins import standin_tokenizer
from enbanc.wire.channel import Channel
from enbanc.wire.frames import frame
from enbanc.wire.link import Hello, Notice, Offer, Release, Serve, ToWorker

TOKENIZER = standin_tokenizer()
OFFER = Offer("model-a", TOKENIZER.vocabulary, 4096, "probe")
HELLO = Hello("a", 0, [OFFER], 1 << 20, True)


class Server(Channel[ToWorker]):
    """It says hello and heartbeats, and never answers."""

    def __init__(self) -> None:
        super().__init__(msgspec.msgpack.Decoder(ToWorker), timeout_s=60, max_message=9999, max_queue=9999)
        self.frames.max_payload = 1 << 20
        self.got: asyncio.Queue[ToWorker] = asyncio.Queue()
        self.on_message = self.got.put_nowait

    def on_payload(self, lane: int, payload: bytes) -> None:
        pass


class Court:
    def __init__(self) -> None:
        self.links = Links(60, lambda: None, lambda: None)
        self.panel = self.convene("model-a")
        self.port = 0
        self.servers: list[Server] = []

    def convene(self, model: str) -> Panel:
        roster = Roster((Member("a", 1, model),), TOKENIZER.vocabulary, 4096)
        panel = Panel(roster, TOKENIZER, Engine(roster, None), time.monotonic())
        self.links.add(panel)
        return panel

    async def join(self, hello: Hello) -> Server:
        _, server = await asyncio.get_running_loop().create_connection(Server, "127.0.0.1", self.port)
        self.servers.append(server)
        server.send(hello)
        return server

    def ask(self) -> None:
        self.panel.engine.open("session", [1, 500, 600], 0, Settings(seed=1), time.monotonic())
        assert self.panel.engine.step(time.monotonic()).sends


@pytest.fixture
async def court() -> AsyncIterator[Court]:
    court = Court()
    listener = await asyncio.get_running_loop().create_server(lambda: Downlink(court.links), "127.0.0.1", 0)
    court.port = listener.sockets[0].getsockname()[1]
    yield court
    listener.close()
    for channel in [*court.servers, *court.links.servers.values()]:
        channel.close("done")


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(60):
        while not condition():  # noqa: ASYNC110
            await asyncio.sleep(0.02)


@pytest.mark.parametrize(
    ("hello", "cause"),
    [
        (replace(HELLO, firm="b"), "not in roster"),
        (replace(HELLO, offers=[replace(OFFER, model="other")]), "needs model model-a"),
        (
            replace(HELLO, offers=[replace(OFFER, vocabulary=replace(OFFER.vocabulary, tokenizer="x"))]),
            "tokenizer",
        ),
        (replace(HELLO, offers=[replace(OFFER, context=100)]), "shorter context"),
    ],
)
async def test_a_wrong_server_is_told_why_and_never_seated(court: Court, hello: Hello, cause: str) -> None:
    notice = await (await court.join(hello)).got.get()
    assert isinstance(notice, Notice)
    assert cause in notice.reason
    assert not court.panel.seats
    assert court.panel.roll_call(time.monotonic())[0] == ["a"]


@pytest.mark.parametrize("number", [0, 1], ids=["reconnect", "second server"])
async def test_other_probe_scores_are_refused(court: Court, number: int) -> None:
    first = await court.join(HELLO)
    assert await first.got.get() == Serve(1, "model-a")
    first.close("restart")
    await until(lambda: not court.panel.seats)
    second = await court.join(replace(HELLO, server=number, offers=[replace(OFFER, probe="drifted")]))
    assert "probes" in (await second.got.get()).reason
    assert not court.panel.seats


async def test_a_duplicate_number_does_not_unseat_a_live_server(court: Court) -> None:
    first = await court.join(HELLO)
    await first.got.get()
    seats = dict(court.panel.seats)
    assert "its own number" in (await (await court.join(HELLO)).got.get()).reason
    assert court.panel.seats == seats


async def test_one_server_serves_two_rosters_until_one_drains(court: Court) -> None:
    server = await court.join(replace(HELLO, offers=[OFFER, replace(OFFER, model="model-b", probe="b")]))
    assert await server.got.get() == Serve(1, "model-a")
    newer = court.convene("model-b")
    assert await server.got.get() == Serve(2, "model-b")
    court.links.remove(court.panel.id)
    assert await server.got.get() == Release(1)
    assert (len(court.panel.seats), len(newer.seats)) == (0, 1)


async def test_a_malformed_answer_unseats_the_server(court: Court) -> None:
    server = await court.join(HELLO)
    await server.got.get()
    court.ask()
    server.write(frame(1, b"\xff" * 40))
    await server.ended
    assert not court.panel.seats


async def test_heartbeats_and_reconnects_do_not_excuse_a_missing_answer(court: Court) -> None:
    server = await court.join(HELLO)
    await server.got.get()
    court.ask()
    await until(lambda: court.panel.roll_call(time.monotonic())[1] == ["a"])
    assert not server.ended.done()
    server.close("restart")
    await until(lambda: not court.panel.seats)
    await (await court.join(HELLO)).got.get()
    court.panel.engine.step(time.monotonic())
    assert court.panel.roll_call(time.monotonic()) == (["a"], ["a"])
