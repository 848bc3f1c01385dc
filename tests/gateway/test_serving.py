"""HTTPS and draining."""

import asyncio
import contextlib
import select
import socket
import ssl
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import pytest
import uvloop
from cryptography.hazmat.primitives.asymmetric import rsa

from enbanc.config import ConfigError, GatewayConfig
from enbanc.gateway.cluster.isolation import Isolation
from enbanc.gateway.http import https
from enbanc.gateway.node import serving
from enbanc.store import Unavailable, open_store
from enbanc.wire.identity.certificates import Root, key_pem, new_key
from tests.gateway.rig import Client, Rig, Stream, issue_certificate, until


@pytest.mark.parametrize("listen", ["0.0.0.0:8400", "[::]:8400", "enbanc.example.org:80"])
def test_plain_http_stays_on_loopback_unless_a_proxy_is_in_front(listen: str) -> None:
    with pytest.raises(ConfigError, match="behind_proxy"):
        https.configure(GatewayConfig(store="unused", listen=listen))
    assert https.configure(GatewayConfig(store="unused", listen=listen, behind_proxy=True)) is None


def test_a_bad_certificate_names_its_key_and_file(tmp_path: Path) -> None:
    issue_certificate(tmp_path)
    cert = str(tmp_path / "cert.pem")
    for key, cause in (
        (None, "both"),
        (cert, "private key"),
        (str(tmp_path / "lost.pem"), "tls_key: .*lost.pem"),
    ):
        with pytest.raises(ConfigError, match=cause):
            https.configure(GatewayConfig(store="unused", tls_cert=cert, tls_key=key))


async def test_https_streams_and_picks_up_a_renewed_certificate(rig: Rig, tmp_path: Path) -> None:
    trust = issue_certificate(tmp_path)
    files = {"tls_cert": str(tmp_path / "cert.pem"), "tls_key": str(tmp_path / "key.pem")}
    url = await rig.stack.enter_async_context(
        serving(GatewayConfig(store="given", listen="127.0.0.1:0", **files), rig.store)
    )
    user, session = Client(rig.http, url, rig.user.key), await rig.user.create(max_tokens=1)

    async def renewed() -> bool:
        try:
            return bool(await user.call("GET", "/health", ssl=trust))
        except aiohttp.ClientConnectorCertificateError:
            return False

    async with user.stream(session, ssl=trust) as stream:
        assert "Strict-Transport-Security" in stream.response.headers
        trust = issue_certificate(tmp_path)
        await until(renewed)
        await rig.puppet.commit(session, [500])
        assert [event.name for event in await stream.rest()] == ["commit", "done"]


