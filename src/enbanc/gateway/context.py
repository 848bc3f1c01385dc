"""What a handler gets from its request: the gateway's parts, the caller and checked input."""

import asyncio
import re
from typing import TypeVar

import msgspec
from aiohttp import web

from enbanc.config import GatewayConfig
from enbanc.domain.request import RequestError, convert, parse_object
from enbanc.gateway.catalog import Catalog
from enbanc.gateway.coordinators import Coordinators
from enbanc.gateway.hub import Hub
from enbanc.gateway.metrics import Metrics
from enbanc.gateway.replies import ApiError
from enbanc.gateway.sessions import Sessions
from enbanc.store import Store, User

MAX_BODY = 1 << 20
_UPLOAD_S = 60.0
_WHOLE_NUMBER = re.compile(r"[0-9]{1,15}")
_Body = TypeVar("_Body", bound=msgspec.Struct)


class Gateway:
    """The parts of one gateway. None of them holds anything that the store does not."""

    def __init__(self, config: GatewayConfig, store: Store) -> None:
        self.config = config
        self.store = store
        self.catalog = Catalog(store)
        self.hub = Hub(store)
        self.coordinators = Coordinators(store, self.catalog, self.hub)
        self.sessions = Sessions(config, store, self.catalog, self.hub, self.coordinators)
        self.metrics = Metrics(self.hub, self.coordinators.feeds)


GATEWAY = web.AppKey("gateway", Gateway)


async def caller(request: web.Request) -> User:
    """Whose key the request carries. The store is asked every time, so revoking is immediate."""
    scheme, _, key = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer" or not key.strip():
        raise ApiError(401, "missing_api_key", "send your key in the header Authorization: Bearer KEY")
    user = await request.app[GATEWAY].store.accounts.authenticate(key.strip())
    if user is None:
        raise ApiError(401, "invalid_api_key", "this key is unknown or revoked")
    return user


async def require_admin(request: web.Request) -> None:
    if not (await caller(request)).admin:
        raise ApiError(403, "admin_key_required", "this needs the admin key")


async def fields(request: web.Request) -> dict[str, object]:
    """The body's JSON object."""
    too_large = ApiError(413, "body_too_large", f"the body is over {MAX_BODY:,} bytes; shorten it", "prompt")
    if (request.content_length or 0) > MAX_BODY:
        raise too_large
    if request.headers.get("Content-Encoding", "identity").lower() != "identity":
        raise ApiError(415, "unsupported_encoding", "send the body uncompressed", "Content-Encoding")
    try:
        async with asyncio.timeout(_UPLOAD_S):
            return parse_object(await request.read())
    except web.HTTPRequestEntityTooLarge:
        raise too_large from None
    except TimeoutError:
        raise ApiError(408, "upload_too_slow", f"the body took over {_UPLOAD_S:.0f} s to arrive") from None
    except web.RequestPayloadError:
        raise RequestError("the body's HTTP framing is broken", code="invalid_json") from None


async def body(request: web.Request, kind: type[_Body]) -> _Body:
    return convert(await fields(request), kind)


def whole_number(name: str, value: str, least: int = 0, most: int | None = None) -> int:
    """A number from a query or a header."""
    if not _WHOLE_NUMBER.fullmatch(value) or int(value) < least or (most is not None and int(value) > most):
        span = f"from {least} up" if most is None else f"from {least} to {most}"
        raise RequestError(f"{name} must be a whole number {span}", name)
    return int(value)
