"""Published precedents: the operator publishes them, and every user can read them."""

import asyncio
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta

from enbanc.domain.prompts import tidy
from enbanc.domain.request import RequestError
from enbanc.gateway.context import GATEWAY, ID, body, caller, query_text, require_admin
from enbanc.gateway.http.replies import ApiError, reply
from enbanc.gateway.routes import views
from enbanc.gateway.routes.admin import Name
from enbanc.store.tables.precedents import MOST_CHARACTERS, MOST_PRECEDENTS, PrecedentSummary

routes = web.RouteTableDef()


class NewPrecedent(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Every user and every firm gets to see it."""

    title: Name
    text: Annotated[str, Meta(min_length=1)]


class PrecedentList(msgspec.Struct):
    data: list[PrecedentSummary]


@routes.post("/v1/admin/precedents")
async def publish(request: web.Request) -> web.Response:
    gateway, new = await require_admin(request), await body(request, NewPrecedent)
    entry, text = await gateway.catalog.current(), await asyncio.to_thread(tidy, new.text)
    for field, value in ("title", new.title), ("text", text):
        if not value.strip() or "\0" in value:
            raise RequestError(f"{field} must have words in it, and no NUL characters", field)
    length = len(await asyncio.to_thread(entry.tokenizer.encode, text))
    if length > (longest := min(gateway.config.max_prompt_tokens, entry.roster.context - 1)):
        message = f"text has {length:,} tokens, and a prompt can have only {longest:,}; publish it in parts"
        raise RequestError(message, "text", "context_length_exceeded")
    if precedent := await gateway.store.precedents.publish(new.title.strip(), text):
        return reply(precedent, 201)
    limits = f"{MOST_PRECEDENTS:,} precedents and {MOST_CHARACTERS:,} characters"
    raise ApiError(409, "too_many_precedents", f"the limits are {limits}; withdraw some first")


@routes.delete(f"/v1/admin/precedents/{ID}")
async def withdraw(request: web.Request) -> web.Response:
    """It succeeds if the precedent has gone already, as it may have on a repeat."""
    await (await require_admin(request)).store.precedents.withdraw(request.match_info["id"])
    return reply(views.Deleted(request.match_info["id"]))


@routes.get("/v1/precedents")
async def search(request: web.Request) -> web.Response:
    await caller(request)
    query = query_text(request, "q") or ""
    return reply(PrecedentList(await request.app[GATEWAY].store.precedents.search(query)))


@routes.get(f"/v1/precedents/{ID}")
async def show(request: web.Request) -> web.Response:
    await caller(request)
    if precedent := await request.app[GATEWAY].store.precedents.get(request.match_info["id"]):
        return reply(precedent)
    raise ApiError(404, "precedent_not_found", "no published precedent has this id", "id")
