"""The processes that search for names. Their parent has loaded the model and the dictionaries."""

import contextlib
import pickle
import signal
import socket
from collections.abc import Callable

from enbanc.forks import LENGTH, be_parent, framed
from enbanc.masking.detect import recogniser
from enbanc.masking.detect.finding import find
from enbanc.memory import keep_freed_memory

STUCK_S = 120
"""A job takes a tenth of a second, but the first may wait for kernels to compile."""
_EVERY_PART = "Ban Jane Roe of Quillon Ltd from the Casks, on 020 7946 0000 or GB82 WEST 1234 5698 7654 32."


def _search(link: socket.socket, model: recogniser.Recogniser) -> None:
    """A job is a function and the first of its arguments. The other is the model."""
    with contextlib.suppress(ConnectionError), link.makefile("rb") as jobs:
        while jobs.read(LENGTH.size):
            work, given = pickle.load(jobs)
            signal.alarm(STUCK_S)  # It ends the process.
            try:
                answer = work(given, model)
            except Exception as error:  # The gateway raises it, and knows what it may log.
                answer = error
            signal.alarm(0)
            link.sendall(framed(answer))


def _load() -> Callable[[socket.socket], None]:
    keep_freed_memory()
    model = recogniser.load()
    find([(_EVERY_PART, ())], model)
    return lambda link: _search(link, model)


if __name__ == "__main__":
    be_parent(_load)
