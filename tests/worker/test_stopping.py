"""A worker that is told to stop does, whatever it is doing."""

import asyncio
import concurrent.futures
import signal
import subprocess
import sys
import threading
from unittest.mock import Mock

import pytest

from enbanc.config import WorkerConfig
from enbanc.wire.identity.credentials import Role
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
WORKER = """
import asyncio, ctypes, os, signal, sys, threading, time
from unittest.mock import Mock
from enbanc.cli import node, worker

async def run(stop):
{body}

node._LAST_S = 0.1
worker.Credentials = Mock(**{{"return_value.identity.name": "a"}})
worker.Worker = Mock(**{{"return_value.run": run}})
worker._serve(Mock(firm="a", identity=""), Mock(), Mock(), Mock())
"""
IDLE = """
    def elsewhere():
        time.sleep(0.5)  # Any time will do. The longer, the surer that the loop has gone to sleep.
        signal.raise_signal(int(sys.argv[1]))
    threading.Thread(target=elsewhere).start()
    await stop.wait()
"""
FORKING = """
    if not (helper := os.fork()):
        signal.raise_signal(signal.SIGTERM)
        os._exit(0)
    os.waitpid(helper, 0)
    later = asyncio.Event()  # Signals are handled in turn.
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, later.set)
    signal.raise_signal(signal.SIGUSR1)
    await later.wait()
    assert not stop.is_set()
"""
RESTARTING = """
import os, subprocess
from unittest.mock import AsyncMock, Mock
import psutil
from enbanc.cli import worker

def start(*_):
    children.append(subprocess.Popen("cat", stdin=subprocess.PIPE))
    return Mock(), []

children = []
start()
worker.load_holdings = start
worker.Credentials = Mock(**{"return_value.identity.name": "a"})
worker.Worker = Mock(**{"return_value.run": AsyncMock(return_value=True)})
os.execv = lambda *_: print(*(psutil.pid_exists(child.pid) for child in children))
worker.config.load = lambda *_: Mock(firm="a", identity="")
worker.worker(Mock(invoked_subcommand=None), None)
"""
LOCKED = """
    await asyncio.to_thread(ctypes.PyDLL(None).system, sys.argv[1].encode() % os.getpid())  # with the lock
    await stop.wait()
"""


@pytest.fixture
def worker(court: Court) -> node.Worker:
    config = WorkerConfig(firm="a", identity="", models=["m"], coordinators=[court.address])
    return node.Worker(config, court.issue(Role.FIRM, "a"), Holdings({"m": flat("model-a")}))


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


@pytest.mark.parametrize("error", [StopIteration, concurrent.futures.CancelledError])
async def test_a_first_pass_that_fails_ends_it_whatever_the_error(worker, monkeypatch, error):
    monkeypatch.setattr(node, "score_one_token", Mock(side_effect=error))
    with pytest.raises(RuntimeError, match=error.__name__):
        async with asyncio.timeout(30):
            await worker.run(asyncio.Event())


@pytest.mark.parametrize("pool", ["None", "ThreadPoolExecutor(1)"])
def test_no_node_waits_for_a_stuck_thread(pool: str) -> None:
    subprocess.run([sys.executable, "-c", STUCK.format(pool=pool)], check=True, timeout=60)


def served(body: str, *arguments: str) -> list[str]:
    """A command that runs `body` in the place of a worker."""
    return [sys.executable, "-c", WORKER.format(body=body), *arguments]


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_a_signal_wakes_a_worker_that_has_no_timer_running(number: int) -> None:
    subprocess.run(served(IDLE, str(int(number))), check=True, timeout=120)


def test_a_signal_to_a_back_ends_forked_helper_does_not_stop_the_worker() -> None:
    subprocess.run(served(FORKING), check=True, timeout=120)


def test_a_restart_ends_the_back_ends_helpers_but_not_a_tunnel_that_the_worker_inherited() -> None:
    assert subprocess.check_output([sys.executable, "-c", RESTARTING], timeout=120) == b"True False\n"


def test_a_stop_that_comes_while_the_lock_is_held_for_a_moment_is_an_ordinary_one() -> None:
    subprocess.run(served(LOCKED, "kill -TERM %d"), check=True, timeout=120)


@pytest.mark.heavy
def test_a_model_that_hangs_with_the_interpreter_lock_does_not_hold_it() -> None:
    hang = "pid=%d; kill -TERM $pid; echo; while [ $(cut -d' ' -f4 /proc/$$/stat) = $pid ]; do sleep .1; done"
    with subprocess.Popen(served(LOCKED, hang), stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"\n"
            process.wait(20)
        finally:
            process.kill()
