"""What no honest provider sends, and what an operator may mistype."""

import time
from pathlib import Path

import pytest
import structlog.testing
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from joserfc import jwt
from joserfc.jwk import ECKey, KeySet, OctKey

from enbanc.errors import ConfigError
from enbanc.gateway.replies import ApiError
from enbanc.gateway.sign_in import oidc, providers
from tests.gateway.rig import Client, Rig
from tests.gateway.sign_in.careless import Careless

PROVIDER = providers.Provider("https://id.firm.test", "enbanc")
KEY, OTHER_KEY, SHARED = ECKey.generate_key(), ECKey.generate_key(), OctKey.generate_key()

TRUSTS_IAT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a login's age is counted from `iat`"
)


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
        firm = f'[firms.a]\nissuer = "http://127.0.0.1:{server.port}"\nclient_id = "c"'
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
    (tmp_path / "p.toml").write_text(f'url = "{url}"\n[firms.a]\nclient_id = "c"\n{firm}')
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


@pytest.mark.parametrize("backdated_s", [0, pytest.param(300, marks=TRUSTS_IAT)])
async def test_a_login_from_before_the_sign_out_is_refused(careless: Careless, backdated_s: int) -> None:
    assert (await careless.finish(401, max_age=60))["error"]["code"] == "login_unconfirmed"
    now = int(time.time())
    careless.claims |= {"auth_time": now - 3600, "iat": now - backdated_s}
    assert (await careless.finish(401, max_age=3500))["error"]["code"] == "still_signed_in"
    await careless.finish(201, max_age=3700)


async def test_a_token_that_is_dated_before_its_login_does_not_make_that_look_new(careless: Careless) -> None:
    now = int(time.time())
    careless.claims |= {"auth_time": now - 200, "iat": now - 300}
    assert (await careless.finish(401, max_age=190))["error"]["code"] == "still_signed_in"
    await careless.finish(201, max_age=290)


async def test_an_operator_can_vouch_only_for_a_login_with_no_time(rig: Rig, tmp_path: Path) -> None:
    silent = await Careless(rig).start(tmp_path, "always_asks = true")
    await silent.finish(201, max_age=60)
    silent.claims["auth_time"] = int(time.time()) - 3600
    assert (await silent.finish(401, max_age=60))["error"]["code"] == "still_signed_in"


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
