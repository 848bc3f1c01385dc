"""A request is saved whole or not at all, has one holder, and is told what became of it."""

import asyncio
import socket
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock

import aiohttp
import openai
import pytest
from structlog.testing import capture_logs

from enbanc.config import GatewayConfig
from enbanc.gateway.cluster.isolation import Isolation
from enbanc.gateway.node import serving
from enbanc.gateway.openai import padding
from enbanc.gateway.starting import takeover
from enbanc.gateway.starting.proposals import Drafts
from enbanc.store import Unavailable
from enbanc.store.tables.waiting_requests import WaitingRequests
from tests.gateway.rig import DEADLINE_S, Client, Rig, until
from tests.gateway.test_admission import shows
from tests.gateway.test_deployed import NGINX, nginx
from tests.gateway.test_waiting import ROUTES, ask, fill, heartbeats, made, stock, waiters

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")
BODY = {"model": "enbanc", "prompt": "The", "max_tokens": 1}


async def test_a_request_whose_last_choice_is_refused_leaves_no_release(rig: Rig) -> None:
    await fill(rig, queue_per_user=3)
    await rig.user.create("The elk", matter="Sale", mask={"hide": ["elk"]})
    asked = {"prompt": "The elk", "matter": "Sale"}
    body = BODY | asked | {"n": 5, "mask": await rig.user.releasing("elk")}
    await rig.user.call("POST", "/v1/completions", 429, json=body)
    assert await made(rig) == 2
    assert "elk" not in (await rig.user.call("POST", "/v1/masks", json=asked))["prompt"]


