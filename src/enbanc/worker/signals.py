"""How a worker hears that it is to stop, whatever its back end does."""

import asyncio
import ctypes
import functools
import signal
from typing import Any

import numba

_LOCKED_S = 15
"""How long after the signal a back end may keep Python's interpreter lock."""
_PROCESS = ctypes.CDLL(None)
_alarm = ctypes.CFUNCTYPE(ctypes.c_uint, ctypes.c_uint)(("alarm", _PROCESS))
_tell_python = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int)(("PyErr_SetInterruptEx", _PROCESS))


def heed_signals(stop: asyncio.Event) -> None:
    """A back end's forked helper shares the loop's wake-up socket, so what comes there must only wake it."""
    loop = asyncio.get_running_loop()

    def heard(*_: object) -> None:
        signal.alarm(0)
        if not loop.is_closed():
            loop.call_soon_threadsafe(stop.set)

    if signal.getsignal(signal.SIGALRM) == signal.SIG_DFL:  # which spares a container's first process
        _PROCESS.signal(signal.SIGALRM, _PROCESS._exit)
    for number in signal.SIGTERM, signal.SIGINT:
        loop.add_signal_handler(number, lambda: None)  # The loop restores the default when it closes.
        signal.signal(number, heard)
        _PROCESS.signal(number, _native_handler().ctypes)


@functools.cache
def _native_handler() -> Any:
    """It needs no lock, and sets an alarm that ends the process unless Python gets to cancel it."""

    def handle(number: int) -> None:
        _alarm(_LOCKED_S)
        _tell_python(number)

    return numba.cfunc("void(intc)")(handle)
