"""The processes that search for names: `python -m THIS_MODULE`, with a socket as its input.

The first one loads the model and the dictionaries, which takes seconds. For each socket that it is then
sent, it forks a searcher, which takes milliseconds and shares that memory. Each ends when its socket closes.
"""

import contextlib
import gc
import os
import pickle
import signal
import socket
import struct

from enbanc.masking.detect import recogniser
from enbanc.masking.detect.finding import find
from enbanc.memory import keep_freed_memory

LENGTH = struct.Struct("<I")
"""It comes before each pickle. A job is a function and the first of its arguments. The other is the model."""
STUCK_S = 120
"""A job takes a tenth of a second, but the first may wait for kernels to compile."""
_EVERY_PART = "Ban Jane Roe of Quillon Ltd from the Casks, on 020 7946 0000 or GB82 WEST 1234 5698 7654 32."


def framed(value: object) -> bytes:
    data = pickle.dumps(value)
    return LENGTH.pack(len(data)) + data


def _search(link: socket.socket, model: recogniser.Recogniser) -> None:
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


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A gateway that drains may still need them.
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    keep_freed_memory()
    model = recogniser.load()
    find([(_EVERY_PART, ())], model)
    gc.freeze()  # Or each searcher's first collection would copy every page.
    gateway = socket.socket(fileno=0)
    while links := socket.recv_fds(gateway, 1, 1)[1]:
        with socket.socket(fileno=links[0]) as link:
            if not os.fork():
                try:
                    gateway.close()
                    _search(link, model)
                finally:
                    os._exit(0)


if __name__ == "__main__":
    main()
