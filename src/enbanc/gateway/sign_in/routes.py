"""The routes that need no key, because they are how a lawyer gets one, or ends one that she has erased."""

import secrets
from collections.abc import AsyncIterator
from functools import partial
from typing import Annotated
from urllib.parse import urlencode

import aiohttp
import msgspec
import structlog
from aiohttp import web

from enbanc.gateway.cluster.outage import outwait
from enbanc.gateway.context import GATEWAY, ID, body
from enbanc.gateway.http.replies import ApiError, reply
from enbanc.gateway.routes import keys
from enbanc.gateway.sign_in.oidc import Claims, RelyingParty, not_asked, one_line
from enbanc.gateway.sign_in.providers import Providers
from enbanc.store.errors import LoginSpent, UserRevoked

routes = web.RouteTableDef()

_PARTIES = web.AppKey("relying_parties", dict[str, RelyingParty])
_SIGNED_IN_S = 12 * 3600
_PROVIDER_WAIT_S = 10
_CONNECTIONS_PER_PROVIDER = 16
_MAX_BODY = 1 << 14


class Firms(msgspec.Struct):
    data: list[str]


class Departure(msgspec.Struct):
    """Keep `verifier` secret, go to `url`, and accept only a return with this `state`."""

    url: str
    state: str
    verifier: str


class Arrival(msgspec.Struct):
    code: str
    verifier: Annotated[str, msgspec.Meta(pattern=r"^[0-9A-Za-z_-]{43,128}$")]


def mount(app: web.Application, providers: Providers) -> None:
    async def connected(app: web.Application) -> AsyncIterator[None]:
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, limit_per_host=_CONNECTIONS_PER_PROVIDER),
            timeout=aiohttp.ClientTimeout(_PROVIDER_WAIT_S),
            cookie_jar=aiohttp.DummyCookieJar(),
        ) as http:
            app[_PARTIES] = {
                firm: RelyingParty(provider, providers.redirect_uri(firm), http)
                for firm, provider in providers.firms.items()
            }
            yield

    app.add_routes(routes)
    app.cleanup_ctx.append(connected)


@routes.get("/v1/sign-in")
async def firms(request: web.Request) -> web.Response:
    return reply(Firms(sorted(request.app[_PARTIES])))


@routes.post("/v1/sign-in/{firm}")
async def begin(request: web.Request) -> web.Response:
    state, verifier = secrets.token_urlsafe(16), secrets.token_urlsafe(32)
    return reply(Departure(await _party(request).authorization_url(state, verifier), state, verifier))


@routes.get("/sign-in/{firm}")
async def come_back(request: web.Request) -> web.Response:
    """The provider sends the browser here. The page gets the answer in a fragment, which no log records."""
    if "error" in request.query and (party := request.app[_PARTIES].get(request.match_info["firm"])):
        party.log_refusal(request.query)
    answer = {name: request.query.get(name, "") for name in ("code", "state", "error")}
    fragment = urlencode({"firm": request.match_info["firm"], **answer}, errors="replace")
    return web.Response(status=303, headers={"Location": f"../#sign-in?{fragment}"})


@routes.post("/v1/sign-in/{firm}/finish")
async def finish(request: web.Request) -> web.Response:
    gateway, firm, party = request.app[GATEWAY], request.match_info["firm"], _party(request)
    arrival = await body(request, Arrival, _MAX_BODY)
    claims = await party.redeem(arrival.code, arrival.verifier)
    enrol = partial(
        gateway.store.accounts.sign_in,
        party.provider.issuer,
        claims["sub"],
        name=_label(claims, "name", "preferred_username", "email", "sub"),
        firm=firm,
        email=_label(claims, "email"),
    )
    # A code works once, so the handler must not be run again from its start.
    user = await outwait(enrol, gateway.config.store_wait_s)
    expires_at = claims["auth_time"] + _SIGNED_IN_S  # From her login, so that the store knows it again.
    try:
        issued = await keys.issue(gateway, user, origin="sign_in", expires_at=expires_at)
    except LoginSpent:
        raise not_asked() from None
    except UserRevoked:
        raise ApiError(403, "sign_in_refused", "the operator has closed this service to you") from None
    structlog.get_logger().info("signed in", firm=firm, user=user.id)
    return reply(issued, 201)


@routes.post(f"/v1/sign-out/{ID}")
async def end(request: web.Request) -> web.Response:
    """A browser that signs out offline erases its key, and keeps only the id, which opens nothing."""
    accounts = request.app[GATEWAY].store.accounts
    return reply(keys.Revoked(await accounts.end_sign_in(request.match_info["id"])))


def _party(request: web.Request) -> RelyingParty:
    if (party := request.app[_PARTIES].get(request.match_info["firm"])) is None:
        raise ApiError(404, "provider_not_found", "this firm has no single sign-on", "firm")
    return party


def _label(claims: Claims, *names: str) -> str:
    """The first of these claims that is text, as one short line."""
    return next(filter(None, (one_line(claims.get(name), 200) for name in names)), "")
