"""What a handler gets from its request: the gateway's parts, the caller and checked input."""

import asyncio
import re
import time
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from typing import TypeVar

import msgspec
import structlog
from aiohttp import web

from enbanc.config import GatewayConfig
from enbanc.domain.request import RequestError, convert, parse_object
from enbanc.gateway.cluster.catalog import Catalog
from enbanc.gateway.cluster.coordinators import Coordinators
from enbanc.gateway.cluster.damage import DamageWatch
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.http.revocation import KeyWatch, refusal_of_key
from enbanc.gateway.limits.shares import Shares, visit
from enbanc.gateway.queue.admission import Admission
from enbanc.gateway.reading.history import History
from enbanc.gateway.reading.hub import Hub
from enbanc.gateway.reading.sessions import SessionService
from enbanc.gateway.routes.metrics import Metrics
from enbanc.gateway.starting.intake import Asker, Intake
from enbanc.gateway.starting.takeover import Takeover
from enbanc.gateway.status.store import StoreWatch
from enbanc.store import Store, User
from enbanc.store.tables.accounts import key_id

MAX_BODY = 4 << 20
"""128,000 tokens of Russian take about 3 MB from a client that escapes every letter."""
_LIGHT_BODY = 1 << 16
_MOST_BRACKETS = 50_000
"""In a body of the usual limit. Parsing 1 MB of empty lists holds the loop for 0.1 s, in one step."""
ID = "{id:[0-9A-Za-z_-]+}"
"""An id in a route's path."""
GO_ON_IF_ISOLATED = web.RequestKey[Callable[[], None]]("go on if isolated")
CALLER = web.RequestKey("caller", User)
"""Set once the key has been checked. Until then, the request has changed nothing."""
_ASKER = web.RequestKey("asker", Asker)
_CHECKED = web.RequestKey[tuple[float, bool]]("checked")
"""When the key was last found valid, and whether the whole request had come before that."""
_PROMPT_S = 0.05
_BODY = web.RequestKey("body", bytes)
_UPLOAD_S = 60.0
_WHOLE_NUMBER = re.compile(r"[0-9]{1,16}")
_PLAIN = re.compile("[^\0\r\n\ud800-\udfff]*")
_LONGEST_QUERY = 1000
_Body = TypeVar("_Body", bound=msgspec.Struct)


class Gateway:
    """The parts of one gateway. None of them holds anything confirmed that the store does not."""

    def __init__(self, config: GatewayConfig, store: Store) -> None:
        self.config = config
        self.store = store
        self.catalog = Catalog(store)
        self.damage = DamageWatch(store)
        self.hub = Hub(store, self.damage.note)
        self.key_watch = KeyWatch(store)
        self.coordinators = Coordinators(store, self.catalog, self.hub, config)
        self.shares = Shares()
        self.admission = Admission(config, store, self.coordinators.feeds)
        self.sessions = SessionService(
            config, store, self.catalog, self.hub, self.coordinators, self.admission
        )
        self.takeover = Takeover(store, self.sessions)
        self.history = History(store, self.sessions)
        self.store_watch = StoreWatch(config.store)
        self.metrics = Metrics(self.hub, self.coordinators, self.admission, self.shares, self.store_watch)
        self.intake = Intake(
            config,
            store,
            self.catalog,
            self.coordinators,
            self.admission,
            self.sessions,
            self.takeover,
            self.metrics,
        )


GATEWAY = web.AppKey("gateway", Gateway)


def route_of(request: web.Request) -> str:
    """The route's pattern. The path itself is the caller's text, which belongs in no log or label."""
    resource = request.match_info.route.resource
    return f"{request.method} {resource.canonical}" if resource else "unknown"


def bearer(request: web.Request) -> str:
    """The key that the request carries, valid or not."""
    scheme, _, key = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer" or not key.strip():
        raise ApiError(401, "missing_api_key", "send your key in the header Authorization: Bearer KEY")
    return key.strip()


async def caller(request: web.Request, *, light: bool = False, follows: bool = False) -> User:
    """Whose key the request carries, once it is her turn. The store is asked every time.

    A route is `light` if it does little and holds little unless its body is large.
    One that only `follows` a session does not wait behind those that start one.
    """
    light &= not request.body_exists or (request.content_length or MAX_BODY) <= _LIGHT_BODY
    user = await _authenticate(request)
    if not user.admin:
        async with request.app[GATEWAY].key_watch.while_valid(key_id(bearer(request))):
            await visit().begin(user.id, light=light, follows=follows)
    await _check_again(request, arrived=False)
    request[CALLER] = user
    return user


