"""Loopback ports that stay a cluster's own while their nodes restart."""

import socket
import sys


class Ports:
    """Holds each port bound but not listening.

    Linux then gives it to nobody else, yet lets a node that sets SO_REUSEADDR listen on it.
    Other systems do not allow that, so there a port is only found free.
    """

    def __init__(self) -> None:
        self._held: list[socket.socket] = []

    def reserve(self, port: int = 0) -> int:
        holder = socket.socket()
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            holder.bind(("127.0.0.1", port))
        except OSError:
            holder.close()
            raise
        port = int(holder.getsockname()[1])
        self._held.append(holder)
        if sys.platform != "linux":
            holder.close()
        return port

    def close(self) -> None:
        while self._held:
            self._held.pop().close()
