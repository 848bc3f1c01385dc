"""Clients that retry, resume and write down everything. They judge nothing: that is the checker's job."""

import asyncio
import contextlib
import itertools
import random
import time
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from functools import partial
from typing import Any

import aiohttp
import msgspec

from enbanc.lab.bench.client import bearer, events
from enbanc.lab.bench.workloads import Workload
from enbanc.lab.chaos.balancer import BROKEN, Balancer
from enbanc.lab.chaos.record import Call, Done, RecordedCommit, RecordedSpan, Story, View, Waiting

REQUESTS_A_LANE = 2
"""Lanes repeat their requests, so that the reference can afford to cover every token of a long run."""
PROVENANCES = 100
PATIENCE_S = 180.0
"""How long a healthy cluster gets to carry on, however busy the machine."""
_RETRY_S = 0.25
_VIEW_GAP_S = 0.05
_READERS = 16
_STALLED_S = 0.7
_EPOCH = time.time() - time.monotonic()

_Read = Callable[[aiohttp.ClientResponse], Awaitable[Any]]


def now() -> float:
    """Unix time that never jumps."""
    return _EPOCH + time.monotonic()


class _Lane:
    def __init__(self, user: str, key: str) -> None:
        self.user = user
        self.headers = bearer(key)
        self.story: Story | None = None
        self.told = 0
        self.progressed = 0.0
        self.inspected = 0.0


