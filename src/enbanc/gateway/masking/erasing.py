"""The routes by which a user sees and erases a matter's choices, and the operator all of one user's."""

import msgspec
from aiohttp import web

from enbanc.domain.request import RequestError
from enbanc.gateway.context import GATEWAY, ID, caller, query_text, require_admin, whole_number
from enbanc.gateway.http.replies import ApiError, reply
from enbanc.store import Store
from enbanc.store.tables.scopes import Scope, scope_of

routes = web.RouteTableDef()
_SEEN = web.RequestKey("seen", int)


class Chosen(msgspec.Struct):
    """The terms that a matter hides and releases, and the `version` of its user's choices."""

    hide: list[str]
    release: list[str]
    version: int


class Erased(msgspec.Struct):
    """The `version` of the user's choices, up to which they are erased."""

    version: int


@routes.get("/v1/choices")
async def show(request: web.Request) -> web.Response:
    store, user = request.app[GATEWAY].store, await caller(request)
    read = await store.scopes.read(user.id, [scope := scope_of(query_text(request, "matter") or "")])
    choices = read.scopes.get(scope, Scope()).choices
    hide, release = (
        [term for each in choices if bool(each.hidden_at) == hidden for term in each.spellings]
        for hidden in (True, False)
    )
    return reply(Chosen(hide, release, read.version))


@routes.delete("/v1/choices")
async def erase(request: web.Request) -> web.Response:
    store, user = request.app[GATEWAY].store, await caller(request)
    label, is_all = query_text(request, "matter"), whole_number("all", request.query.get("all", "0"), most=1)
    if (label is None) != is_all:
        raise RequestError("give either matter, which is empty for no matter, or all=1", "matter")
    return await _erase(request, store, user.id, None if label is None else scope_of(label))


@routes.delete(f"/v1/admin/users/{ID}/choices")
async def erase_a_users(request: web.Request) -> web.Response:
    store, user = (await require_admin(request)).store, request.match_info["id"]
    if all(each.id != user for each in await store.accounts.users()):
        raise ApiError(404, "user_not_found", "no user has this id")
    return await _erase(request, store, user, None)


async def _erase(request: web.Request, store: Store, user: str, scope: str | None) -> web.Response:
    """Like a release, it spares the Hides that came after the version that was `seen`.

    If none is given, that is the one which it first finds, however often an outage makes it begin again.
    """
    read = await store.scopes.read(user, [])
    seen = request.setdefault(_SEEN, read.version)
    if "seen" in request.query:
        seen = whole_number("seen", request.query["seen"])
    if (counted := read.counted_in(seen)) > read.counted or seen - counted != read.version - read.counted:
        raise RequestError("seen must be a version that GET /v1/choices gave you since any restore", "seen")
    for each in [scope] if scope else await store.scopes.with_choices(user):
        await store.scopes.erase(user, each, counted)
    return reply(Erased(seen))
