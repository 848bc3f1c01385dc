"""What is left of a request that an outage of the store refused, and what its repeat does."""

import contextlib
from typing import Any
from unittest.mock import AsyncMock

import pytest

from enbanc.gateway.masking.detector import Detector
from enbanc.store import Unavailable
from tests.gateway.rig import Client, Rig, until


def open_bug(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def stranded(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> AsyncMock:
    """Ada's request lands and gets 504. Gives the clean-up's write, which fails until it is told not to."""
    create, bar = rig.store.sessions.create, AsyncMock(side_effect=Unavailable("cut"))

    async def lose_the_answer(*arguments: Any, **options: Any) -> None:
        await create(*arguments, **options)
        raise Unavailable("cut")

    monkeypatch.setattr(rig.store.sessions, "create", lose_the_answer)
    monkeypatch.setattr(rig.store.sessions, "bar", bar)
    cut = Client(rig.http, await rig.gateway(store_wait_s=0), rig.user.key)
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


@open_bug("only its gateway knew that it was refused")
async def test_a_refused_session_is_erased_though_its_gateway_stops(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    async with contextlib.AsyncExitStack() as short_lived:
        with monkeypatch.context() as patch:
            patch.setattr(rig, "stack", short_lived)
            await stranded(rig, monkeypatch)
    monkeypatch.undo()
    await rig.gateway()
    assert (await rig.user.get("/v1/sessions"))["data"] == []


@pytest.mark.parametrize(
    "where", ["same", pytest.param("other", marks=open_bug("no other gateway heard the first attempt"))]
)
async def test_a_repeated_release_does_not_undo_a_hide_that_came_between(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, where: str
) -> None:
    monkeypatch.setattr(Detector, "terms", AsyncMock(return_value={}))
    monkeypatch.setattr(Detector, "ordinary", AsyncMock(return_value=str.islower))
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
