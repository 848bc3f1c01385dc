"""What a load balancer does for clients: it watches the gateways, and drops connections to a sick one."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Sequence
from typing import NoReturn

import aiohttp

from enbanc.lab.bench.client import connect

PROBE_S = 0.25
PATIENCE_S = 1.0
"""A gateway that has not answered a probe for this long is sick."""
BROKEN = aiohttp.ClientError, TimeoutError


class Gateway:
    def __init__(self, number: int, url: str) -> None:
        self.number = number
        self.http = connect(url)
        self.well = False
        self._url = url
        self._uses: set[asyncio.Timeout] = set()

    @contextlib.asynccontextmanager
    async def in_use(self) -> AsyncIterator[None]:
        """Raises TimeoutError if the gateway falls sick meanwhile."""
        async with asyncio.timeout(None) as use:
            self._uses.add(use)
            try:
                yield
            finally:
                self._uses.discard(use)

    async def probe(self) -> None:
        try:
            async with asyncio.timeout(PATIENCE_S), self.http.get("/health") as response:
                await response.read()
                self.well = response.ok
        except BROKEN:
            was_well, self.well = self.well, False
            for use in self._uses:
                use.reschedule(0)
            while self._uses:  # noqa: ASYNC110
                await asyncio.sleep(0)
            if was_well:  # its idle connections may be dead without knowing it
                stale, self.http = self.http, connect(self._url)
                await stale.close()


class Balancer:
    def __init__(self, urls: Sequence[str]) -> None:
        self._gateways = [Gateway(number, url) for number, url in enumerate(urls)]
        self._turns = itertools.count()

    @contextlib.asynccontextmanager
    async def watching(self) -> AsyncIterator[None]:
        watchers = [asyncio.create_task(self._watch(gateway)) for gateway in self._gateways]
        try:
            yield
        finally:
            for watcher in watchers:
                watcher.cancel()
            await asyncio.gather(*(gateway.http.close() for gateway in self._gateways))

    async def choose(self) -> Gateway:
        while not (well := [gateway for gateway in self._gateways if gateway.well]):  # noqa: ASYNC110
            await asyncio.sleep(PROBE_S / 2)
        return well[next(self._turns) % len(well)]

    @staticmethod
    async def _watch(gateway: Gateway) -> NoReturn:
        while True:
            await gateway.probe()
            await asyncio.sleep(PROBE_S)
