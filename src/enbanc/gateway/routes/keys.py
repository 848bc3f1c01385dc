"""The routes by which a lawyer sees, makes and revokes her own keys."""

import time
from typing import Annotated

import msgspec
from aiohttp import web

from enbanc.domain.request import ONE_LINE
from enbanc.gateway.cluster.outage import outwait
from enbanc.gateway.context import GATEWAY, ID, Gateway, bearer, body, caller
from enbanc.gateway.http.replies import ApiError, invalid_key, reply
from enbanc.store import User
from enbanc.store.errors import KeyRevoked, TooManyKeys
from enbanc.store.tables.accounts import Key, Origin, key_id, new_key

routes = web.RouteTableDef()

_SSO_KEY_S = 90 * 86_400
"""Her firm cannot tell us that she has left, so a key that she makes lapses unless she signs in again."""


class NewKey(msgspec.Struct, forbid_unknown_fields=True):
    label: Annotated[str, msgspec.Meta(max_length=100, pattern=ONE_LINE)] = ""


class Issued(msgspec.Struct):
    """A user and a new key, which is never shown again."""

    id: str
    name: str
    firm: str
    key: str
    key_id: str
    expires_at: float | None


class KeyView(msgspec.Struct):
    id: str
    origin: Origin
    created_at: float
    expires_at: float | None
    revoked_at: float | None
    valid: bool
    label: str = ""
    """Only its user sees it, since it may name a client."""


class Keys(msgspec.Struct):
    """`current` is the id of the key that asks."""

    data: list[KeyView]
    current: str


class Revoked(msgspec.Struct):
    keys: int


def view(key: Key, label: str = "") -> KeyView:
    return KeyView(key.id, key.origin, key.created_at, key.expires_at, key.revoked_at, key.valid, label)


async def issue(
    gateway: Gateway,
    user: User,
    *,
    origin: Origin,
    label: str = "",
    expires_at: float | None = None,
    by: str | None = None,
) -> Issued:
    """`by` is the id of the key that asks."""
    key = new_key()  # Made first, so that a repeated write leaves no key that nobody was shown.
    try:
        await outwait(
            lambda: gateway.store.accounts.add_key(
                user.id, key, origin=origin, label=label, expires_at=expires_at, by=by
            ),
            gateway.config.store_wait_s,
        )
    except KeyRevoked:
        raise invalid_key() from None
    except TooManyKeys as error:
        raise ApiError(409, "too_many_keys", str(error)) from None
    return Issued(user.id, user.name, user.firm, key, key_id(key), expires_at)


@routes.get("/v1/keys")
async def list_keys(request: web.Request) -> web.Response:
    current, keys = await _own(request)
    shown = [view(key, key.label) for key in keys if key.valid or key.origin != "sign_in"]
    return reply(Keys(shown, current.id))


@routes.post("/v1/keys")
async def make_key(request: web.Request) -> web.Response:
    await caller(request)
    label = (await body(request, NewKey)).label.strip()
    current, _ = await _own(request)  # After the upload, which a key can outlast.
    if current.origin == "user":  # Or a leaked key could outlive its revocation and its expiry.
        raise ApiError(403, "sign_in_required", "a key that you made cannot make others; sign in to make one")
    expires_at = time.time() + _SSO_KEY_S if current.user.issuer else None
    issued = await issue(
        request.app[GATEWAY], current.user, origin="user", label=label, expires_at=expires_at, by=current.id
    )
    return reply(issued, 201)


@routes.post(f"/v1/keys/{ID}/revoke")
async def revoke_key(request: web.Request) -> web.Response:
    _, keys = await _own(request)
    if request.match_info["id"] not in (key.id for key in keys):
        raise ApiError(404, "key_not_found", "none of your keys has this id", "id")
    return reply(Revoked(await request.app[GATEWAY].store.accounts.revoke(request.match_info["id"])))


@routes.post("/v1/sign-out")
async def sign_out(request: web.Request) -> web.Response:
    current, _ = await _own(request)
    return reply(Revoked(await request.app[GATEWAY].store.accounts.end_sign_in(current.id)))


async def _own(request: web.Request) -> tuple[Key, list[Key]]:
    """The request's key, and all of its user's."""
    user = await caller(request)
    if user.admin:
        raise ApiError(403, "user_key_required", "admin keys are managed with `enbanc users`")
    keys = await request.app[GATEWAY].store.accounts.keys(user.id)
    current = next((key for key in keys if key.id == key_id(bearer(request))), None)
    if current is None:
        raise invalid_key()
    return current, keys