async def test_a_request_that_was_saved_is_never_told_that_nothing_happened(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    user = await rig.client("Ada", await rig.gateway(store_wait_s=0))
    async with asyncio.TaskGroup() as group:
        asking = group.create_task(user.call("POST", "/v1/completions", 504, json=BODY))
        await rig.user.get(f"/v1/sessions/{await rig.puppet.next_session()}")
        monkeypatch.setattr(Isolation, "beat", lambda isolation: setattr(isolation, "cause", "cut off"))
    assert asking.result()["error"]["code"] == "outcome_unknown"


@ROUTES
async def test_a_waiter_that_is_cancelled_raises_in_the_stock_client(rig: Rig, route: str) -> None:
    await fill(rig)
    asking = asyncio.ensure_future(ask(await stock(rig), route))
    [session] = await waiters(rig, 1)
    await heartbeats(rig, session, 3)
    await rig.user.call("POST", f"/v1/sessions/{session}/cancel")
    with pytest.raises(ValueError, match="Expecting value"):
        await asking
    assert await made(rig) == 2


@pytest.mark.parametrize("second", ["stays", "hangs up"])
async def test_a_gateway_that_was_taken_for_dead_gives_no_answer_that_is_anothers(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, second: str
) -> None:
    monkeypatch.setattr(takeover, "BEAT_S", 0.1)
    blocker, beat = await fill(rig), WaitingRequests.beat
    async with rig.user.request("POST", "/v1/completions", json=BODY) as first:
        [(session, frozen)] = await rig.store.database.read("SELECT id, gateway FROM waiting_requests")

        async def unless_frozen(table: WaitingRequests, name: str, beats: int) -> None:
            await (asyncio.Event().wait() if name == frozen else beat(table, name, beats))

        monkeypatch.setattr(WaitingRequests, "beat", unless_frozen)
        other = Client(rig.http, await rig.gateway(max_sessions=1, heartbeat_s=0.2), rig.user.key)
        resent = {"X-Stainless-Retry-Count": "1"}
        async with other.request("POST", "/v1/completions", resent, json=BODY) as answer:
            if second == "stays":
                await rig.puppet.commit(blocker, [500])
                await rig.puppet.commit(await rig.puppet.next_session(), [500])
                assert (await answer.json())["id"] == session
        with pytest.raises(aiohttp.ClientError):
            await first.read()


async def test_a_plain_resend_to_a_new_gateway_keeps_its_place(rig: Rig) -> None:
    await fill(rig, drain_s=0)
    async with rig.user.request("POST", "/v1/completions", json=BODY):
        await rig.only_gateway(max_sessions=1, heartbeat_s=0.2)
    async with rig.user.request("POST", "/v1/completions", json=BODY):
        assert await made(rig) == 2


async def test_a_store_that_takes_no_writes_makes_no_gateway_dead(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(takeover, "BEAT_S", 0.005)
    await fill(rig)
    async with rig.user.request("POST", "/v1/completions", json=BODY):
        [session] = await waiters(rig, 1)
        full: Any = AsyncMock(side_effect=Unavailable("the disk is full"))
        with monkeypatch.context() as patch:
            patch.setattr(WaitingRequests, "beat", full)
            await rig.gateway(max_sessions=1)
            before = full.call_count
            await until(lambda: full.call_count > before + 4 * takeover.GONE_BEATS)
        await shows(rig.user, session, state="queued")


@ROUTES
@pytest.mark.parametrize("stream", [False, True])
async def test_a_request_is_kept_alive_while_it_is_drawn_up_and_may_still_be_refused(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, route: str, stream: bool
) -> None:
    monkeypatch.setattr(padding, "SILENCE_S", 0.05)
    draw_up, heard = Drafts.draw_up, asyncio.Event()

    async def slowly(*arguments: Any) -> Any:
        await heard.wait()
        heard.clear()
        return await draw_up(*arguments)

    async def on_headers(_: object) -> None:
        heard.set()

    async def answered(**more: Any) -> str:
        answer = await ask(client, route, stream=stream, extra_body=more)
        last = [event async for event in answer][-1] if stream else answer
        return getattr(last, "response", last).id

    monkeypatch.setattr(Drafts, "draw_up", slowly)
    http = openai.DefaultAsyncHttpxClient(event_hooks={"response": [on_headers]})
    client = await stock(rig, http_client=http, timeout=DEADLINE_S, max_retries=0)
    with pytest.raises(openai.APIError if stream else ValueError) as caught:
        await answered(k=10**6)
    assert "k can be at most" in getattr(caught.value, "doc", str(caught.value))
    asking = asyncio.create_task(answered())
    await rig.puppet.commit(session := await rig.puppet.next_session(), [500])
    assert await asking == session


async def test_a_huge_number_is_refused_by_name_though_it_has_an_idempotency_key(rig: Rig) -> None:
    asked = {"json": {"prompt": "The", "max_tokens": 2**64}, "headers": {"Idempotency-Key": "once"}}
    assert (await rig.user.call("POST", "/v1/sessions", 400, **asked))["error"]["param"] == "max_tokens"


async def test_a_response_names_only_the_previous_one_that_it_was_given(rig: Rig) -> None:
    async def respond(**given: Any) -> Any:
        return await rig.user.call(
            "POST", "/v1/responses", json={"model": "enbanc", "background": True, **given}
        )

    quoted, previous = await respond(input="The elk", mask={"hide": ["elk"]}), await respond(input="The")
    for each in quoted, previous:
        await rig.store.sessions.cancel(each["id"])
    said = [{"id": f"msg_{quoted['id']}"}, {"role": "user", "content": "An elk"}]
    for name in previous["id"], None:
        answer = await respond(input=said, previous_response_id=name)
        assert answer["previous_response_id"] == name
        assert "elk" not in (await rig.user.get(f"/v1/sessions/{answer['id']}"))["masking"]["prompt"]


@pytest.mark.xfail(
    strict=True, raises=openai.APIError, reason="stock clients resend no stream that has begun"
)
@pytest.mark.skipif(NGINX is None, reason="nginx is not installed")
async def test_a_queued_stream_outlasts_its_gateway(rig: Rig, tmp_path: Path) -> None:
    blocker = await fill(rig, drain_s=0)
    with socket.create_server(("127.0.0.1", 0)) as free:
        other = f"127.0.0.1:{free.getsockname()[1]}"
    with nginx(tmp_path, [rig.url, other], idle_s=30) as (url, trust):
        client = await stock(rig, url, http_client=openai.DefaultAsyncHttpxClient(verify=trust))
        stream = await ask(client, "completions", stream=True)
        config = GatewayConfig(store="given", listen=other, max_sessions=1)
        await rig.stack.enter_async_context(serving(config, rig.store))
        await rig.only_gateway(max_sessions=1)
        await rig.puppet.commit(blocker, [500])
        await rig.puppet.commit(await rig.puppet.next_session(), [500])
        assert [chunk async for chunk in stream][-1].choices[0].finish_reason == "length"


async def test_an_admin_change_that_gets_no_answer_is_in_the_log(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    admin = await rig.client("operator", await rig.gateway(store_wait_s=0), admin=True)
    monkeypatch.setattr(rig.store.registry, "replace", AsyncMock(side_effect=Unavailable("no answer")))
    with capture_logs() as lines:
        await rig.user.call("PUT", "/v1/admin/retention", 403, json={"days": 1})
        await admin.call("PUT", "/v1/admin/retention", 504, json={"days": 1})
    logged = [(each["event"], each["route"]) for each in lines if "route" in each]
    assert logged == [("admin request", "PUT /v1/admin/retention")]
