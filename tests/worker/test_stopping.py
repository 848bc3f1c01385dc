"""A worker that is told to stop does, whatever it is doing."""

import asyncio
import signal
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
LOCKED = """
import asyncio, ctypes, os, signal
from enbanc.cli import node
from enbanc.worker import watchdog

async def run(stop):
    await asyncio.to_thread(ctypes.PyDLL(None).system, b"{command}" % os.getpid())  # with the lock held
    await stop.wait()

watchdog._PATIENCE_S = {patience_s}
node.serve(watchdog.watched(run))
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


def test_a_model_that_hangs_with_the_interpreter_lock_does_not_hold_it() -> None:
    hang = "pid=%d; kill -TERM $pid; while [ $(cut -d' ' -f4 /proc/$$/stat) = $pid ]; do sleep 0.1; done"
    script = LOCKED.format(command=hang, patience_s=1)
    ended = subprocess.run([sys.executable, "-c", script], check=False, timeout=120, stderr=subprocess.PIPE)
    assert (ended.returncode, b"interpreter lock" in ended.stderr) == (-signal.SIGKILL, True)


def test_a_stop_that_comes_while_the_lock_is_held_for_a_moment_is_an_ordinary_one() -> None:
    script = LOCKED.format(command="kill -TERM %d", patience_s=100)
    subprocess.run([sys.executable, "-c", script], check=True, timeout=120, stderr=subprocess.PIPE)
