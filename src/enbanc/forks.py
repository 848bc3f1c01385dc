"""Work in other processes, each forked from a parent that has loaded what they need.

Loading takes up to seconds, and a fork takes milliseconds and shares that memory. The parent is
`python -m MODULE`, with a socket as its input. It ends when that closes.
"""

import asyncio
import contextlib
import gc
import os
import pickle
import signal
import socket
import struct
import subprocess
import sys
from collections.abc import Callable

LENGTH = struct.Struct("<I")
"""It comes before each pickle."""


def framed(value: object) -> bytes:
    data = pickle.dumps(value)
    return LENGTH.pack(len(data)) + data


class Parent:
    """It starts when it is first needed, and again if it has died."""

    def __init__(self, module: str) -> None:
        self._module = module
        self._running: tuple[subprocess.Popen[bytes], socket.socket] | None = None

    def fork(self) -> socket.socket:
        ours, theirs = socket.socketpair()
        with theirs, contextlib.ExitStack() as unless_sent:
            unless_sent.callback(ours.close)
            unless_sent.callback(self.stop)
            self._running = self._running or self._start()
            socket.send_fds(self._running[1], [b"\0"], [theirs.fileno()])
            unless_sent.pop_all()
        return ours

    def stop(self) -> None:
        if running := self._running:
            self._running = None
            running[1].close()
            running[0].kill()
            running[0].wait()

    def _start(self) -> tuple[subprocess.Popen[bytes], socket.socket]:
        ours, theirs = socket.socketpair()
        command = [sys.executable, "-P", "-m", self._module]
        env = os.environ | {"OPENBLAS_NUM_THREADS": "1", "TOKENIZERS_PARALLELISM": "false"}
        with theirs:
            return subprocess.Popen(command, stdin=theirs.fileno(), stdout=subprocess.DEVNULL, env=env), ours


async def exchange(link: socket.socket, job: bytes) -> object:
    """Send a fork a `framed` job, and return its answer."""
    loop, data, start = asyncio.get_running_loop(), bytearray(), LENGTH.size
    link.setblocking(False)
    await loop.sock_sendall(link, job)
    while len(data) < start or len(data) < start + LENGTH.unpack_from(data)[0]:
        if not (piece := await loop.sock_recv(link, 1 << 16)):
            raise EOFError("the process has ended")
        data += piece
    return pickle.loads(data[start:])


def be_parent(load: Callable[[], Callable[[socket.socket], None]]) -> None:
    """`load` returns what each fork is to do with its socket."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A gateway that drains may still need them.
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    serve = load()
    gc.freeze()  # Or each fork's first collection would copy every page.
    owner = socket.socket(fileno=0)
    while links := socket.recv_fds(owner, 1, 1)[1]:
        with socket.socket(fileno=links[0]) as link:
            if not os.fork():
                try:
                    owner.close()
                    serve(link)
                finally:
                    os._exit(0)
