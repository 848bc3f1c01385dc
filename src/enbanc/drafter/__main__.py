"""A drafter's process. Its coordinator starts it with a socket, and it ends when that closes."""

import os
import queue
import signal
import socket
import sys
import threading
import time
from pathlib import Path
from typing import NoReturn

import msgspec

from enbanc import log
from enbanc.drafter.core import Lookahead
from enbanc.drafter.messages import LENGTH, Failure, Hello
from enbanc.drafter.pace import Pace, paced
from enbanc.drafter.timing import measure
from enbanc.drafter.warm import warm
from enbanc.models.drafters import load_drafter


def serve(link: socket.socket, folder: Path, pace: Pace) -> None:
    def send(payload: bytes) -> None:
        link.sendall(LENGTH.pack(len(payload)) + payload)

    briefs: queue.SimpleQueue[bytes] = queue.SimpleQueue()
    threading.Thread(target=_listen, args=(link, briefs), daemon=True).start()
    try:
        model = paced(load_drafter(folder), pace)
        warm()
        cost = measure(model)
    except Exception as error:  # A back end can raise anything. No session's text has come yet.
        send(msgspec.msgpack.encode(Failure(str(error))))
        return
    send(msgspec.msgpack.encode(Hello(model.fingerprint, model.vocabulary, model.context, cost)))
    drafter = Lookahead(model, cost)
    while True:
        while not briefs.empty():
            drafter.follow(briefs.get())
        began = time.monotonic()
        if work := drafter.next_pass():
            lists = drafter.run(work)
            send(drafter.finish(work, lists, time.monotonic() - began))
        else:
            if receipt := drafter.receipt():
                send(receipt)
            drafter.follow(briefs.get())


def _listen(link: socket.socket, briefs: queue.SimpleQueue[bytes]) -> NoReturn:
    """Briefs are read while a pass runs, so that the next one starts from the newest."""
    try:
        with link.makefile("rb") as stream:
            while header := stream.read(LENGTH.size):
                briefs.put(stream.read(*LENGTH.unpack(header)))
    finally:
        os._exit(0)


if __name__ == "__main__":
    name, descriptor, path, pass_ms, position_us = sys.argv[1:]
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The coordinator drains first.
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    log.configure(name)
    serve(socket.socket(fileno=int(descriptor)), Path(path), Pace(float(pass_ms), float(position_us)))
