"""Handlers with which urllib tries a name's addresses side by side, and soon gives up a vanished machine."""

import asyncio
import concurrent.futures
import functools
import http.client
import socket
import threading
import urllib.request
from typing import Any

from enbanc.sockets import VANISHED_S, keep_alive, open_socket

_BUFFERED = 32 << 10
"""A machine takes in so much of a body even while its gateway reads none."""


class Request(urllib.request.Request):
    repeatable = False
    """Whether it will be sent again if it fails. If not, it is better to wait for the network to return."""


def _connect(request: Request, where: tuple[str, int], timeout_s: float, _source: object) -> socket.socket:
    """On a thread, since the caller's may have an event loop running. Ctrl-C does not wait for it."""
    opened = concurrent.futures.Future[socket.socket]()
    connect_s = min(timeout_s, VANISHED_S) if request.repeatable else timeout_s

    def run() -> None:
        try:
            opened.set_result(asyncio.run(open_socket(*where, connect_s)))
        except Exception as error:
            opened.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    connection = opened.result()
    connection.settimeout(timeout_s)
    if request.repeatable:
        keep_alive(connection, while_sending=int(request.get_header("Content-length", 0)) <= _BUFFERED)
    return connection


class _Racing(urllib.request.AbstractHTTPHandler):
    def do_open(self, http_class: Any, req: Any, **options: Any) -> Any:
        def make(host: str, **options: Any) -> http.client.HTTPConnection:
            connection: http.client.HTTPConnection = http_class(host, **options)
            connection._create_connection = functools.partial(_connect, req)  # type: ignore[attr-defined]
            return connection

        return super().do_open(make, req, **options)


class HttpHandler(_Racing, urllib.request.HTTPHandler):
    pass


class HttpsHandler(_Racing, urllib.request.HTTPSHandler):
    pass
