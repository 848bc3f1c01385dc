"""A real cluster as an installation has it: behind nginx, with stock clients and an operator."""

import asyncio
import json
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import aiohttp
import openai
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from enbanc.lab.cluster import Cluster
from enbanc.lab.conditions import reference
from tests.gateway.rig import Client, issue_certificate, joined

pytestmark = pytest.mark.heavy

PROMPT = "Zanzibar Quokka Holdings (the Licensee)"
NGINX = shutil.which("nginx") or shutil.which("nginx", path="/usr/sbin")


def enbanc(cluster: Cluster, *arguments: str, stdin: str | None = None) -> str:
    command = [sys.executable, "-m", "enbanc", *arguments, "--dir", str(cluster.directory)]
    result = subprocess.run(command, input=stdin, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def expected(cluster: Cluster, **body: object) -> dict:
    return json.loads(enbanc(cluster, "reference", "--requests", "-", stdin=json.dumps(body)))


@contextmanager
def nginx(folder: Path, gateways: list[str], idle_s: int) -> Iterator[tuple[str, ssl.SSLContext]]:
    """The configuration that we ship, on a free port, and with little patience for silence."""
    trust = issue_certificate(folder)
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    site = (Path(__file__).parents[2] / "deploy" / "nginx.conf").read_text(encoding="utf-8")
    local = {
        "listen 443": f"listen 127.0.0.1:{port}",
        "/etc/enbanc/https": str(folder),
        " 1h;": f" {idle_s}s;",
    }
    local |= {
        f"127.0.0.1:{at}": url.removeprefix("http://") for at, url in zip((8400, 8410), gateways, strict=True)
    }
    for shipped, ours in local.items():
        assert shipped in site
        site = site.replace(shipped, ours)
    spools = "".join(
        f"{kind}_temp_path {folder};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    limits = " ".join(re.findall(r"^#     (.*)", site, re.MULTILINE))
    (folder / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {folder}/pid; {limits} http {{ {spools}\n{site} }}"
    )
    with subprocess.Popen([NGINX, "-e", "stderr", "-c", folder / "nginx.conf"]) as process:
        try:
            while not (folder / "pid").exists():
                assert process.poll() is None
                time.sleep(0.02)
            yield f"https://127.0.0.1:{port}", trust
        finally:
            process.terminate()


@pytest.mark.skipif(NGINX is None, reason="nginx is not installed")
def test_a_stock_client_behind_nginx_sees_only_delays(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    """It outlasts a coordinator's crash, a pause longer than nginx's patience, and a rolling restart.

    Afterwards no log holds the prompt, the text or a key, though one request was malformed.
    """
    cluster = start_cluster(reference(3), "--gateways", "2")
    settings, key = {"seed": 3, "max_tokens": 600}, cluster.manifest.user_key
    with socket.create_connection(("127.0.0.1", int(cluster.url.rpartition(":")[2]))) as careless:
        careless.sendall(f"POST /{key} HTTP/1.1\r\nAuthorization : Bearer {key}\r\n\r\n{PROMPT}".encode())
        assert b" 400 " in careless.recv(100)
    with nginx(tmp_path, cluster.manifest.urls, idle_s=8) as (url, trust):
        client = openai.OpenAI(
            base_url=f"{url}/v1", api_key=key, http_client=openai.DefaultHttpxClient(verify=trust)
        )
        messages = [{"role": "user", "content": PROMPT}]
        stream = client.chat.completions.create(
            model="enbanc", messages=messages, stream=True, extra_body={"ignore_eos": True}, **settings
        )
        chunks = [next(stream)]
        cluster.signal("firm-01/0", signal.SIGSTOP)
        assert chunks[0].choices[0].finish_reason is None
        cluster.kill("coordinator-0")
        time.sleep(10)
        cluster.signal("firm-01/0", signal.SIGCONT)
        for gateway in cluster.manifest.role("gateway"):
            cluster.signal(gateway.name, signal.SIGTERM)
        chunks += stream
    text = "".join(chunk.choices[0].delta.content for chunk in chunks)
    assert text == expected(cluster, prompt=PROMPT, ignore_eos=True, **settings)["text"]
    assert chunks[-1].choices[0].finish_reason == "length"
    for process in cluster.manifest.processes:
        log = Path(process.log).read_text(encoding="utf-8")
        assert not [
            secret for secret in (key, cluster.manifest.admin_key, "Quokka", text[:40]) if secret in log
        ]


@pytest.mark.skipif(NGINX is None, reason="nginx is not installed")
@pytest.mark.parametrize("fault", ["frozen", "cut off", "restarted in turn", "hung up on an upload"])
async def test_nginx_serves_everybody_while_one_gateway_is_sound(tmp_path: Path, fault: str) -> None:
    troubles = ["", ""]

    async def gateway(number: int, request: web.BaseRequest) -> web.Response:
        if troubles[number] == "frozen":
            await asyncio.Event().wait()
        if request.path == "/malformed":
            request.transport.abort()
        return web.Response(status=503 if troubles[number] else 200, body=await request.read())

    async def start(number: int, port: int = 0) -> RawTestServer:
        await (server := RawTestServer(partial(gateway, number), port=port)).start_server()
        return server

    async def post(path: str = "/v1/sessions") -> tuple[int, bytes]:
        async with http.post(url + path, data=b"a clause", ssl=trust) as response:
            return response.status, await response.read()

    async def all_are_served() -> None:
        assert [await post() for _ in range(20)] == [(200, b"a clause")] * 20

    servers = [await start(number) for number in range(2)]
    with nginx(tmp_path, [f"http://localhost:{each.port}" for each in servers], idle_s=20) as (url, trust):
        async with aiohttp.ClientSession() as http:
            if fault == "restarted in turn":
                for number, port in enumerate([each.port for each in servers]):
                    await servers[number].close()
                    await all_are_served()
                    servers[number] = await start(number, port)
            elif fault == "hung up on an upload":
                assert [(await post("/malformed"))[0] for _ in range(4)] == [502] * 4
            else:
                troubles[0] = fault
            await all_are_served()
            troubles[:] = ["cut off"] * 2
            assert await post() == (503, b"a clause")
    for server in servers:
        await server.close()


@pytest.mark.skipif(NGINX is None, reason="nginx is not installed")
async def test_nginx_passes_the_longest_search(tmp_path: Path) -> None:
    async def gateway(request: web.BaseRequest) -> web.Response:
        return web.Response(text=request.query.get("q", ""))

    await (server := RawTestServer(gateway)).start_server(max_line_size=16384)
    query = {"q": "\U00020000" * 1000, "matter": "\U00020000" * 200}
    with nginx(tmp_path, [f"http://localhost:{server.port}"] * 2, idle_s=20) as (url, trust):
        async with aiohttp.request("GET", f"{url}/v1/sessions", params=query, ssl=trust) as response:
            assert (response.status, await response.text()) == (200, query["q"])
    await server.close()


@pytest.mark.skipif(NGINX is None, reason="nginx is not installed")
async def test_one_nginx_worker_carries_400_streams(tmp_path: Path) -> None:
    together = asyncio.Barrier(400)

    async def gateway(request: web.BaseRequest) -> web.Response:
        if request.path != "/health":
            await together.wait()
        return web.Response()

    async def stream() -> int:
        async with http.get(f"{url}/v1/sessions", ssl=trust) as response:
            response.raise_for_status()
            return response.status

    await (server := RawTestServer(gateway)).start_server()
    with nginx(tmp_path, [f"http://127.0.0.1:{server.port}"] * 2, idle_s=60) as (url, trust):
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
            assert await asyncio.gather(*(stream() for _ in range(400))) == [200] * 400
    await server.close()


async def test_each_session_follows_its_own_roster_through_a_change(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(reference(3))
    body = {"prompt": PROMPT, "seed": 3, "max_tokens": 200, "temperature": 1, "ignore_eos": True}
    async with aiohttp.ClientSession() as http:
        user = Client(http, cluster.url, cluster.manifest.user_key)
        sessions = [await user.create(**body)]
        for change in (["weigh", "firm-00=9"], ["remove", "firm-00"], ["add", "firm-00", "--weight", "0.1"]):
            await asyncio.to_thread(enbanc, cluster, "rosters", *change)
            sessions.append(await user.create(**body))
        outputs = {}
        for session in sessions:
            async with user.stream(session) as stream:
                tokens, _ = joined(await stream.rest())
            outputs[(await user.get(f"/v1/sessions/{session}"))["roster"]] = tokens
    assert len(outputs) == 4
    for roster, tokens in outputs.items():
        assert tokens == expected(cluster, **body, roster=roster)["tokens"]
    assert enbanc(cluster, "audit", sessions[0]).startswith("verified")
