"""What is left of a request that an outage of the store refused."""

import asyncio
import contextlib
import fcntl
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest

from enbanc.files import locked
from enbanc.gateway.cluster import outage
from enbanc.gateway.cluster.isolation import Isolation
from enbanc.gateway.http.replies import StoreAway
from enbanc.gateway.starting import takeover
from enbanc.gateway.starting.intake import Intake
from enbanc.store import Unavailable, open_store
from enbanc.store.tables.waiting_requests import WaitingRequests
from tests.gateway.rig import Client, Rig, until
from tests.gateway.test_admission import shows


async def stranded(rig: Rig, monkeypatch: pytest.MonkeyPatch, **settings: Any) -> AsyncMock:
    """Ada's request lands and gets 504. Gives the clean-up's write, which fails until it is told not to."""
    create, bar = rig.store.sessions.create, AsyncMock(side_effect=Unavailable("cut"))

    async def lose_the_answer(*arguments: Any, **options: Any) -> None:
        await create(*arguments, **options)
        raise Unavailable("cut")

    monkeypatch.setattr(rig.store.sessions, "create", lose_the_answer)
    monkeypatch.setattr(rig.store.sessions, "bar", bar)
    cut = Client(rig.http, await rig.gateway(store_wait_s=0, **settings), rig.user.key)
    await cut.call("POST", "/v1/sessions", 504, json={"prompt": "The"})
    return bar


async def test_a_refused_session_is_erased_however_long_the_store_is_away(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    really = rig.store.sessions.bar
    bar = await stranded(rig, monkeypatch)
    [session] = (await rig.user.get("/v1/sessions"))["data"]
    await until(lambda: bar.call_count >= 3)
    bar.side_effect = really
    await until(lambda: rig.store.sessions.deleted_at(session["id"]))
    assert (await rig.user.get("/v1/sessions"))["data"] == []


async def test_a_draining_gateway_waits_for_the_store_to_take_its_tidying(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("enbanc.gateway.starting.intake._LAST_WRITES_S", 0)
    really, close, short_lived = rig.store.sessions.bar, Intake.close, contextlib.AsyncExitStack()

    async def store_returns_meanwhile(*arguments: Any) -> None:
        closing, before = asyncio.create_task(close(*arguments)), bar.call_count
        await until(lambda: closing.done() or bar.call_count >= before + 3)
        bar.side_effect = really
        await closing

    async with short_lived:
        monkeypatch.setattr(rig, "stack", short_lived)
        bar = await stranded(rig, monkeypatch)
        monkeypatch.setattr(Intake, "close", store_returns_meanwhile)
    monkeypatch.undo()
    assert (await rig.user.get("/v1/sessions"))["data"] == []


async def test_an_abandoned_session_is_cancelled_though_its_gateway_stops(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("enbanc.gateway.starting.intake._LAST_WRITES_S", 0)
    monkeypatch.setattr(Isolation, "beat", lambda _: None)
    body = {"model": "enbanc", "prompt": "The", "stream": True}
    with monkeypatch.context() as away:
        away.setattr(WaitingRequests, "end", cancel := AsyncMock(side_effect=Unavailable("cut")))
        async with contextlib.AsyncExitStack() as short_lived:
            leaving = Client(rig.http, await replace(rig, stack=short_lived).gateway(drain_s=0), rig.user.key)
            async with leaving.request("POST", "/v1/completions", json=body) as answer:
                answer.raise_for_status()
            await until(lambda: cancel.called)
    monkeypatch.setattr(takeover, "GONE_BEATS", takeover.SILENT_BEATS)
    await rig.gateway()
    [session] = (await rig.user.get("/v1/sessions"))["data"]
    await shows(rig.user, session["id"], finish_reason="cancelled")


@pytest.mark.parametrize("fate", ["cancelled", "erased"])
async def test_a_stopping_gateway_leaves_all_its_tidying_with_a_busy_sqlite(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, tmp_path: Path, fate: str
) -> None:
    """Three choices are given up while another node has the turn to write, until their gateway is gone."""
    own = await open_store(tmp_path / "store.db")
    create, turn = own.sessions.create, contextlib.ExitStack()

    async def then_stall(*arguments: Any, **options: Any) -> Any:
        made = await create(*arguments, **options)
        await asyncio.to_thread(turn.enter_context, locked(tmp_path / "store.db-lock", fcntl.LOCK_EX))
        if fate == "erased":
            raise Unavailable("cut")
        return made

    monkeypatch.setattr(own.sessions, "create", then_stall)
    monkeypatch.setattr(Isolation, "beat", lambda _: None)
    write = AsyncMock(wraps=own.database.transact)
    monkeypatch.setattr(own.database, "transact", write)
    body = {"model": "enbanc", "prompt": "The", "n": 3, "stream": True}
    with turn:
        async with contextlib.AsyncExitStack() as short_lived:
            url = await replace(rig, store=own, stack=short_lived).gateway(store_wait_s=0, drain_s=0)
            leaving = Client(rig.http, url, rig.user.key)
            async with leaving.request("POST", "/v1/completions", json=body) as answer:
                assert answer.status == (504 if fate == "erased" else 200)
            if fate == "cancelled":
                await until(lambda: any("'cancelled'" in call.args[0].sql for call in write.call_args_list))
        closing = asyncio.create_task(own.close())
        await until(lambda: own.database._writer._transport is None)
    await closing
    left = [each["finish_reason"] for each in (await rig.user.get("/v1/sessions"))["data"]]
    assert left == ([] if fate == "erased" else ["cancelled"] * 3)


async def test_a_write_that_stalls_for_all_the_patience_is_not_tried_again(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The store's time limit equals the gateway's, and a timer can fire a moment early."""
    monkeypatch.setattr(outage, "time", Mock(monotonic=Mock(side_effect=[0, 29.999, 60.2])))
    attempt = AsyncMock(side_effect=Unavailable("no answer in 30 s"))
    with pytest.raises(StoreAway):
        await outage.outwait(attempt, 30)
    assert attempt.call_count == 1
