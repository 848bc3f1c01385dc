"""The one way in which enbanc opens a TCP connection to a name, which may have several addresses."""

import asyncio
import contextlib
import errno
import os
import socket
import sys

import aiohappyeyeballs

STAGGER_S = 0.25
"""An address has this long to itself before the next is tried beside it, as RFC 8305 advises."""
VANISHED_S = 3
"""A machine whose kernel answers nothing for so long has lost its power or its network."""
_MIN_RTT = slice(148, 152)
"""Where Linux's `tcp_info` has `tcpi_min_rtt`, in microseconds."""


async def open_socket(host: str, port: int, timeout_s: float | None, turn: int = 0) -> socket.socket:
    """Connected to whichever address accepts first. Raises OSError, in words.

    The resolver keeps its own time, and the last address still gets all of `timeout_s`.
    `turn` moves the start along the addresses, past one that accepts and then says nothing.
    """
    found = await _resolve(host, port)
    turn %= len(found)
    where = " and ".join(dict.fromkeys(str(each[4][0]) for each in found))
    try:
        async with asyncio.timeout(timeout_s and timeout_s + STAGGER_S * (len(found) - 1)):
            connection = await aiohappyeyeballs.start_connection(
                found[turn:] + found[:turn], happy_eyeballs_delay=STAGGER_S
            )
    except TimeoutError:
        raise TimeoutError(f"no answer from port {port} of {where}") from None
    except OSError as error:  # It has a number only if every address failed alike.
        kind = ConnectionRefusedError if error.errno == errno.ECONNREFUSED else OSError
        raise kind(f"port {port} of {where}: {os.strerror(error.errno) if error.errno else error}") from None
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def keep_alive(connection: socket.socket, *, while_sending: bool = True) -> None:
    """Have the kernel end the connection if the other machine vanishes, though not if its program is busy.

    `while_sending` needs Linux, and also ends it if that program leaves its buffer full for as long.
    """
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in {
        "TCP_KEEPIDLE": 1,
        "TCP_KEEPALIVE": 1,  # macOS's name for it
        "TCP_KEEPINTVL": 1,
        "TCP_KEEPCNT": VANISHED_S - 1,
        "TCP_USER_TIMEOUT": 1000 * VANISHED_S * while_sending,
    }.items():
        if hasattr(socket, name):
            with contextlib.suppress(OSError):  # An emulated kernel may lack it.
                connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


def round_trip_s(connection: socket.socket) -> float:
    """The shortest that the kernel has seen, which no load at either end lengthens. 0 if it does not say."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _MIN_RTT.stop)
            return max(int.from_bytes(info[_MIN_RTT], sys.byteorder, signed=True), 0) / 1e6
    return 0.0


async def open_listeners(host: str, port: int) -> list[socket.socket]:
    """On each of the name's addresses that can be had, not blocking. Raises OSError if none can."""
    listeners, refusal = [], OSError()
    for family, *_, where in await _resolve(host, port):
        try:
            listeners.append(socket.create_server(where, family=family))
            listeners[-1].setblocking(False)
        except OSError as error:
            refusal = error
    if not listeners:
        raise refusal
    return listeners


async def addresses_of(host: str, port: int) -> list[str]:
    """Each of the name's hosts, as a number. Raises OSError, in words."""
    return list(dict.fromkeys(str(each[4][0]) for each in await _resolve(host, port)))


async def _resolve(host: str, port: int) -> list[aiohappyeyeballs.AddrInfoType]:
    try:
        try:
            return [*socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)]
        except socket.gaierror:
            return [*await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)]
    except (OSError, UnicodeError) as error:
        raise OSError(f"the name {host} is not found: {getattr(error, 'strerror', error)}") from None


async def accept(listener: socket.socket) -> socket.socket:
    """The next connection. One that is waiting takes no turn of the event loop."""
    while True:
        try:
            with contextlib.suppress(BlockingIOError):
                (connection := listener.accept()[0]).setblocking(False)
                return connection
            return (await asyncio.get_running_loop().sock_accept(listener))[0]
        except OSError:  # out of descriptors, or the peer has gone
            await asyncio.sleep(0.25)
