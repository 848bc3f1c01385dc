"""A lawyer's own keys, and which sites' pages may use one."""

import time

import pytest

from enbanc.errors import ConfigError
from enbanc.store.tables.accounts import key_id
from tests.gateway.rig import Client, Rig


async def test_she_makes_and_revokes_only_her_own_keys(rig: Rig) -> None:
    made = await rig.user.call("POST", "/v1/keys", 201, json={"label": "Northwind add-in"})
    program, other = Client(rig.http, rig.url, made["key"]), await rig.client("Bob")
    await program.get(f"/v1/sessions/{await rig.user.create()}")
    assert "Northwind" not in str(await rig.admin.get("/v1/admin/users"))
    for client in (program, rig.admin):
        await client.call("POST", "/v1/keys", 403, json={})
    for named in (made["key_id"], made["id"]):
        await other.call("POST", f"/v1/keys/{named}/revoke", 404)
    assert await program.call("POST", "/v1/sign-out") == {"keys": 0}
    await rig.user.call("POST", f"/v1/keys/{made['key_id']}/revoke")
    await program.get("/v1/me", 401)
    for status in [201] * 20 + [409]:
        await rig.user.call("POST", "/v1/keys", status, json={})


async def test_she_sees_a_key_that_the_operator_issued_and_then_revoked(rig: Rig) -> None:
    user = (await rig.user.get("/v1/me"))["id"]
    issued = await rig.admin.call("POST", f"/v1/admin/users/{user}/keys", 201)
    await rig.admin.call("POST", f"/v1/admin/keys/{issued['key_id']}/revoke")
    listed = await rig.user.get("/v1/keys")
    assert [(key["id"], key["origin"], key["valid"]) for key in listed["data"]] == [
        (listed["current"], "operator", True),
        (issued["key_id"], "operator", False),
    ]
    assert listed["current"] == key_id(rig.user.key)


async def test_an_expired_key_opens_nothing(rig: Rig) -> None:
    user = (await rig.user.get("/v1/me"))["id"]
    for lifetime_s, status in [(-1, 401), (600, 200)]:
        key = await rig.store.accounts.add_key(user, origin="sign_in", expires_at=time.time() + lifetime_s)
        await Client(rig.http, rig.url, key).get("/v1/me", status)


async def test_only_listed_origins_may_call_and_only_the_users_routes(rig: Rig) -> None:
    site, opened = "https://chat.firm.test", await rig.gateway(cors_origins=["https://Chat.firm.test:443/"])

    async def allowed(url: str, origin: str, path: str) -> bool:
        asking = {"Access-Control-Request-Method": "POST", "Access-Control-Request-Headers": "authorization"}
        async with (
            rig.http.options(url + path, headers={"Origin": origin, **asking}) as preflight,
            rig.http.post(url + path, headers={"Origin": origin}) as refusal,
        ):
            (answer,) = {each.headers.get("Access-Control-Allow-Origin") for each in (preflight, refusal)}
        return answer == origin

    for path in ("/v1/chat/completions", "/v1/sessions", "/v1/responses/x/cancel"):
        assert await allowed(opened, site, path)
        assert not await allowed(opened, "https://other.test", path)
        assert not await allowed(rig.url, site, path)
    assert not await allowed(opened, site, "/v1/admin/users")
    with pytest.raises(ConfigError, match="cors_origins"):
        await rig.gateway(cors_origins=["chat.firm.test"])
