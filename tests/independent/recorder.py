"""An HTTP client that writes down all that it sends and gets."""

import asyncio
import contextlib
import itertools
import json
import math
import operator
import random
from collections.abc import AsyncIterator, Coroutine
from typing import Any

import aiohttp

from tests.independent.record import Entry, now

RETRY = {0, 429, 503, 504}  # 0 stands for no answer
LOST = (aiohttp.ClientError, TimeoutError)
WORKER = operator.itemgetter("firm", "server", "model", "weight")
SILENCE = aiohttp.ClientTimeout(sock_connect=3, sock_read=8)  # a quiet stream has a heartbeat every 5 s
PATIENCE = aiohttp.ClientTimeout(sock_connect=3, sock_read=45)  # a request can wait 30 s for the store


async def _events(response: aiohttp.ClientResponse) -> AsyncIterator[Entry]:
    fields: dict[str, str] = {}
    async for raw in response.content:
        line = raw.decode().rstrip("\r\n")
        if line and not line.startswith(":"):
            name, _, value = line.partition(":")
            fields[name] = value.removeprefix(" ")
        elif not line and fields:
            data = fields["data"]
            yield fields | {"at": now(), "data": data if data == "[DONE]" else json.loads(data)}
            fields = {}


def _compact(body: Any) -> Any:
    """Provenance repeats the same workers in every span, so the record lists them once and gives indexes."""
    if not (isinstance(body, dict) and "spans" in body):
        return body
    seen: dict[tuple[Any, ...], int] = {}
    for span in body["spans"]:
        span["workers"] = [seen.setdefault(WORKER(worker), len(seen)) for worker in span["workers"]]
    return body | {"workers": [list(worker) for worker in seen]}


def _payload(kind: str, body: Entry | None) -> Entry:
    if kind != "upload":
        return {"json": body}
    form = aiohttp.FormData({"purpose": "batch"})
    form.add_field("file", "\n".join(map(json.dumps, body["lines"])), filename="requests.jsonl")
    return {"data": form}


class Recorder:
    def __init__(self, urls: list[str], admin_key: str, rng: random.Random) -> None:
        self.urls, self.admin_key, self.rng = urls, admin_key, rng
        self.http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        self.failed = dict.fromkeys(urls, -math.inf)  # when each gateway last left a client unanswered
        self.record: list[Entry] = []
        self.labels = (f"job-{number}" for number in itertools.count())
        self.owners: dict[str, str] = {}
        self.following: dict[str, Entry] = {}  # the last event of each session that is being streamed
        self.queued: set[str] = set()  # the sessions whose streams last said so
        self.tasks: list[asyncio.Task[Any]] = []

    def spawn(self, client: Coroutine[Any, Any, Any]) -> None:
        self.tasks.append(asyncio.create_task(client))

    def note(self, kind: str, **facts: Any) -> Entry:
        self.record.append(entry := {"kind": kind, "sent": now(), **facts})
        return entry

    @contextlib.asynccontextmanager
    async def _exchange(
        self, entry: Entry, route: str, key: str, body: Entry | None, headers: dict[str, str]
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        method, path = route.split(" ")
        url = self.rng.choice([url for url in self.urls if self.failed[url] < now() - 2] or self.urls)
        entry |= {"route": route, "request": body, "gateway": url}
        headers = headers | {"Authorization": f"Bearer {key}"}
        limit = SILENCE if entry["kind"] == "stream" else PATIENCE
        try:
            async with self.http.request(
                method, url + path, headers=headers, timeout=limit, **_payload(entry["kind"], body)
            ) as reply:
                if reply.content_type == "application/jsonl":
                    entry["body"] = list(map(json.loads, (await reply.read()).splitlines()))
                elif reply.content_type != "text/event-stream":
                    entry["body"] = _compact(json.loads(await reply.read() or "null"))
                entry["status"] = reply.status
                yield reply
        except LOST:
            self.failed[url] = now()
            raise
        finally:
            entry["got"] = now()

    async def call(self, kind: str, route: str, key: str, body: Entry | None = None, **facts: Any) -> Entry:
        entry = self.note(kind, status=0, **facts)
        headers = {"Idempotency-Key": facts["label"]} if "label" in facts else {}
        with contextlib.suppress(*LOST):
            async with self._exchange(entry, route, key, body, headers):
                pass
        return entry

    async def insist(self, kind: str, route: str, key: str, body: Entry | None = None, **facts: Any) -> Entry:
        while (entry := await self.call(kind, route, key, body, **facts))["status"] in RETRY:
            await self.back_off()
        return entry

    async def back_off(self) -> None:
        await asyncio.sleep(self.rng.uniform(0.1, 1))

    async def about(self, kind: str, session: str, method: str = "GET", suffix: str = "") -> Entry:
        route, key = f"{method} /v1/sessions/{session}{suffix}", self.owners[session]
        return await self.insist(kind, route, key, session=session, owner=key)

    async def add_user(self, name: str) -> Entry:
        body = {"name": name, "firm": "firm-00"}
        return (await self.insist("user", "POST /v1/admin/users", self.admin_key, body))["body"]

    async def start(self, key: str, body: Entry, heavy: bool = False) -> str | None:
        """Retry under one idempotency key while the outcome is unknown. Take a first refusal as final."""
        label = next(self.labels)
        request = ("start", "POST /v1/sessions", key, body | {"matter": label})
        entry = await self.call(*request, label=label, heavy=heavy)
        if entry["status"] in (0, 504) or (entry["status"] == 201 and self.rng.random() < 0.1):
            entry = await self.insist(*request, label=label, heavy=heavy)
        if entry["status"] != 201:
            return None
        self.owners[entry["body"]["id"]] = key
        return str(entry["body"]["id"])

    async def follow(self, session: str, after: int = 0, cancel_at: float = math.inf) -> None:
        """Read to `done`, resuming at any gateway after a fault and after hanging up for no reason."""
        reader = next(self.labels)
        while True:
            entry = self.note("stream", session=session, reader=reader, after=after, status=0, events=[])
            entry["waits"] = []  # apart from the events, which show that a session is under way
            query, headers = self.rng.choice([(f"&after={after}", {}), ("", {"Last-Event-ID": str(after)})])
            route = f"GET /v1/sessions/{session}/stream?queued=1&reading=1{query}"
            with contextlib.suppress(*LOST):
                async with self._exchange(entry, route, self.owners[session], None, headers) as response:
                    async for event in _events(response):
                        if event["event"] == "queued":
                            self.queued.add(session)
                        elif event["event"] in ("reading", "commit", "done"):
                            self.queued.discard(session)
                        if event["event"] in ("queued", "reading"):
                            entry["waits"].append(event)
                            continue
                        entry["events"].append(event)
                        self.following[session] = event
                        if event["event"] == "done":
                            del self.following[session]
                            return
                        after = int(event.get("id", after))
                        if after >= cancel_at:
                            cancel_at = math.inf
                            self.spawn(self.about("cancel", session, "POST", "/cancel"))
                        if self.rng.random() < 0.005:
                            entry["hung_up"] = True
                            break
            if entry["status"] not in {200, *RETRY}:
                self.following.pop(session, None)
                return
            await self.back_off()

    async def complete(self, key: str, body: Entry) -> None:
        body = body | {"model": "enbanc", "stream": True, "matter": next(self.labels)}
        entry = self.note("completion", status=0, events=[])
        with contextlib.suppress(*LOST):
            async with self._exchange(entry, "POST /v1/completions", key, body, {}) as response:
                async for event in _events(response):
                    entry["events"].append(event)
