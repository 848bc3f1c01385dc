"""Clients that use the HTTP API in every way that matters, and write down all that they send and get."""

import asyncio
import contextlib
import itertools
import json
import math
import random
import time
from collections.abc import AsyncIterator, Coroutine
from typing import Any

import aiohttp

Entry = dict[str, Any]
RETRY = {0, 429, 503}  # 0 stands for no answer
LOST = (aiohttp.ClientError, TimeoutError)
PARTIES = [
    "The Licensee",
    "Either party",
    "Müller & Søn GmbH",
    "The Supplier",
    "株式会社 Aoi",
    "No contributor",
]
DUTIES = [
    "shall not sublicense",
    "may copy and distribute",
    "must return",
    "agrees to keep secret",
    "warrants",
]
THINGS = [
    "the Software",
    "all “Derived Works”",
    "the fee of €5,000",
    "this notice",
    "the source code under § 4",
]
TERMS = ["within thirty days.", "without warranty of any kind.", "as the law allows.\n\n", "on termination."]


def make_requests(rng: random.Random, count: int, median_tokens: int) -> list[Entry]:
    """Session bodies. Clients share this pool, so that every session can be compared with the reference."""
    variations: list[Entry] = [
        {"reconstruction": "renormalize", "k": 8},
        {"reconstruction": "uniform", "k": 32},
        {"k": 1},
        {"top_p": 0.9},
        {"temperature": 0},
        {"temperature": 1.5},
        {"stop": ["the terms", "Agreement.", "; and"]},
        {"ignore_eos": False},
    ]
    bodies = []
    for index in range(count):
        clauses = min(250, 1 + int(rng.lognormvariate(math.log(median_tokens / 16), 1)))
        words = [rng.choice(part) for _ in range(clauses) for part in (PARTIES, DUTIES, THINGS, TERMS)]
        body = {
            "prompt": " ".join([*words, rng.choice(PARTIES)]),
            "max_tokens": min(3200, 20 + int(rng.lognormvariate(math.log(median_tokens), 0.8))),
            "seed": rng.randrange(2**53),
            "temperature": 0.8,
            "ignore_eos": True,
        }
        bodies.append(body | (variations[index // 3 % len(variations)] if index % 3 == 0 else {}))
    return bodies


async def _events(response: aiohttp.ClientResponse) -> AsyncIterator[Entry]:
    fields: dict[str, str] = {}
    async for raw in response.content:
        line = raw.decode().rstrip("\r\n")
        if line and not line.startswith(":"):
            name, _, value = line.partition(":")
            fields[name] = value.removeprefix(" ")
        elif not line and fields:
            data = fields["data"]
            yield fields | {"at": time.monotonic(), "data": data if data == "[DONE]" else json.loads(data)}
            fields = {}


class Recorder:
    def __init__(self, urls: list[str], admin_key: str, rng: random.Random) -> None:
        self.urls, self.admin_key, self.rng = urls, admin_key, rng
        timeout = aiohttp.ClientTimeout(sock_connect=10, sock_read=45)
        self.http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=timeout)
        self.record: list[Entry] = []
        self.labels = (f"job-{number}" for number in itertools.count())
        self.owners: dict[str, str] = {}
        self.following: dict[str, Entry] = {}  # the last event of each session that is being streamed
        self.tasks: list[asyncio.Task[None]] = []
        self.closing = False

    def spawn(self, client: Coroutine[Any, Any, None]) -> None:
        self.tasks.append(asyncio.create_task(client))

    def note(self, kind: str, **facts: Any) -> Entry:
        self.record.append(entry := {"kind": kind, "sent": time.monotonic(), **facts})
        return entry

    @contextlib.asynccontextmanager
    async def _exchange(
        self, entry: Entry, route: str, key: str, body: Entry | None, headers: dict[str, str]
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        method, path = route.split(" ")
        url = self.rng.choice(self.urls)
        entry |= {"route": route, "request": body, "gateway": url}
        headers = headers | {"Authorization": f"Bearer {key}"}
        async with self.http.request(method, url + path, json=body, headers=headers) as response:
            if response.content_type != "text/event-stream":
                entry["body"] = json.loads(await response.read() or "null")
            entry["status"] = response.status
            yield response

    async def call(self, kind: str, route: str, key: str, body: Entry | None = None, **facts: Any) -> Entry:
        entry = self.note(kind, status=0, **facts)
        headers = {"Idempotency-Key": facts["label"]} if "label" in facts else {}
        with contextlib.suppress(*LOST):
            async with self._exchange(entry, route, key, body, headers):
                pass
        entry["got"] = time.monotonic()
        return entry

    async def insist(self, kind: str, route: str, key: str, body: Entry | None = None, **facts: Any) -> Entry:
        while (entry := await self.call(kind, route, key, body, **facts))["status"] in RETRY:
            await self._back_off()
        return entry

    async def _back_off(self) -> None:
        await asyncio.sleep(self.rng.uniform(0.1, 1))

    async def about(self, kind: str, session: str, method: str = "GET", suffix: str = "") -> Entry:
        route = f"{method} /v1/sessions/{session}{suffix}"
        return await self.insist(kind, route, self.owners[session], session=session)

    async def add_user(self, name: str) -> Entry:
        body = {"name": name, "firm": "firm-00"}
        return (await self.insist("user", "POST /v1/admin/users", self.admin_key, body))["body"]

    async def start(self, key: str, body: Entry) -> str | None:
        """Retry under one idempotency key while the outcome is unknown. Take a first refusal as final."""
        label = next(self.labels)
        request = ("start", "POST /v1/sessions", key, body | {"matter": label})
        entry = await self.call(*request, label=label)
        if entry["status"] == 0 or (entry["status"] == 201 and self.rng.random() < 0.1):
            entry = await self.insist(*request, label=label)
        if entry["status"] != 201:
            return None
        self.owners[entry["body"]["id"]] = key
        return str(entry["body"]["id"])

    async def follow(self, session: str, after: int = 0, cancel_at: float = math.inf) -> None:
        """Read to `done`, resuming at any gateway after a fault and after hanging up for no reason."""
        reader = next(self.labels)
        while True:
            entry = self.note("stream", session=session, reader=reader, after=after, status=0, events=[])
            query, headers = self.rng.choice([(f"?after={after}", {}), ("", {"Last-Event-ID": str(after)})])
            route = f"GET /v1/sessions/{session}/stream{query}"
            with contextlib.suppress(*LOST):
                async with self._exchange(entry, route, self.owners[session], None, headers) as response:
                    async for event in _events(response):
                        entry["events"].append(event)
                        self.following[session] = event
                        if event["event"] == "done":
                            del self.following[session]
                            return
                        after = int(event.get("id", after))
                        if after >= cancel_at:
                            cancel_at = math.inf
                            await self.about("cancel", session, "POST", "/cancel")
                        if self.rng.random() < 0.005:
                            break
            if entry["status"] not in {200, *RETRY}:
                self.following.pop(session, None)
                return
            await self._back_off()

    async def complete(self, key: str, body: Entry) -> None:
        body = body | {"model": "enbanc", "stream": True, "matter": next(self.labels)}
        entry = self.note("completion", status=0, events=[])
        with contextlib.suppress(*LOST):
            async with self._exchange(entry, "POST /v1/completions", key, body, {}) as response:
                async for event in _events(response):
                    entry["events"].append(event)

    async def lawyer(self, key: str, bodies: list[Entry]) -> None:
        while not self.closing:
            body, chance = self.rng.choice(bodies), self.rng.random()
            if chance < 0.05:
                await self.complete(key, body)
            elif session := await self.start(key, body):
                cancel_at = self.rng.randrange(body["max_tokens"]) if chance < 0.12 else math.inf
                await self.follow(session, cancel_at=cancel_at)
                if chance > 0.97:
                    await self.about("read", session)
                    await self.about("delete", session, "DELETE")
                elif chance > 0.9:
                    count = len((await self.about("read", session)).get("body", {}).get("tokens", []))
                    await self.follow(session, after=self.rng.randint(0, count))
                continue
            await self._back_off()

    async def onlooker(self) -> None:
        """Read running sessions in a second tab, and try them with the admin key."""
        while not self.closing:
            await asyncio.sleep(0.1)
            if self.following:
                session = self.rng.choice(list(self.following))
                await self.about("read", session)
                await self.about("provenance", session, suffix="/provenance")
                await self.call("foreign", f"GET /v1/sessions/{session}", self.admin_key)

    async def operator(self) -> None:
        """Make keys and revoke every other one. The end of the run tries them all again."""
        keys = []
        while not self.closing:
            user = await self.add_user(next(self.labels))
            keys.append((user["key"], 401 if len(keys) % 2 else 200))
            await self.insist("key", "GET /v1/me", user["key"], expect=200)
            if keys[-1][1] == 401:
                await self.insist("revoke", f"POST /v1/admin/users/{user['id']}/revoke", self.admin_key)
                await self.insist("key", "GET /v1/me", user["key"], expect=401)
            await asyncio.sleep(0.5)
        for key, expect in keys:
            await self.insist("key", "GET /v1/me", key, expect=expect)

    async def read_back(self, key: str) -> None:
        """List a user's whole history, and read every session in it to its end."""
        before = ""
        while True:
            page = (await self.insist("list", f"GET /v1/sessions?limit=200{before}", key))["body"]
            for summary in page["data"]:
                self.owners.setdefault(summary["id"], key)
                if summary["finish_reason"] is None:
                    await self.follow(summary["id"])
                await self.about("read", summary["id"])
                await self.about("provenance", summary["id"], suffix="/provenance")
            if page["next"] is None:
                return
            before = f"&before={page['next']}"
