"""What no honest provider sends, and what an operator may mistype."""

import asyncio
import time
from pathlib import Path

import pytest
import structlog.testing
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from joserfc import jwt
from joserfc.jwk import ECKey, KeySet, OctKey
from yarl import URL

from enbanc.errors import ConfigError
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.sign_in import oidc, providers
from tests.gateway.rig import Client, Rig
from tests.gateway.sign_in.careless import Careless

PROVIDER = providers.Provider("https://id.firm.test", "enbanc", {})
KEY, OTHER_KEY, SHARED = ECKey.generate_key(), ECKey.generate_key(), OctKey.generate_key()


def check(key: ECKey | OctKey = KEY, **changes: object) -> str:
    now = int(time.time())
    claims = {"iss": PROVIDER.issuer, "aud": "enbanc", "sub": "jo", "iat": now, "exp": now + 60}
    claims = {k: v for k, v in (claims | {"nonce": oidc.nonce("v")} | changes).items() if v is not None}
    token = jwt.encode({"alg": "HS256" if key is SHARED else "ES256"}, claims, key)
    published = KeySet([SHARED]).as_dict(private=True) if key is SHARED else KeySet([KEY]).as_dict()
    return oidc.verified(token, published, PROVIDER, "v")["sub"]


@pytest.mark.parametrize(
    "changes",
    [
        *({"key": key} for key in (OTHER_KEY, SHARED)),
        *({name: "other"} for name in ("iss", "aud", "azp", "nonce")),
        *({name: None} for name in ("iss", "aud", "sub", "exp", "nonce")),
        *({"sub": value} for value in ("", 7, "a\0")),
        {"exp": 1_000_000},
    ],
)
def test_a_token_with_any_flaw_signs_nobody_in(changes: dict) -> None:
    assert check() == "jo"
    with pytest.raises(ApiError, match="sign in again"):
        check(**changes)


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"issuer": "https://id.firm.test"}, "calls itself"),
        ({"authorization_endpoint": "javascript:void(0)"}, "not https"),
        ({"token_endpoint": None}, "no valid answer"),
        ({"padding": " " * 3_000_000}, "no valid answer"),
    ],
    ids=range(4),
)
async def test_a_broken_provider_is_named_as_such(
    rig: Rig, tmp_path: Path, changes: dict, cause: str
) -> None:
    async def metadata(request: web.BaseRequest) -> web.Response:
        names = "issuer", "authorization_endpoint", "token_endpoint", "jwks_uri"
        return web.json_response(dict.fromkeys(names, str(request.url.origin())) | changes)

    async with RawTestServer(metadata) as server:
        firm = f'[firms.a]\nissuer = "http://127.0.0.1:{server.port}"\nclient_id = "c"\nclaims = {{}}'
        (tmp_path / "p.toml").write_text(f'url = "{rig.url}"\n{firm}')
        nobody = Client(rig.http, await rig.gateway(providers=str(tmp_path / "p.toml")), "")
        assert cause in (await nobody.call("POST", "/v1/sign-in/a", 502))["error"]["message"]


@pytest.mark.parametrize(
    ("url", "firm", "cause"),
    [
        ("http://a.test", 'issuer = "https://id.test"', "url must be the https"),
        ("https://a.test", 'issuer = "http://id.test"', "issuer must be an https"),
        ("https://a.test", 'issuer = "https://id.test"\nclaim = {}', "unknown field `claim`"),
    ],
)
def test_an_unsafe_or_mistyped_file_stops_the_gateway(
    tmp_path: Path, url: str, firm: str, cause: str
) -> None:
    (tmp_path / "p.toml").write_text(f'url = "{url}"\n[firms.a]\nclient_id = "c"\nclaims = {{}}\n{firm}')
    with pytest.raises(ConfigError, match=cause):
        providers.load(str(tmp_path / "p.toml"))


async def test_a_sign_in_lasts_twelve_hours(
    rig: Rig, careless: Careless, monkeypatch: pytest.MonkeyPatch
) -> None:
    jo, now = Client(rig.http, rig.url, (await careless.finish(201))["key"]), time.time()
    for hours, status in (11.9, 200), (12.1, 401):
        monkeypatch.setattr(time, "time", lambda hours=hours: now + hours * 3600)
        await jo.get("/v1/me", status)


