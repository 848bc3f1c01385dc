"""What is left of a request that an outage of the store refused, and what its repeat does."""

import asyncio
import contextlib
import fcntl
import re
import socket
import time
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

import enbanc.client
from enbanc.files import locked
from enbanc.gateway import outage
from enbanc.gateway.intake import Intake
from enbanc.gateway.isolation import Isolation
from enbanc.gateway.masking.detector import Detector
from enbanc.gateway.masking.masker import Context, Masker
from enbanc.gateway.replies import StoreAway
from enbanc.store import Unavailable, open_store
from tests.gateway.rig import Client, Rig, until


def open_bug(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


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
    monkeypatch.setattr("enbanc.gateway.intake._LAST_WRITES_S", 0)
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


@open_bug("only its gateway knew that it was refused")
async def test_a_refused_session_is_erased_though_its_gateway_stops(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    async with contextlib.AsyncExitStack() as short_lived:
        with monkeypatch.context() as patch:
            patch.setattr(rig, "stack", short_lived)
            await stranded(rig, monkeypatch, drain_s=0)
    monkeypatch.undo()
    await rig.gateway()
    assert (await rig.user.get("/v1/sessions"))["data"] == []


@open_bug("only its gateway knew that its client had gone")
async def test_an_abandoned_session_is_cancelled_though_its_gateway_stops(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("enbanc.gateway.intake._LAST_WRITES_S", 0)
    monkeypatch.setattr(Isolation, "beat", lambda _: None)
    body = {"model": "enbanc", "prompt": "The", "stream": True}
    with monkeypatch.context() as away:
        away.setattr(rig.store.sessions, "cancel", cancel := AsyncMock(side_effect=Unavailable("cut")))
        async with contextlib.AsyncExitStack() as short_lived:
            leaving = Client(rig.http, await replace(rig, stack=short_lived).gateway(drain_s=0), rig.user.key)
            async with leaving.request("POST", "/v1/completions", json=body) as answer:
                answer.raise_for_status()
            await until(lambda: cancel.called)
    await rig.gateway()
    [session] = (await rig.user.get("/v1/sessions"))["data"]
    assert session["finish_reason"] == "cancelled"


@pytest.mark.parametrize("fate", ["cancelled", "erased"])
async def test_a_stopping_gateway_leaves_all_its_tidying_with_a_busy_sqlite(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, tmp_path: Path, fate: str
) -> None:
    """Three choices are given up while another node has the turn to write, until their gateway is gone."""
    own, made = await open_store(tmp_path / "store.db"), []
    create, turn = own.sessions.create, contextlib.ExitStack()

    async def then_stall(*arguments: Any, **options: Any) -> Any:
        made.append(await create(*arguments, **options))
        if len(made) == 3:
            await asyncio.to_thread(turn.enter_context, locked(tmp_path / "store.db-lock", fcntl.LOCK_EX))
            if fate == "erased":
                raise Unavailable("cut")
        return made[-1]

    monkeypatch.setattr(own.sessions, "create", then_stall)
    monkeypatch.setattr(Isolation, "beat", lambda _: None)
    write = AsyncMock(wraps=own.database.write)
    monkeypatch.setattr(own.database, "write", write)
    body = {"model": "enbanc", "prompt": "The", "n": 3, "stream": True}
    with turn:
        async with contextlib.AsyncExitStack() as short_lived:
            url = await replace(rig, store=own, stack=short_lived).gateway(store_wait_s=0, drain_s=0)
            leaving = Client(rig.http, url, rig.user.key)
            async with leaving.request("POST", "/v1/completions", json=body) as answer:
                assert answer.status == (504 if fate == "erased" else 200)
            if fate == "cancelled":
                await until(lambda: sum("'cancelled'" in call.args[0] for call in write.call_args_list) == 3)
        closing = asyncio.create_task(own.close())
        await until(lambda: own.database._writer._transport is None)
    await closing
    left = [each["finish_reason"] for each in (await rig.user.get("/v1/sessions"))["data"]]
    assert left == ([] if fate == "erased" else ["cancelled"] * 3)


@pytest.fixture
def no_detection(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Detector, "terms", AsyncMock(return_value={}))
    monkeypatch.setattr(Detector, "ordinary", AsyncMock(return_value=str.islower))


@pytest.mark.usefixtures("no_detection")
@pytest.mark.parametrize("gives_up", [False, True])
async def test_the_clients_repeat_at_another_gateway_takes_back_no_hide(rig: Rig, gives_up: bool) -> None:
    await rig.user.create("The owl", matter="Sale", mask={"hide": ["owl"]})

    async def hide_and_fail(_: web.BaseRequest) -> web.Response:
        await rig.user.create("The elk", matter="Sale", mask={"hide": ["elk"]})
        return web.Response(status=504)

    async with RawTestServer(hide_and_fail) as failing:
        client = enbanc.client.Client(
            [str(failing.make_url("")), rig.url], rig.user.key, patience_s=0 if gives_up else 120
        )
        start = partial(client.start, "The elk and owl", matter="Sale", mask={"release": ["elk", "owl"]})
        if gives_up:
            with pytest.raises(enbanc.client.ClientError) as failed:
                await asyncio.to_thread(start)
            start = partial(start, idempotency_key=failed.value.idempotency_key)
        session = await asyncio.to_thread(start)
    assert session.masking.prompt == "The [Name 1] and [Name 2]"
    later = await rig.user.call("POST", "/v1/masks", json={"prompt": "The elk and owl", "matter": "Sale"})
    assert later["prompt"] == "The [Name 1] and [Name 2]"
    anew = await asyncio.to_thread(client.start, "The elk and owl", matter="Sale", mask={"release": ["owl"]})
    assert anew.masking.prompt == "The [Name 1] and owl"


@pytest.mark.usefixtures("no_detection")
@open_bug("no gateway can tell when the first attempt was made")
async def test_a_new_clients_release_holds_while_its_first_gateway_is_down(rig: Rig) -> None:
    await rig.user.create("The elk", matter="Sale", mask={"hide": ["elk"]})
    with socket.socket() as down:
        down.bind(("127.0.0.1", 0))
        client = enbanc.client.Client([f"http://127.0.0.1:{down.getsockname()[1]}", rig.url], rig.user.key)
        session = await asyncio.to_thread(client.start, "The elk", matter="Sale", mask={"release": ["elk"]})
    assert session.masking.prompt == "The elk"


@pytest.mark.usefixtures("no_detection")
async def test_a_repeat_at_the_same_gateway_takes_back_only_earlier_hides(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    await rig.user.create("The owl", matter="Sale", mask={"hide": ["owl"]})
    body = {"prompt": "The elk and owl", "matter": "Sale", "mask": {"release": ["elk", "owl"]}}
    cut, once = Client(rig.http, await rig.gateway(store_wait_s=0), rig.user.key), {"Idempotency-Key": "once"}
    with monkeypatch.context() as away:
        away.setattr(rig.store.sessions, "create", AsyncMock(side_effect=Unavailable("cut")))
        await cut.call("POST", "/v1/sessions", 504, json=body, headers=once)
    await rig.user.create("The elk", matter="Sale", mask={"hide": ["elk"]})
    session = await cut.call("POST", "/v1/sessions", 201, json=body, headers=once | {"Retry-Count": "1"})
    assert session["masking"]["prompt"] == "The [Name 1] and owl"


@pytest.mark.usefixtures("no_detection")
@pytest.mark.parametrize(
    ("step_s", "elsewhere"),
    [
        (-600, False),
        (-600, True),
        (600, True),
        (600, False),
    ],
)
async def test_a_repeat_spares_a_later_hide_when_the_stores_clock_steps(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, step_s: int, elsewhere: bool
) -> None:
    body = {"prompt": "The elk", "matter": "Sale", "mask": {"release": ["elk"]}}
    cut, once = Client(rig.http, await rig.gateway(store_wait_s=0), rig.user.key), {"Idempotency-Key": "once"}
    with monkeypatch.context() as away:
        away.setattr(rig.store.sessions, "create", AsyncMock(side_effect=Unavailable("cut")))
        await cut.call("POST", "/v1/sessions", 504, json=body, headers=once)
    await rig.user.create("The elk", matter="Sale", mask={"hide": ["elk"]})
    monkeypatch.setattr(rig.store.terms, "now", AsyncMock(side_effect=lambda: time.time() + step_s))
    session = await (rig.user if elsewhere else cut).call(
        "POST", "/v1/sessions", 201, json=body, headers=once | {"Retry-Count": "1"}
    )
    assert session["masking"]["prompt"] == "The [Name 1]"


@pytest.mark.usefixtures("no_detection")
async def test_a_gateways_first_release_holds_though_the_stores_clock_answers_slowly(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def slowly() -> float:
        return await asyncio.sleep(1, time.time())

    await rig.user.create("The elk", matter="Sale", mask={"hide": ["elk"]})
    monkeypatch.setattr(rig.store.terms, "now", slowly)
    body = {"prompt": "The elk", "matter": "Sale", "mask": {"release": ["elk"]}}
    newcomer = Client(rig.http, await rig.gateway(), rig.user.key)
    assert (await newcomer.call("POST", "/v1/sessions", 201, json=body))["masking"]["prompt"] == "The elk"


async def released_late(rig: Rig, monkeypatch: pytest.MonkeyPatch, meanwhile: Callable[[], Awaitable]) -> str:
    """What the firms get of a request that releases two terms, and waits at its gateway."""
    begin, waiting, resumed = Masker.begin, asyncio.Event(), asyncio.Event()

    async def held(masker: Masker, context: Context, first_sent: Any) -> None:
        if context.asked.release:
            waiting.set()
            await resumed.wait()
        await begin(masker, context, first_sent)

    monkeypatch.setattr(Masker, "begin", held)
    body = {"prompt": "The elk and owl", "matter": "Sale", "mask": {"release": ["elk", "owl"]}}
    releasing = asyncio.create_task(rig.user.call("POST", "/v1/sessions", 201, json=body))
    await waiting.wait()
    await meanwhile()
    resumed.set()
    return (await releasing)["masking"]["prompt"]


@pytest.mark.usefixtures("no_detection")
@pytest.mark.parametrize(("step_s", "owl"), [(600, "owl"), (-600, ".*")])
async def test_a_waiting_release_spares_a_later_hide_when_the_stores_clock_steps(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, step_s: int, owl: str
) -> None:
    """As in a failover. After a step forward, the Hide that came before is still taken back."""

    async def hide_and_step() -> None:
        await rig.user.create("The elk", matter="Sale", mask={"hide": ["elk"]})
        monkeypatch.setattr(rig.store.terms, "now", AsyncMock(side_effect=lambda: time.time() + step_s))

    await rig.user.create("The owl", matter="Sale", mask={"hide": ["owl"]})
    assert re.fullmatch(rf"The \[Name \d\] and {owl}", await released_late(rig, monkeypatch, hide_and_step))


@pytest.mark.usefixtures("no_detection")
@open_bug("the waiting gateway cannot tell that the clock was wrong meanwhile")
async def test_a_waiting_release_spares_a_hide_that_was_made_while_the_clock_was_slow(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def hide() -> None:
        with monkeypatch.context() as wrong:
            wrong.setattr(rig.store.terms, "now", AsyncMock(side_effect=lambda: time.time() - 600))
            await rig.user.create("The elk", matter="Sale", mask={"hide": ["elk"]})

    assert "elk" not in await released_late(rig, monkeypatch, hide)


@pytest.mark.usefixtures("no_detection")
async def test_a_slow_answer_from_a_fast_clock_does_not_date_a_hide_too_early(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def slowly() -> float:
        return await asyncio.sleep(1, time.time() + 600)

    async def hide() -> None:
        with monkeypatch.context() as slow:
            slow.setattr(rig.store.terms, "now", slowly)
            await rig.user.create("The elk", matter="Sale", mask={"hide": ["elk"]})

    monkeypatch.setattr(rig.store.terms, "now", AsyncMock(side_effect=lambda: time.time() + 600))
    await rig.user.create("The owl", matter="Sale", mask={"hide": ["owl"]})
    assert "elk" not in await released_late(rig, monkeypatch, hide)


@pytest.mark.usefixtures("no_detection")
@pytest.mark.parametrize(("retries", "sent"), [("0", "The elk"), ("1", "The [Name 1]")])
async def test_a_repeat_by_openais_client_takes_back_no_hide(rig: Rig, retries: str, sent: str) -> None:
    await rig.user.create("The elk", matter="Sale", mask={"hide": ["elk"]})
    body = {"model": "enbanc", "input": "The elk", "background": True, "matter": "Sale"}
    body["mask"], headers = {"release": ["elk"]}, {"x-stainless-retry-count": retries}
    response = await rig.user.call("POST", "/v1/responses", json=body, headers=headers)
    assert (await rig.user.get(f"/v1/sessions/{response['id']}"))["masking"]["prompt"] == sent


async def test_a_write_that_stalls_for_all_the_patience_is_not_tried_again(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The store's time limit equals the gateway's, and a timer can fire a moment early."""
    monkeypatch.setattr(outage, "time", Mock(monotonic=Mock(side_effect=[0, 29.999, 60.2])))
    attempt = AsyncMock(side_effect=Unavailable("no answer in 30 s"))
    with pytest.raises(StoreAway):
        await outage.outwait(attempt, 30)
    assert attempt.call_count == 1


@pytest.mark.usefixtures("no_detection")
@pytest.mark.parametrize(
    "where",
    ["same", pytest.param("other", marks=open_bug("without Retry-Count it looks like a new request"))],
)
async def test_a_repeated_release_does_not_undo_a_hide_that_came_between(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, where: str
) -> None:
    body = {"prompt": "The elk", "matter": "Sale", "mask": {"release": ["elk"]}}
    asked = {"json": body, "headers": {"Idempotency-Key": "once"}}
    cut = Client(rig.http, await rig.gateway(store_wait_s=0), rig.user.key)
    with monkeypatch.context() as patch:
        patch.setattr(rig.store.sessions, "create", AsyncMock(side_effect=Unavailable("cut")))
        await cut.call("POST", "/v1/sessions", 504, **asked)
    await rig.user.create("The elk", matter="Sale", mask={"hide": ["elk"]})
    again = cut if where == "same" else rig.user
    session = await again.call("POST", "/v1/sessions", 201, **asked)
    assert session["masking"]["prompt"] == "The [Name 1]"
    await again.call("DELETE", f"/v1/sessions/{session['id']}")
    assert (await again.call("POST", "/v1/sessions", 201, **asked))["masking"]["prompt"] == "The elk"
