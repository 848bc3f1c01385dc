"""One lawyer's session over the native routes, with a record of what was seen and when."""

import asyncio
import contextlib
import math
import time
import uuid
from collections.abc import AsyncIterator, Callable
from typing import Any

import aiohttp
import msgspec

from enbanc.client.sse import EventReader
from enbanc.domain.masks import Masking
from enbanc.lab.bench.workloads import Request, Unread

MARK_EVERY = 100
_RETRY_S = 0.25
_CANCEL_S = 30
_LEAST_WRITING_S = 3
USED = "seed", "k", "reconstruction", "roster", "max_tokens"


class Attempt(msgspec.Struct, kw_only=True):
    """Times are seconds since the load began."""

    lane: int
    user: str
    body: dict[str, Any]
    """The request, completed with the settings that the cluster chose."""
    submitted: float
    stop_at: int | None = None
    """In a blind session, the number of tokens at which the clock stops and the client cancels."""
    unread: Unread | None = None
    id: str | None = None
    first: float | None = None
    last: float | None = None
    ended: float | None = None
    outcome: str = "unfinished"
    """`finished`, `unfinished` when the load stopped first, `refused`, `failed` or `wrong`."""
    detail: str = ""
    longest_pause: float = 0
    paused_at: float = 0
    """When its longest pause began."""
    reconnects: int = 0
    tokens: list[int] = []
    text: list[str] = []
    in_window: int = 0
    """How many of the tokens arrived inside the window."""
    marks: list[float] = []
    """When each hundredth token arrived."""
    by_second: dict[int, int] = {}
    """How many tokens arrived in each second."""
    first_count: int = 0
    """How many came in the first commit."""
    queued: bool = False
    """Whether it was told to wait."""
    masking: Masking | None = None
    """What the firms got, if it was masked."""

    @classmethod
    def of(cls, request: Request, lane: int, now: float) -> "Attempt":
        user, body, stop_at = request.user, request.body, request.stop_at
        return cls(lane=lane, user=user, body=body, submitted=now, stop_at=stop_at, unread=request.unread)

    @property
    def first_token_s(self) -> float:
        """Once it has ended. If it had no token: its wait so far, or endless if it was refused or failed."""
        assert self.ended is not None
        gave_up = self.ended if self.outcome in ("finished", "unfinished") else math.inf
        return (gave_up if self.first is None else self.first) - self.submitted

    @property
    def writing_speed(self) -> float | None:
        """After its first commit. None if it has had none, or too little time since to say."""
        if self.first is None or self.last is None or self.ended is None:
            return None
        if self.outcome not in ("finished", "unfinished"):
            return 0
        seconds = (self.last if self.outcome == "finished" else self.ended) - self.first
        told = seconds > (0 if self.outcome == "finished" else _LEAST_WRITING_S)
        return (self.counted - self.first_count) / seconds if told else None

    @property
    def counted(self) -> int:
        """The tokens that count. The commit that ends a blind session may bring more than it wanted."""
        return len(self.tokens) if self.stop_at is None else min(len(self.tokens), self.stop_at)

    @property
    def stopped(self) -> bool:
        """Whether the client had all that it wanted, and so did not wait for the session's end."""
        return self.counted == self.stop_at

    def receive(self, tokens: list[int], now: float, window: tuple[float, float]) -> None:
        """Note one commit."""
        if self.last is None:
            self.first, self.first_count = now, len(tokens)
        elif now - self.last > self.longest_pause:
            self.longest_pause, self.paused_at = now - self.last, self.last
        self.last, start = now, len(self.tokens)
        self.tokens += tokens
        self.marks += [now] * (self.counted // MARK_EVERY - len(self.marks))
        self.by_second[int(now)] = self.by_second.get(int(now), 0) + self.counted - start
        if window[0] <= now < window[1]:
            self.in_window += self.counted - start


class _Event(msgspec.Struct, gc=False):
    start: int = 0
    tokens: list[int] = []
    text: str = ""
    count: int = 0
    finish_reason: str | None = None


_decode_event = msgspec.json.Decoder(_Event).decode


def connect(url: str) -> aiohttp.ClientSession:
    timeout = aiohttp.ClientTimeout(total=None, sock_connect=30)
    return aiohttp.ClientSession(url, connector=aiohttp.TCPConnector(limit=0), timeout=timeout)


def bearer(key: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {key}"}


async def events(response: aiohttp.ClientResponse) -> AsyncIterator[tuple[bytes, bytes]]:
    """The name and data of each server-sent event but the heartbeats."""
    reader = EventReader()
    async for chunk in response.content.iter_any():
        for name, data in reader.feed(chunk):
            if data:
                yield name, data


class Client:
    """Like a careful real client, it retries a lost submission and resumes a broken stream."""

    def __init__(self, http: aiohttp.ClientSession, origin: float, window: tuple[float, float]) -> None:
        self._http = http
        self._origin = origin
        self._window = window

    def now(self) -> float:
        return time.monotonic() - self._origin

    async def run(self, record: Attempt, key: str, show: Callable[[str], None] | None = None) -> None:
        headers = bearer(key) | {"Idempotency-Key": uuid.uuid4().hex}
        while record.ended is None:
            try:
                if record.id is None:
                    await self._submit(record, headers)
                else:
                    await self._follow(record, headers, show)
            except aiohttp.ClientError:
                record.reconnects += 1
                await asyncio.sleep(_RETRY_S)
        if record.stopped:
            await self.cancel(record, key)

    async def cancel(self, record: Attempt, key: str) -> None:
        """Keeps trying for a while, since a session left open would be load that no lane accounts for."""
        path = f"/v1/sessions/{record.id}/cancel"
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_CANCEL_S):
                while True:
                    with contextlib.suppress(aiohttp.ClientError):
                        async with self._http.post(path, headers=bearer(key)) as response:
                            await response.read()
                            if response.status < 500:
                                return
                    await asyncio.sleep(_RETRY_S)

    async def _submit(self, record: Attempt, headers: dict[str, str]) -> None:
        """Like the page, it holds a masked session to its preview. The wait for both counts."""
        body = record.body
        if body.get("mask"):
            if not (preview := await self._post(record, "/v1/masks", body, headers)):
                return
            body = body | {"preview": preview["preview"]}
        if session := await self._post(record, "/v1/sessions", body, headers):
            record.id, record.queued = session["id"], session.get("state") == "queued"
            record.body = {name: session[name] for name in USED} | record.body
            record.masking = msgspec.convert(session.get("masking"), Masking | None)

    async def _post(self, record: Attempt, path: str, body: dict[str, Any], headers: dict[str, str]) -> Any:
        """The answer, or None if the attempt was refused."""
        async with self._http.post(path, json=body, headers=headers) as response:
            if response.ok:
                return await response.json()
            self._end(record, "refused", f"{response.status} {await response.text()}")
            await asyncio.sleep(float(response.headers.get("Retry-After", _RETRY_S)))
            return None

    async def _follow(
        self, record: Attempt, headers: dict[str, str], show: Callable[[str], None] | None
    ) -> None:
        path = f"/v1/sessions/{record.id}/stream?after={len(record.tokens)}"
        async with self._http.get(path, headers=headers) as response:
            if 400 <= response.status < 500:
                self._end(record, "failed", f"{response.status} {await response.text()}")
                return
            response.raise_for_status()
            async for name, data in events(response):
                if name not in (b"commit", b"done") or record.ended is not None:
                    continue
                event = _decode_event(data)
                record.text.append(event.text)
                if show:
                    show(event.text)
                (self._commit if name == b"commit" else self._done)(record, event)
                if record.outcome == "wrong" or record.stopped:
                    return
        if record.ended is None:
            raise aiohttp.ServerDisconnectedError

    def _commit(self, record: Attempt, event: _Event) -> None:
        if event.start != len(record.tokens):
            self._end(record, "wrong", f"a commit began at {event.start} after {len(record.tokens)} tokens")
            return
        record.receive(event.tokens, self.now(), self._window)
        if record.stopped:
            self._end(record, "finished", "cancelled at its drawn length")

    def _done(self, record: Attempt, event: _Event) -> None:
        if event.count != len(record.tokens):
            self._end(record, "wrong", f"done counts {event.count} tokens but {len(record.tokens)} came")
        elif event.finish_reason in ("stop", "length"):
            self._end(record, "finished", event.finish_reason)
        else:
            self._end(record, "failed", str(event.finish_reason))

    def _end(self, record: Attempt, outcome: str, detail: str) -> None:
        record.ended, record.outcome, record.detail = self.now(), outcome, detail