async def _authenticate(request: web.Request) -> User:
    whole = request.content.is_eof()
    accounts = request.app[GATEWAY].store.accounts
    if (user := await accounts.authenticate(bearer(request))) is None:
        raise await refusal_of_key(accounts)
    request[_CHECKED] = time.monotonic(), whole
    return user


async def _check_again(request: web.Request, *, arrived: bool = True) -> None:
    """A key may be revoked while its request waits, or before its body has `arrived`."""
    if _CHECKED in request:
        checked_at, whole = request[_CHECKED]
        if (arrived and not whole) or time.monotonic() - checked_at > _PROMPT_S:
            await _authenticate(request)


@asynccontextmanager
async def asking(request: web.Request) -> AsyncIterator[Asker]:
    """For a block that draws up sessions for the `caller`. It ends with a 401 if her key is revoked."""
    if _ASKER not in request:
        request[_ASKER] = Asker(request[CALLER], key_id(bearer(request)), arrived_at=visit().arrived_at)
    async with request.app[GATEWAY].key_watch.while_valid(key_id(bearer(request))):
        yield request[_ASKER]


def has_written(request: web.Request) -> bool:
    """Whether its sessions have been saved, or may yet be."""
    return _ASKER in request and request[_ASKER].has_written


def while_authorised(request: web.Request) -> AbstractAsyncContextManager[None]:
    """For a block that waits for tokens. It ends with a 401 if the request's key is revoked meanwhile."""
    request[GO_ON_IF_ISOLATED]()  # coordinators' feeds may still bring them
    return request.app[GATEWAY].key_watch.while_valid(key_id(bearer(request)))


async def require_admin(request: web.Request) -> Gateway:
    if not (await caller(request)).admin:
        raise ApiError(403, "admin_key_required", "this needs the admin key")
    if request.method not in ("GET", "HEAD"):  # Its write may land after its caller or its gateway has gone.
        structlog.get_logger().info("admin request", route=route_of(request), **request.match_info)
    return request.app[GATEWAY]


async def upload(request: web.Request, limit: int, advice: str = "") -> bytes:
    """The body's bytes, kept since the handler may run again. A body with no prompt has its own `advice`."""
    kept: bytes | None = request.get(_BODY)
    if kept is not None:
        return kept
    if request.headers.get("Content-Encoding", "identity").lower() != "identity":
        raise ApiError(415, "unsupported_encoding", "send the body uncompressed", "Content-Encoding")
    received = bytearray()
    try:
        async with asyncio.timeout(_UPLOAD_S):
            while max(request.content_length or 0, len(received)) <= limit:
                if not (chunk := await request.content.readany()):
                    request[_BODY] = whole = bytes(received)
                    await _check_again(request)
                    return whole
                visit().hold(len(chunk))
                received += chunk
    except TimeoutError:
        raise ApiError(408, "upload_too_slow", f"the body took over {_UPLOAD_S:.0f} s to arrive") from None
    except web.RequestPayloadError:
        raise RequestError("the body's HTTP framing is broken", code="invalid_json") from None
    message = f"the body is over {limit:,} bytes; {advice or 'shorten the prompt'}"
    raise ApiError(413, "body_too_large", message, None if advice else "prompt")


def drop_body(request: web.Request) -> None:
    """Before a long wait, once the handler can no longer be run again."""
    request[_BODY] = b""
    visit().let_go()


async def fields(request: web.Request, limit: int = MAX_BODY) -> dict[str, object]:
    """The body's JSON object."""
    content = await upload(request, limit)
    if limit == MAX_BODY:
        require_few_brackets(content)
    await visit().pace()  # or all that she uploaded together would be parsed before the first was charged
    await _check_again(request)
    return parse_object(content)


def require_few_brackets(content: bytes) -> None:
    if content.count(b"[") + content.count(b"{") > _MOST_BRACKETS:
        raise RequestError(f"the body has over {_MOST_BRACKETS:,} opening brackets", code="invalid_json")


async def body(request: web.Request, kind: type[_Body], limit: int = MAX_BODY) -> _Body:
    return convert(await fields(request, limit), kind)


def query_text(request: web.Request, name: str) -> str | None:
    value = request.query.get(name)
    if value is not None and not (len(value) <= _LONGEST_QUERY and _PLAIN.fullmatch(value)):
        raise RequestError(f"{name} must be one line of at most {_LONGEST_QUERY} characters", name)
    return value


def whole_number(name: str, value: str, least: int = 0, most: int | None = None) -> int:
    """A number from a query or a header."""
    if not _WHOLE_NUMBER.fullmatch(value) or int(value) < least or (most is not None and int(value) > most):
        span = f"from {least} up" if most is None else f"from {least} to {most}"
        raise RequestError(f"{name} must be a whole number {span}", name)
    return int(value)
