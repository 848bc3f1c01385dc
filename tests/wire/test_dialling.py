"""Every kind of connection gets past a name's dead address, and a failure names its hop."""

import asyncio
import base64
import contextlib
import itertools
import sys
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from enbanc.client.transport import Transport
from enbanc.config import ConfigError, WorkerConfig, load
from enbanc.lab.ports import Ports
from enbanc.store.postgres import servers
from enbanc.wire import address
from enbanc.wire.channel import Channel, Guard
from enbanc.wire.dialling import Backoff, connect
from enbanc.wire.identity.authority import Authority
from enbanc.wire.identity.credentials import Credentials, Role
from enbanc.wire.link import Notice
from enbanc.wire.proxies import proxy_for
from tests.wire.paths import NAME, SILENT, proxy, serving, silent_first_address

linux = pytest.mark.skipif(sys.platform != "linux", reason="needs 127.0.0.2")


class End(Channel[Notice]):
    """The dialled end says a word, on which the other hangs up."""

    def __init__(self, credentials: Credentials, peer: Role) -> None:
        guard = Guard(credentials, (peer,))
        super().__init__(msgspec.msgpack.Decoder(Notice), guard, timeout_s=4, max_message=99, max_queue=999)
        self.found_nobody = False

    def on_open(self) -> None:
        if self.identity.role == Role.FIRM:
            self.send(Notice("reached"))

    def on_message(self, message: Notice) -> None:
        self.close(message.reason)

    def on_nobody(self) -> None:
        self.found_nobody = True


def issue(authority: Path, role: Role) -> Credentials:
    return Credentials(Authority.create(authority).ensure(role, "a", authority / role), role)


@pytest.fixture
async def peer(tmp_path):
    ours, theirs, names = issue(tmp_path, Role.FIRM), issue(tmp_path, Role.COORDINATOR), []
    theirs.for_firms.sni_callback = lambda _, name, __: names.append(name)
    loop = asyncio.get_running_loop()
    server = await loop.create_server(lambda: End(theirs, Role.FIRM), "127.0.0.1", 0, ssl=theirs.for_firms)
    port = server.sockets[0].getsockname()[1]
    yield SimpleNamespace(
        port=port, address=f"127.0.0.1:{port}", names=names, end=lambda: End(ours, Role.COORDINATOR)
    )
    server.close()


@linux
async def test_a_channel_tries_a_names_second_address(peer, monkeypatch):
    with silent_first_address(monkeypatch, peer.port) as name:
        assert await connect(f"{name}:{peer.port}", peer.end(), label="east") == "reached"
    assert peer.names == [f"east.{name}"]


@linux
async def test_so_does_the_way_to_a_proxy(peer, monkeypatch):
    async with proxy(peer.address) as (where, _):
        with silent_first_address(monkeypatch, port := address.split(where)[1]) as name:
            assert await connect("far.test:443", peer.end(), proxy=f"{name}:{port}") == "reached"


@linux
async def test_the_next_dial_passes_an_address_that_accepts_and_says_nothing(peer, monkeypatch):
    with silent_first_address(monkeypatch, peer.port):
        pass
    async with serving(lambda reader, _: reader.read(), SILENT, peer.port):
        reasons = [await connect(f"{NAME}:{peer.port}", peer.end(), turn=turn) for turn in range(2)]
    assert reasons == [
        f"TLS: {NAME}:{peer.port} accepts, but no coordinator answers there (no answer)",
        "reached",
    ]


@linux
async def test_the_python_client_tries_a_names_second_address_without_waiting_for_the_first(monkeypatch):
    async def gateway(_: web.BaseRequest) -> web.Response:
        return web.Response(text="reached")

    def get(url: str) -> bytes:
        with Transport([url], "key", None).open("GET", "/", timeout_s=60) as answer:
            return answer.read()

    monkeypatch.setenv("no_proxy", "*")
    async with RawTestServer(gateway) as server, asyncio.timeout(30):
        with silent_first_address(monkeypatch, server.port) as name:
            assert await asyncio.to_thread(get, f"http://{name}:{server.port}") == b"reached"


