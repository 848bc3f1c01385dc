"""A release that is held up on its way, while its user hides the term."""

import asyncio
import contextlib
import http.client
import json
import threading
from collections.abc import AsyncIterator
from pathlib import Path

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from enbanc.config import GatewayConfig
from enbanc.gateway.node import serving
from enbanc.store import open_store
from tests.gateway.rig import Client, Rig, until
from tests.gateway.test_refusals_in_outages import no_detection, open_bug  # noqa: F401

pytestmark = pytest.mark.usefixtures("no_detection")
RELEASE = {"prompt": "The elk and owl", "matter": "Sale", "mask": {"release": ["elk", "owl"]}}
_HER_PAUSE_S = 0.2
"""The least time between her release and her Hide. A longer one changes nothing."""


@contextlib.asynccontextmanager
async def gateway_on_its_own_loop(store_file: Path) -> AsyncIterator[tuple[str, asyncio.AbstractEventLoop]]:
    started, stop = [], threading.Event()

    async def serve() -> None:
        config = GatewayConfig(store="given", listen="127.0.0.1:0")
        async with await open_store(store_file) as store, serving(config, store) as url:
            started.append((url, asyncio.get_running_loop()))
            await asyncio.to_thread(stop.wait)

    running = asyncio.create_task(asyncio.to_thread(asyncio.run, serve()))
    try:
        await until(lambda: started)
        yield started[0]
    finally:
        stop.set()
        await running


@pytest.mark.parametrize("connected", [False, True])
async def test_a_release_that_waits_at_a_frozen_gateway_takes_back_only_earlier_hides(
    rig: Rig, tmp_path: Path, connected: bool
) -> None:
    await rig.user.create("The owl", matter="Sale", mask={"hide": ["owl"]})
    frozen, thawed = threading.Event(), threading.Event()
    async with gateway_on_its_own_loop(tmp_path / "store.db") as (url, loop):
        await Client(rig.http, url, rig.user.key).create()
        with contextlib.closing(http.client.HTTPConnection(url.removeprefix("http://"))) as line:
            if connected:
                line.request("GET", "/health")
                await asyncio.to_thread(lambda: line.getresponse().read())
            loop.call_soon_threadsafe(lambda: (frozen.set(), thawed.wait()))
            try:
                await until(frozen.is_set)
                line.request(
                    "POST", "/v1/sessions", json.dumps(RELEASE), {"Authorization": f"Bearer {rig.user.key}"}
                )
                await asyncio.sleep(_HER_PAUSE_S)
                await rig.user.create("The elk", matter="Sale", mask={"hide": ["elk"]})
            finally:
                thawed.set()
            session = json.loads(await asyncio.to_thread(lambda: line.getresponse().read()))
    later = await rig.user.call("POST", "/v1/masks", json=RELEASE | {"mask": True})
    assert (session["masking"]["prompt"], later["prompt"]) == ("The [Name 1] and owl",) * 2


@open_bug("it looks like a request that was sent after the Hide")
async def test_a_release_that_a_proxy_holds_up_spares_a_later_hide(rig: Rig) -> None:
    async def hide_and_pass_on(request: web.BaseRequest) -> web.Response:
        await rig.user.create("The elk", matter="Sale", mask={"hide": ["elk"]})
        return web.json_response(await rig.user.call("POST", "/v1/sessions", 201, json=await request.json()))

    async with RawTestServer(hide_and_pass_on) as proxy:
        behind = Client(rig.http, f"http://{proxy.host}:{proxy.port}", rig.user.key)
        session = await behind.call("POST", "/v1/sessions", json=RELEASE)
    assert session["masking"]["prompt"] == "The [Name 1] and owl"
