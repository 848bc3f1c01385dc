"""How long a request lay at this machine before the gateway took it up."""

import socket
import struct
import sys

from aiohttp import web

_TCP_INFO = struct.Struct("=52xI")
"""Linux's `tcp_info` up to `tcpi_last_data_recv`, in milliseconds."""
_SLACK_S = 0.05
"""The kernel counts in ticks. No request may seem older than an answer that its sender had waited for."""


def waited_s(request: web.Request) -> float:
    """At least this long. The kernel receives even while the process is frozen. 0 if it does not say."""
    connection = request.get_extra_info("socket")
    if connection is None or sys.platform != "linux":
        return 0.0
    try:
        [quiet_ms] = _TCP_INFO.unpack(
            connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        )
    except (OSError, struct.error):
        return 0.0
    return max(0.0, float(quiet_ms) / 1000 - _SLACK_S)
