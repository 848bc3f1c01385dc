"""Whether this node can reach each other one. Standbys need their links only once the primary has gone."""

import asyncio
import time
from collections import Counter
from typing import NoReturn

from enbanc.replica.config import Port
from enbanc.replica.health.status import IN_SERVICE, Peers
from enbanc.sockets import open_socket
from enbanc.wire import address

_TURN_S = 0.25
_EVERY_S = 2.0
"""Between two looks at a node whose ports were open."""
_CONNECT_S = 2.0
_CLOSED_AFTER = 3
"""Failures in a row."""


class Links:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._open_at: dict[int, float] = {}
        self._failures = Counter[int]()

    @property
    def reaches(self) -> dict[int, bool]:
        heard = self._peers.current()
        closed = {n for n in self._peers.nodes if n not in heard or self._failures[n] >= _CLOSED_AFTER}
        return {node: node not in closed for node in closed | self._open_at.keys()}

    async def run(self) -> NoReturn:
        """Only a node that is in service listens on all its ports."""
        while True:
            serving = {node for node, peer in self._peers.current().items() if peer.role in IN_SERVICE}
            self._open_at = {node: at for node, at in self._open_at.items() if node in serving}
            self._failures = Counter({node: self._failures[node] for node in serving})
            due = [node for node in serving if time.monotonic() > self._open_at.get(node, 0) + _EVERY_S]
            await asyncio.gather(*(self._knock(node, self._peers.nodes[node]) for node in due))
            await asyncio.sleep(_TURN_S)

    async def _knock(self, index: int, node: str) -> None:
        host, first = address.split(node)
        try:
            for port in Port.ETCD_PEERS, Port.ETCD, Port.POSTGRES:
                async with asyncio.timeout(_CONNECT_S):
                    (await open_socket(host, first + port, None)).close()
        except OSError:
            self._failures[index] += 1
        else:
            self._open_at[index], self._failures[index] = time.monotonic(), 0
