"""Requests that something overtakes: a deletion, a revocation, a new roster or the loss of the store."""

import asyncio
import json
from collections.abc import AsyncIterator
from typing import Any
from unittest.mock import AsyncMock

import pytest

from enbanc.gateway.cluster.isolation import Isolation
from enbanc.gateway.http import revocation
from enbanc.gateway.openai import requests
from enbanc.gateway.openai.shapes import Message
from enbanc.store import NoSuchSession, Unavailable
from enbanc.store.tables.accounts import key_id
from tests.gateway.rig import Rig, Stream, until
from tests.gateway.test_admission import held_up, replace_roster

CHOICES = {"model": "enbanc", "prompt": "The", "n": 3, "max_tokens": 1}


async def history(rig: Rig) -> list[Any]:
    return (await rig.user.get("/v1/sessions"))["data"]


@pytest.mark.parametrize("landed", [False, True])
async def test_a_late_write_does_not_bring_a_deleted_session_back(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, landed: bool
) -> None:
    create, late = rig.store.sessions.create, []
    asked = {"json": {"prompt": "The"}, "headers": {"Idempotency-Key": "once"}}

    async def cut(new: Any, **options: Any) -> None:
        late.append((new, options))
        if landed:
            await create(new, **options)
        raise Unavailable("cut")

    user = await rig.client("Ada", await rig.gateway(store_wait_s=0))
    with monkeypatch.context() as patch:
        patch.setattr(rig.store.sessions, "create", cut)
        await user.call("POST", "/v1/sessions", 504, **asked)
    first = await rig.user.call("POST", "/v1/sessions", 201, **asked)
    await rig.user.call("DELETE", f"/v1/sessions/{first['id']}")
    with pytest.raises(NoSuchSession):
        await create(late[0][0], **late[0][1])
    assert await history(rig) == []
    assert (await rig.user.call("POST", "/v1/sessions", 201, **asked))["id"] != first["id"]


