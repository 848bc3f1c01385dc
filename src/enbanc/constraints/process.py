"""The processes that compile for a gateway. Each takes one job, within limits, and keeps nothing of it."""

import fcntl
import gc
import os
import pickle
import resource
import select
import signal
import socket
import sys
from collections.abc import Callable
from typing import NoReturn

from enbanc.constraints.compiler import automaton_for
from enbanc.constraints.regular import Unsupported, too_large
from enbanc.domain.constraints import Constraint, Job
from enbanc.forks import LENGTH, be_parent, framed

_MEMORY = 1 << 30


def _out_of_time(*_: object) -> NoReturn:
    raise too_large()


def _compile(link: socket.socket) -> None:
    """It reads a job and its seconds, and answers with the automaton or, as text, why there is none."""
    with link.makefile("rb") as stream:
        stream.read(LENGTH.size)
        job, seconds = pickle.load(stream)
    flags = fcntl.fcntl(link, fcntl.F_GETFL)
    signal.signal(signal.SIGIO, lambda *_: os._exit(0))  # The gateway has hung up.
    fcntl.fcntl(link, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(link, fcntl.F_SETFL, flags | os.O_ASYNC)
    if select.select([link], [], [], 0)[0]:
        return
    gc.disable()
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_CPU, (2 * seconds, 2 * seconds))
    if sys.platform == "linux":  # Others do not enforce it.
        resource.setrlimit(resource.RLIMIT_DATA, (_MEMORY, _MEMORY))
    signal.signal(signal.SIGPROF, _out_of_time)
    result: bytes | str
    try:
        signal.setitimer(signal.ITIMER_PROF, seconds)
        result = automaton_for(job)
    except Unsupported as error:
        result = str(error)
    signal.setitimer(signal.ITIMER_PROF, 0)
    fcntl.fcntl(link, fcntl.F_SETFL, flags)
    link.sendall(framed(result))


def _load() -> Callable[[socket.socket], None]:
    """The classes of characters, and the patterns of numbers and dates, are then ready in every fork."""
    automaton_for(Job(Constraint('{"items": {"type": ["integer", "string"], "format": "date"}}')))
    automaton_for(Job(Constraint(regex=r"\d\D\s\S")))
    return _compile


if __name__ == "__main__":
    be_parent(_load)
