"""A coordinator's links, with a real engine, store and authority, and scripted servers to dial them."""

import asyncio
import time
import uuid
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import msgspec
import pytest

from enbanc.coordinator.engine import Engine
from enbanc.coordinator.firms.links import Downlink, Links
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.firms.trust import Trust
from enbanc.domain.roster import Member, Roster
from enbanc.domain.settings import Settings
from enbanc.models.standins import standin_tokenizer
from enbanc.store import Store, open_store
from enbanc.wire import address
from enbanc.wire.channel import Channel, Guard
from enbanc.wire.dialling import connect
from enbanc.wire.identity.authority import Authority
from enbanc.wire.identity.credentials import Credentials, Role
from enbanc.wire.link import Hello, Offer, ToWorker, Welcome

TOKENIZER = standin_tokenizer()
OFFER = Offer("model-a", TOKENIZER.vocabulary, 4096, "probe")
HELLO = Hello("a", 0, [OFFER], 1 << 20, True, "1.0", 1)


class Server(Channel[ToWorker]):
    """It says hello and heartbeats, and never answers."""

    def __init__(self, credentials: Credentials, first: msgspec.Struct) -> None:
        guard = Guard(credentials, (Role.COORDINATOR,))
        super().__init__(
            msgspec.msgpack.Decoder(ToWorker), guard, timeout_s=60, max_message=9999, max_queue=9999
        )
        self.frames.max_payload = 1 << 20
        self.got: asyncio.Queue[ToWorker] = asyncio.Queue()
        self.on_open = lambda: self.send(first)
        self.running: asyncio.Task[str] | None = None

    def on_message(self, message: ToWorker) -> None:
        if not isinstance(message, Welcome):
            self.got.put_nowait(message)

    def on_payload(self, lane: int, payload: bytes) -> None:
        pass


class Court:
    def __init__(self, folder: Path, store: Store) -> None:
        self.folder = folder
        self.store = store
        self.authority = Authority.create(folder / "authority")
        self.credentials = self.issue(Role.COORDINATOR, "coordinator")
        self.address = ""
        self.servers: list[Server] = []
        self.restart()

    def restart(self) -> None:
        self.links = Links(Trust(self.store, self.credentials), 60, lambda: None, lambda: None)
        self.panel = self.convene("model-a")

    def issue(self, role: Role, name: str, days: float | None = None) -> Credentials:
        return Credentials(self.authority.issue(role, name, self.folder / uuid.uuid4().hex, days=days), role)

    def convene(self, model: str) -> Panel:
        roster = Roster((Member("a", 1, model),), TOKENIZER.vocabulary, 4096)
        panel = Panel(roster, TOKENIZER, Engine(roster, None), time.monotonic())
        self.links.add(panel)
        return panel

    async def join(self, hello: Hello, credentials: Credentials | None = None) -> Server:
        server = Server(credentials or self.issue(Role.FIRM, hello.firm), hello)
        server.running = asyncio.create_task(connect(self.address, server))
        self.servers.append(server)
        return server

    def ask(self) -> None:
        self.panel.engine.open("session", [1, 500, 600], 0, Settings(seed=1), time.monotonic())
        assert self.panel.engine.step(time.monotonic()).sends


@pytest.fixture
async def court(tmp_path: Path) -> AsyncIterator[Court]:
    async with await open_store(str(tmp_path / "store.db")) as store:
        court = Court(tmp_path, store)
        listener = await asyncio.get_running_loop().create_server(
            lambda: Downlink(court.links), "127.0.0.1", 0, ssl=court.credentials.for_firms
        )
        court.address = address.join(*listener.sockets[0].getsockname())
        yield court
        listener.close()
        for channel in [*court.servers, *court.links.servers.values()]:
            channel.close("done")
        await asyncio.gather(*(server.running for server in court.servers))


async def until(condition: Callable[[], object]) -> None:
    async with asyncio.timeout(60):
        while not condition():  # noqa: ASYNC110
            await asyncio.sleep(0.02)
