"""Large states go beside the beats, in order, to a twin alone, and a fault there only ends the link."""

import asyncio
import ssl
import threading
import time
from collections.abc import Callable

import numpy as np
import psutil
import pytest

from enbanc.lab.bench.twins import mirror_of
from enbanc.models.base import Model
from enbanc.tuning import Tuning
from enbanc.wire import address
from enbanc.wire.identity.credentials import Credentials, Role
from enbanc.wire.link import Linked
from enbanc.wire.twins import MAX_ANNOUNCED, PIPE_MARK, TICKET_BYTES, Beat, Parcel
from enbanc.worker.cache.chores import run_chores
from enbanc.worker.twins import books, bulk
from enbanc.worker.twins.decrypter import SIZE
from enbanc.worker.twins.exchange import Exchange
from tests.coordinator.court import until
from tests.worker.test_twin_network import Firm, firm, linked  # noqa: F401

SESSIONS, TOKENS = 3, 400


class Wide(Model):
    """Every number in its states depends on the token and on its place in the row."""

    fingerprint, state_bytes = "wide", 64 << 10

    def __init__(self) -> None:
        self.got: list[tuple[int, int, int, bool]] = []
        self.largest = 0

    def probabilities(self, handle, prefix):
        raise AssertionError("nothing is scored")

    def save(self, handle, prefix, start):
        return prefix[start:, None] * 100_000 + np.arange(self.state_bytes // 4, dtype=np.int32)

    def extend(self, handle, prefix, start, states):
        self.got.append(
            (handle, start, len(prefix), np.array_equal(states, self.save(handle, prefix, start)))
        )

    def absorb(self, stretches, states):
        self.largest = max(self.largest, states.nbytes)
        super().absorb(stretches, states)


class Pair:
    """Server 1 wants all that server 0 has read."""

    def __init__(self, servers: Firm) -> None:
        self.firm, self.model = servers, Wide()
        spare = mirror_of(self.model, 0, 1, 2).forest
        books.warm(spare.slots, spare.tokens)
        self.mirrors = [mirror_of(self.model, at, SESSIONS, TOKENS + 1) for at in range(2)]
        self.exchanges = [Exchange({0: mirror}, Tuning()) for mirror in self.mirrors]
        self.servers = [servers.start(at, exchange=self.exchanges[at]) for at in range(2)]
        self.read = self.mirrors[0].forest.slots["read"]

    async def run_until(self, condition: Callable[[], object]) -> None:
        def step() -> object:
            for server, exchange in zip(self.servers, self.exchanges, strict=True):
                server.twins.deliver()
                run_chores(exchange.take(time.monotonic(), 1.0) + exchange.give(time.monotonic()))
                server.twins.flush()
            return condition()

        await until(step)

    async def hand_over(self, tokens: int) -> None:
        """Up to this many of each session."""
        self.read[:] = tokens
        await self.run_until(lambda: self.exchanges[1].taken == SESSIONS * tokens)
        ends = dict.fromkeys(range(1, SESSIONS + 1), 0)
        for handle, start, end, is_right in self.model.got:
            assert (start, is_right) == (ends[handle], True)
            ends[handle] = end

    @property
    def losses(self) -> list[int]:
        return [server.told.count(Linked(frozenset())) for server in self.servers]


@pytest.fixture
async def pair(firm: Firm) -> Pair:  # noqa: F811
    pair = Pair(firm)
    await until(lambda: all(map(linked, pair.servers)))
    return pair


def pipe_threads() -> int:
    return sum(thread.name.startswith("pipe") for thread in threading.enumerate())


async def test_large_states_arrive_whole_in_bounded_parcels(pair: Pair) -> None:
    await pair.hand_over(TOKENS)
    assert pair.model.largest == 16 << 20
    assert pair.losses == [0, 0]
    decrypters = [each for each in psutil.Process().children() if "decrypter" in " ".join(each.cmdline())]
    assert pipe_threads()
    assert decrypters
    pair.servers[0].task.cancel()
    await until(lambda: not pipe_threads() and not any(each.is_running() for each in decrypters))


async def test_small_states_open_no_pipe(pair: Pair) -> None:
    pair.read[0] = 2
    await pair.run_until(lambda: pair.model.got)
    assert pair.model.got == [(1, 0, 2, True)]
    assert not pair.servers[0].twins.outgoing[1]._outflow._tasks


async def test_beats_pass_a_slow_parcel_and_later_parcels_do_not(pair: Pair, monkeypatch) -> None:
    gate, write = threading.Event(), bulk._write

    def hold_the_first(tls: ssl.SSLSocket, load) -> None:
        if not any(load.rest[:4]):
            gate.wait(60)
        write(tls, load)

    monkeypatch.setattr(bulk, "_write", hold_the_first)
    waiting = pair.servers[1].twins.incoming[0]._inflow._waiting
    try:
        for count, tokens in enumerate((50, 100, 101), 1):  # two on pipes, then one in a beat
            pair.read[0] = tokens
            await pair.run_until(lambda count=count: len(waiting) >= count)
        await pair.run_until(lambda: waiting[1][1].done)
        assert not pair.model.got
    finally:
        gate.set()
    await pair.hand_over(101)
    assert pair.losses == [0, 0]


def cut(tls: ssl.SSLSocket, load) -> None:
    tls.sendall(SIZE.pack(len(load.rest)) + load.rest[:100_000])
    raise ConnectionError


def corrupt(tls: ssl.SSLSocket, load) -> None:
    super(ssl.SSLSocket, tls).sendall(b"\x17\x03\x03\x00\x40" + bytes(64))


@pytest.mark.parametrize("fault", [cut, corrupt, lambda *_: None], ids=["cut", "corrupt", "stalled"])
async def test_a_broken_pipe_ends_the_link_and_the_next_link_carries_on(
    pair: Pair, monkeypatch, fault
) -> None:
    with monkeypatch.context() as patch:
        patch.setattr(bulk, "_write", fault)
        patch.setattr(bulk, "STALLED_S", 60 if fault in (cut, corrupt) else 0.2)
        pair.read[:] = 10
        await pair.run_until(lambda: all(pair.losses))
        assert not pair.model.got
    await pair.hand_over(10)


async def test_a_twin_cannot_announce_more_than_the_limit(pair: Pair) -> None:
    parcel = Parcel("wide", 0, 0, b"", "|u1", (1 << 30,), b"", piped=1 << 30)
    line = pair.servers[1].twins.incoming[0]
    pair.servers[0].twins.outgoing[1].send(Beat(1, parcels=[parcel] * ((MAX_ANNOUNCED >> 30) + 1)))
    assert "more states than" in await line.ended


def credentials_of(servers: Firm, name: str) -> Credentials:
    root = servers.court.credentials.firms_root.pem()
    return Credentials(servers.court.issue(Role.FIRM, name).folder, Role.FIRM, root)


@pytest.mark.parametrize(
    ("wrong", "words"),
    [("firm", "certificate there is b's"), ("index", "another link"), ("size", "size that it announced")],
)
async def test_a_pipe_must_be_its_links_own(pair: Pair, wrong: str, words: str) -> None:
    sender, line = pair.servers[0].twins.outgoing[1], pair.servers[1].twins.incoming[0]
    credentials = credentials_of(pair.firm, "b") if wrong == "firm" else sender.guard.credentials
    sender.send(Beat(1, parcels=[Parcel("wide", 0, 0, b"", "|u1", (8,), b"", piped=8)]))
    _, writer = await asyncio.open_connection(*address.split(pair.firm.addresses[1]))
    writer.write(PIPE_MARK + sender._ticket + b"\0")
    await writer.start_tls(credentials.client)
    for block in (sender._ticket + bytes([wrong == "index"]), bytes(8 + (wrong == "size"))):
        writer.write(SIZE.pack(len(block)) + block)
    assert words in await line.ended
    writer.transport.abort()


@pytest.mark.parametrize("first", [PIPE_MARK + bytes(TICKET_BYTES + 1), PIPE_MARK, b"GET / HTTP/1.1\r\n\r\n"])
async def test_a_stranger_costs_no_process_and_no_link(pair: Pair, first: bytes) -> None:
    reader, writer = await asyncio.open_connection(*address.split(pair.firm.addresses[1]))
    writer.write(first)
    writer.write_eof()
    await reader.read()
    writer.close()
    assert not pair.servers[1].twins.incoming[0]._inflow._tasks
    assert pair.losses == [0, 0]


async def test_no_state_goes_to_another_firm_that_has_taken_the_address(pair: Pair) -> None:
    line = pair.servers[0].twins.outgoing[1]
    pair.servers[1].twins.incoming[0].guard.credentials.folder = credentials_of(pair.firm, "b").folder
    pair.read[:] = 10
    await pair.run_until(line.ended.done)
    assert "the certificate there is b's" in line.ended.result()
    assert not pair.model.got