async def test_choices_that_lose_the_store_half_way_are_all_erased(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    create, made, stalled = rig.store.sessions.create, [], asyncio.Event()

    async def stall(new: Any, **options: Any) -> Any:
        answer = await create(new, **options)
        made.extend([options["session_id"], *(each.id for each in options["siblings"])])
        await stalled.wait()
        return answer

    def cut_off(isolation: Isolation) -> None:
        while len(made) == 3 and isolation._requests and not stalled.is_set():
            isolation._requests.pop().reschedule(0)

    monkeypatch.setattr(rig.store.sessions, "create", stall)
    monkeypatch.setattr(Isolation, "beat", cut_off)
    await rig.user.call("POST", "/v1/completions", 504, json=CHOICES)
    stalled.set()
    for session in made:
        await until(lambda: rig.store.sessions.deleted_at(session))  # noqa: B023
    assert await history(rig) == []


async def test_choices_that_a_new_roster_overtakes_all_get_it(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    create = rig.store.sessions.create

    async def replace_first(new: Any, **options: Any) -> Any:
        monkeypatch.undo()
        await replace_roster(rig)
        rig.puppet.report([])
        return await create(new, **options)

    monkeypatch.setattr(rig.store.sessions, "create", replace_first)
    async with rig.user.request("POST", "/v1/completions", json=CHOICES | {"stream": True}) as answer:
        assert (await Stream(answer).next()).data["system_fingerprint"] == rig.puppet.roster.id
        assert [each["roster"] for each in await history(rig)] == [rig.puppet.roster.id] * 3


@pytest.fixture
def _unwatched(monkeypatch: pytest.MonkeyPatch) -> None:
    """A key must be refused even before the gateway's poll has found it revoked."""
    monkeypatch.setattr(revocation, "_POLL_S", 3600)


@pytest.mark.usefixtures("_unwatched")
async def test_a_held_up_request_does_not_outlive_its_key(rig: Rig) -> None:
    user = await rig.client("Ada")
    await user.create()
    async with held_up(user.call("POST", "/v1/sessions", 401, json={"prompt": "The"})) as waiting:
        await rig.store.accounts.revoke(key_id(user.key))
    await waiting
    assert len(await history(rig)) == 1


@pytest.mark.parametrize("who", ["user", "admin"])
async def test_a_body_that_comes_after_the_revocation_does_nothing(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, who: str
) -> None:
    client, authenticate, checked = getattr(rig, who), rig.store.accounts.authenticate, asyncio.Event()
    await rig.client("second operator", admin=True)

    async def noted(key: str) -> Any:
        user = await authenticate(key)
        checked.set()
        return user

    async def body() -> AsyncIterator[bytes]:
        yield b" "
        await checked.wait()
        await rig.store.accounts.revoke(key_id(client.key))
        yield json.dumps({"prompt": "The"} if who == "user" else {"days": 1}).encode()

    monkeypatch.setattr(rig.store.accounts, "authenticate", noted)
    route = ("POST", "/v1/masks") if who == "user" else ("PUT", "/v1/admin/retention")
    await client.call(*route, 401, data=body())


async def test_a_retry_may_spell_out_a_default(rig: Rig) -> None:
    short, once = {"prompt": "The", "stop": "."}, {"Idempotency-Key": "once"}
    spelt = short | {"max_tokens": 512, "k": 64, "mask": False, "stop": ["."], "roster": rig.puppet.roster.id}
    for first, second in ((short, spelt), (spelt, short)):
        session = await rig.user.call("POST", "/v1/sessions", 201, json=first, headers=once)
        assert (await rig.user.call("POST", "/v1/sessions", 201, json=second, headers=once))["id"] == session[
            "id"
        ]
        await rig.user.call("DELETE", f"/v1/sessions/{session['id']}")


async def test_a_page_after_an_unknown_session_is_refused(rig: Rig) -> None:
    for before in ("", "0" * 24, await (await rig.client("Grace")).create()):
        assert (await rig.user.get("/v1/sessions", 400, before=before))["error"]["param"] == "before"


async def test_a_cut_off_gateway_ends_its_completions(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    user = await rig.client("Ada", await rig.gateway(store_wait_s=0))
    async with user.request("POST", "/v1/completions", json=CHOICES | {"stream": True}) as answer:
        monkeypatch.setattr(Isolation, "beat", lambda isolation: setattr(isolation, "cause", "cut off"))
        assert (await Stream(answer).rest())[-1].data["error"]["code"] == "isolated"


async def test_finished_choices_do_not_wait_for_a_silent_store(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    over = asyncio.Event()

    async def silent(*_: object) -> None:
        await over.wait()

    async with rig.user.request("POST", "/v1/completions", json=CHOICES | {"stream": True}) as answer:
        with monkeypatch.context() as patch:
            patch.setattr(rig.store.sessions, "get", silent)
            for _ in range(3):
                await rig.puppet.commit(await rig.puppet.next_session(), [500])
            assert (await Stream(answer).rest())[-1].data == "[DONE]"
    over.set()  # or the gateway's drain would wait for the store


async def test_a_session_that_is_referred_to_often_is_not_read_as_often(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    await rig.store.sessions.cancel(name := await rig.user.create())
    items = [{"role": "user", "content": "The"}, *[{"id": f"msg_{name}"}] * 500]
    monkeypatch.setattr(rig.store.sessions, "read", read := AsyncMock(wraps=rig.store.sessions.read))
    await rig.user.call("POST", "/v1/responses", json={"model": "enbanc", "input": items, "background": True})
    assert read.call_count <= 2


def test_a_reply_with_no_text_keeps_its_turn() -> None:
    said = [Message("user", "Draft"), Message("assistant", ""), Message("user", "Again")]
    [asked] = requests.response_sessions(
        requests.response({"model": "enbanc", "input": "Again"}), said, None, (), True
    )
    assert [turn.role for turn in asked.messages] == ["user", "assistant", "user"]
