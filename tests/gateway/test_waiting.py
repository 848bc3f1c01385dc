"""What clients see of the queue."""

import asyncio
import gc
import json
import socket
import tracemalloc
from collections.abc import Awaitable
from contextlib import AsyncExitStack
from pathlib import Path
from typing import Any

import openai
import pytest

from enbanc import client as python
from enbanc.config import GatewayConfig
from enbanc.gateway.limits import shares
from enbanc.gateway.node import serving
from enbanc.gateway.openai import padding
from enbanc.gateway.reading import sessions as reading
from enbanc.gateway.starting import takeover
from enbanc.store.tables.sessions import Sessions
from enbanc.wire.feed import Queued
from tests.gateway.rig import Rig, until
from tests.gateway.test_admission import queued, shows
from tests.gateway.test_deployed import NGINX, nginx

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")
ROUTES = pytest.mark.parametrize("route", ["completions", "chat", "responses"])


async def stock(rig: Rig, url: str = "", **options: Any) -> openai.AsyncOpenAI:
    client = openai.AsyncOpenAI(base_url=f"{url or rig.url}/v1", api_key=rig.user.key, **options)
    return await rig.stack.enter_async_context(client)


def ask(client: openai.AsyncOpenAI, route: str, **options: Any) -> Awaitable[Any]:
    """For one token."""
    if route == "responses":
        return client.responses.create(model="enbanc", input="The", max_output_tokens=1, **options)
    if route == "chat":
        messages = [{"role": "user", "content": "The"}]
        return client.chat.completions.create(model="enbanc", messages=messages, max_tokens=1, **options)
    return client.completions.create(model="enbanc", prompt="The", max_tokens=1, **options)


@ROUTES
async def test_an_answer_names_the_tier_that_served_it(rig: Rig, route: str) -> None:
    client = await stock(rig)
    for asked, served in ("flex", "flex"), ("priority", "default"), (None, "default"):
        asking = asyncio.ensure_future(ask(client, route, extra_body={"service_tier": asked}))
        await rig.puppet.commit(session := await rig.puppet.next_session(), [500])
        assert (await asking).service_tier == served
        assert (await rig.user.get(f"/v1/sessions/{session}"))["service_tier"] == served
    with pytest.raises(openai.BadRequestError, match="service_tier"):
        await ask(client, route, extra_body={"service_tier": "gold"})


async def fill(rig: Rig, **settings: Any) -> str:
    """Returns the session that has the only place. One token ends it."""
    await rig.only_gateway(max_sessions=1, heartbeat_s=0.2, **settings)
    await rig.user.create(max_tokens=1)
    return await rig.puppet.next_session()


async def waiters(rig: Rig, count: int) -> list[str]:
    """The sessions of that many OpenAI requests, once they wait."""

    async def read() -> list[str]:
        rows = await rig.store.database.read("SELECT id FROM waiting_requests")
        return [row[0] for row in rows] if len(rows) == count else []

    await until(read)
    return await read()


async def made(rig: Rig) -> int:
    return len((await rig.user.get("/v1/sessions"))["data"])


async def heartbeats(rig: Rig, session: str, count: int) -> None:
    """They come with the sweeps, twice a second."""
    async with rig.user.stream(session) as stream:
        for _ in range(count):
            assert (await stream.next(comments=True)).name == ":"


@pytest.mark.skipif(NGINX is None, reason="nginx is not installed")
async def test_a_wait_outlasts_the_patience_of_a_stock_client_and_of_nginx(rig: Rig, tmp_path: Path) -> None:
    async def answered(route: str, *, stream: bool) -> str:
        answer = await ask(client, route, stream=stream)
        last = [event async for event in answer][-1] if stream else answer
        return getattr(last, "response", last).id

    first = await fill(rig)
    with nginx(tmp_path, [rig.url] * 2, idle_s=2) as (url, trust):
        client = await stock(rig, url, timeout=2, http_client=openai.DefaultAsyncHttpxClient(verify=trust))
        asking = asyncio.gather(
            *(answered(x, stream=stream) for x in ROUTES.args[1] for stream in (False, True))
        )
        sessions = await waiters(rig, 6)
        await heartbeats(rig, sessions[0], 10)
        await rig.puppet.commit(first, [500])
        for _ in sessions:
            await rig.puppet.commit(await rig.puppet.next_session(), [500])
        assert (sorted(await asking), await made(rig)) == (sorted(sessions), 7)


