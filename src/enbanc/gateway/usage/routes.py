"""The route behind `enbanc usage`."""

from datetime import date
from typing import cast, get_args

from aiohttp import web

from enbanc.domain.request import RequestError
from enbanc.domain.usage import Period, UsageReport
from enbanc.gateway.context import require_admin
from enbanc.gateway.http.replies import reply
from enbanc.gateway.usage.recording import utc_today

routes = web.RouteTableDef()


@routes.get("/v1/admin/usage")
async def usage(request: web.Request) -> web.Response:
    store, by = (await require_admin(request)).store, request.query.get("by", "month")
    if by not in get_args(Period):
        raise RequestError(f"by must be one of {', '.join(get_args(Period))}", "by")
    first, last = _day(request, "from", date.min), _day(request, "to", date.max)
    if first > last:
        raise RequestError("from must not be later than to", "from")
    return reply(UsageReport(await store.usage.report(first, last, cast(Period, by), utc_today())))


def _day(request: web.Request, name: str, default: date) -> date:
    try:
        return date.fromisoformat(request.query[name]) if name in request.query else default
    except ValueError:
        raise RequestError(f"{name} must be a day, such as 2027-01-31", name) from None
