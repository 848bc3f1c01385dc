"""Faults in which a machine half works, or two things go wrong together."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator

from enbanc.lab.chaos.site import Site

_OPERATIONS_A_FLUSH = 9
"""What appending to a file and flushing it costs on ext4."""
_SLOW_BEFORE_S = 4.0
_ALONE_AFTER_S = 8.0
"""Longer than the goal, so that the store cannot meet it by the standby's return."""


@contextlib.asynccontextmanager
async def cut_from(site: Site, node: str, roles: tuple[str, ...]) -> AsyncIterator[None]:
    others = [site.machine(other).address for role in roles for other in await site.holders(role)]
    with site.network.parted(site.machine(node).address, others):
        yield


@contextlib.asynccontextmanager
async def lossy(site: Site, node: str) -> AsyncIterator[None]:
    with site.network.losing(site.machine(node).address, percent=20):
        yield


@contextlib.asynccontextmanager
async def power_beside_slow_standby(site: Site, node: str, iops: int) -> AsyncIterator[None]:
    flushes = site.machine(await site.another_standby(node)).flushes
    flushes.set(_OPERATIONS_A_FLUSH * 10**9 // iops)
    await asyncio.sleep(_SLOW_BEFORE_S)
    async with _unpowered(site, [node]):
        yield
    flushes.set(0)


@contextlib.asynccontextmanager
async def power_of_standbys(site: Site, _: str) -> AsyncIterator[None]:
    async with _unpowered(site, await site.holders("standby")):
        yield


@contextlib.asynccontextmanager
async def full_with_standby_down(site: Site, node: str) -> AsyncIterator[None]:
    with _dead(site, [await site.another_standby(node)]):
        with site.disk(node).full():
            yield
        await asyncio.sleep(_ALONE_AFTER_S)


@contextlib.asynccontextmanager
async def _unpowered(site: Site, nodes: list[str]) -> AsyncIterator[None]:
    with _dead(site, nodes):
        for node in nodes:
            await asyncio.to_thread(site.disk(node).lose_power)
        yield


@contextlib.contextmanager
def _dead(site: Site, nodes: list[str]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.enter_context(site.machine(node).without(node))
        yield
