"""The routes by which a user, or all of a firm's, has every request masked."""

import msgspec
from aiohttp import web

from enbanc.domain.people import fold
from enbanc.domain.request import RequestError
from enbanc.gateway.context import body, require_admin
from enbanc.gateway.http.replies import ApiError, reply
from enbanc.gateway.routes.admin import Name, change_id
from enbanc.store import Store

routes = web.RouteTableDef()


class MaskingRule(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """For one `user`, by her id, or for all present and future users of one `firm`."""

    always: bool
    user: Name | None = None
    firm: Name | None = None


class AlwaysMasked(msgspec.Struct):
    """The ids of the users, and the names of the firms, whose requests are all masked."""

    users: list[str]
    firms: list[str]


@routes.get("/v1/admin/masking")
async def show(request: web.Request) -> web.Response:
    return reply(await _listed((await require_admin(request)).store))


@routes.put("/v1/admin/masking")
async def change(request: web.Request) -> web.Response:
    gateway, rule = await require_admin(request), await body(request, MaskingRule)
    store = gateway.store
    if (rule.user is None) == (rule.firm is None):
        raise RequestError("give either user or firm", "user")
    if rule.user and all(user.id != rule.user for user in await store.accounts.users()):
        raise ApiError(404, "user_not_found", "no user has this id", "user")
    name = f"user/{rule.user}" if rule.user else f"firm/{rule.firm}"
    await store.accounts.set_always_masked(name, rule.always, change_id(request))
    if rule.always:
        firm = fold(rule.firm) if rule.firm else None
        users = [x.id for x in await store.accounts.users() if x.id == rule.user or fold(x.firm) == firm]
        await gateway.intake.withdrawals.after_rule(users)
    return reply(await _listed(store))


async def _listed(store: Store) -> AlwaysMasked:
    rules = [name.split("/", 1) for name in await store.accounts.always_masked()]
    return AlwaysMasked(*([name for kind, name in rules if kind == each] for each in ("user", "firm")))
