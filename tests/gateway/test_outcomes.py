"""What a client is told about a request that is repeated, or that races an outage or a deletion."""

import asyncio
import io
import re
from typing import Any
from zipfile import ZipFile

import pytest

from enbanc import client
from enbanc.domain.settings import Settings
from enbanc.store import Unavailable
from tests.gateway.rig import Client, Rig
from tests.store.samples import request

BODY = {"prompt": "The Licensee", "seed": 5, "stop": "."}
OTHERS = [
    BODY | {"prompt": "The Licensor"},
    BODY | {"seed": 6},
    BODY | {"stop": []},
    BODY | {"temperature": 0},
    BODY | {"max_tokens": 9},
    BODY | {"matter": "Acme"},
]


async def submit(user: Client, body: dict[str, Any], expect: int) -> Any:
    return await user.call("POST", "/v1/sessions", expect, json=body, headers={"Idempotency-Key": "once"})


async def away(*_: object, **__: object) -> None:
    raise Unavailable("no standby")


async def test_a_key_with_another_body_is_refused(rig: Rig) -> None:
    first = await submit(rig.user, BODY, 201)
    for other in OTHERS:
        assert (await submit(rig.user, other, 422))["error"]["code"] == "idempotency_key_reused"
    respelt = {"top_p": 1, "k": None, **dict(reversed(BODY.items()))}
    assert (await submit(rig.user, respelt, 201))["id"] == first["id"]
    assert len((await rig.user.get("/v1/sessions"))["data"]) == 1


async def test_of_different_bodies_that_race_under_one_key_one_wins(rig: Rig) -> None:
    async def status(body: dict[str, Any]) -> int:
        async with rig.user.request("POST", "/v1/sessions", {"Idempotency-Key": "once"}, json=body) as answer:
            return answer.status

    assert sorted(await asyncio.gather(*map(status, OTHERS))) == [201, 422, 422, 422, 422, 422]


async def test_a_key_from_before_bodies_were_recorded_is_checked_against_its_session(rig: Rig) -> None:
    user = (await rig.user.get("/v1/me"))["id"]
    old = request(
        user=user,
        roster=rig.puppet.roster.id,
        prompt_text="The Licensee",
        settings=Settings(seed=5, stop=(".",)),
    )
    session, _ = await rig.store.sessions.create(old, idempotency_key="once")
    assert (await submit(rig.user, BODY, 201))["id"] == session.id
    for other in OTHERS:
        await submit(rig.user, other, 422)


async def test_a_submit_that_may_be_saved_is_unknown_until_its_key_resolves_it(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    user, create = await rig.client("Ada", await rig.gateway(store_wait_s=0)), rig.store.sessions.create

    async def lose_the_answer(*arguments: Any, **options: Any) -> None:
        await create(*arguments, **options)
        await away()

    with monkeypatch.context() as patch:
        patch.setattr(rig.store.sessions, "create", lose_the_answer)
        assert (await submit(user, BODY, 504))["error"]["code"] == "outcome_unknown"
        patch.setattr(rig.store.accounts, "authenticate", away)
        assert (await submit(user, BODY, 503))["error"]["code"] == "store_unavailable"
    [saved] = (await user.get("/v1/sessions"))["data"]
    assert (await submit(user, BODY, 201))["id"] == saved["id"]


async def test_other_changes_are_unknown_too_but_a_read_is_refused(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    url = await rig.gateway(store_wait_s=0)
    user, admin = await rig.client("Ada", url), await rig.client("operator", url, admin=True)
    session = await user.create()
    monkeypatch.setattr(rig.store.sessions, "cancel", away)
    monkeypatch.setattr(rig.store.sessions, "delete", away)
    monkeypatch.setattr(rig.store.history, "history", away)
    monkeypatch.setattr(rig.store.registry, "replace", away)
    await user.call("POST", f"/v1/sessions/{session}/cancel", 504)
    await user.call("DELETE", f"/v1/sessions/{session}", 504)
    await admin.call("PUT", "/v1/admin/retention", 504, json={"days": 9})
    await user.get("/v1/sessions", 503)


async def test_the_client_never_reports_a_later_refusal_as_the_outcome(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    url = await rig.gateway(store_wait_s=0)
    with monkeypatch.context() as patch:
        patch.setattr(rig.store.sessions, "create", away)
        worsen = lambda _: patch.setattr(rig.store.accounts, "authenticate", away)  # noqa: E731
        program = client.Client(url, rig.user.key, patience_s=2, on_retry=worsen)
        with pytest.raises(client.ApiError) as caught:
            await asyncio.to_thread(program.start, "The Licensee")
    assert (caught.value.code, caught.value.outcome_unknown) == ("outcome_unknown", True)
    assert caught.value.idempotency_key


@pytest.mark.parametrize("route", ["", "/provenance", "/passages", "/export.docx", "/stream"])
async def test_a_read_that_races_a_deletion_gives_all_or_404(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, route: str
) -> None:
    """The session is deleted before the route's first read, and then after each in turn."""
    read, plan = rig.store.database.read, {}

    async def then_delete(sql: str, *arguments: Any, **options: Any) -> Any:
        rows = await read(sql, *arguments, **options)
        if plan and plan["session"] in repr((arguments, options)):
            plan["reads"] -= 1
            if not plan["reads"]:
                await rig.store.sessions.delete(plan["session"])
        return rows

    async def fetch(session: str) -> tuple[int, bytes]:
        async with rig.user.request("GET", f"/v1/sessions/{session}{route}") as answer:
            content = await answer.read()
        if answer.ok and route == "/export.docx":  # without the time of the export
            content = re.sub(rb"\d", b"", ZipFile(io.BytesIO(content)).read("word/document.xml"))
        return answer.status, content

    monkeypatch.setattr(rig.store.database, "read", then_delete)
    statuses = []
    for reads in range(5):
        session = await rig.user.create(max_tokens=2)
        await rig.puppet.commit(session, [500, 501])
        _, whole = await fetch(session)
        plan.update(session=session, reads=reads)
        if not reads:
            await rig.store.sessions.delete(session)
        status, content = await fetch(session)
        plan.clear()
        statuses.append(status)
        assert status == 404 or content == whole
    assert statuses[0] == 404
    assert set(statuses[1:]) >= ({200} if route in ("", "/stream") else {200, 404})  # Those two read once.
