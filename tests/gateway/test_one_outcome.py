"""A request is saved whole or not at all, has one holder, and is told what became of it."""

import asyncio
from typing import Any
from unittest.mock import AsyncMock

import aiohttp
import pytest

from enbanc.gateway.cluster.isolation import Isolation
from enbanc.gateway.starting import takeover
from enbanc.store import Unavailable
from enbanc.store.tables.waiting_requests import WaitingRequests
from tests.gateway.rig import Client, Rig, until
from tests.gateway.test_admission import shows
from tests.gateway.test_waiting import ROUTES, ask, fill, heartbeats, made, stock, waiters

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
