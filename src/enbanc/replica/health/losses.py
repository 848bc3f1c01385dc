"""How many of the packets that this machine sends to each other store node must be sent again.

Late answers cannot tell a bad link from a busy process. The kernel's count of resent segments can.
"""

import asyncio
import contextlib
import functools
import ipaddress
import socket
import struct
from collections import Counter, deque
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from enbanc.wire import address

_SAMPLES = 3
"""In each of the two spans that must both show a loss, so that one brief outage is not taken for it."""
_FEWEST = 40
"""A span counts as at least this many segments, so that one resent on an idle link is a small share."""
_FADE = 0.95
"""What is left of a share after each sample. A link that is nearly idle shows its loss only now and then."""

# From linux/sock_diag.h, linux/inet_diag.h and linux/tcp.h.
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _DUMP_REQUEST, _INET_DIAG_INFO, _ESTABLISHED = 4, 20, 0x301, 2, 1
_HEADER = struct.Struct("=IHH8x")
_REQUEST = struct.Struct("=BBBxI48x")
_SOCKET = struct.Struct("=24x16s4xQ20x")
_ATTRIBUTE = struct.Struct("=HH")
_TCP_INFO = struct.Struct("=100xI52xI")

Host = ipaddress.IPv4Address | ipaddress.IPv6Address


class Segments(NamedTuple):
    """One connection's counts since it opened. They wrap at 2**32."""

    host: Host
    resent: int
    sent: int


class Losses:
    def __init__(self, peers: Mapping[int, str], span_s: float) -> None:
        self.shares: dict[int, float] = {}
        """For each peer, the lower of the shares resent in two spans running, at its recent highest."""
        self._peers = peers
        self._span_s = span_s
        self._hosts: dict[str, set[Host]] = {}
        self._before: dict[int, Segments] | None = None
        self._samples: deque[tuple[Counter[Host], Counter[Host]]] = deque(maxlen=2 * _SAMPLES)

    async def run(self) -> None:
        while True:
            with contextlib.suppress(OSError):  # a name does not resolve yet, or the kernel does not tell
                await asyncio.to_thread(self._measure)
            await asyncio.sleep(self._span_s / _SAMPLES)

    def _measure(self) -> None:
        peers = dict(self._peers)  # they change in another thread
        for node in peers.values() - self._hosts.keys():
            found = socket.getaddrinfo(*address.split(node), type=socket.SOCK_STREAM)
            self._hosts[node] = {ipaddress.ip_address(each[4][0]) for each in found}
        now = dict(connections())
        resent, sent = Counter[Host](), Counter[Host]()
        before = now if self._before is None else self._before
        for cookie, counts in now.items():
            earlier = before.get(cookie) or Segments(counts.host, 0, 0)
            if counts != earlier:  # Most are idle, and an address is slow to hash.
                resent[counts.host] += (counts.resent - earlier.resent) % 2**32
                sent[counts.host] += (counts.sent - earlier.sent) % 2**32
        self._before = now
        self._samples.append((resent, sent))
        self.shares = {
            peer: max(
                min(self._share(hosts, 0), self._share(hosts, _SAMPLES)), _FADE * self.shares.get(peer, 0)
            )
            for peer, hosts in ((peer, self._hosts[node]) for peer, node in peers.items())
        }

    def _share(self, hosts: set[Host], first: int) -> float:
        span = list(self._samples)[first : first + _SAMPLES]
        resent, sent = (sum(sample[kind][host] for sample in span for host in hosts) for kind in (0, 1))
        return resent / max(sent, _FEWEST)


def connections() -> Iterator[tuple[int, Segments]]:
    """Every open TCP connection of this machine, under the kernel's cookie for it. It needs no privilege."""
    for family in socket.AF_INET, socket.AF_INET6:
        for body in _dump(family):
            packed, cookie = _SOCKET.unpack_from(body)
            host = _host(packed[:4] if family == socket.AF_INET else packed)
            at = _SOCKET.size
            while at < len(body):
                size, kind = _ATTRIBUTE.unpack_from(body, at)
                if kind == _INET_DIAG_INFO and size >= _ATTRIBUTE.size + _TCP_INFO.size:
                    counts = _TCP_INFO.unpack_from(body, at + _ATTRIBUTE.size)
                    yield cookie, Segments(host, *counts)
                at += size + -size % 4


@functools.lru_cache(1024)
def _host(packed: bytes) -> Host:
    host = ipaddress.ip_address(packed)
    return getattr(host, "ipv4_mapped", None) or host


def _dump(family: int) -> Iterator[bytes]:
    request = _REQUEST.pack(family, socket.IPPROTO_TCP, 1 << _INET_DIAG_INFO - 1, 1 << _ESTABLISHED)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(_HEADER.pack(_HEADER.size + len(request), _SOCK_DIAG_BY_FAMILY, _DUMP_REQUEST) + request)
        while True:
            reply, at = kernel.recv(1 << 16), 0
            while at < len(reply):
                size, kind, _ = _HEADER.unpack_from(reply, at)
                if kind != _SOCK_DIAG_BY_FAMILY:  # the end, or an error
                    return
                yield reply[at + _HEADER.size : at + size]
                at += size