async def test_a_renewal_may_change_the_type_of_key(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(https, "_WATCH_S", 0.02)
    root, cert, key = Root.create("test"), tmp_path / "cert.pem", tmp_path / "key.pem"
    issue_certificate(tmp_path)
    config = GatewayConfig(store="given", listen="127.0.0.1:0", tls_cert=str(cert), tls_key=str(key))
    port = int((await rig.stack.enter_async_context(serving(config, rig.store))).rpartition(":")[2])

    async def serves_the_files() -> bool:
        hosts = ("127.0.0.1", "localhost")  # A client names the host only if it is no address.
        served = {await asyncio.to_thread(ssl.get_server_certificate, (host, port)) for host in hosts}
        return served == {cert.read_text()}

    for private in (rsa.generate_private_key(65537, 2048), new_key()):
        key.write_bytes(key_pem(private))
        cert.write_bytes(root.sign(private.public_key(), "gateway", role="gateway", days=30))
        await until(serves_the_files)


@pytest.mark.parametrize("finishes", [True, False])
async def test_a_drain_sends_resumable_streams_away_and_waits_for_the_others(
    rig: Rig, finishes: bool
) -> None:
    gateway = serving(
        GatewayConfig(store="given", listen="127.0.0.1:0", drain_s=30 if finishes else 0.5), rig.store
    )
    user = Client(rig.http, await gateway.__aenter__(), rig.user.key)
    body = {"model": "enbanc", "prompt": "The", "stream": True, "max_tokens": 1}
    async with user.request("POST", "/v1/completions", json=body) as compatible:
        session = await rig.puppet.next_session()
        async with user.stream(session) as native:
            draining = asyncio.create_task(gateway.__aexit__(None, None, None))
            assert await native.rest() == []
        if finishes:
            assert (await user.get("/ready", 503))["error"]["code"] == "draining"
            await rig.puppet.commit(session, [500])
        last = (await Stream(compatible).rest())[-1].data
    await draining
    assert last == "[DONE]" if finishes else last["error"]["code"] == "draining"
    assert (await rig.user.get(f"/v1/sessions/{session}"))["state"] == (
        "finished" if finishes else "cancelled"
    )


async def test_a_gateway_cut_off_from_the_cluster_sends_clients_elsewhere(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def unreachable(*_: object, **__: object) -> None:
        raise Unavailable("no route")

    async def back() -> bool:
        async with rig.user.request("GET", "/v1/me") as response:
            return response.status == 200

    session = await rig.user.create()
    async with rig.user.stream(session) as stream:
        monkeypatch.setattr(rig.store.database, "read", unreachable)
        rig.puppet.crash()
        assert await stream.rest() == []
    assert (await rig.user.get(f"/v1/sessions/{session}/stream", 503))["error"]["code"] == "isolated"
    await rig.user.get("/health", 503)
    monkeypatch.undo()
    await until(back)


def test_a_burst_of_connections_is_accepted_in_few_turns_of_the_loop(tmp_path: Path) -> None:
    """On the loop that a gateway really runs on."""

    async def turns_until_answered(connections: int) -> int:
        config = GatewayConfig(store=f"sqlite://{tmp_path}/store.db", listen="127.0.0.1:0")
        async with await open_store(config.store) as store, serving(config, store) as url:
            with contextlib.ExitStack() as stack:
                for _ in range(connections):
                    last = stack.enter_context(socket.create_connection(("127.0.0.1", urlsplit(url).port)))
                last.sendall(b"GET /health HTTP/1.0\r\n\r\n")
                turns = 0
                while not select.select([last], [], [], 0)[0]:
                    turns += 1
                    await asyncio.sleep(0)
                return turns

    assert uvloop.run(turns_until_answered(100)) < 40


async def test_a_gateway_that_alone_lacks_the_store_fails_a_balancers_check(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def health_is(status: int) -> bool:
        async with rig.user.request("GET", "/health") as response:
            return response.status == status

    monkeypatch.setattr(Isolation, "_store_answers_only_others", lambda _: True)
    await until(lambda: health_is(503))
    assert "cannot reach the store" in (await rig.user.get("/health", 503))["error"]["message"]
    monkeypatch.undo()
    await until(lambda: health_is(200))


async def test_requests_that_wait_for_the_store_end_when_the_gateway_is_cut_off(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A write may have happened, so its caller is not told that it was refused."""
    stuck, release = asyncio.Event(), asyncio.Event()

    async def hanging(*_: object, **__: object) -> None:
        stuck.set()
        await release.wait()
        raise Unavailable("no route")

    async def outcome(method: str, path: str) -> tuple[int, str]:
        async with rig.user.request(method, path) as response:
            return response.status, (await response.json())["error"]["code"]

    session = await rig.user.create()
    monkeypatch.setattr(rig.store.sessions, "delete", hanging)
    deleting = asyncio.create_task(outcome("DELETE", f"/v1/sessions/{session}"))
    await stuck.wait()
    monkeypatch.setattr(rig.store.database, "read", hanging)
    reading = asyncio.create_task(outcome("GET", "/v1/me"))
    rig.puppet.crash()
    assert await asyncio.gather(deleting, reading) == [(504, "outcome_unknown"), (503, "isolated")]
    monkeypatch.undo()
    release.set()