@linux
async def test_postgresql_is_tried_at_a_names_second_address(monkeypatch):
    async def database(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readexactly(8)
        writer.write(b"N")

    async with serving(database) as where:
        port = address.split(where)[1]
        with silent_first_address(monkeypatch, port) as name, pytest.raises(OSError, match="rejected SSL"):
            await servers.connect(host=name, port=port, user="enbanc", ssl="require")


async def test_a_proxy_gets_the_name_and_the_password(peer, monkeypatch):
    async with proxy(peer.address) as (where, heads):
        monkeypatch.setenv("https_proxy", f"http://M%C3%BCller:p%40ss@{where}/")
        monkeypatch.setenv("no_proxy", "")
        assert await connect("far.test:443", peer.end(), proxy=None) == "reached"
    login = base64.b64encode("Müller:p@ss".encode())
    assert heads == [
        b"CONNECT far.test:443 HTTP/1.1\r\nHost: far.test:443\r\nProxy-Authorization: Basic %b\r\n\r\n"
        % login
    ]


@pytest.mark.parametrize(
    ("host", "setting", "wanted"),
    [
        ("link.example.org", None, "http://usual:3128"),
        ("link.example.org", "direct", None),
        ("link.near.test", None, None),
        ("link.near.test", "http://own:1", "http://own:1"),
        ("127.0.0.1", None, None),
    ],
)
def test_the_setting_outranks_the_environment(monkeypatch, host, setting, wanted):
    monkeypatch.setenv("https_proxy", "usual:3128")
    monkeypatch.setenv("no_proxy", "other.test, .near.test")
    assert (found.origin if (found := proxy_for(host, setting)) else None) == wanted


@pytest.mark.parametrize(
    "url", ["https://u:secret@p:1", "http://u:secret/x@p:1", "http://u:1#secret@p:1", ""]
)
def test_a_wrong_proxy_setting_is_refused_without_its_password(url):
    flags = {"firm": "a", "identity": "i", "models": ["m"], "coordinators": ["c:1"], "proxy": url}
    with pytest.raises(ConfigError, match="--proxy: a proxy is written") as refusal:
        load(WorkerConfig, None, flags)
    assert "secret" not in str(refusal.value)


@pytest.mark.parametrize(
    ("login", "reply", "words"),
    [
        ("", b"HTTP/1.1 407 Who\r\n", "wants a user and password (407 Who)"),
        ("u:secret@", b"HTTP/1.1 407 Who\r\n", "refuses the user or password (407 Who)"),
        ("", b"HTTP/1.0 403 No\r\n", "does not allow far.test:443 (403 No)"),
        ("", b"HTTP/1.1 502\r\n", "cannot reach far.test:443 (502)"),
        ("", b"SSH-2.0\r\n", "gave no HTTP answer when asked for far.test:443"),
    ],
)
async def test_a_proxys_refusal_is_put_in_words(peer, login, reply, words):
    async with proxy(peer.address, reply) as (where, _):
        reason = await connect("far.test:443", peer.end(), proxy=f"http://{login}{where}")
    assert reason == f"the proxy {where} {words}"


async def test_a_closed_port_means_that_nobody_is_there_unless_it_is_the_proxys(peer):
    with contextlib.closing(Ports()) as ports:
        port, direct, proxied = ports.reserve(), peer.end(), peer.end()
        refused = f"port {port} of 127.0.0.1: Connection refused"
        assert await connect(f"127.0.0.1:{port}", direct) == refused
        reason = await connect(peer.address, proxied, proxy=f"127.0.0.1:{port}")
    assert reason == f"the proxy 127.0.0.1:{port} cannot be reached: {refused}"
    assert (direct.found_nobody, proxied.found_nobody) == (True, False)


async def test_a_strangers_certificate_is_named(peer, tmp_path):
    stranger = End(issue(tmp_path / "other", Role.FIRM), Role.COORDINATOR)
    assert "is not good for this consortium" in await connect(peer.address, stranger)


def test_redials_grow_rare_but_add_little_to_an_outage():
    backoff, times = Backoff(), [1000.0]
    while times[-1] < 1600:
        backoff.ended(times[-1], times[-1], SimpleNamespace(heard_at=0))
        times.append(backoff.due_at)
    assert len(times) < 420
    assert all(b - a <= min(max(0.2, (a - 1000) / 10), 2) for a, b in itertools.pairwise(times))
    backoff.ended(1600, 1700, SimpleNamespace(heard_at=1700))
    backoff.ended(1700, 1700, SimpleNamespace(heard_at=0))
    assert backoff.due_at <= 1700.2
