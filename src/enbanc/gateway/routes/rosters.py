"""The routes under /v1/admin/rosters.

One absent firm stops everyone, so a model joins a roster only while a server is offering it.
"""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta

from enbanc.domain.request import Id, RequestError
from enbanc.domain.roster import MAX_FIRMS, Member, Roster, Vocabulary
from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.context import ID, Gateway, body, require_admin
from enbanc.gateway.http.replies import ApiError, reply
from enbanc.gateway.routes.admin import Name
from enbanc.store import RosterRecord, RosterRetired
from enbanc.store.errors import RosterChanged
from enbanc.wire.link import Offer

routes = web.RouteTableDef()

_MAX_TOKENIZER = 1 << 26
_PLAN = web.RequestKey("adoption", tuple[Roster, int])
"""Kept for when the handler runs again, so that a change which has landed is not made a second time."""
_Offers = dict[str, dict[str, Offer]]


class Seat(msgspec.Struct, forbid_unknown_fields=True):
    """Without `weight`, a firm gets the weight that it last had, or else 1.

    Without `model`, a firm keeps its model, and a new firm gets the one that it offers.
    """

    firm: Name
    weight: Annotated[float, Meta(gt=0, le=1e12)] | None = None
    model: Name | None = None


class NewRoster(msgspec.Struct, forbid_unknown_fields=True):
    """With `replaces`, the change is refused if another roster has become current meanwhile.
    For the first roster it is "none".

    `tokenizer` names the stored tokenizer whose BOS, EOS and chat template the roster is to have.
    By default it keeps the current roster's, or else takes the first that a member has.

    A firm's model is not changed to one that fewer of its servers hold, unless `shrink` allows that.
    """

    members: Annotated[list[Seat], Meta(min_length=1, max_length=MAX_FIRMS)]
    replaces: Id | None = None
    tokenizer: Id | None = None
    shrink: bool = False


class RosterList(msgspec.Struct):
    """Every roster, oldest first, and the models that each firm's connected servers offer."""

    data: list[RosterRecord]
    offers: dict[str, list[str]]


class NewTokenizer(msgspec.Struct, forbid_unknown_fields=True):
    """A model folder's `tokenizer` file, in Base64."""

    content: bytes


class StoredTokenizer(msgspec.Struct):
    fingerprint: str
    size: int


@routes.get("/v1/admin/rosters")
async def list_rosters(request: web.Request) -> web.Response:
    gateway = await require_admin(request)
    offers = {firm: sorted(models) for firm, models in sorted((await _offers(gateway)).items())}
    await gateway.store.sessions.require_open_whole()
    return reply(RosterList(await gateway.store.rosters.all(), offers))


@routes.post("/v1/admin/rosters")
async def adopt(request: web.Request) -> web.Response:
    gateway = await require_admin(request)
    new = await body(request, NewRoster)
    while True:
        roster, adoptions = request[_PLAN] = request.get(_PLAN) or await _plan(gateway, new)
        try:
            await gateway.store.rosters.add(roster, after=adoptions)
        except (RosterChanged, RosterRetired):  # Another change came first, so look again.
            del request[_PLAN]
        else:
            return reply(await _record(gateway, roster.id), 201)


@routes.post(f"/v1/admin/rosters/{ID}/retire")
async def retire(request: web.Request) -> web.Response:
    gateway, roster = await require_admin(request), request.match_info["id"]
    await _record(gateway, roster)
    try:
        await gateway.store.rosters.retire(roster)
    except RosterChanged:
        raise ApiError(
            409, "roster_is_current", "this is the current roster; replace it first", "id"
        ) from None
    gateway.hub.check_all()
    return reply(await _record(gateway, roster))


@routes.post("/v1/admin/tokenizers")
async def add_tokenizer(request: web.Request) -> web.Response:
    gateway = await require_admin(request)
    blob = (await body(request, NewTokenizer, _MAX_TOKENIZER)).content
    try:
        tokenizer = await asyncio.to_thread(Tokenizer.from_bytes, blob)
        tokenizer.require_lossless()
    except ValueError as error:
        raise RequestError(f"content must be a model folder's tokenizer file: {error}", "content") from None
    await gateway.store.rosters.add_tokenizer(tokenizer.fingerprint, blob)
    return reply(StoredTokenizer(tokenizer.fingerprint, tokenizer.vocabulary.size), 201)


async def _record(gateway: Gateway, roster: str) -> RosterRecord:
    for record in await gateway.store.rosters.all():
        if record.id == roster:
            return record
    raise ApiError(404, "roster_not_found", "no roster has this id", "id")


async def _plan(gateway: Gateway, new: NewRoster) -> tuple[Roster, int]:
    """The roster to adopt, and the count of adoptions that it was worked out from."""
    adoptions, records = await gateway.store.rosters.adoptions(), await gateway.store.rosters.all()
    current = next((record.roster for record in records if record.current), None)
    changed = None
    if new.replaces and current and current.id != new.replaces:
        changed = ApiError(409, "roster_changed", f"the current roster is now {current.id}", "replaces")
    try:
        roster = await _compose(gateway, new, current)
    except ApiError as error:
        raise changed or error from None
    retired = {record.id for record in records if record.retired_at is not None}
    while roster.id in retired:
        roster = msgspec.structs.replace(roster, edition=roster.edition + 1)
    if changed and current and roster.id != current.id:  # or else this is a repeat
        raise changed
    return roster, adoptions


