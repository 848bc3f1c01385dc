"""OpenID Connect's code flow with PKCE, as a client.

The gateway keeps nothing between the two steps, so any gateway can finish a sign-in. The browser
holds a secret verifier. Both the code challenge and the nonce are hashes of it.
"""

import contextlib
import time
from collections.abc import Mapping
from typing import Any, TypeVar
from urllib.parse import quote_plus

import aiohttp
import msgspec
import structlog
from authlib.oauth2.rfc7636 import create_s256_code_challenge
from authlib.oidc.core import CodeIDToken
from joserfc import jwt
from joserfc.errors import JoseError
from joserfc.jwk import KeySet
from yarl import URL

from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.sign_in.providers import Provider
from enbanc.wire.proxies import proxy_for

Claims = dict[str, Any]
_Answer = TypeVar("_Answer")

_ALGORITHMS = [f"{family}{bits}" for family in ("RS", "PS", "ES") for bits in (256, 384, 512)]
_CLOCK_SKEW_S = 120
_DISCOVER_EVERY_S = 600
_MOST_BYTES = 1 << 20


class _Metadata(msgspec.Struct):
    issuer: str
    authorization_endpoint: str
    token_endpoint: str
    jwks_uri: str
    userinfo_endpoint: str | None = None
    token_endpoint_auth_methods_supported: tuple[str, ...] = ("client_secret_basic",)


class _Tokens(msgspec.Struct):
    id_token: str
    access_token: str


class RelyingParty:
    """The gateway's side of the flow with one provider."""

    def __init__(self, provider: Provider, redirect_uri: str, http: aiohttp.ClientSession) -> None:
        self.provider = provider
        self._redirect_uri = redirect_uri
        self._http = http
        self._metadata: _Metadata | None = None
        self._stale_at = 0.0

    async def authorization_url(self, state: str, verifier: str) -> str:
        url = URL((await self._discover()).authorization_endpoint).update_query(
            response_type="code",
            client_id=self.provider.client_id,
            redirect_uri=self._redirect_uri,
            scope=self.provider.scope,
            state=state,
            nonce=nonce(verifier),
            code_challenge=create_s256_code_challenge(verifier),
            code_challenge_method="S256",
            prompt="login",  # Nothing shows whether the person whom the provider remembers is still here.
            max_age=0,
        )
        return str(url)

    async def redeem(self, code: str, verifier: str) -> Claims:
        """The claims of the person who was given this code, if she has just logged in and may enter."""
        provider, metadata = self.provider, await self._discover()
        tokens = await self._exchange(metadata, code, verifier)
        keys = await self._ask(metadata.jwks_uri, Claims)  # Never cached, so a rotation needs no handling.
        claims = verified(tokens.id_token, keys, provider, verifier)
        claims["auth_time"] = _fresh_login(claims, provider)
        if metadata.userinfo_endpoint and not claims.keys() >= {"name", *provider.claims}:
            bearer = {"Authorization": f"Bearer {tokens.access_token}"}
            more = await self._ask(metadata.userinfo_endpoint, Claims, headers=bearer)
            claims = more | claims if more.get("sub") == claims["sub"] else claims
        for name, wanted in provider.claims.items():
            if wanted not in (held if isinstance(held := claims.get(name), list) else [held]):
                raise ApiError(
                    403, "sign_in_refused", "your firm has not opened this service to your account"
                )
        return claims

    async def _exchange(self, metadata: _Metadata, code: str, verifier: str) -> _Tokens:
        client_id, secret, headers = self.provider.client_id, self.provider.client_secret, {}
        form = {
            "grant_type": "authorization_code",
            "code": code,
            "code_verifier": verifier,
            "redirect_uri": self._redirect_uri,
        }
        if secret and "client_secret_basic" in metadata.token_endpoint_auth_methods_supported:
            headers["Authorization"] = aiohttp.encode_basic_auth(quote_plus(client_id), quote_plus(secret))
        else:
            form |= {"client_id": client_id} | ({"client_secret": secret} if secret else {})
        return await self._ask(metadata.token_endpoint, _Tokens, data=form, headers=headers)

    async def _discover(self) -> _Metadata:
        if self._metadata is None or time.monotonic() > self._stale_at:
            issuer = self.provider.issuer
            found = await self._ask(f"{issuer.removesuffix('/')}/.well-known/openid-configuration", _Metadata)
            if found.issuer != issuer:
                raise _unusable(f"it calls itself {found.issuer[:200]!r}, not {issuer!r}")
            if not self._trusts(found.authorization_endpoint):
                raise _unusable("its authorization endpoint is not https")
            self._metadata, self._stale_at = found, time.monotonic() + _DISCOVER_EVERY_S
        return self._metadata

    async def _ask(self, url: str, kind: type[_Answer], **request: Any) -> _Answer:
        if not self._trusts(url):
            raise _unusable("one of its endpoints is not https")
        method, body = "POST" if "data" in request else "GET", bytearray()
        try:
            if proxy := proxy_for(URL(url).host or ""):  # aiohttp's errors would quote a password in its URL
                request |= {"proxy": proxy.origin, "proxy_headers": proxy.headers}
            async with self._http.request(method, url, allow_redirects=False, **request) as response:
                while len(body) <= _MOST_BYTES and (chunk := await response.content.readany()):
                    body += chunk
            if response.status != 200:
                self.log_refusal(_stated(body), url=url[:200], status=response.status)
            if response.status == 400 and b"invalid_grant" in body:
                raise _failed("the code has expired or was used")
            if response.status != 200:
                raise _unusable(f"{url[:200]} answered {response.status}")
            return msgspec.json.decode(body, type=kind)
        except (aiohttp.ClientError, TimeoutError, ValueError, RecursionError) as error:
            self.log_refusal({"error": type(error).__name__, "error_description": str(error)}, url=url[:200])
            raise _unusable(f"{url[:200]} gave no valid answer ({type(error).__name__})") from None

    def log_refusal(self, answer: Mapping[str, object], **where: object) -> None:
        """Only the operator can mend a wrong secret or scope, and only the provider's words name it."""
        said = {name: one_line(answer.get(name), 500) for name in ("error", "error_description")}
        structlog.get_logger().warning("a sign-in failed", issuer=self.provider.issuer, **where, **said)

    def _trusts(self, url: str) -> bool:
        try:
            return self.provider.trusts(url)
        except ValueError:
            return False


