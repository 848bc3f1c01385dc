"""Handlers with which urllib tries a name's addresses side by side, and not each for a whole timeout."""

import asyncio
import concurrent.futures
import http.client
import socket
import threading
import urllib.request
from typing import Any

from enbanc.sockets import open_socket


def _connect(where: tuple[str, int], timeout_s: float, _source: object = None) -> socket.socket:
    """On a thread, since the caller's may have an event loop running. Ctrl-C does not wait for it."""
    opened = concurrent.futures.Future[socket.socket]()

    def run() -> None:
        try:
            opened.set_result(asyncio.run(open_socket(*where, timeout_s)))
        except Exception as error:
            opened.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    connection = opened.result()
    connection.settimeout(timeout_s)
    return connection


class _Racing(urllib.request.AbstractHTTPHandler):
    def do_open(self, http_class: Any, req: urllib.request.Request, **options: Any) -> Any:
        def make(host: str, **options: Any) -> http.client.HTTPConnection:
            connection: http.client.HTTPConnection = http_class(host, **options)
            connection._create_connection = _connect  # type: ignore[attr-defined]
            return connection

        return super().do_open(make, req, **options)


class HttpHandler(_Racing, urllib.request.HTTPHandler):
    pass


class HttpsHandler(_Racing, urllib.request.HTTPSHandler):
    pass
