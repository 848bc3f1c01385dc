"""The client's calls."""

import math
import os
import secrets
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import TypeVar, Unpack
from urllib.parse import quote, urlencode

import msgspec

from enbanc.client.errors import ClientError, Unreachable
from enbanc.client.shapes import Batch, Options, Prompt, Session, Span, Summary
from enbanc.client.sse import EventReader
from enbanc.client.transport import Patience, Transport
from enbanc.domain.events import Commit, Done, Event, Paused, Queued, Reading, Resumed

_Shape = TypeVar("_Shape")
_EVENTS: dict[bytes, type[Event | Queued | Reading]] = {
    b"queued": Queued,
    b"reading": Reading,
    b"commit": Commit,
    b"paused": Paused,
    b"resumed": Resumed,
    b"done": Done,
}
_OnQueued = Callable[[Queued], object] | None
_OnReading = Callable[[Reading], object] | None
_PAGE = 200


class _Page(msgspec.Struct):
    data: list[Summary]
    next: str | None


class _Provenance(msgspec.Struct):
    spans: list[Span]


class _Masks(msgspec.Struct):
    version: int


class _File(msgspec.Struct):
    id: str


class Client:
    """One user's connection to a gateway, or to any of several. Threads may share it.

    A call outlasts lost connections, restarts and "try again later" for up to `patience_s` without
    progress, telling `on_retry` of each. A request counts as lost after `timeout_s` with no answer
    (a busy gateway may hold one for 30 s), and a stream after `silence_s` with no heartbeat.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        key: str,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        patience_s: float = 120,
        timeout_s: float = 45,
        silence_s: float = 15,
        on_retry: Callable[[ClientError], object] | None = None,
    ) -> None:
        self._transport = Transport([url] if isinstance(url, str) else url, key.strip(), ca_file)
        self._timeout_s = timeout_s
        self._silence_s = silence_s
        self._patience_s = patience_s
        self._on_retry = on_retry

    def generate(
        self,
        prompt: Prompt,
        *,
        on_queued: _OnQueued = None,
        on_reading: _OnReading = None,
        **options: Unpack[Options],
    ) -> Session:
        """Start a session and wait for its end. `finish_reason` says how it ended."""
        session = self.start(prompt, **options)
        for _ in self.stream(session.id, on_queued=on_queued, on_reading=on_reading):
            pass
        return self.get(session.id)

    def start(
        self, prompt: Prompt, *, idempotency_key: str | None = None, **options: Unpack[Options]
    ) -> Session:
        """Start a session. However often the request is retried, it makes only one.

        A release takes back only the Hides of the `choices_version` that you give as `seen`.
        """
        return self._create("/v1/sessions", prompt, idempotency_key, options)

    def prefill(self, prompt: Prompt, **options: Unpack[Options]) -> Session:
        """Have the firms start reading a contract, ahead of the sessions whose prompts will start with it.

        Its session is in no history. Its stream ends once they have read it.
        """
        return self._create("/v1/prefills", prompt, None, options)

    def _create(self, path: str, prompt: Prompt, idempotency_key: str | None, options: Options) -> Session:
        for name, value in options.items():
            if isinstance(value, float) and not math.isfinite(value):  # As null, it would mean the default.
                raise ClientError(f"{name} must be a finite number")
        key = idempotency_key or secrets.token_hex(16)
        field = "messages" if prompt and not isinstance(prompt[0], str | int) else "prompt"
        try:
            body = msgspec.json.encode({field: prompt, **options})
        except UnicodeEncodeError:
            raise ClientError("the request holds bytes that are not valid Unicode text") from None
        if not key.isprintable() or max(key) > "\xff":
            raise ClientError("the idempotency key must be one line of printable Latin-1, as a header is")
        try:
            return _decode(self._retried("POST", path, body, {"Idempotency-Key": key}), Session)
        except ClientError as error:
            error.idempotency_key = key if error.outcome_unknown else None
            raise

    def choices_version(self) -> int:
        """The version of her choices, for `seen` in a `mask`. Fetch it when she chooses to release."""
        return self.call("GET", "/v1/choices", _Masks).version

    def erase_choices(self, matter: str) -> None:
        """Erase what a matter hides and releases, or with "" what no matter does. A later Hide stays."""
        self.call(
            "DELETE", f"/v1/choices?{urlencode({'matter': matter, 'seen': self.choices_version()})}", _Masks
        )

    def stream(
        self, session: str, after: int = 0, *, on_queued: _OnQueued = None, on_reading: _OnReading = None
    ) -> Iterator[Event]:
        """The events from output token `after` to `Done`, with no token missed or repeated.

        Leaving the loop does not cancel the session. `on_queued` is called every few seconds of a wait, and
        `on_reading` as the firms get through a long prompt.
        """
        patience = self._patience()
        while True:
            try:
                path = f"{_path(session)}/stream?after={after}&queued=1&reading=1"
                with self._transport.open("GET", path, timeout_s=self._silence_s) as lines:
                    for event in _events(lines):
                        patience.renew()
                        if isinstance(event, Commit):
                            if event.start != after:
                                raise ClientError(f"the stream went on at token {event.start}, not {after}")
                            after += len(event.tokens)
                        if isinstance(event, Queued):
                            if on_queued:
                                on_queued(event)
                        elif isinstance(event, Reading):
                            if on_reading:
                                on_reading(event)
                        elif event is not None:
                            yield event
                        if isinstance(event, Done):
                            return
                    raise Unreachable("the stream was cut")
            except ClientError as error:
                patience.endure(error)

    def get(self, session: str) -> Session:
        return self.call("GET", _path(session), Session)

    def cancel(self, session: str) -> Session:
        """End the session. Its committed tokens stay."""
        return _decode(self._retried("POST", f"{_path(session)}/cancel"), Session)

    def provenance(self, session: str) -> list[Span]:
        return self.call("GET", f"{_path(session)}/provenance", _Provenance).spans

    def export(self, session: str, *, tracked: bool = False) -> bytes:
        """The clause and its provenance note, as a Word file. `tracked` shows a revision as changes."""
        return self._retried("GET", f"{_path(session)}/export.docx?tracked={tracked:d}")

    def history(self, search: str | None = None, matter: str | None = None) -> Iterator[Summary]:
        """Your sessions, newest first. Pages are fetched as they are needed."""
        query = {"limit": _PAGE, "q": search, "matter": matter}
        while True:
            given = {name: value for name, value in query.items() if value is not None}
            page = self.call("GET", f"/v1/sessions?{urlencode(given)}", _Page)
            yield from page.data
            if page.next is None:
                return
            query["before"] = page.next

    def upload(self, name: str, requests: bytes) -> str:
        """Save a file of requests in OpenAI's JSON Lines, and give its id. A retry may leave a spare copy."""
        boundary = secrets.token_hex(16)
        field = f"--{boundary}\r\nContent-Disposition: form-data; name="
        head = f'{field}"purpose"\r\n\r\nbatch\r\n{field}"file"; '
        head += f"filename*=UTF-8''{quote(name, safe='')}\r\n\r\n"
        form = b"".join((head.encode(), requests, f"\r\n--{boundary}--\r\n".encode()))
        headers = {"Content-Type": f"multipart/form-data; boundary={boundary}"}
        return _decode(self._retried("POST", "/v1/files", form, headers), _File).id

    def download(self, file: str) -> bytes:
        return self._retried("GET", f"/v1/files/{quote(file, safe='')}/content")

    def start_batch(self, file: str, endpoint: str, *, idempotency_key: str | None = None) -> Batch:
        """Run an uploaded file as bulk work. However often the request is retried, it makes one batch."""
        body = msgspec.json.encode({"input_file_id": file, "endpoint": endpoint, "completion_window": "24h"})
        headers = {"Idempotency-Key": idempotency_key or secrets.token_hex(16)}
        return _decode(self._retried("POST", "/v1/batches", body, headers), Batch)

    def get_batch(self, batch: str) -> Batch:
        return self.call("GET", f"/v1/batches/{quote(batch, safe='')}", Batch)

    def cancel_batch(self, batch: str) -> Batch:
        return _decode(self._retried("POST", f"/v1/batches/{quote(batch, safe='')}/cancel"), Batch)

    def call(self, method: str, path: str, shape: type[_Shape], body: object = None) -> _Shape:
        """Ask any route, and decode its JSON as `shape`. A POST is tried once: it may not be safe twice."""
        content = None if body is None else msgspec.json.encode(body)
        if method != "POST":
            return _decode(self._retried(method, path, content), shape)
        with self._transport.open(
            method, path, content, timeout_s=self._timeout_s, repeatable=False
        ) as response:
            return _decode(response.read(), shape)

    def _retried(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        *,
        reads: bool = False,
    ) -> bytes:
        patience, unsettled = self._patience(), None
        while True:
            try:
                with self._transport.open(
                    method, path, body, headers or {}, timeout_s=self._timeout_s
                ) as response:
                    return response.read()
            except ClientError as error:
                if method != "GET" and not reads and error.outcome_unknown:
                    unsettled = error
                patience.endure(error, unsettled)

    def _patience(self) -> Patience:
        return Patience(self._patience_s, self._on_retry)


def _events(lines: Iterable[bytes]) -> Iterator[Event | Queued | Reading | None]:
    """Each whole server-sent event. A heartbeat, or an event unknown here, is None."""
    reader = EventReader()
    for line in lines:
        for name, data in reader.feed(line):
            yield _decode(data, _EVENTS[name]) if name in _EVENTS else None


def _decode(content: bytes, shape: type[_Shape]) -> _Shape:
    try:
        return msgspec.json.decode(content or b"null", type=shape)
    except msgspec.DecodeError as error:
        raise ClientError(f"the answer is not that of an enbanc gateway: {error}") from None


def _path(session: str) -> str:
    return f"/v1/sessions/{quote(session, safe='')}"
