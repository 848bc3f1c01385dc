import asyncio
import socket
from pathlib import Path

import aiohttp
import pytest
import uvloop
from aiohttp import web

from enbanc.config import GatewayConfig
from enbanc.gateway.http import https
from enbanc.gateway.http.accepting import SteadySite
from tests.gateway.rig import issue_certificate


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_the_steady_site_alone_serves_a_crowd_and_frees_its_port(scheme: str, tmp_path: Path) -> None:
    trust, listener = issue_certificate(tmp_path), socket.create_server(("127.0.0.1", 0))
    files = {"tls_cert": str(tmp_path / "cert.pem"), "tls_key": str(tmp_path / "key.pem")}
    tls = https.configure(GatewayConfig(store="unused", **files)).context if scheme == "https" else None
    host, port = listener.getsockname()

    async def answer(request: web.Request) -> web.Response:
        return web.Response(text=request.scheme)

    async def crowd() -> list[str]:
        (app := web.Application()).router.add_get("/", answer)
        await (runner := web.AppRunner(app)).setup()
        await SteadySite(runner, listener, tls).start()
        async with aiohttp.ClientSession(f"{scheme}://{host}:{port}") as http:
            replies = await asyncio.gather(*(http.get("/", ssl=trust) for _ in range(80)))
            texts = [await reply.text() for reply in replies]
        await runner.cleanup()
        return texts

    assert uvloop.run(crowd()) == [scheme] * 80
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection((host, port))
