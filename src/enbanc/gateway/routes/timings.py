"""Where sessions' time went: in full for the admin, and in a sentence for a session's user."""

import time

from aiohttp import web

from enbanc.domain.timing import (
    LEAST_DELAY_S,
    LEAST_DELAY_SHARE,
    Explanation,
    Explanations,
    TimeSpent,
    itemise,
)
from enbanc.gateway.context import ID, Gateway, query_text, require_admin, whole_number
from enbanc.gateway.http.replies import ApiError, no_such_session, reply
from enbanc.store import StoreError
from enbanc.store.tables.queue import Tier
from enbanc.store.tables.timings import Timed

routes = web.RouteTableDef()

_USUAL_PERIOD_S = 3600
_LEAST_GAP_S = 0.25
"""Less may be only the difference between two machines' clocks."""


@routes.get(f"/v1/admin/sessions/{ID}/timing")
async def explain(request: web.Request) -> web.Response:
    gateway, session = await require_admin(request), request.match_info["id"]
    if found := await _explanation(gateway, session):
        return reply(found)
    if await gateway.store.sessions.progress([session]):
        message = "this session has no account of its time, as none from an earlier release has"
        raise ApiError(404, "timing_not_found", message, "id")
    raise no_such_session()


@routes.get("/v1/admin/slow-sessions")
async def slow_sessions(request: web.Request) -> web.Response:
    gateway, now = await require_admin(request), time.time()
    until = whole_number("until", request.query.get("until", str(int(now) + 1)))
    since = whole_number(
        "since", request.query.get("since", str(max(until - _USUAL_PERIOD_S, 0))), most=until
    )
    limit = whole_number("limit", request.query.get("limit", "50"), 1, 1000)
    period, user = (float(since), float(until)), query_text(request, "user")
    found = await gateway.store.timings.slow(now, gateway.config.speed_floor, period, user, limit)
    return reply(Explanations([await _explained(gateway, each) for each in found]))


async def slow_reason(gateway: Gateway, session: str) -> str | None:
    """A text that has been read is never withheld for want of its account."""
    try:
        found = await _explanation(gateway, session)
    except StoreError:
        return None
    return found.slow_reason if found else None


async def _explanation(gateway: Gateway, session: str) -> Explanation | None:
    found = await gateway.store.timings.get(session, time.time(), gateway.config.speed_floor)
    return await _explained(gateway, found) if found else None


async def _explained(gateway: Gateway, timed: Timed) -> Explanation:
    besides = {"accepting": timed.accepting_ms / 1000, "masking": timed.masking_ms / 1000}
    if (gap_s := timed.seconds - sum(besides.values()) - timed.timing.total_s) >= _LEAST_GAP_S:
        # Only bulk work and floods go back to the queue once they have begun.
        has_begun = timed.timing.causes or timed.tokens
        besides["moving" if has_begun and timed.tier == Tier.ORDINARY else "queue"] = gap_s
    causes = itemise(timed.timing, (await gateway.catalog.get(timed.roster)).roster.firms, besides)
    is_slow = timed.delay_s >= max(LEAST_DELAY_S, LEAST_DELAY_SHARE * timed.seconds)
    return Explanation(
        id=timed.id,
        user=timed.user,
        created_at=timed.created_at,
        finish_reason=timed.finish_reason,
        count=timed.tokens,
        seconds=round(timed.seconds, 3),
        delay_s=round(max(timed.delay_s, 0), 3),
        slow_reason=_sentence(timed, causes) if is_slow else None,
        causes=causes,
    )


def _sentence(timed: Timed, causes: list[TimeSpent]) -> str:
    """Writing is the reason only for the time by which it was below the speed floor."""
    took = f"This draft {'took' if timed.finish_reason else 'has taken'} {_duration(timed.seconds)}."
    below_floor_s = timed.ordinary_ms / 1000 - (timed.seconds - timed.delay_s)
    worst = next((item for item in causes if item.cause not in ("rounds", "other_firms")), None)
    if worst is None or worst.seconds < below_floor_s:
        return f"{took} The firms' servers were all busy or slow."
    return f"{took} Of that, {_duration(worst.seconds)} went on {worst.detail}."


def _duration(seconds: float) -> str:
    return f"{seconds:.0f} s" if seconds < 120 else f"{seconds / 60:,.0f} minutes"
