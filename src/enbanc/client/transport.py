"""HTTP with the standard library, and the one rule for when to try again."""

import contextlib
import http.client
import io
import os
import random
import re
import ssl
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import IO
from urllib.parse import urlsplit

import msgspec

from enbanc.client.connections import HttpHandler, HttpsHandler, Request
from enbanc.client.errors import ApiError, ClientError, Unreachable

_PASSING = {408, 429, 502, 503, 504}
_FIRST_DELAY_S, _LONGEST_DELAY_S = 0.1, 3.0
_LONG_BODY = 2 << 20
_PATH = re.compile("[!-~]*")
_LOOPBACK = {"localhost", "127.0.0.1", "::1"}


class _Problem(msgspec.Struct):
    message: str
    code: str
    param: str | None


class _Refusal(msgspec.Struct):
    error: _Problem


class _NoRedirects(urllib.request.HTTPRedirectHandler):
    """Following a redirect would hand the key to whichever host it names."""

    def redirect_request(self, *_: object, **__: object) -> None:
        return None


class Transport:
    """Sends each request to the gateway that last worked."""

    def __init__(self, urls: Sequence[str], key: str, ca_file: str | os.PathLike[str] | None) -> None:
        if not (key and key.isascii() and key.isprintable()):
            raise ClientError("the key must be one line of printable ASCII")
        if not urls:
            raise ClientError("give the address of at least one gateway")
        hosts = {_host(url) for url in urls}
        https = HttpsHandler(context=None if ca_file is None else _trusting(ca_file))
        handlers: list[urllib.request.BaseHandler] = [_NoRedirects(), HttpHandler(), https]
        if hosts <= _LOOPBACK:
            handlers.append(urllib.request.ProxyHandler({}))
        self._opener = urllib.request.build_opener(*handlers)
        # OpenAI's clients are given the same address with /v1, and people copy it from there.
        self._urls = [url.rstrip("/").removesuffix("/v1") for url in urls]
        self._turn = 0
        """How many gateways have been given up."""
        self._headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}

    @contextlib.contextmanager
    def open(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        *,
        timeout_s: float,
        repeatable: bool = True,
    ) -> Iterator[IO[bytes]]:
        """One attempt. Any fault of the network, also while the answer is read, is `Unreachable`.

        If it is worth another try, that goes to the next gateway. Threads that fail together move on once.
        """
        turn = self._turn
        url = self._urls[turn % len(self._urls)]
        sent = {**self._headers, **(headers or {})} | ({"Content-Length": str(len(body))} if body else {})
        # Given as a file, a long body has the timeout for each block, and not for the whole.
        data = io.BytesIO(body) if body and len(body) > _LONG_BODY else body
        request = Request(url + path, data, sent, method=method)
        request.repeatable = repeatable
        try:
            with self._open(url, request, timeout_s) as response:
                yield response
        except ClientError as error:
            if _passes(error) and self._turn == turn:
                self._turn = turn + 1
            raise

    @contextlib.contextmanager
    def _open(self, url: str, request: Request, timeout_s: float) -> Iterator[IO[bytes]]:
        try:
            with self._opener.open(request, timeout=timeout_s) as response:
                # Python takes the connection's end for the end of the headers.
                if response.length is None and not response.chunked and not response.peek(1):
                    raise http.client.IncompleteRead(b"")
                yield response
        except urllib.error.HTTPError as error:
            with error:
                raise _refusal(url, error) from None
        except (OSError, http.client.HTTPException) as error:
            reason = error.reason if isinstance(error, urllib.error.URLError) else error
            if isinstance(reason, ssl.SSLCertVerificationError):
                raise ClientError(
                    f"the certificate of {url} is not trusted: {reason.verify_message}"
                ) from None
            raise Unreachable(f"no answer from {url}: {reason}") from None


class Patience:
    """Paces the attempts at one request, and gives up after `limit_s` with no progress."""

    def __init__(self, limit_s: float, on_retry: Callable[[ClientError], object] | None) -> None:
        self._limit_s = limit_s
        self._on_retry = on_retry
        self.renew()

    def renew(self) -> None:
        self._deadline: float | None = None
        self._delay_s = _FIRST_DELAY_S

    def endure(self, error: ClientError, unsettled: ClientError | None = None) -> None:
        """Wait until the next attempt is due, or raise `error` if there should be none.

        `unsettled` is an attempt that may have taken effect. A later refusal does not undo that.
        """
        error.follows_lost_answer = unsettled is not None
        if not _passes(error):
            raise error
        wait_s = max(self._delay_s, error.retry_after_s if isinstance(error, ApiError) else 0)
        now = time.monotonic()
        if self._deadline is None:
            self._deadline = now + self._limit_s
        if now + wait_s > self._deadline:
            raise unsettled or error
        if self._on_retry is not None:
            self._on_retry(error)
        time.sleep(wait_s * random.uniform(1, 1.3))
        self._delay_s = min(2 * self._delay_s, _LONGEST_DELAY_S)


def _passes(error: ClientError) -> bool:
    return isinstance(error, Unreachable) or (isinstance(error, ApiError) and error.status in _PASSING)


def _host(url: str) -> str:
    with contextlib.suppress(ValueError):
        parts = urlsplit(url)
        plain = _PATH.fullmatch(parts.path) and not {"?", "#"} & set(url)
        if parts.scheme in ("http", "https") and parts.hostname and parts.port != 0 and plain:
            return parts.hostname
    raise ClientError(f"{url!r} is not an address like https://drafting.example.org")


def _trusting(ca_file: str | os.PathLike[str]) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=os.fspath(ca_file))
    except OSError as error:
        raise ClientError(f"cannot read a PEM certificate from {ca_file}: {error.strerror}") from None


def _refusal(url: str, error: urllib.error.HTTPError) -> ApiError:
    retry_after = error.headers.get("Retry-After", "")
    retry_after_s = int(retry_after) if retry_after.isdecimal() else 0
    try:
        problem = msgspec.json.decode(error.read(), type=_Refusal).error
    except (msgspec.DecodeError, OSError, http.client.HTTPException):  # A proxy's own page, most likely.
        return ApiError(
            error.code, f"{url} answered {error.code} {error.reason}", retry_after_s=retry_after_s
        )
    if problem.code == "not_found":
        problem.message = f"the gateway has no route {error.url}; give its address with no path"
    return ApiError(error.code, problem.message, problem.code, problem.param, retry_after_s)
