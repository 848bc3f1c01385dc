"""The routes under /v1/admin."""

from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta

from enbanc.gateway.context import GATEWAY, body, require_admin
from enbanc.gateway.replies import reply

routes = web.RouteTableDef()

_Name = Annotated[str, Meta(min_length=1, max_length=200, pattern=r"\A[^\x00-\x1f\x7f]+\Z")]


class NewUser(msgspec.Struct, forbid_unknown_fields=True):
    name: _Name
    firm: _Name


@routes.post("/v1/admin/users")
async def add_user(request: web.Request) -> web.Response:
    await require_admin(request)
    new = await body(request, NewUser)
    accounts = request.app[GATEWAY].store.accounts
    user = await accounts.add_user(new.name, new.firm)
    key = await accounts.add_key(user.id)
    return reply({"id": user.id, "name": user.name, "firm": user.firm, "key": key}, 201)
