"""The table of faults: what is hit, in which way, and the pause that a client should see at most."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from functools import partial

from enbanc.lab.chaos import halfway
from enbanc.lab.chaos.network import Direction
from enbanc.lab.chaos.record import ChaosError
from enbanc.lab.chaos.site import Site

Way = Callable[[Site, str], contextlib.AbstractAsyncContextManager[None]]
"""Entering puts a fault on the named node, and leaving takes it off."""

AGE_S = 4.0
"""How much an old disk, or a standby that lags, has missed."""


@contextlib.asynccontextmanager
async def kill(site: Site, node: str) -> AsyncIterator[None]:
    with site.machine(node).without(node):
        yield


@contextlib.asynccontextmanager
async def freeze(site: Site, node: str) -> AsyncIterator[None]:
    with site.machine(node).frozen(node):
        yield


@contextlib.asynccontextmanager
async def cut(site: Site, node: str, ways: tuple[Direction, ...] = ("from", "to")) -> AsyncIterator[None]:
    address = site.machine(node).address
    await asyncio.to_thread(site.network.cut, address, *ways)
    yield
    await asyncio.to_thread(site.network.heal, address, *ways)


@contextlib.asynccontextmanager
async def empty_disk(site: Site, node: str) -> AsyncIterator[None]:
    with site.machine(node).without(node):
        await asyncio.to_thread(site.disk(node).wipe)
    yield


@contextlib.asynccontextmanager
async def old_disk(site: Site, node: str, *, lagging: bool = False) -> AsyncIterator[None]:
    """The node is back at once, while its peers may still count on it."""
    machine, disk = site.machine(node), site.disk(node)
    with machine.frozen(node):
        await asyncio.to_thread(disk.copy)
    async with contextlib.AsyncExitStack() as lag:
        if lagging:
            await lag.enter_async_context(cut(site, await site.another_standby(node)))
        await asyncio.sleep(AGE_S)
        with machine.without(node):
            await asyncio.gather(lag.aclose(), asyncio.to_thread(disk.revert))
    yield


@contextlib.asynccontextmanager
async def full_disk(site: Site, node: str) -> AsyncIterator[None]:
    with site.disk(node).full():
        yield


@contextlib.asynccontextmanager
async def wrong_clock(site: Site, node: str) -> AsyncIterator[None]:
    """Its clock jumps ten minutes ahead, then ten behind, and then is put right."""
    clock = site.machine(node).clock
    clock.set(600)
    await asyncio.sleep(AGE_S)
    clock.set(-600)
    yield
    clock.set(0)


@contextlib.asynccontextmanager
async def away(site: Site, firm: str) -> AsyncIterator[None]:
    async with contextlib.AsyncExitStack() as stack:
        for server in site.servers(firm):
            await stack.enter_async_context(cut(site, server))
        yield


@contextlib.asynccontextmanager
async def power(site: Site, _: str) -> AsyncIterator[None]:
    site.power_off()
    await asyncio.to_thread(site.lose_unflushed_writes)
    yield
    site.power_on()


@contextlib.asynccontextmanager
async def together(site: Site, nodes: str, way: Way) -> AsyncIterator[None]:
    async with contextlib.AsyncExitStack() as stack:
        await asyncio.gather(*(stack.enter_async_context(way(site, node)) for node in nodes.split()))
        yield


@dataclass(frozen=True)
class Fault:
    role: str
    way: str
    inject: Way
    goal_s: float | None
    outage: bool = False
    """Whether nothing can be written while it lasts."""
    half: bool = False
    """Whether a machine half works in it. The word `half` names these faults, and their roles do not."""

    @property
    def name(self) -> str:
        return f"{self.role}-{self.way}"

    @property
    def words(self) -> tuple[str, ...]:
        if self.needs_cells:  # They change the site, so only their own words name them.
            return self.name, "cells"
        return self.name, "half" if self.half else self.role, self.way

    @property
    def needs_cells(self) -> bool:
        return self.role.startswith("cell")

    @property
    def needs_shims(self) -> bool:
        return self.way == "wrong-clock" or "slow" in self.way

    @property
    def silences(self) -> bool:
        return self.way in (*_LOSSES, "away", "power")

    def fits(self, store: str) -> bool:
        """Under SQLite the gateways, the coordinators and the one disk are all on one machine."""
        if self.role in ("primary", "standby") or self.needs_cells:
            return store == "postgres"
        if self.role == "sqlite" or (self.role in ("coordinator", "gateway") and "cut" in self.way):
            return (store == "sqlite") == (self.role == "sqlite")
        return True


_LOSSES: dict[str, Way] = {
    "kill": kill,
    "freeze": freeze,
    "cut": cut,
    "cut-in": partial(cut, ways=("to",)),
    "cut-out": partial(cut, ways=("from",)),
}
_DISKS: dict[str, Way] = {
    "empty-disk": empty_disk,
    "old-disk": old_disk,
    "old-disk-lagging": partial(old_disk, lagging=True),
}
_GOALS_S = {"coordinator": 3.0, "gateway": 3.0, "server": 1.5, "standby": 5.0, "primary": 5.0}
_half = partial(Fault, half=True)

FAULTS = [
    *(Fault(role, *way, goal_s) for role, goal_s in _GOALS_S.items() for way in _LOSSES.items()),
    *(Fault(role, *way, _GOALS_S[role]) for role in ("standby", "primary") for way in _DISKS.items()),
    *(Fault(role, "full-disk", full_disk, None) for role in ("server", "standby", "primary")),
    Fault("sqlite", "full-disk", full_disk, None, outage=True),
    *(
        Fault(role, "wrong-clock", wrong_clock, None)
        for role in ("coordinator", "gateway", "server", "primary")
    ),
    Fault("firm", "away", away, 3.0, outage=True),
    Fault("all", "power", power, None, outage=True),
    *(
        Fault(role, way, partial(together, way=_LOSSES[way]), 5.0)
        for role in ("cell", "cell-coordinators", "cell-servers")
        for way in ("kill", "cut")
    ),
    _half("primary", "cut-from-clients", partial(halfway.cut_from, roles=("coordinator", "gateway")), 8.0),
    _half("gateway", "cut-from-store", partial(halfway.cut_from, roles=("store",)), 3.0),
    _half("primary", "power-slow-heir", partial(halfway.power_beside_slow_standby, iops=100), 8.0),
    _half("standby", "power-slow-twin", partial(halfway.power_beside_slow_standby, iops=20), 5.0),
    _half("primary", "lossy", halfway.lossy, 6.0),
    _half("standby", "power-both", halfway.power_of_standbys, 6.0, outage=True),
    _half("primary", "full-standby-down", halfway.full_with_standby_down, 6.0, outage=True),
]


def schedule(words: list[str], store: str, choose: random.Random) -> list[Fault]:
    """The faults that the words name, in a seeded order. No word means all that need no cells."""
    possible = [fault for fault in FAULTS if fault.fits(store)]
    chosen = [] if words else [fault for fault in possible if not fault.needs_cells]
    for word in words:
        if not (named := [fault for fault in possible if word in fault.words]):
            known = ", ".join(fault.name for fault in possible)
            raise ChaosError(f"there is no fault {word!r} with --store {store}. There are: {known}")
        chosen += named
    return choose.sample(chosen, len(chosen))