async def test_a_slow_text_is_kept_alive_too(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(padding, "SILENCE_S", 0.3)
    body = {"model": "enbanc", "prompt": "The", "max_tokens": 1}
    async with rig.user.request("POST", "/v1/completions", json=body) as response:
        await rig.puppet.commit(session := await rig.puppet.next_session(), [500])
        assert (await response.json())["id"] == session


async def test_a_waiter_that_hangs_up_is_cancelled_and_one_that_is_cancelled_is_not_resent(rig: Rig) -> None:
    await fill(rig)
    client = await stock(rig)
    for hangs_up in True, False:
        asking = asyncio.ensure_future(ask(client, "chat"))
        [session] = await waiters(rig, 1)
        await heartbeats(rig, session, 3)
        if hangs_up:
            asking.cancel()
        else:
            await rig.user.call("POST", f"/v1/sessions/{session}/cancel")
            with pytest.raises(json.JSONDecodeError) as caught:
                await asking
            assert json.loads(caught.value.doc.partition("error: ")[2])["error"]["code"] == "cancelled"
        await shows(rig.user, session, state="cancelled")
    assert await made(rig) == 3


@pytest.mark.skipif(NGINX is None, reason="nginx is not installed")
async def test_requests_that_are_resent_take_over_their_sessions_one_each(rig: Rig, tmp_path: Path) -> None:
    first = await fill(rig, drain_s=0)
    with socket.create_server(("127.0.0.1", 0)) as free:
        other = f"127.0.0.1:{free.getsockname()[1]}"
    with nginx(tmp_path, [rig.url, other], idle_s=30) as (url, trust):
        client = await stock(rig, url, http_client=openai.DefaultAsyncHttpxClient(verify=trust))
        asking = asyncio.gather(*(ask(client, "chat") for _ in range(3)))
        sessions = await waiters(rig, 3)
        await heartbeats(rig, sessions[0], 3)
        config = GatewayConfig(store="given", listen=other, max_sessions=1)
        await rig.stack.enter_async_context(serving(config, rig.store))
        await rig.only_gateway(max_sessions=1)
        await rig.puppet.commit(first, [500])
        for _ in sessions:
            await rig.puppet.commit(await rig.puppet.next_session(), [500])
        assert (sorted(each.id for each in await asking), await made(rig)) == (sorted(sessions), 4)


async def test_a_gateway_keeps_its_waiters_while_it_lives_and_no_longer(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(takeover, "GONE_BEATS", takeover.SILENT_BEATS)
    await fill(rig, drain_s=0)
    stream = await ask(await stock(rig), "chat", stream=True)
    other = await stock(rig, await rig.gateway(max_sessions=1, drain_s=0))
    alike = await ask(other, "chat", stream=True, extra_headers={"X-Stainless-Retry-Count": "1"})
    sessions = await waiters(rig, 2)
    await heartbeats(rig, sessions[0], 4)
    await queued(rig, rig.user, 2)
    await rig.only_gateway(max_sessions=1)
    for each, session in zip((stream, alike), sessions, strict=True):
        with pytest.raises(openai.APIError, match="send the request again"):
            await anext(each)
        await shows(rig.user, session, state="cancelled")


async def test_the_queue_is_one_line_to_its_waiters_and_to_the_operator(rig: Rig) -> None:
    first = await fill(rig)
    rig.puppet.report([], queue={first: Queued(False, 1, 500)})
    job, draft = await rig.user.create(service_tier="flex"), await rig.user.create()
    await shows(rig.user, job, place=3, wait_s=None, wait_reason="bulk")
    await shows(rig.user, draft, wait_reason="queue")
    await shows(rig.user, first, wait_reason="reading")
    await until(lambda: rig.admin.metric("enbanc_queue_wait_seconds"))
    recent = (await rig.admin.get("/v1/admin/status"))["recent"]
    assert (recent["queued"], recent["held_back"], recent["wait_s"] > 0) == (3, 1, True)
    assert [await rig.admin.metric(name) for name in ("enbanc_queued", "enbanc_queued_bulk")] == [3, 1]
    assert await rig.admin.metric("enbanc_sessions_unread") == 1
    async with rig.user.stream(job, "?queued=1") as stream:
        assert (await stream.next()).data["place"] == 3
        await rig.store.sessions.cancel(draft)  # as another gateway would
        while (await stream.next()).data["place"] != 2:
            pass
        await rig.store.sessions.cancel(job)
        assert (await stream.rest())[-1].data["finish_reason"] == "cancelled"


async def test_the_python_client_tells_of_the_wait_apart_from_the_events(rig: Rig) -> None:
    await fill(rig)
    client, session, told = python.Client(rig.url, rig.user.key), await rig.user.create(), []
    events = asyncio.ensure_future(asyncio.to_thread(list, client.stream(session, on_queued=told.append)))
    await until(lambda: len(told) > 1)
    await rig.user.call("POST", f"/v1/sessions/{session}/cancel")
    assert ([type(each) for each in await events], told[1].place) == ([python.Done], 1)


@pytest.mark.parametrize("kind", ["native", "chat", "streamed", "response", "background"])
async def test_a_waiter_holds_no_prompt_and_is_not_polled(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, kind: str
) -> None:
    monkeypatch.setattr(shares, "MOST_BYTES_PER_USER", 100_000)
    await fill(rig)
    prompt, polled, progress = "The Licensee shall pay. " * 2500, set(), Sessions.progress
    path, body = "/v1/chat/completions", {"messages": [{"role": "user", "content": prompt}]}
    if kind in ("response", "background"):
        path, body = "/v1/responses", {"input": prompt, "background": kind == "background"}
    data = json.dumps(body | {"model": "enbanc", "stream": kind in ("streamed", "background")}).encode()

    async def held_after(count: int) -> int:
        for _ in range(count):
            await stack.enter_async_context(
                rig.user.stream(await rig.user.create(prompt))
                if kind == "native"
                else rig.user.request("POST", path, data=data)
            )
        gc.collect()
        return tracemalloc.get_traced_memory()[0]

    async with AsyncExitStack() as stack:
        tracemalloc.start()
        stack.callback(tracemalloc.stop)
        before = await held_after(2)
        assert await held_after(4) - before < 4 * len(prompt)
        monkeypatch.setattr(Sessions, "progress", lambda self, ids: polled.update(ids) or progress(self, ids))
        newest = (await rig.user.get("/v1/sessions"))["data"][1]["id"]
        await heartbeats(rig, newest, 2)  # It is polled until admission has found it in the store.
        polled.clear()
        await heartbeats(rig, newest, 3)
        assert newest not in polled


async def test_one_user_cannot_hold_all_connections(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(reading, "MOST_STREAMS_PER_USER", 1)
    client = await stock(rig, max_retries=0)
    async with await ask(client, "chat", stream=True):
        with pytest.raises(openai.RateLimitError, match="close some"):
            await ask(client, "completions")
    assert await made(rig) == 1
