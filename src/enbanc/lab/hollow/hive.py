"""Many of a cluster's servers in one process, which saves each the memory and the start of an interpreter.

Each has a thread and an event loop of its own, so its links, twins, passes and stalls are a real server's.
But they share the interpreter's lock, which makes them slower under load, and they die together.
"""

import asyncio
import os
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import structlog
import uvloop

from enbanc.worker.node import Worker


def _keep_to_one_core() -> None:
    """Only one thread can run anyway. Spread over a crowded machine, each would queue for a core while it
    held the interpreter's lock, and all of them would stand still for seconds."""
    if sys.platform == "linux":
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, [cores[os.getpid() % len(cores)]])


async def run_hive(workers: Sequence[Worker], stop: asyncio.Event) -> None:
    """Serve until `stop`, or until one of them ends."""
    _keep_to_one_core()
    loop, stoppers = asyncio.get_running_loop(), list[Callable[[], object]]()

    def serve(worker: Worker, own_loop: asyncio.AbstractEventLoop, own_stop: asyncio.Event) -> None:
        structlog.contextvars.bind_contextvars(node=f"{worker.config.firm}/{worker.config.server}")
        own_loop.run_until_complete(worker.run(own_stop))

    with ThreadPoolExecutor(len(workers), "server") as threads:
        running: list[asyncio.Future[None]] = []
        for worker in workers:
            own_loop, own_stop = uvloop.new_event_loop(), asyncio.Event()
            stoppers.append(partial(own_loop.call_soon_threadsafe, own_stop.set))
            running.append(loop.run_in_executor(threads, serve, worker, own_loop, own_stop))
        for server in running:
            server.add_done_callback(lambda _: stop.set())
        await stop.wait()
        for stopper in stoppers:
            stopper()
        await asyncio.gather(*running)
