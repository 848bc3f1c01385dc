"""Opening a channel to an address, and opening it again when it ends."""

import asyncio
import math
import random
import socket
import ssl
import time
from collections.abc import Callable
from typing import Any, NoReturn

import structlog

from enbanc.sockets import open_socket
from enbanc.wire import address
from enbanc.wire.channel import Channel
from enbanc.wire.identity.credentials import Role
from enbanc.wire.proxies import DIRECT, proxy_for

_CONNECT_S = 2.0
_LEAST_S, _MOST_S = 0.2, 2.0
_SHARE = 0.1
_LASTING_S = 3.0
"""A channel that ends sooner counts as a failed dial: it may have been turned away."""
_log = structlog.get_logger()


async def connect(
    target: str, channel: Channel[Any], *, proxy: str | None = DIRECT, label: str = "", turn: int = 0
) -> str:
    """Run `channel` to `target` until it ends, and say why it did, or which hop failed.

    `proxy` is the setting of that name. With a `label`, TLS asks for `label.host`, by which a front routes.
    `turn` counts the failed dials before this one.
    """
    try:
        timeout_s = max(_CONNECT_S, channel.timeout_s / 2)
        await _greet(await _reach(target, proxy, timeout_s, turn), target, label, channel, timeout_s)
        return await channel.ended
    except OSError as error:
        if isinstance(error, ConnectionRefusedError):
            channel.on_nobody()
        return str(error)
    finally:
        channel.close("shutting down")


async def _reach(target: str, proxy: str | None, timeout_s: float, turn: int) -> socket.socket:
    host, port = address.split(target)
    try:
        through = proxy_for(host, proxy)
    except ValueError as error:  # The setting was checked when it was read.
        raise OSError(f"HTTPS_PROXY: {error}") from None
    if through is None:
        return await open_socket(host, port, timeout_s, turn)
    return await through.tunnel(target, timeout_s, turn)


async def _greet(
    connection: socket.socket, target: str, label: str, channel: Channel[Any], timeout_s: float
) -> None:
    tls = name = None
    if channel.guard:
        channel.guard.credentials.refresh()
        tls = channel.guard.credentials.client
        name = ".".join(filter(None, (label, address.split(target)[0].partition("%")[0])))
    try:
        async with asyncio.timeout(timeout_s):
            await asyncio.get_running_loop().create_connection(
                lambda: channel, sock=connection, ssl=tls, server_hostname=name
            )
    except ssl.SSLCertVerificationError as error:
        raise OSError(
            f"TLS: the certificate at {target} is not good for this consortium ({error.verify_message}); "
            "a proxy or firewall must pass TLS on unopened"
        ) from None
    except (OSError, UnicodeError) as error:
        cause = "no answer" if isinstance(error, TimeoutError) else str(error) or "it hung up"
        peer = "twin" if channel.guard and channel.guard.roles == (Role.FIRM,) else "coordinator"
        raise OSError(f"TLS: {target} accepts, but no {peer} answers there ({cause})") from None


class Backoff:
    """When to dial one route again. It waits a tenth of the outage so far, so it adds no more to one."""

    def __init__(self, due_at: float = 0.0) -> None:
        self.due_at = due_at
        self.failures = 0
        self._since = math.inf
        self._reason = ""

    def ended(self, began: float, now: float, channel: Channel[Any], haste: float = 1.0) -> None:
        """A dial is over, with the channel that it may have opened."""
        if channel.heard_at - began >= _LASTING_S:
            self._since, self.failures, self._reason = now, 0, ""
        else:
            self._since, self.failures = min(self._since, began), self.failures + 1
        wait_s = min(max(_SHARE * (now - self._since), _LEAST_S), _MOST_S)
        self.due_at = began + wait_s * random.uniform(0.8, 1) / haste

    def complain(self, target: str, reason: str) -> None:
        """Once for each reason in a row."""
        if reason != self._reason:
            _log.warning("no connection; trying again", to=target, reason=reason)
        self._reason = reason


async def dial(target: str, make: Callable[[], Channel[Any]]) -> NoReturn:
    """Keep a channel to `target` open until cancelled."""
    backoff = Backoff()
    while True:
        began, channel = time.monotonic(), make()
        reason = await connect(target, channel, turn=backoff.failures)
        backoff.ended(began, time.monotonic(), channel)
        backoff.complain(target, reason)
        await asyncio.sleep(max(0.0, backoff.due_at - time.monotonic()))
