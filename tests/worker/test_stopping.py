"""A worker that is told to stop does, whatever it is doing."""

import asyncio
import subprocess
import sys
import threading

import pytest

from enbanc.config import WorkerConfig
from enbanc.wire.credentials import Role
from enbanc.worker import node
from enbanc.worker.holdings import Holdings
from tests.coordinator.court import Court, until
from tests.worker.test_holdings import flat

STUCK = """
import asyncio, signal, threading
from concurrent.futures import ThreadPoolExecutor
from enbanc.cli import node

async def run(stop):
    asyncio.get_running_loop().run_in_executor({pool}, threading.Event().wait)
    signal.raise_signal(signal.SIGTERM)
    await stop.wait()

node._LAST_S = 0.1
node.serve(run)
"""


@pytest.fixture
def worker(court: Court) -> node.Worker:
    config = WorkerConfig(firm="a", identity="", models=["m"], coordinators=[court.address])
    return node.Worker(config, court.issue(Role.FIRM, "a"), Holdings({"m": flat("model-a")}, 1))


@pytest.mark.parametrize("turns", range(4))
async def test_a_request_that_comes_just_before_the_stop_does_not_undo_it(worker, turns, monkeypatch):
    lingering = asyncio.Event()
    monkeypatch.setattr(worker.scorer, "linger", lambda _: lingering.set() or 1000)
    passes = asyncio.create_task(worker._passes())
    await lingering.wait()
    worker.asked.set()
    for _ in range(turns):
        await asyncio.sleep(0)
    passes.cancel()
    await asyncio.wait([passes], timeout=20)
    assert not passes.cancel()


async def test_a_model_that_hangs_in_its_first_pass_does_not_hold_it(worker, monkeypatch):
    stop, hanging, freed = asyncio.Event(), threading.Event(), threading.Event()
    monkeypatch.setattr(node, "score_one_token", lambda _: hanging.set() or freed.wait())
    running = asyncio.create_task(worker.run(stop))
    try:
        await until(hanging.is_set)
        stop.set()
        await until(running.done)
    finally:
        freed.set()
        await running


@pytest.mark.parametrize("pool", ["None", "ThreadPoolExecutor(1)"])
def test_no_node_waits_for_a_stuck_thread(pool: str) -> None:
    subprocess.run([sys.executable, "-c", STUCK.format(pool=pool)], check=True, timeout=60)
