"""The faults. Each one ends with everything running again.

The same seed writes the same text again, so a lost token would soon be replaced by its twin. Faults that
could lose data therefore keep one firm frozen until every running session has been read back.
"""

import asyncio
import contextlib
import random
import shutil
import subprocess
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from functools import partial
from pathlib import Path

import psutil

from enbanc.lab import processes
from enbanc.lab.cluster import Direction
from enbanc.lab.manifest import Process
from tests.independent.cluster import Cluster
from tests.independent.command import enbanc, until
from tests.independent.record import Entry, now
from tests.independent.recorder import Recorder

HOLD_S = 4
SURVIVE_S = 12
SETTLE_S = 45
"""For the first prompts, or the copies that an earlier fault took, to be read. Nothing outside shows that."""
Fault = Callable[[], Awaitable[None]]


class Faults:
    def __init__(self, cluster: Cluster, clients: Recorder, rng: random.Random, key: str) -> None:
        self.cluster, self.clients, self.rng, self.key = cluster, clients, rng, key
        self.firms = sorted({node.firm for node in cluster.nodes("worker")})

    def by_name(self) -> dict[str, Fault]:
        faults: dict[str, Fault] = {"reweigh": self.reweigh}
        for role in ("coordinator", "gateway", "worker"):
            faults |= {f"{how}-{role}": partial(self.hit, how, role) for how in ("kill", "freeze", "term")}
        faults |= {f"cut-{way}": partial(self.cut, way) for way in ("up", "down", "both")}
        faults["kill-link"] = partial(self.hit, "kill", "link")
        faults["kill-coordinators"] = self.kill_coordinators
        faults["blackout"] = self.blackout
        if all(len(self.cluster.servers(firm)) > 1 for firm in self.firms):
            faults |= {f"{how}-servers": partial(self.lose_servers, how) for how in ("kill", "freeze")}
        if self.cluster.nodes("store"):
            faults |= {
                f"{how}-primary": partial(self.hit, how, "store") for how in ("kill", "freeze", "term")
            }
            faults["lone-primary"] = self.lone_primary
            for disk in ("empty", "old"):
                for place, name in enumerate(("primary", "standby")):
                    faults[f"{disk}-{name}"] = partial(self.lose_disk, disk, place)
                    faults[f"blackout-{disk}-{name}"] = partial(self.blackout, disk, place)
        return faults

    async def recovered(self) -> None:
        """Wait until all nodes are back, and each session that was running has moved on or ended."""
        await self.cluster.whole()
        back, following = now(), self.clients.following
        watched = list(following)

        def moved(event: Entry | None) -> bool:
            return event is None or (event["event"] == "commit" and event["at"] > back)

        await until("every session to move on", lambda: all(moved(following.get(s)) for s in watched))
        await until("sessions to run", lambda: following)

    async def hit(self, how: str, role: str) -> None:
        node = (
            (await self.cluster.stores())[0] if role == "store" else self.rng.choice(self.cluster.nodes(role))
        )
        if how == "freeze":
            async with self._frozen([node.pid]):
                await asyncio.sleep(HOLD_S)
        elif how == "kill":
            await kill([node.pid])
        else:
            psutil.Process(node.pid).terminate()
            await until(f"{node.name} to exit", lambda: not psutil.pid_exists(node.pid))

    async def lose_servers(self, how: str) -> None:
        """Every firm is without one of its servers for a while, and sessions must carry on."""
        await asyncio.sleep(SETTLE_S)
        pids = [self.rng.choice(self.cluster.servers(firm)) for firm in self.firms]
        with processes.held(self.cluster.supervisor):
            async with self._frozen(pids if how == "freeze" else []):
                await kill(pids if how == "kill" else [])
                with self.episode(f"{how} a server of every firm", survivable=True):
                    await asyncio.sleep(SURVIVE_S)

    async def reweigh(self) -> None:
        await enbanc("rosters", "weigh", "firm-01=2.5", "--dir", self.cluster.directory)

    async def cut(self, direction: Direction) -> None:
        firm = self.rng.choice(self.firms)
        await asyncio.to_thread(self.cluster.cut, firm, direction)
        with self.episode("firm away", away=[f"firm-{firm:02}"], announced=True):
            await self._try_to_start()
            await until("every session to say that it is paused", partial(self._all_paused, firm))
        await asyncio.to_thread(self.cluster.heal, firm)

    async def kill_coordinators(self) -> None:
        async with self._read_back_afterwards():
            await kill(node.pid for node in self.cluster.nodes("coordinator"))

    async def lone_primary(self) -> None:
        """The primary runs on without its standbys, and then its disk is lost with all that it never sent."""
        primary, *standbys = await self.cluster.stores()
        await freeze(node.pid for node in standbys)
        with self.episode("both standbys away", no_quorum=True):
            await self._try_to_start()
        await self._lose([primary, *standbys], "empty")

    async def lose_disk(self, disk: str, place: int) -> None:
        """Only two nodes have the newest commits when one of those two loses its disk."""
        stores = await self.cluster.stores()
        async with self._frozen([stores[2].pid]):
            await asyncio.sleep(HOLD_S)
            await self._lose([stores[place], stores[2]], disk)

    async def blackout(self, disk: str | None = None, place: int = 0) -> None:
        """Every process dies at once, `up` included. With `disk`, as in `lose_disk`."""
        stores = await self.cluster.stores() if disk else []
        if disk:
            await freeze([stores[2].pid])
            await asyncio.sleep(HOLD_S)
        commands = [
            psutil.Process(pid).cmdline() for pid in self.cluster.servers(self.rng.choice(self.firms))
        ]
        await asyncio.to_thread(self.cluster.crash)
        if disk:
            await self._swap_disk(stores[place], disk)
        sessions = list(self.clients.following)
        self.cluster.launch()
        async with self._frozen(list(await self.cluster.catch(commands))):
            await self._read_back(sessions)

    async def keep_old_disks(self) -> None:
        for node in self.cluster.nodes("store"):
            async with self._frozen([node.pid]):
                await _copy(node.data_dir, self._old_disk(node))
            await self.recovered()

    async def _lose(self, nodes: list[Process], disk: str) -> None:
        """They all die, and the first comes back with another disk."""
        async with self._read_back_afterwards():
            with processes.held(self.cluster.supervisor):
                await kill(node.pid for node in nodes)
                await self._swap_disk(nodes[0], disk)

    def _old_disk(self, node: Process) -> Path:
        return self.cluster.directory.with_name(f"old-{node.name}")

    async def _swap_disk(self, node: Process, disk: str) -> None:
        await asyncio.to_thread(shutil.rmtree, node.data_dir)
        if disk == "old":
            await _copy(self._old_disk(node), node.data_dir)

    @contextlib.asynccontextmanager
    async def _frozen(self, pids: list[int]) -> AsyncIterator[None]:
        frozen = await freeze(pids)
        yield
        processes.wake(frozen)

    @contextlib.asynccontextmanager
    async def _read_back_afterwards(self) -> AsyncIterator[None]:
        sessions = list(self.clients.following)
        async with self._frozen(self.cluster.servers(self.rng.choice(self.firms))):
            yield
            await self._read_back(sessions)

    async def _read_back(self, sessions: list[str]) -> None:
        reads = asyncio.gather(*(self.clients.about("read", session) for session in sessions))
        await until("the sessions to be readable", reads.done)

    @contextlib.contextmanager
    def episode(self, fault: str, **traits: object) -> Iterator[None]:
        start = now()
        yield
        self.clients.note("episode", fault=fault, start=start, end=now(), **traits)

    async def _try_to_start(self) -> None:
        """Whatever the lawyers are doing, one new session is attempted during the fault."""

        async def attempt() -> None:
            if session := await self.clients.start(
                self.key, {"prompt": "Notice", "max_tokens": 9, "seed": 1}
            ):
                await self.clients.follow(session)

        self.clients.spawn(attempt())
        await asyncio.sleep(HOLD_S)

    def _all_paused(self, firm: int) -> bool:
        name = f"firm-{firm:02}"
        return all(name in event["data"].get("waiting_for", []) for event in self.clients.following.values())


async def freeze(pids: Iterable[int]) -> list[psutil.Process]:
    """In a thread, as `kill` is, so that the clients carry on meanwhile."""
    return await asyncio.to_thread(processes.freeze, list(pids))


async def kill(pids: Iterable[int]) -> None:
    await asyncio.to_thread(processes.wait_until_dead, await asyncio.to_thread(processes.kill, list(pids)))


async def _copy(source: Path | str, target: Path | str) -> None:
    """`cp`, because the files must keep their owners."""
    await asyncio.to_thread(subprocess.run, ["cp", "-a", source, target], check=True)
