"""Ctrl-C and SIGTERM as a KeyboardInterrupt that is raised once, and only where it can unwind."""

import contextlib
import os
import signal
import sys
import threading
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

_STOP_SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGHUP
_AGAIN_S = 0.05


def raise_once() -> None:
    """The first signal raises KeyboardInterrupt. Later ones are ignored, so that cleaning up can finish."""
    numbers = [n for n in _STOP_SIGNALS if n != signal.SIGHUP or signal.getsignal(n) != signal.SIG_IGN]
    report = sys.unraisablehook

    def handle(handler: Callable[[int, FrameType | None], None] | signal.Handlers) -> None:
        for number in numbers:
            signal.signal(number, handler)

    def interrupt(_number: int, _frame: FrameType | None) -> None:
        handle(signal.SIG_IGN)
        raise KeyboardInterrupt

    def raise_again(lost: Any) -> None:
        """Python discards what is raised inside a finalizer."""
        if lost.exc_type is KeyboardInterrupt:
            handle(interrupt)
            threading.Timer(_AGAIN_S, os.kill, (os.getpid(), signal.SIGTERM)).start()
        else:
            report(lost)

    sys.unraisablehook = raise_again
    handle(interrupt)


@contextlib.contextmanager
def deferred() -> Iterator[None]:
    """Deliver the signals after the block. `Popen.poll` can keep its lock for good if it is interrupted."""
    heard: list[int] = []
    handlers = {number: each for number in _STOP_SIGNALS if callable(each := signal.getsignal(number))}
    for number in handlers:
        signal.signal(number, lambda number, _frame: heard.append(number))
    try:
        yield
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
        if heard:
            signal.raise_signal(heard[0])
