"""Ends a store node within a bound, whatever it is stuck in."""

import asyncio
import contextlib
import os
import signal
import threading
from collections.abc import Collection, Iterator

import psutil
import structlog

_AGAIN_S = 2.0
_LAST_S = 45.0


def heed_signals(stop: asyncio.Event) -> None:
    """These would end the node like a crash, and without a word."""

    def heed(number: signal.Signals) -> None:
        structlog.get_logger().warning("this node got a signal that ends it", signal=number.name)
        stop.set()

    for number in signal.SIGHUP, signal.SIGQUIT:
        if signal.getsignal(number) == signal.SIG_DFL:
            asyncio.get_running_loop().add_signal_handler(number, heed, number)


async def end(tasks: Collection[asyncio.Task[None]]) -> None:
    """A library can swallow a cancellation, so the tasks that these wait for get another until they end."""
    for task in tasks:
        task.cancel()
    while (await asyncio.wait(tasks, timeout=_AGAIN_S))[1]:
        for task in asyncio.all_tasks() - {*tasks, asyncio.current_task()}:
            if task.cancelling():
                task.cancel()


@contextlib.contextmanager
def bounded() -> Iterator[None]:
    """A disk that hangs can block the event loop. The node's programs end with it, as after a crash."""
    timer = threading.Timer(_LAST_S, _abandon)
    timer.start()
    try:
        yield
    finally:
        timer.cancel()


def _abandon() -> None:
    """It may be stopping because the tether, which would end its programs, was killed."""
    try:
        structlog.get_logger().error(f"exiting, since this node has not stopped cleanly in {_LAST_S:g} s")
        for program in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.Error):
                program.kill()
    finally:
        os._exit(1)
