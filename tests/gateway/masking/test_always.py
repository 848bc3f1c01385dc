"""A user or a firm that has every request masked."""

import asyncio
import sys
from typing import Any
from unittest.mock import AsyncMock

import pytest

from enbanc import client
from enbanc.cli.users import find_user
from enbanc.gateway.masking.detector import Detector
from tests.gateway.rig import Client, Rig

RULES = "/v1/admin/masking"


@pytest.fixture(autouse=True)
def _finds_a_party(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Detector, "terms", AsyncMock(return_value={"Quillon": "Party"}))
    monkeypatch.setattr(Detector, "ordinary", AsyncMock(return_value=str.islower))


async def is_masked(rig: Rig, user: Client, **fields: Any) -> bool:
    session = await rig.store.sessions.get(await user.create("Quillon shall", **fields))
    return "Quillon" not in rig.puppet.tokenizer.decode(session.prompt)


async def enrolled(rig: Rig, firm: str) -> Client:
    issued = await rig.admin.call("POST", "/v1/admin/users", 201, json={"name": "Grace", "firm": firm})
    return Client(rig.http, rig.url, issued["key"])


async def test_a_rule_holds_for_its_user_or_for_all_of_its_firm(rig: Rig) -> None:
    me, stranger = await rig.user.get("/v1/me"), await enrolled(rig, "Other")
    for rule in {"user": me["id"]}, {"firm": me["firm"]}:
        await rig.admin.call("PUT", RULES, json=rule | {"always": True})
        assert (await rig.user.get("/v1/me"))["always_masked"]
        assert await is_masked(rig, rig.user)
        assert await is_masked(rig, rig.user, mask=False)
        assert not await is_masked(rig, rig.user, mask={"release": ["Quillon"]})
        assert await is_masked(rig, await enrolled(rig, me["firm"])) == ("firm" in rule)
        assert not await is_masked(rig, stranger)
        await rig.user.call("POST", "/v1/sessions", 400, json={"prompt": [500, 600]})
        assert await rig.admin.call("PUT", RULES, json=rule | {"always": False}) == {"users": [], "firms": []}
        assert not await is_masked(rig, rig.user)


@pytest.mark.parametrize(
    ("route", "body"),
    [
        ("completions", {"prompt": "Quillon shall"}),
        ("chat/completions", {"messages": [{"role": "user", "content": "Quillon shall"}]}),
        ("responses", {"input": "Quillon shall"}),
    ],
)
async def test_it_holds_on_openais_routes(rig: Rig, route: str, body: dict[str, Any]) -> None:
    await rig.admin.call("PUT", RULES, json={"firm": (await rig.user.get("/v1/me"))["firm"], "always": True})
    async with rig.user.request("POST", f"/v1/{route}", json={"model": "enbanc", "stream": True, **body}):
        session = await rig.store.sessions.get(await rig.puppet.next_session())
    assert "[Party 1] shall" in rig.puppet.tokenizer.decode(session.prompt)


async def test_a_rule_outlasts_the_loss_of_its_row(rig: Rig) -> None:
    await rig.admin.call("PUT", RULES, json={"firm": (await rig.user.get("/v1/me"))["firm"], "always": True})
    await rig.store.database.write("DELETE FROM documents WHERE name LIKE 'always masked/%'")
    assert await is_masked(rig, rig.user)


async def test_a_bad_rule_is_refused(rig: Rig) -> None:
    for rule, status in ({}, 400), ({"user": "a", "firm": "b"}, 400), ({"user": "nobody"}, 404):
        await rig.admin.call("PUT", RULES, status, json=rule | {"always": True})
    await rig.user.call("PUT", RULES, 403, json={"firm": "b", "always": False})


async def test_the_command_sets_and_lists_rules(rig: Rig) -> None:
    async def command(*words: str) -> str:
        options = "--url", rig.url, "--key", rig.admin.key
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", "enbanc", "users", "mask", *words, *options, stdout=asyncio.subprocess.PIPE
        )
        return (await process.communicate())[0].decode()

    await command("Ada")
    listed = await command("--firm", "Roe/Cook LLP")
    assert "Ada" in listed and "Roe/Cook LLP" in listed
    assert await is_masked(rig, rig.user)
    assert "Ada" not in await command("Ada", "--off")


async def test_an_address_names_her_users_whatever_its_capitals(rig: Rig) -> None:
    people = [{"name": "Jo Li", "firm": "a", "email": email} for email in ("Jo@Firm.test", "jo@firm.test")]
    made = await rig.admin.call("POST", "/v1/admin/users/batch", 201, json={"users": people})
    with pytest.raises(client.ClientError) as refusal:
        await asyncio.to_thread(find_user, client.Client(rig.url, rig.admin.key), "jo@firm.test")
    assert all(each["id"] in str(refusal.value) for each in made["data"])
