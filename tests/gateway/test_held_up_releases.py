"""A release that is held up on its way or repeated, while its user hides the term."""

import asyncio
import socket
from functools import partial
from typing import Any
from unittest.mock import AsyncMock

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

import enbanc.client
from enbanc.gateway.masking.detector import Detector
from enbanc.store import Unavailable
from tests.gateway.rig import Client, Rig

TEXT, HALF_HIDDEN = "The elk and owl", "The [Name 1] and owl"


@pytest.fixture(autouse=True)
async def _both_hidden(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Detector, "terms", AsyncMock(return_value={}))
    monkeypatch.setattr(Detector, "ordinary", AsyncMock(return_value=str.islower))
    await rig.user.create(TEXT, matter="Sale", mask={"hide": ["elk", "owl"]})


async def hide_elk(rig: Rig) -> None:
    await rig.user.create("The elk", matter="Sale", mask={"hide": ["elk"]})


async def assert_half_hidden(rig: Rig, sent: str) -> None:
    """In what the firms got, and in the matter from then on."""
    later = await rig.user.call("POST", "/v1/masks", json={"prompt": TEXT, "matter": "Sale"})
    assert (sent, later["prompt"]) == (HALF_HIDDEN, HALF_HIDDEN)


async def test_a_release_that_has_read_her_choices_and_waits_spares_a_later_hide(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    create = rig.store.sessions.create

    async def hide_first(*arguments: Any, **options: Any) -> Any:
        monkeypatch.setattr(rig.store.sessions, "create", create)
        await other.create("The elk", matter="Sale", mask={"hide": ["elk"]})
        return await create(*arguments, **options)

    other = Client(rig.http, await rig.gateway(), rig.user.key)
    body = {"prompt": TEXT, "matter": "Sale", "mask": await rig.user.releasing("elk", "owl")}
    monkeypatch.setattr(rig.store.sessions, "create", hide_first)
    session = await rig.user.call("POST", "/v1/sessions", 201, json=body)
    await assert_half_hidden(rig, session["masking"]["prompt"])


async def test_a_release_that_a_proxy_holds_up_spares_a_later_hide(rig: Rig) -> None:
    async def hide_and_pass_on(request: web.BaseRequest) -> web.Response:
        await hide_elk(rig)
        return web.json_response(await rig.user.call("POST", "/v1/sessions", 201, json=await request.json()))

    body = {"prompt": TEXT, "matter": "Sale", "mask": await rig.user.releasing("elk", "owl")}
    async with RawTestServer(hide_and_pass_on) as proxy:
        behind = Client(rig.http, f"http://{proxy.host}:{proxy.port}", rig.user.key)
        session = await behind.call("POST", "/v1/sessions", json=body)
    await assert_half_hidden(rig, session["masking"]["prompt"])


@pytest.mark.parametrize("where", ["same", "other"])
async def test_a_repeated_release_does_not_undo_a_hide_that_came_between(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, where: str
) -> None:
    body = {"prompt": TEXT, "matter": "Sale", "mask": await rig.user.releasing("elk", "owl")}
    cut = Client(rig.http, await rig.gateway(store_wait_s=0), rig.user.key)
    asked = {"json": body, "headers": {"Idempotency-Key": "once"}}
    with monkeypatch.context() as patch:
        patch.setattr(rig.store.sessions, "create", AsyncMock(side_effect=Unavailable("cut")))
        await cut.call("POST", "/v1/sessions", 504, **asked)
    await hide_elk(rig)
    session = await (cut if where == "same" else rig.user).call("POST", "/v1/sessions", 201, **asked)
    await assert_half_hidden(rig, session["masking"]["prompt"])


async def test_openais_routes_take_the_version_too(rig: Rig) -> None:
    mask = await rig.user.releasing("elk", "owl")
    await hide_elk(rig)
    body = {"model": "enbanc", "input": TEXT, "background": True, "matter": "Sale", "mask": mask}
    response = await rig.user.call("POST", "/v1/responses", json=body)
    assert HALF_HIDDEN in (await rig.user.get(f"/v1/sessions/{response['id']}"))["masking"]["prompt"]


@pytest.mark.parametrize("gives_up", [False, True])
async def test_the_clients_repeat_takes_back_no_later_hide(rig: Rig, gives_up: bool) -> None:
    async def hide_and_fail(request: web.BaseRequest) -> web.Response:
        await hide_elk(rig)
        return web.Response(status=504)

    options = {"matter": "Sale", "mask": await rig.user.releasing("elk", "owl")}
    async with RawTestServer(hide_and_fail) as failing:
        urls = [str(failing.make_url("")), rig.url]
        start = enbanc.client.Client(urls, rig.user.key, patience_s=0 if gives_up else 120).start
        if gives_up:
            with pytest.raises(enbanc.client.ClientError) as failed:
                await asyncio.to_thread(start, TEXT, **options)
            another = enbanc.client.Client(rig.url, rig.user.key)
            start = partial(another.start, idempotency_key=failed.value.idempotency_key)
        session = await asyncio.to_thread(start, TEXT, **options)
    await assert_half_hidden(rig, session.masking.prompt)


async def test_a_call_with_a_programs_own_key_takes_back_only_the_hides_that_it_names(rig: Rig) -> None:
    client = enbanc.client.Client(rig.url, rig.user.key)
    for key, seen in ("a", {}), ("b", {"seen": await asyncio.to_thread(client.choices_version)}):
        mask = {"release": ["owl"], **seen}
        session = await asyncio.to_thread(client.start, TEXT, matter="Sale", mask=mask, idempotency_key=key)
        assert ("owl" in session.masking.prompt) == bool(seen)


async def test_a_programs_fixed_list_of_releases_spares_a_hide_made_on_the_page(rig: Rig) -> None:
    client = enbanc.client.Client(rig.url, rig.user.key)
    start = partial(asyncio.to_thread, client.start, TEXT, matter="Sale", mask={"release": ["elk"]})
    await start()
    await hide_elk(rig)
    assert "elk" not in (await start()).masking.prompt


async def test_a_new_clients_release_holds_while_its_first_gateway_is_down(rig: Rig) -> None:
    with socket.socket() as down:
        down.bind(("127.0.0.1", 0))
        client = enbanc.client.Client([f"http://127.0.0.1:{down.getsockname()[1]}", rig.url], rig.user.key)
        mask = await rig.user.releasing("owl")
        session = await asyncio.to_thread(client.start, TEXT, matter="Sale", mask=mask)
    await assert_half_hidden(rig, session.masking.prompt)
