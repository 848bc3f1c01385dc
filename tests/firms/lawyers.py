"""Lawyers who draft without a break, and note whenever text reaches them."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass, field

import aiohttp
import pytest

from tests.firms.installation import Installation
from tests.promises.witness import Json, Transcript, Witness, request, until

COUNT = 8


@dataclass
class _Timed(Transcript):
    times: list[float] = field(default_factory=list)

    def hear(self, name: str, event_id: str | None, data: Json) -> None:
        super().hear(name, event_id, data)
        self.times += [time.monotonic()] * (name == "commit")


class Lawyers:
    def __init__(self, installation: Installation) -> None:
        self.waits: dict[str, float] = {}
        """The longest that anybody waited for text in each step."""
        self._installation = installation
        self._bodies = [request(number, max_tokens=80 + 10 * number) for number in range(COUNT)]
        self._times: list[list[float]] = [[] for _ in range(COUNT)]
        self._drafts: list[_Timed] = []
        self._steps: list[tuple[str, float]] = []
        self._no_coordinator = False

    @contextlib.asynccontextmanager
    async def drafting(self) -> AsyncIterator[None]:
        """Afterwards `waits` is filled, and every token has been compared with the reference."""
        async with Witness(self._installation) as witness, asyncio.TaskGroup() as group:
            tasks = [group.create_task(self._draft(witness, number)) for number in range(COUNT)]
            await self._progress()
            yield
            for task in tasks:
                task.cancel()
        self.waits = {name: 0.0 for name, _ in self._steps}
        for before, after in itertools.chain(*map(itertools.pairwise, self._times)):
            if begun := [name for name, at in self._steps if at < after]:
                self.waits[begun[-1]] = round(max(self.waits[begun[-1]], after - before), 2)
        for body in self._bodies:
            right, drafts = self._installation.reference(body), [x for x in self._drafts if x.body == body]
            assert drafts[0].done and all(each.tokens == right for each in drafts if each.done)
            assert drafts[-1].tokens == right[: len(drafts[-1].tokens)]

    @contextlib.asynccontextmanager
    async def step(self, name: str, *, no_coordinator: bool = False) -> AsyncIterator[None]:
        """It lasts until everybody has had more text."""
        self._steps.append((name, time.monotonic()))
        self._no_coordinator = no_coordinator
        yield
        acted = time.monotonic()
        await until(lambda: any(times[-1] > acted for times in self._times))
        self._no_coordinator = False
        await self._progress()

    async def _progress(self) -> None:
        """Enough of it that no text which was under way can pass for it."""
        now = time.monotonic()
        await until(lambda: all(len(times) > 5 and times[-5] > now for times in self._times))

    async def _draft(self, witness: Witness, number: int) -> None:
        body, draft = self._bodies[number], None
        while True:
            with self._outage():
                if draft is None or draft.done:
                    status, session = await witness.call("POST", "/v1/sessions", json=body)
                    if status not in (201, 503):
                        pytest.fail(f"{status}: {session}")
                    assert status == 201 or session["error"]["code"] not in ("draining", "isolated"), session
                    if status == 201:
                        self._drafts.append(draft := _Timed(body, session["id"], times=self._times[number]))
                if draft and not draft.done:
                    await witness.follow(draft)
                    continue
            await asyncio.sleep(0.1)

    @contextlib.contextmanager
    def _outage(self) -> Iterator[None]:
        """A gateway that stops ends its streams, refuses connections, and says `draining` on open ones.

        One that has no coordinator says `isolated` whenever its store takes over a second. Both happen
        only while the operator restarts, so at any other time they are failures.
        """
        expected = "the stream ended without done", "draining", "isolated"
        try:
            yield
        except (aiohttp.ClientError, AssertionError) as error:
            is_outage = isinstance(error, aiohttp.ClientError) or any(x in str(error) for x in expected)
            if not (is_outage and self._no_coordinator):
                raise