async def test_user_info_about_somebody_else_admits_nobody(careless: Careless) -> None:
    careless.claims = {}
    for subject, status in ({"sub": "bob"}, 403), ({}, 403), ({"sub": "jo"}, 201):
        careless.user_info = {"groups": "lawyers", **subject}
        await careless.finish(status)


async def refusal(careless: Careless, **more: object) -> str:
    return (await careless.finish(401, **more))["error"]["code"]


async def test_the_gateway_has_the_provider_ask(rig: Rig, careless: Careless) -> None:
    query = URL((await Client(rig.http, careless.site, "").call("POST", "/v1/sign-in/a"))["url"]).query
    assert (query["prompt"], query["max_age"]) == ("login", "0")


@pytest.mark.parametrize("asked", [{}, {"max_age": 86_400}])
@pytest.mark.parametrize("backdated_s", [0, 300])
async def test_an_old_login_is_refused_whatever_the_caller_asks(
    careless: Careless, backdated_s: int, asked: dict
) -> None:
    careless.claims["iat"] = int(time.time()) - backdated_s
    for careless.login_age_s in (3600, 301, 200, 121):
        assert await refusal(careless, **asked) == "still_signed_in"
    careless.login_age_s = 60
    await careless.finish(201, **asked)


@pytest.mark.parametrize("auth_time", [None, "now", 1e15, 10**400, float("nan")], ids=range(5))
async def test_a_login_with_no_credible_time_is_refused(careless: Careless, auth_time: object) -> None:
    careless.login_age_s = None
    careless.claims |= {} if auth_time is None else {"auth_time": auth_time}
    assert await refusal(careless) in ("login_unconfirmed", "sign_in_failed")


async def test_a_login_gives_one_key_even_after_its_sign_out(rig: Rig, careless: Careless) -> None:
    careless.claims["auth_time"] = at = int(time.time()) - 10
    tries = await asyncio.gather(*(careless.finish(201) for _ in range(4)), return_exceptions=True)
    [issued] = [each for each in tries if isinstance(each, dict)]
    await Client(rig.http, rig.url, issued["key"]).call("POST", "/v1/sign-out")
    for careless.claims["auth_time"] in (at, at - 1):
        assert await refusal(careless) == "still_signed_in"
    careless.claims["auth_time"] = at + 1
    await careless.finish(201)
    careless.claims["sub"] = "bob"
    await careless.finish(201)


async def test_an_operator_can_allow_a_slow_provider_longer(rig: Rig, tmp_path: Path) -> None:
    slow = await Careless(rig).start(tmp_path, "login_within_s = 400")
    for slow.login_age_s, status in (401, 401), (300, 201):
        await slow.finish(status)


async def test_an_operator_can_vouch_only_for_a_login_with_no_time(rig: Rig, tmp_path: Path) -> None:
    silent = await Careless(rig).start(tmp_path, "always_asks = true")
    for silent.login_age_s, status in (3600, 401), (None, 201), (None, 201):
        await silent.finish(status)


async def test_a_keys_id_ends_a_sign_in_and_nothing_else(rig: Rig, careless: Careless) -> None:
    issued, nobody = await careless.finish(201), Client(rig.http, rig.url, "")
    jo = Client(rig.http, rig.url, issued["key"])
    own = await jo.call("POST", "/v1/keys", 201, json={})
    for name, revoked in (own["key_id"], 0), (issued["id"], 0), (issued["key_id"], 1):
        assert await nobody.call("POST", f"/v1/sign-out/{name}") == {"keys": revoked}
    await jo.get("/v1/me", 401)
    await Client(rig.http, rig.url, own["key"]).get("/v1/me")


async def test_the_providers_own_error_is_logged(rig: Rig, careless: Careless) -> None:
    careless.refusal = {"error": "invalid_client", "error_description": "The secret\nhas expired"}
    with structlog.testing.capture_logs() as logs:
        await careless.finish(502)
        denied = {"error": "invalid_scope", "error_description": "No such scope"}
        (await rig.http.get(f"{careless.site}/sign-in/a", params=denied)).release()
    assert [(line["error"], line["error_description"]) for line in logs if "issuer" in line] == [
        ("invalid_client", "The secret has expired"),
        ("invalid_scope", "No such scope"),
    ]