def nonce(verifier: str) -> str:
    """It ties the token to this browser even where a provider ignores PKCE."""
    return str(create_s256_code_challenge(f"nonce.{verifier}"))


def verified(id_token: str, keys: Any, provider: Provider, verifier: str) -> Claims:
    """The token's claims, if this provider signed it for us, lately, and for this verifier."""
    try:
        token = jwt.decode(id_token, KeySet.import_key_set(keys), _ALGORITHMS)
        expected = {"client_id": provider.client_id, "nonce": nonce(verifier)}
        claims = CodeIDToken(token.claims, token.header, {"iss": {"value": provider.issuer}}, expected)
        claims.validate(leeway=_CLOCK_SKEW_S)
    except (JoseError, ValueError, TypeError, KeyError) as error:
        raise _failed(f"the provider's token is not valid ({str(error)[:200]})") from None
    if not (isinstance(claims["sub"], str) and claims["sub"].isprintable() and claims["sub"]):
        raise _failed("the provider's token names nobody")
    return dict(claims)


def one_line(value: object, most: int) -> str:
    """A provider's text, made safe for a label or a log. Anything but text gives nothing."""
    text = value[:most] if isinstance(value, str) else ""
    return "".join(character if character.isprintable() else " " for character in text)


def not_asked() -> ApiError:
    message = (
        "that login is too old, or has been used; try again, and if your firm's sign-in service "
        "does not ask who you are, sign out there first"
    )
    return ApiError(401, "still_signed_in", message)


def _fresh_login(claims: Claims, provider: Provider) -> float:
    """When she logged in. A caller can take `prompt=login` out of the address, and some providers ignore it.

    The age is by our own clock, since some providers backdate `iat`.
    """
    now = time.time()
    logged_in_at = claims.get("auth_time", now if provider.always_asks else None)
    if not isinstance(logged_in_at, int | float) or not logged_in_at <= now + _CLOCK_SKEW_S:
        message = "your firm's sign-in service does not say when it asked who you are; tell the operator"
        raise ApiError(401, "login_unconfirmed", message)
    if logged_in_at < now - provider.login_within_s:
        structlog.get_logger().info("a login was too old", issuer=provider.issuer, at=logged_in_at, now=now)
        raise not_asked()
    return logged_in_at


def _stated(body: bytearray) -> Claims:
    """The fields of a refusal, which need not be JSON."""
    with contextlib.suppress(ValueError, RecursionError):
        return msgspec.json.decode(body, type=Claims)
    return {}


def _failed(reason: str) -> ApiError:
    return ApiError(401, "sign_in_failed", f"{reason}; sign in again")


def _unusable(reason: str) -> ApiError:
    return ApiError(502, "provider_unavailable", f"your firm's sign-in service cannot be used: {reason}")
