"""The receiving end of a pipe, as a process: it speaks TLS on its input, and passes the bytes to its output.

Python decrypts one record of 16 KiB for each turn at the interpreter lock, so a thread of the worker would
both starve and slow the passes. See journal/state-transport.md.

The output is a series of blocks, each after its size. The peer's certificate comes first, then its blocks.
"""

import contextlib
import os
import socket
import struct
import sys
import threading

from enbanc.wire.identity.credentials import Credentials, Role

SIZE = struct.Struct("<Q")
_PIECE = 128 << 10


def fill(source: socket.socket, space: memoryview, flags: int = 0) -> memoryview:
    rest = space
    while rest:
        if not (size := source.recv_into(rest, 0, flags)):
            raise ConnectionError("the other end hung up")
        rest = rest[size:]
    return space


def read_size(source: socket.socket) -> int:
    return int(SIZE.unpack(fill(source, memoryview(bytearray(SIZE.size))))[0])


def _end_with(worker: socket.socket) -> None:
    with contextlib.suppress(OSError):
        worker.recv(1)
    os._exit(0)


def main(identity: str, firms_root: str) -> None:
    plain, worker, space = socket.socket(fileno=0), socket.socket(fileno=1), memoryview(bytearray(_PIECE))
    threading.Thread(target=_end_with, args=[worker], daemon=True).start()
    plain.setblocking(True)
    context = Credentials(identity, Role.FIRM, firms_root.encode()).for_twins
    with contextlib.suppress(OSError), context.wrap_socket(plain, server_side=True) as tls:
        certificate = tls.getpeercert(binary_form=True) or b""
        worker.sendall(SIZE.pack(len(certificate)) + certificate)
        while True:
            worker.sendall(SIZE.pack(size := read_size(tls)))
            for start in range(0, size, _PIECE):
                worker.sendall(fill(tls, space[: size - start]))


if __name__ == "__main__":
    sys.stdout = sys.stderr  # Logs must stay out of the states.
    main(*sys.argv[1:])
