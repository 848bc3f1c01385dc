"""Measures a roster's loss on the operator's documents, if that tells nothing of one firm alone."""

import asyncio
import itertools
import random
from collections.abc import Iterable
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta

from enbanc.domain import evaluation
from enbanc.domain.evaluation import LARGEST_PART, LEAST_TOKENS, MOST_TOKENS, NOISE, Evaluation
from enbanc.domain.request import Id, RequestError
from enbanc.domain.roster import Roster
from enbanc.gateway.cluster.catalog import Entry
from enbanc.gateway.context import Gateway, body, require_admin
from enbanc.gateway.http.replies import ApiError, reply
from enbanc.models.passages import Passages, cut
from enbanc.wire.evaluation import PassageLoss

routes = web.RouteTableDef()

_MAX_BODY = 1 << 21
_AT_ONCE = 2
"""Passages, so that the firms have the next one while an answer travels."""
_TRIES = 4
_RETRY_S = 1.0
_MEASURED = "measured-roster-{}"
"""The store's names for the rosters that have been measured, in order. None is ever rewritten."""


class NewEvaluation(msgspec.Struct, forbid_unknown_fields=True):
    """Every firm of the roster is sent the documents, unmasked. `roster` is by default the current one."""

    documents: Annotated[list[str], Meta(min_length=1, max_length=10_000)]
    roster: Id | None = None


@routes.post("/v1/admin/evaluations")
async def evaluate(request: web.Request) -> web.Response:
    gateway = await require_admin(request)
    asked = await body(request, NewEvaluation, _MAX_BODY)
    if asked.roster and not await gateway.store.rosters.get(asked.roster):
        raise ApiError(404, "roster_not_found", "no roster has this id", "roster")
    entry = await (gateway.catalog.get(asked.roster) if asked.roster else gateway.catalog.current())
    _require_blend(gateway, entry.roster)
    _require_consent(gateway, entry.roster, await _measured_before(gateway, entry.id, join=False))
    passages = await asyncio.to_thread(_passages, asked.documents, entry)
    loss = await _loss(gateway, entry.id, passages) / passages.predicted
    # Only now, so that a failure holds up no other roster. Another may have been measured meanwhile.
    _require_consent(gateway, entry.roster, await _measured_before(gateway, entry.id, join=True))
    blurred = round(loss + random.SystemRandom().gauss(0, NOISE), 3)
    return reply(Evaluation(entry.id, passages.predicted, passages.bytes, blurred))


def _require_blend(gateway: Gateway, roster: Roster) -> None:
    if firms := evaluation.dominant(roster):
        message = (
            f"the loss of this roster would tell too much of {', '.join(firms)}: "
            f"no model may have over {LARGEST_PART:.0%} of the weight"
        )
        raise ApiError(409, "one_firm_dominates", message, "roster")
    if firms := [firm for firm in roster.firms if "never" in _stances(gateway, firm)]:
        raise _refused(firms)


def _require_consent(gateway: Gateway, roster: Roster, earlier: Iterable[Roster]) -> None:
    singled_out = sorted(evaluation.singled_out(roster, earlier))
    if firms := [firm for firm in singled_out if _stances(gateway, firm) != {"compared"}]:
        message = (
            f"this roster differs from one that was measured before mostly by {', '.join(firms)}, so the two "
            'losses would tell what that firm trained on. It can allow this with `evaluations = "compared"`'
        )
        raise ApiError(409, "consent_needed", message, "roster")


def _stances(gateway: Gateway, firm: str) -> set[str]:
    """What the firm's connected servers say of evaluations."""
    return {server.evaluations for server in gateway.coordinators.feeds.links() if server.firm == firm}


async def _measured_before(gateway: Gateway, roster: str, *, join: bool) -> list[Roster]:
    """The rosters that were first measured before this one was. With `join`, this one counts from now on."""
    registry, earlier = gateway.store.registry, []
    for name in map(_MEASURED.format, itertools.count()):
        found = await registry.get(name) or (await registry.put_once(name, roster.encode()) if join else None)
        if found is None or found.decode() == roster:
            break
        earlier.append((await gateway.catalog.get(found.decode())).roster)
    return earlier


def _passages(documents: list[str], entry: Entry) -> Passages:
    try:
        passages = cut(documents, entry.tokenizer, entry.roster.context)
    except ValueError as error:
        raise RequestError(f"documents: {error}", "documents") from None
    if not LEAST_TOKENS <= passages.predicted <= MOST_TOKENS:
        span = f"{LEAST_TOKENS:,} to {MOST_TOKENS:,} tokens"
        raise RequestError(f"documents must have {span} in all, not {passages.predicted:,}", "documents")
    return passages


async def _loss(gateway: Gateway, roster: str, passages: Passages) -> float:
    waiting = iter(passages.tokens)

    async def lane() -> float:
        return sum([await _passage_loss(gateway, roster, tokens) for tokens in waiting])

    lanes = [asyncio.create_task(lane()) for _ in range(_AT_ONCE)]
    try:
        return sum(await asyncio.gather(*lanes))
    finally:
        for task in lanes:
            task.cancel()


async def _passage_loss(gateway: Gateway, roster: str, tokens: list[int]) -> float:
    """It outlasts the loss of a coordinator, or the restart of a firm's only server."""
    for tried in range(_TRIES):
        await asyncio.sleep(tried * _RETRY_S)
        answer: PassageLoss = await gateway.coordinators.feeds.evaluate(roster, tokens)
        if answer.refusal is None:
            return answer.loss
        if answer.refusal == "refused":
            raise _refused(answer.firms)
        if answer.refusal == "model_failed":
            raise ApiError(409, "model_failed", f"the model of {answer.firms[0]} cannot score this text")
    if not answer.firms:
        raise ApiError(503, "coordinator_unavailable", "no coordinator serves this roster", retry_after=5)
    message = f"no server of {', '.join(answer.firms)} answers with its model of roster {roster}"
    raise ApiError(503, "firm_unavailable", message, retry_after=5)


def _refused(firms: list[str]) -> ApiError:
    return ApiError(409, "evaluations_refused", f"{', '.join(firms)} will not answer evaluations", "roster")
