"""Runs every request as a metered visit, and bounds what connections can make the gateway hold."""

import asyncio
import contextlib

from aiohttp import web
from aiohttp.typedefs import Handler

from enbanc.gateway.context import GATEWAY
from enbanc.gateway.limits.metering import metered
from enbanc.gateway.limits.shares import OverShare, Visit

MOST_REQUESTS = 24_000
"""Open at once, streams included."""
_LARGE = 16_384
"""Bytes. The kernel takes a smaller answer at once, whether or not the client reads."""
_AROUND_S = 0.0003
"""What a request costs outside its handler: parsing it, checking its key and sending a small answer."""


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
            visit.charge(_AROUND_S)
            await visit.cool_off()
            if (response.content_length or 0) > _LARGE:
                # Inside her turn, so a user who does not read has few answers in memory.
                await _send(request, response, gateway.config.slow_reader_s)
        if isinstance(response, web.Response) and (sending := asyncio.current_task()):
            # aiohttp keeps an answer until the connection's next has ended, and that is often a stream.
            sending.add_done_callback(lambda _: setattr(response, "body", None))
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
