"""Plays a workload from several processes, so that the generator is never the bottleneck."""

import asyncio
import contextlib
import gc
import math
import multiprocessing
import os
import resource
import signal
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from multiprocessing.managers import SyncManager
from typing import Any, TypeVar

import aiohttp
import msgspec
import uvloop

from enbanc.lab.bench.client import Attempt, Client, bearer, connect
from enbanc.lab.bench.workloads import Workload, WorkloadError, blinded

_LANES_A_PROCESS = 500
_MOST_PROCESSES = 8
_POLL_S = 0.1
_ENROLLED_AT_ONCE = 500
_Watched = TypeVar("_Watched")


class Timing(msgspec.Struct, frozen=True):
    """Sessions count if they are alive at any time in the window that follows the warm-up."""

    warm_up_s: float = 20
    window_s: float = 90
    limit_s: float = 40
    """After the window the load stays on until each counted session has ended or is this old."""

    @property
    def window(self) -> tuple[float, float]:
        return self.warm_up_s, self.warm_up_s + self.window_s

    def changed(self, *times_s: float | None) -> "Timing":
        """With the warm-up, window and limit that are not None."""
        pairs = zip(msgspec.structs.astuple(self), times_s, strict=True)
        return Timing(*(own if given is None else given for own, given in pairs))

    def counts(self, record: Attempt) -> bool:
        opens, closes = self.window
        return record.submitted < closes and (record.ended is None or record.ended >= opens)


@dataclass(frozen=True)
class Load:
    workload: Workload
    timing: Timing
    urls: Sequence[str]
    keys: Mapping[str, str]
    overrides: Mapping[str, Any]
    """Fields that replace those of every request."""
    blind: bool = False


@dataclass(frozen=True)
class Played:
    records: list[Attempt]
    """The sessions that count."""
    busiest: float
    """The share of a core that the busiest generating process used."""


def play(load: Load, watch: Callable[[Callable[[], bool]], _Watched]) -> tuple[Played, _Watched]:
    """Run the load. `watch` is called as it begins, with a function that says whether it is over."""
    count = min(math.ceil(load.workload.lanes / _LANES_A_PROCESS), _MOST_PROCESSES)
    count = min(math.ceil(count / len(load.urls)) * len(load.urls), load.workload.lanes)
    spawn = multiprocessing.get_context("spawn")
    manager = SyncManager(ctx=spawn)
    manager.start(prepare)
    with manager, ProcessPoolExecutor(count, spawn, prepare) as pool:
        start, stop = manager.Barrier(count + 1), manager.Barrier(count)
        shards = [pool.submit(_play_shard, load, index, count, start, stop) for index in range(count)]
        try:
            start.wait(timeout=120)
            watched = watch(lambda: any(shard.done() for shard in shards))
            while not any(shard.done() for shard in shards):
                time.sleep(_POLL_S)
        finally:
            start.abort()
            stop.abort()
        results = [shard.result() for shard in shards]
    records = [record for result in results for record in result.records]
    return Played(records, max(result.busiest for result in results)), watched


def prepare() -> None:
    def follow_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    threading.Thread(target=follow_parent, daemon=True).start()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard, 1 << 16) if hard > 0 else 10240, hard))
    # A full collection walks every token received, and would show up as a pause of the cluster.
    gc.set_threshold(20_000, 20, 1_000_000)


def _play_shard(
    load: Load, index: int, count: int, start: threading.Barrier, stop: threading.Barrier
) -> Played:
    async def main() -> Played:
        async with connect(load.urls[index % len(load.urls)]) as http:
            start.wait()
            return await _Shard(load, http).play(range(index, load.workload.lanes, count), stop)

    return uvloop.run(main())


class _Shard:
    def __init__(self, load: Load, http: aiohttp.ClientSession) -> None:
        self._load = load
        self._http = http
        self._client = Client(http, time.monotonic(), load.timing.window)
        self._current: dict[int, Attempt] = {}
        self._ended: list[Attempt] = []

    async def play(self, numbers: Iterable[int], stop: threading.Barrier) -> Played:
        cpu = time.process_time()
        async with asyncio.TaskGroup() as group:
            lanes = [group.create_task(self._lane(number)) for number in numbers]
            while not (all(lane.done() for lane in lanes) or self._settled() or stop.broken):  # noqa: ASYNC110
                await asyncio.sleep(_POLL_S)
            with contextlib.suppress(threading.BrokenBarrierError):
                await asyncio.to_thread(stop.wait)
            for lane in lanes:
                lane.cancel()
        now = self._client.now()
        busy = (time.process_time() - cpu) / now
        unfinished = [record for record in self._current.values() if record.ended is None]
        for record in unfinished:
            record.ended = now
        # A cluster that is not the benchmark's own should not go on writing for nobody.
        begun = [record for record in self._current.values() if record.id is not None]
        await asyncio.gather(*(self._client.cancel(record, self._load.keys[record.user]) for record in begun))
        return Played(list(filter(self._load.timing.counts, [*self._ended, *self._current.values()])), busy)

    async def _lane(self, lane: int) -> None:
        output: list[int] = []
        for drawn in self._load.workload.requests(lane, output.copy):
            request = blinded(drawn) if self._load.blind else drawn
            await asyncio.sleep(max(request.at_s - self._client.now(), request.after_s))
            record = Attempt.of(request, lane, self._client.now())
            record.body = {**request.body, **self._load.overrides}
            self._current[lane] = record
            await self._client.run(record, self._load.keys[request.user])
            self._ended.append(self._current.pop(lane))
            output[:] = record.tokens

    def _settled(self) -> bool:
        timing, now = self._load.timing, self._client.now()
        return now >= timing.window[1] and not any(
            timing.counts(record) and record.ended is None and now - record.submitted < timing.limit_s
            for record in self._current.values()
        )


async def await_masking(urls: Sequence[str], key: str) -> None:
    """Returns once each gateway has the model that finds names, which it fetches when first asked."""
    for url in urls:
        async with connect(url) as http:
            while True:
                async with http.post(
                    "/v1/masks", json={"prompt": "Jane Roe"}, headers=bearer(key)
                ) as response:
                    if response.ok:
                        break
                    if (error := (await response.json())["error"])["code"] != "masking_not_ready":
                        raise WorkloadError(f"{url} cannot mask: {error['message']}")


async def enrol(url: str, admin_key: str, users: Sequence[str]) -> dict[str, str]:
    """A key for each user."""
    keys: dict[str, str] = {}
    async with connect(url) as http:
        for start in range(0, len(users), _ENROLLED_AT_ONCE):
            names = users[start : start + _ENROLLED_AT_ONCE]
            body = {"users": [{"name": name, "firm": "bench"} for name in names]}
            async with http.post("/v1/admin/users/batch", json=body, headers=bearer(admin_key)) as response:
                response.raise_for_status()
                keys.update(
                    zip(names, (each["key"] for each in (await response.json())["data"]), strict=True)
                )
    return keys