class Clients:
    """One user for each lane of the workload."""

    def __init__(self, urls: Sequence[str], keys: dict[str, str], workload: Workload) -> None:
        self.stories: list[Story] = []
        self.histories: dict[str, list[str]] = {}
        self._balancer = Balancer(urls)
        self._workload = workload
        self._lanes = {user: _Lane(user, key) for user, key in keys.items()}
        self._stopping = False
        self._refused = False
        self._viewed = 0.0
        self._tasks: list[asyncio.Task[None]] = []

    @contextlib.asynccontextmanager
    async def playing(self) -> AsyncIterator[None]:
        """Keep the load on. On leaving, cancel what is unfinished and read back all that was saved."""
        async with self._balancer.watching():
            try:
                for number, lane in enumerate(self._lanes.values()):
                    self._spawn(self._play(number, lane))
                for _ in range(_READERS):
                    self._spawn(self._inspect_stalls())
                yield
                with contextlib.suppress(TimeoutError):  # the checker says what is missing
                    async with asyncio.timeout(PATIENCE_S):
                        await self._wind_down()
            finally:
                for task in self._tasks:
                    task.cancel()

    async def progress(self) -> bool:
        """Wait until every lane has received another token. False if some never does."""
        since = now()
        while any(lane.progressed < since for lane in self._lanes.values()):
            if self._refused or now() > since + PATIENCE_S:
                return False
            await asyncio.sleep(0.1)
        return True

    def _spawn(self, job: Coroutine[Any, Any, None]) -> None:
        self._tasks.append(asyncio.create_task(job))

    async def _play(self, number: int, lane: _Lane) -> None:
        requests = list(itertools.islice(self._workload.requests(number), REQUESTS_A_LANE))
        await asyncio.sleep(min(requests[0].at_s, number / 40))
        for request in itertools.cycle(requests):
            if self._stopping:
                return
            story = lane.story = Story(user=lane.user, body=request.body, submitted=now())
            self.stories.append(story)
            lane.told, once = 0, {"Idempotency-Key": uuid.uuid4().hex}
            session = await self._call(story, lambda: "POST /v1/sessions", _json, once, json=story.body)
            if session is None:
                self._refused = True
                return
            story.id = session["id"]
            if self._stopping:
                await self._cancel(story)
            await self._call(story, partial(_resumption, lane, story), partial(self._listen, lane, story))

    async def _listen(self, lane: _Lane, story: Story, response: aiohttp.ClientResponse) -> None:
        async for name, data in events(response):
            fields = msgspec.json.decode(data)
            if name == b"commit":
                story.events.append(RecordedCommit(now(), fields["start"], fields["tokens"], fields["text"]))
                lane.told, lane.progressed = fields["start"] + len(fields["tokens"]), now()
                if now() > self._viewed + _VIEW_GAP_S:
                    self._viewed = now()
                    self._spawn(self._view(story, lane.told))
            elif name == b"done":
                story.events.append(Done(now(), fields["finish_reason"], fields["count"], fields["text"]))
            else:
                story.events.append(Waiting(now(), fields.get("waiting_for", [])))
        if story.done is None:
            raise aiohttp.ServerDisconnectedError

    async def _inspect_stalls(self) -> None:
        """Lost tokens are soon written again, the same. The loss shows only until the session resumes."""
        while not self._stopping:
            await asyncio.sleep(_RETRY_S)
            stalled = [
                lane
                for lane in self._lanes.values()
                if lane.told and lane.inspected < lane.progressed < now() - _STALLED_S
            ]
            if stalled and (story := (lane := stalled[0]).story):
                lane.inspected = now()
                await self._view(story, lane.told)

    async def _view(self, story: Story, told: int) -> None:
        if saved := await self._call(story, lambda: f"GET /v1/sessions/{story.id}", _json):
            story.events.append(View(now(), told, saved["tokens"], saved["text"], saved["finish_reason"]))

    async def _cancel(self, story: Story) -> None:
        story.cancelled = now()
        await self._call(story, lambda: f"POST /v1/sessions/{story.id}/cancel", _json)

    async def _wind_down(self) -> None:
        self._stopping = True
        unfinished = [lane.story for lane in self._lanes.values() if lane.story and lane.story.id]
        await asyncio.gather(*map(self._cancel, unfinished))
        for task in self._tasks:  # more may join it meanwhile
            await task
        created = [story for story in self.stories if story.id]
        jobs = [partial(self._view, story, len(story.tokens)) for story in created]
        sample = random.Random(0).sample(created, min(PROVENANCES, len(created)))
        jobs += [partial(self._trace, story) for story in sample]
        jobs += [partial(self._list, lane.story) for lane in self._lanes.values() if lane.story]
        waiting = iter(jobs)

        async def reader() -> None:
            for job in waiting:
                await job()

        await asyncio.gather(*(reader() for _ in range(_READERS)))

    async def _trace(self, story: Story) -> None:
        found = await self._call(story, lambda: f"GET /v1/sessions/{story.id}/provenance", _json)
        story.spans = [
            RecordedSpan(
                span["start"],
                span["count"],
                [(one["firm"], one["server"], one["model"], one["weight"]) for one in span["workers"]],
            )
            for span in (found["spans"] if found else [])
        ]

    async def _list(self, story: Story) -> None:
        listed, query = [], ""
        while page := await self._call(story, lambda: f"GET /v1/sessions{query}", _json):  # noqa: B023
            listed += [session["id"] for session in page["data"]]
            if page["next"] is None:
                break
            query = f"?before={page['next']}"
        self.histories[story.user] = listed

    async def _call(
        self,
        story: Story,
        request: Callable[[], str],
        read: _Read,
        headers: dict[str, str] | None = None,
        **options: Any,
    ) -> Any:
        """Repeat a request until it has been read to its end. None if it is refused for good."""
        headers = self._lanes[story.user].headers | (headers or {})
        while True:
            gateway, line = await self._balancer.choose(), request()
            method, path = line.split()
            note = partial(Call, gateway=gateway.number, request=line)
            try:
                async with (
                    gateway.in_use(),
                    gateway.http.request(method, path, headers=headers, **options) as got,
                ):
                    story.events.append(
                        note(now(), status=got.status, detail="" if got.ok else await got.text())
                    )
                    if got.ok:
                        return await read(got)
                    if got.status < 500 and got.status != 429:
                        return None
            except BROKEN as error:
                story.events.append(note(now(), status=None, detail=type(error).__name__))
            await asyncio.sleep(_RETRY_S)


def _resumption(lane: _Lane, story: Story) -> str:
    return f"GET /v1/sessions/{story.id}/stream?after={lane.told}"


async def _json(response: aiohttp.ClientResponse) -> Any:
    return msgspec.json.decode(await response.read())
