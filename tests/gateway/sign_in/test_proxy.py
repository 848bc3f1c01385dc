"""A gateway that reaches the providers only through a proxy."""

import aiohttp
import pytest
import structlog.testing

from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.sign_in.oidc import RelyingParty
from enbanc.gateway.sign_in.providers import Provider
from tests.wire.paths import proxy


async def test_the_proxy_gets_its_password_and_the_log_does_not(monkeypatch: pytest.MonkeyPatch) -> None:
    async with (
        proxy("127.0.0.1:1", b"HTTP/1.1 407 No\r\n") as (where, heads),
        aiohttp.ClientSession() as http,
    ):
        monkeypatch.setenv("https_proxy", f"http://clerk:sesame@{where}")
        monkeypatch.setenv("no_proxy", "")
        party = RelyingParty(Provider("https://id.firm.test", "enbanc", {}), "https://drafting.test", http)
        with structlog.testing.capture_logs() as logs, pytest.raises(ApiError):
            await party._discover()
    assert heads[0].startswith(b"CONNECT id.firm.test:443 ") and b"Basic Y2xlcms6c2VzYW1l" in heads[0]
    assert "407" in str(logs) and "sesame" not in str(logs)
