"""The routes by which a user, or all of a firm's, has every request masked."""

import msgspec
from aiohttp import web

from enbanc.domain.people import fold
from enbanc.domain.request import RequestError
from enbanc.gateway.context import body, require_admin
from enbanc.gateway.http.replies import ApiError, reply
from enbanc.gateway.routes.admin import Name, change_id
from enbanc.store import Store
from enbanc.store.tables.accounts import EVERYBODY

routes = web.RouteTableDef()


class MaskingRule(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """For one `user`, by her id, or for all present and future users of one `firm`.

    A restore makes the rule for `everybody`, which can only be lifted.
    """

    always: bool
    user: Name | None = None
    firm: Name | None = None
    everybody: bool = False


class AlwaysMasked(msgspec.Struct, omit_defaults=True):
    """The ids of the users, and the names of the firms, whose requests are all masked."""

    users: list[str]
    firms: list[str]
    everybody: bool = False


@routes.get("/v1/admin/masking")
async def show(request: web.Request) -> web.Response:
    return reply(await _listed((await require_admin(request)).store))


@routes.put("/v1/admin/masking")
async def change(request: web.Request) -> web.Response:
    gateway, rule = await require_admin(request), await body(request, MaskingRule)
    store = gateway.store
    if (rule.user is not None) + (rule.firm is not None) + rule.everybody != 1:
        raise RequestError("give either user or firm", "user")
    if rule.everybody and rule.always:
        raise RequestError("only a restore masks everybody: give a rule to each firm", "everybody")
    if rule.user and all(user.id != rule.user for user in await store.accounts.users()):
        raise ApiError(404, "user_not_found", "no user has this id", "user")
    name = f"user/{rule.user}" if rule.user else f"firm/{rule.firm}" if rule.firm else EVERYBODY
    await store.accounts.set_always_masked(name, rule.always, change_id(request))
    if rule.always:
        firm = fold(rule.firm) if rule.firm else None
        users = [x.id for x in await store.accounts.users() if x.id == rule.user or fold(x.firm) == firm]
        await gateway.intake.withdrawals.after_rule(users)
    return reply(await _listed(store))


async def _listed(store: Store) -> AlwaysMasked:
    rules = await store.accounts.always_masked()
    named = {kind: [x.removeprefix(kind) for x in rules if x.startswith(kind)] for kind in ("user/", "firm/")}
    return AlwaysMasked(named["user/"], named["firm/"], EVERYBODY in rules)
