"""Ends a worker that was told to stop, but whose model hangs while it holds the interpreter's lock.

No Python code runs in such a worker. Its C signal handler does, and writes the signal's number to a pipe.
A child process reads the pipe, on which a thread also writes a zero for as long as it can get the lock.
This file is that child's program too, so it imports nothing of ours.
"""

import asyncio
import contextlib
import os
import select
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Coroutine
from typing import Any

_Node = Callable[[asyncio.Event], Coroutine[Any, Any, None]]
_STOPS = signal.SIGTERM, signal.SIGINT
_PATIENCE_S = 15


def watched(node: _Node) -> _Node:
    """It takes the signals over from the event loop, since a process has only one such pipe."""

    async def run(stop: asyncio.Event) -> None:
        loop, (reading, writing) = asyncio.get_running_loop(), os.pipe()
        command = [sys.executable, "-I", "-S", __file__, str(os.getpid()), str(_PATIENCE_S)]
        subprocess.Popen(command, stdin=reading, stdout=subprocess.DEVNULL, start_new_session=True)  # noqa: ASYNC220
        os.close(reading)
        os.set_blocking(writing, False)
        threading.Thread(target=_beat, args=[writing], name="watchdog", daemon=True).start()

        def hear(*_: object) -> None:
            if not loop.is_closed():
                loop.call_soon_threadsafe(stop.set)

        for number in _STOPS:
            signal.signal(number, hear)
            signal.siginterrupt(number, False)
        signal.set_wakeup_fd(writing, warn_on_full_buffer=False)
        await node(stop)

    return run


def _beat(pipe: int) -> None:
    while True:
        with contextlib.suppress(OSError):
            os.write(pipe, b"\0")
        time.sleep(1)


def _watch(worker: int, patience_s: int) -> None:
    """Silence is counted in our own turns, so a machine that stood still as a whole kills nothing."""
    for number in _STOPS:
        signal.signal(number, signal.SIG_IGN)
    stopping, silent_s = False, 0
    while os.getppid() == worker:
        if stopping and silent_s >= patience_s:
            with contextlib.suppress(OSError):
                os.write(2, b"killing the worker: it was told to stop, but its interpreter lock is held\n")
            os.kill(worker, signal.SIGKILL)
            return
        if not select.select([0], [], [], 1)[0]:
            silent_s += 1
        elif heard := os.read(0, 4096):
            stopping, silent_s = stopping or any(number in heard for number in _STOPS), 0
        else:
            return


if __name__ == "__main__":
    _watch(*map(int, sys.argv[1:]))
