"""The routes under /v1/admin. None of them shows a session's text."""

import secrets
from collections.abc import Sequence
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta

from enbanc.domain.request import ONE_LINE, RequestError
from enbanc.domain.session import Detail
from enbanc.gateway.cluster.outage import outwait
from enbanc.gateway.context import GATEWAY, ID, bearer, body, require_admin
from enbanc.gateway.http.replies import ApiError, invalid_key, no_such_session, reply
from enbanc.gateway.reading import retention
from enbanc.gateway.routes import views
from enbanc.gateway.routes.keys import Issued, KeyView, Revoked, issue, view
from enbanc.store.errors import KeyRevoked, LastAdminKey
from enbanc.store.tables.accounts import key_id, new_key

routes = web.RouteTableDef()

_CHANGE = web.RequestKey("change", str)

Name = Annotated[str, Meta(min_length=1, max_length=200, pattern=ONE_LINE)]


class NewUser(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Without `person` the user is always a new one, so that a namesake never gets another's sessions."""

    name: Name
    firm: Name
    email: Annotated[str, Meta(max_length=200, pattern=ONE_LINE)] = ""
    key: Annotated[str, Meta(pattern=r"^enb-[0-9A-Za-z_-]{43}$(?!\n)")] | None = None
    """`enb-` and 32 random bytes in URL-safe Base64. A caller who brings it loses nothing with the answer."""
    person: Annotated[str, Meta(min_length=1, max_length=200, pattern=ONE_LINE)] | None = None
    """The caller's own id for her. All requests that give it make one user, who gets the key of each."""


class NewUsers(msgspec.Struct, forbid_unknown_fields=True):
    users: Annotated[list[NewUser], Meta(min_length=1, max_length=10_000)]


class IssuedKeys(msgspec.Struct):
    data: list[Issued]


class Account(msgspec.Struct):
    id: str
    name: str
    firm: str
    admin: bool
    email: str
    issuer: str | None
    keys: list[KeyView]


class Accounts(msgspec.Struct):
    data: list[Account]


class Admitted(msgspec.Struct):
    id: str


@routes.post("/v1/admin/users")
async def add_user(request: web.Request) -> web.Response:
    await require_admin(request)
    [issued] = await _enrol(request, [await body(request, NewUser)])
    return reply(issued, 201)


@routes.post("/v1/admin/users/batch")
async def add_users(request: web.Request) -> web.Response:
    await require_admin(request)
    return reply(IssuedKeys(await _enrol(request, (await body(request, NewUsers)).users)), 201)


@routes.post(f"/v1/admin/users/{ID}/keys")
async def add_key(request: web.Request) -> web.Response:
    gateway = await require_admin(request)
    for user in await gateway.store.accounts.users():
        if user.id == request.match_info["id"] and not user.admin:
            if user.issuer:
                message = "this user signs in through her firm, and makes her own keys"
                raise ApiError(403, "single_sign_on", message)
            return reply(await issue(gateway, user, origin="operator", by=key_id(bearer(request))), 201)
    raise ApiError(404, "user_not_found", "no user has this id", "id")


@routes.get("/v1/admin/users")
async def list_users(request: web.Request) -> web.Response:
    store = (await require_admin(request)).store
    keys = await store.accounts.keys()
    accounts = {
        user.id: Account(user.id, user.name, user.firm, user.admin, user.email, user.issuer, [])
        for user in await store.accounts.users()
    }
    for key in keys:
        accounts[key.user.id].keys.append(view(key))
    return reply(Accounts(list(accounts.values())))


@routes.post(f"/v1/admin/users/{ID}/revoke")
@routes.post(f"/v1/admin/keys/{ID}/revoke")
async def revoke(request: web.Request) -> web.Response:
    gateway, named = await require_admin(request), request.match_info["id"]
    store = gateway.store
    try:
        keys = await store.accounts.revoke(named)
    except LastAdminKey as error:
        raise ApiError(409, "last_admin_key", str(error), "id") from None
    if not keys and all(user.id != named for user in await store.accounts.users()):
        raise ApiError(404, "key_not_found", "no user or key has this id", "id")
    await gateway.intake.withdrawals.after_revocation(named)
    return reply(Revoked(keys))


@routes.post(f"/v1/admin/users/{ID}/admit")
async def admit(request: web.Request) -> web.Response:
    accounts, named = (await require_admin(request)).store.accounts, request.match_info["id"]
    if not any(user.id == named and user.issuer for user in await accounts.users()):
        raise ApiError(404, "user_not_found", "no user who signs in through her firm has this id", "id")
    await accounts.admit(named, change_id(request))
    return reply(Admitted(named))


@routes.delete(f"/v1/admin/sessions/{ID}")
async def delete_session(request: web.Request) -> web.Response:
    gateway, session = await require_admin(request), request.match_info["id"]
    await gateway.store.sessions.progress([session])  # It refuses a lost row, which a standby may still have.
    await gateway.sessions.delete(session)
    return reply(views.Deleted(session))


@routes.post(f"/v1/admin/sessions/{ID}/audit")
async def audit(request: web.Request) -> web.Response:
    gateway, session_id = await require_admin(request), request.match_info["id"]
    session = await gateway.store.sessions.get(session_id, Detail.STATE)
    if session is None:
        if await gateway.store.sessions.deleted_at(session_id) is not None:
            raise ApiError(
                410, "session_deleted", "this session was deleted; only its tombstone is left", "id"
            )
        raise no_such_session()
    verdict = await gateway.coordinators.feeds.audit(session.id, session.roster)
    return reply(msgspec.structs.asdict(verdict))


@routes.get("/v1/admin/retention")
async def show_retention(request: web.Request) -> web.Response:
    return reply(await retention.load((await require_admin(request)).store))


@routes.put("/v1/admin/retention")
async def set_retention(request: web.Request) -> web.Response:
    store, period = (await require_admin(request)).store, await body(request, retention.Retention)
    await retention.save(store, period, change_id(request))
    return reply(period)


def change_id(request: web.Request) -> str:
    """Names a request's change, and stays the same when its handler runs again."""
    name: str = request.setdefault(_CHANGE, secrets.token_hex(8))
    return name


async def _enrol(request: web.Request, users: Sequence[NewUser]) -> list[Issued]:
    gateway = request.app[GATEWAY]
    keyed = {new.key or new_key(): new for new in users}
    people = {key: (new.name, new.firm, new.email) for key, new in keyed.items()}
    persons = {key: new.person for key, new in keyed.items() if new.person}
    if len(people) < len(users):
        raise RequestError("two users have the same key", "key")
    if len(set(persons.values())) < len(persons):
        raise RequestError("two users are the same person", "person")
    try:
        made = await outwait(
            lambda: gateway.store.accounts.enrol(people, by=key_id(bearer(request)), persons=persons),
            gateway.config.store_wait_s,
        )
    except KeyRevoked:
        raise invalid_key() from None
    if made is None:
        raise RequestError(
            "a key belongs to another user, or its person has been revoked or has another name or firm", "key"
        )
    return [
        Issued(user.id, user.name, user.firm, key, key_id(key), None)
        for key, user in zip(people, made, strict=True)
    ]
