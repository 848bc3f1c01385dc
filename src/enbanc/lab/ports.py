"""Loopback ports that stay a cluster's own while their nodes restart."""

import contextlib
import socket
import sys


class Ports:
    """Holds each port bound but not listening.

    Linux then gives it to nobody else, yet lets a node that sets SO_REUSEADDR listen on it.
    Other systems do not allow that, so there a port is only found free.
    """

    def __init__(self) -> None:
        self._held: list[socket.socket] = []

    def reserve(self, port: int = 0, *, shared: bool = True) -> int:
        """With `shared`, a port is taken even if closed connections linger on it."""
        holder = socket.socket()
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, shared)
        try:
            holder.bind(("127.0.0.1", port))
            holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        except (OSError, OverflowError):
            holder.close()
            raise
        port = int(holder.getsockname()[1])
        self._held.append(holder)
        if sys.platform != "linux":
            holder.close()
        return port

    def reserve_run(self, count: int) -> int:
        """The first of `count` consecutive ports."""
        while True:
            first = self.reserve(shared=False)
            with contextlib.suppress(OSError, OverflowError):
                for port in range(first + 1, first + count):
                    self.reserve(port, shared=False)
                return first

    def close(self) -> None:
        while self._held:
            self._held.pop().close()