async def _offers(gateway: Gateway, seats: Sequence[Seat] = ()) -> _Offers:
    """A model with two fingerprints goes by those that a roster has had, or else by its present one.

    One of `seats` can ask for the present one by name.
    """
    named = {(seat.firm, seat.model) for seat in seats}
    seated = {
        (seat.firm, seat.model) for each in await gateway.store.rosters.all() for seat in each.roster.members
    }
    offers: _Offers = defaultdict(dict)
    for server in gateway.coordinators.feeds.links():
        offers[server.firm].update({offer.model: offer for offer in server.offers})
    for firm, models in offers.items():
        for model in [model for model in models if (firm, model) in seated]:
            models[model] = msgspec.structs.replace(models[model], unportable="")
        for former in [offer for offer in models.values() if offer.successor]:
            if (firm, former.model) not in seated:
                del models[former.model]
            elif (firm, former.successor) not in seated | named:
                models.pop(former.successor, None)
    return dict(offers)


async def _compose(gateway: Gateway, new: NewRoster, current: Roster | None) -> Roster:
    seats, offers = new.members, await _offers(gateway, new.members)
    # A firm that is away keeps its seat, or two absent firms could not be removed one after the other.
    sitting = (
        {
            member.firm: Offer(member.model, current.vocabulary, current.context, "")
            for member in current.members
        }
        if current
        else {}
    )
    chosen = [_choose(seat, sitting.get(seat.firm), offers.get(seat.firm, {})) for seat in seats]
    for seat, offer in zip(seats, chosen, strict=True):
        if offer.unportable:
            message = f"model {offer.model} of {seat.firm} cannot be served: {offer.unportable}"
            raise ApiError(409, "model_not_offered", message, "members")
        if (old := sitting.get(seat.firm)) and old.model != offer.model and not new.shrink:
            _require_as_many(gateway, seat.firm, old.model, offer.model)
    vocabulary = await _vocabulary(gateway, new, current, [offer.vocabulary for offer in chosen])
    last = await gateway.store.rosters.last_weights()
    members = tuple(
        Member(seat.firm, seat.weight or last.get(seat.firm, 1.0), offer.model)
        for seat, offer in zip(seats, chosen, strict=True)
    )
    try:
        return Roster(members, vocabulary, min(offer.context for offer in chosen))
    except ValueError as error:
        raise RequestError(f"members: {error}", "members") from None


def _require_as_many(gateway: Gateway, firm: str, old: str, new: str) -> None:
    """The slowest firm sets everybody's pace, and a firm with one server has no cover."""
    holders = defaultdict[str, set[int]](set)
    for server in gateway.coordinators.feeds.links():
        for offer in server.offers if server.firm == firm else ():
            holders[offer.model].add(server.server)
    if len(holders[new]) < len(holders[old]):
        lacking = ", ".join(f"{firm}/{number}" for number in sorted(holders[old] - holders[new]))
        message = (
            f"{firm} would go from {len(holders[old])} servers to {len(holders[new])}, since model {new} is "
            f"not yet on {lacking}. Wait until it is, or allow that with --shrink"
        )
        raise ApiError(409, "firm_would_shrink", message, "shrink")


async def _vocabulary(
    gateway: Gateway, new: NewRoster, current: Roster | None, held: list[Vocabulary]
) -> Vocabulary:
    """The new roster's, given those of its models."""
    if current:
        if new.tokenizer is None and set(held) == {current.vocabulary}:
            return current.vocabulary  # without loading it, so that a firm can always be removed
        if own := await gateway.catalog.tokenizer(current.vocabulary.tokenizer):
            if new.tokenizer is None and all(map(own.suits, held)):
                return current.vocabulary
            # Absent firms are known by the roster's vocabulary, and one in format 1 names no splitter.
            named = msgspec.structs.replace(current.vocabulary, splitter=own.splitter)
            held = [named if vocabulary == current.vocabulary else vocabulary for vocabulary in held]
    for seat, vocabulary in zip(new.members, held, strict=True):
        if not vocabulary.shares_tokens(held[0]):
            message = f"the models of {new.members[0].firm} and {seat.firm} have different tokenizers"
            raise ApiError(409, "tokenizers_differ", message, "members")
    names = [new.tokenizer] if new.tokenizer else [vocabulary.tokenizer for vocabulary in held]
    for name in dict.fromkeys(names):
        if tokenizer := await gateway.catalog.tokenizer(name):
            if not tokenizer.suits(held[0]):
                message = f"tokenizer {name} splits text in another way than the models' does"
                raise ApiError(409, "tokenizers_differ", message, "tokenizer")
            if not (current and current.vocabulary.tokenizer == name):
                await _require_servable(tokenizer)
            return tokenizer.vocabulary
    message = f"the store lacks these models' tokenizer, {names[0]}; add it with `enbanc rosters tokenizer`"
    raise ApiError(409, "tokenizer_missing", message, "members")


async def _require_servable(tokenizer: Tokenizer) -> None:
    try:
        if tokenizer.chat_format:
            await asyncio.to_thread(tokenizer.chat_format.require_servable)
    except ValueError as error:
        message = f"tokenizer {tokenizer.fingerprint} cannot be served: {error}"
        raise ApiError(409, "tokenizer_unusable", message, "tokenizer") from None


def _choose(seat: Seat, sitting: Offer | None, offered: dict[str, Offer]) -> Offer:
    if sitting and seat.model in (None, sitting.model):
        return offered.get(sitting.model, sitting)
    if seat.model in offered:
        return offered[seat.model]
    if seat.model is None and len(offered) == 1:
        return next(iter(offered.values()))
    if offered:
        message = f"{seat.firm} offers {', '.join(sorted(offered))}; name one of those models"
    else:
        message = f"no server of {seat.firm} is connected; start its worker first"
    raise ApiError(409, "model_not_offered", message, "members")
