"""Runs every request as a metered visit, and bounds what connections can make the gateway hold."""

import asyncio
import contextlib

from aiohttp import web
from aiohttp.typedefs import Handler

from enbanc.gateway.context import GATEWAY
from enbanc.gateway.metering import metered
from enbanc.gateway.shares import OverShare, Visit

MOST_REQUESTS = 12_000
"""Open at once, streams included."""
_LARGE = 16_384
"""Bytes. The kernel takes a smaller answer at once, whether or not the client reads."""
_COOL_OFF_S = 1.0


@web.middleware
async def share(request: web.Request, handler: Handler) -> web.StreamResponse:
    """It must be the outermost, since it may send the answer itself."""
    gateway = request.app[GATEWAY]
    shares, visit = gateway.shares, Visit(gateway.shares)
    if shares.requests >= MOST_REQUESTS and request.path != "/health":
        return OverShare("requests", own=False).response()
    shares.requests += 1
    try:
        with visit.current():
            response: web.StreamResponse = await metered(handler(request), visit.charge)
            if (response.content_length or 0) > _LARGE or visit.refused:
                # Inside her turn, so a user who does not read has few answers in memory.
                await _send(request, response, gateway.config.slow_reader_s)
        if visit.refused:  # or a client that ignores Retry-After would keep the loop busy with refusals
            await asyncio.sleep(_COOL_OFF_S)
        return response
    finally:
        shares.requests -= 1


async def _send(request: web.Request, response: web.StreamResponse, patience_s: float) -> None:
    try:
        with contextlib.suppress(ConnectionError):
            async with asyncio.timeout(patience_s):
                await response.prepare(request)
                await response.write_eof()
    except TimeoutError:
        if request.transport:
            request.transport.abort()
