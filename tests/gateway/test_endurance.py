"""What must not end a gateway, a drain or a stream, and what its probes must admit."""

import asyncio
import errno
import socket
from urllib.parse import urlsplit

import psutil
import pytest

from enbanc.config import GatewayConfig
from enbanc.gateway.app import build
from enbanc.gateway.cluster.coordinators import Coordinators
from enbanc.gateway.context import Gateway
from enbanc.gateway.node import serving
from tests.gateway.rig import Rig, until

COMPLETION = {"model": "enbanc", "prompt": "The Licensee", "max_tokens": 1}


async def test_a_chore_that_raises_is_run_again(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    failures = []

    def out_of_files(_: object) -> None:
        failures.append(None)
        raise OSError(errno.EMFILE, "Too many open files")

    monkeypatch.setattr(psutil.Process, "memory_info", out_of_files)
    await until(lambda: len(failures) > 1)
    await rig.user.create()


async def test_a_drain_outlasts_the_coordinators_crash(rig: Rig) -> None:
    gateway = serving(GatewayConfig(store="given", listen="127.0.0.1:0"), rig.store)
    user = await rig.client("Grace", await gateway.__aenter__())
    asking = asyncio.create_task(user.call("POST", "/v1/completions", json=COMPLETION))
    session = await rig.puppet.next_session()
    draining = asyncio.create_task(gateway.__aexit__(None, None, None))
    rig.puppet.crash()
    await until(lambda: _lacks_coordinators(rig))
    await rig.puppet.start()
    await rig.puppet.commit(session, rig.spell("shall"))
    assert (await asking)["choices"][0]["text"] == " shall"
    await draining


async def _lacks_coordinators(rig: Rig) -> bool:
    async with rig.user.request("GET", "/health") as response:
        return not (await response.json()).get("coordinators")


async def test_a_drain_waits_for_a_request_that_is_still_starting(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    choose, waiting, go_on = Coordinators.choose, asyncio.Event(), asyncio.Event()

    async def held(*arguments: object) -> str:
        waiting.set()
        await go_on.wait()
        return await choose(*arguments)

    monkeypatch.setattr(Coordinators, "choose", held)
    gateway = serving(GatewayConfig(store="given", listen="127.0.0.1:0"), rig.store)
    user = await rig.client("Grace", url := await gateway.__aenter__())
    asking = asyncio.create_task(user.call("POST", "/v1/completions", json=COMPLETION))
    await waiting.wait()
    draining = asyncio.create_task(gateway.__aexit__(None, None, None))
    await until(lambda: _refuses(url))
    go_on.set()
    await rig.puppet.commit(await rig.puppet.next_session(), rig.spell("shall"))
    assert (await asking)["choices"][0]["text"] == " shall"
    await draining


def _refuses(url: str) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", urlsplit(url).port)) != 0


async def test_ready_is_refused_while_no_coordinator_can_write(rig: Rig) -> None:
    async def status() -> int:
        async with rig.user.request("GET", "/ready") as response:
            return response.status

    async def seen(wanted: int) -> bool:
        return await status() == wanted

    rig.puppet.report([], fit=False)
    await until(lambda: seen(503))
    rig.puppet.report([], fit=True)
    await until(lambda: seen(200))


async def test_ready_is_refused_while_the_cluster_is_full(rig: Rig) -> None:
    user = await rig.client("Grace", await rig.only_gateway(max_sessions=1, max_queued=1))
    for _ in "runs", "waits":
        await user.get("/ready")
        await user.create()
    await user.get("/ready", 503)


async def test_a_listed_site_may_use_every_method_of_every_users_route(rig: Rig) -> None:
    site = "https://chat.firm.test"
    url = await rig.gateway(cors_origins=[site])
    routes = build(Gateway(GatewayConfig(store="given"), rig.store)).router.routes()
    asked = {(each.method, each.resource.canonical) for each in routes}
    refused = []
    for method, path in asked:
        if path.startswith("/v1/") and not path.startswith(("/v1/admin/", "/v1/sign-in")):
            headers = {"Origin": site, "Access-Control-Request-Method": method}
            async with rig.http.options(
                url + path.replace("{", "").replace("}", ""), headers=headers
            ) as answer:
                refused += [(method, path)] * (answer.status != 200)
    assert refused == []


async def test_a_reader_that_keeps_reading_is_not_cut_during_one_long_write(rig: Rig) -> None:
    """It reads 200 KB a second at most, so each write of 1,024 events outlasts `slow_reader_s`."""
    user = await rig.client("Grace", url := await rig.gateway(slow_reader_s=0.7))
    body = {"model": "enbanc", "input": "The Licensee", "background": True, "max_output_tokens": 2048}
    response = (await user.call("POST", "/v1/responses", json=body))["id"]
    await rig.puppet.commit(await rig.puppet.next_session(), rig.spell("shall") * 2048)
    loop, received = asyncio.get_running_loop(), b""
    with socket.socket() as reader:
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        reader.setblocking(False)
        await loop.sock_connect(reader, ("127.0.0.1", urlsplit(url).port))
        head = f"Host: x\r\nAuthorization: Bearer {user.key}\r\nConnection: close"
        await loop.sock_sendall(
            reader, f"GET /v1/responses/{response}?stream=true HTTP/1.1\r\n{head}\r\n\r\n".encode()
        )
        while piece := await loop.sock_recv(reader, 2048):
            received += piece
            await asyncio.sleep(0.01)
    assert b"event: response.incomplete" in received
