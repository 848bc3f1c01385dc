"""The faults. Each one ends with everything running again.

The same seed writes the same text again, so a lost token would soon be replaced by its twin. Faults that
could lose data therefore keep one firm frozen until every running session has been read back.
"""

import argparse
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
from tests.independent.users import Users

HOLD_S = 4
SURVIVE_S = 12
SETTLE_S = 45
"""For the first prompts, or the copies that an earlier fault took, to be read. Nothing outside shows that."""
Fault = Callable[[], Awaitable[None]]


class Faults:
    def __init__(self, cluster: Cluster, users: Users, options: argparse.Namespace) -> None:
        self.cluster, self.users, self.clients, self.options = cluster, users, users.client, options
        self.rng = random.Random(options.seed)
        self.minority = len(cluster.nodes("store")) // 2
        self.firms = sorted({node.firm for node in cluster.nodes("worker")})

    def by_name(self) -> dict[str, Fault]:
        faults: dict[str, Fault] = {"reweigh": self.reweigh}
        for role in ("coordinator", "gateway", "worker"):
            faults |= {f"{how}-{role}": partial(self.hit, how, role) for how in ("kill", "freeze", "term")}
        faults |= {f"cut-{way}": partial(self.cut, way) for way in ("up", "down", "both")}
        faults["kill-link"] = partial(self.hit, "kill", "link")
        faults["kill-coordinators"] = self.kill_coordinators
        faults["blackout"] = self.blackout
        faults["overload"] = self.overload
        if all(len(self.cluster.servers(firm)) > 1 for firm in self.firms):
            faults |= {f"{how}-servers": partial(self.lose_servers, how) for how in ("kill", "freeze")}
        if self.options.cut_twins:
            faults["cut-twins"] = partial(self.cut_twins, "dport", "sport")
            faults["cut-twins-one-way"] = partial(self.cut_twins, "dport")
            faults["cut-twins-kill-servers"] = self.lose_unlinked_servers
        if self.cluster.nodes("store"):
            faults["kill-minority"] = self.kill_minority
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

    async def cut_twins(self, *ends: str) -> None:
        with self.cluster.twins_cut(*ends), self.episode("every firm's servers cut apart", survivable=True):
            await asyncio.sleep(SURVIVE_S)

    async def lose_unlinked_servers(self) -> None:
        """The copies that stand in had to be read, since no state could be sent."""
        with self.cluster.twins_cut("dport", "sport"):
            await self.lose_servers("kill")

    async def overload(self) -> None:
        """Requests pour in until as many wait as there are clients. Then a node of each central role dies."""
        users, count = self.users, self.options.sessions

        def pour() -> bool:
            for _ in range(count // 4):
                self.clients.spawn(users.ask_once(self.rng.choice(users.keys), self.rng.choice(users.bodies)))
            return len(self.clients.queued) >= count

        await until("a long queue", pour, every_s=1)
        nodes = [self.rng.choice(self.cluster.nodes(role)) for role in ("gateway", "coordinator")]
        primary = (await self.cluster.stores())[:1] if self.minority else []
        await kill(node.pid for node in nodes + primary)
        waiters = set(self.clients.queued)
        await until("every waiter to start", lambda: not waiters & self.clients.queued)

    async def kill_minority(self) -> None:
        """As many store nodes as may fail stay dead, the primary among them, and sessions must carry on."""
        nodes = (await self.cluster.stores())[: self.minority]
        with processes.held(self.cluster.supervisor):
            await kill(node.pid for node in nodes)
            with self.episode("a minority of the store dead", survivable=True):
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
        """The primary runs on in a minority, whose disks are then lost with all that only they had."""
        stores = await self.cluster.stores()
        await freeze(node.pid for node in stores[self.minority :])
        with self.episode("most store nodes away", no_quorum=True):
            await self._try_to_start()
        await self._lose(stores, "empty")

    async def lose_disk(self, disk: str, place: int) -> None:
        """A bare majority has the newest commits when all but one of those nodes lose their disks."""
        stores = await self.cluster.stores()
        behind = stores[-self.minority :]
        async with self._frozen([node.pid for node in behind]):
            await asyncio.sleep(HOLD_S)
            await self._lose(stores[place : place + self.minority] + behind, disk)

    async def blackout(self, disk: str | None = None, place: int = 0) -> None:
        """Every process dies at once, `up` included. With `disk`, as in `lose_disk`."""
        stores = await self.cluster.stores() if disk else []
        if disk:
            await freeze(node.pid for node in stores[-self.minority :])
            await asyncio.sleep(HOLD_S)
        commands = [
            psutil.Process(pid).cmdline() for pid in self.cluster.servers(self.rng.choice(self.firms))
        ]
        await asyncio.to_thread(self.cluster.crash)
        for node in stores[place : place + self.minority]:
            await self._swap_disk(node, disk)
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
        """They all die, and the first, a minority, come back with other disks."""
        async with self._read_back_afterwards():
            with processes.held(self.cluster.supervisor):
                await kill(node.pid for node in nodes)
                for node in nodes[: self.minority]:
                    await self._swap_disk(node, disk)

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
        body = {"prompt": "Notice", "max_tokens": 9, "seed": 1}
        self.clients.spawn(self.users.ask_once(self.users.keys[0], body))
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
