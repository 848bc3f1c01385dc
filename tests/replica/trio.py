"""Real store nodes on loopback, three unless more are asked for, and the things that can happen to them."""

import asyncio
import contextlib
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, Self

import psutil

from enbanc.lab import processes
from enbanc.lab.ports import Ports
from enbanc.replica.config import PORTS, StoreConfig, member_name
from enbanc.replica.health.status import Status, survey
from enbanc.replica.postgres import spare
from enbanc.replica.postgres.installed import require_programs
from enbanc.store import Store
from enbanc.store.opening import connect
from enbanc.store.postgres.servers import postgres_address
from enbanc.wire.identity.authority import Authority
from enbanc.wire.identity.credentials import Role

HOST = "127.0.0.1"


async def until(reached: Callable[[], object], every_s: float = 0.02) -> None:
    async with asyncio.timeout(120):
        while not reached():  # noqa: ASYNC110
            await asyncio.sleep(every_s)


class Trio:
    def __init__(self, root: Path, size: int = 3, **settings: Any) -> None:
        require_programs()
        self.root = root
        self._ports = Ports()
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self.nodes = [f"{HOST}:{self._ports.reserve_run(PORTS)}" for _ in range(size)]
        self.members = list(range(size))
        """Those of `nodes` that should be in service."""
        self._settings = {"cache_mb": 64} | settings
        self.authority = Authority.create(root / "authority")
        self.identity = self.issue(Role.COORDINATOR, "coordinator-0")
        self.address = postgres_address(self.nodes, self.identity)
        for index in self.members:
            self.configure(index, self.members)

    def configure(self, index: int, members: list[int]) -> None:
        identity = self.root / "identities" / member_name(index)
        config = StoreConfig(
            nodes=[self.nodes[member] for member in members],
            index=members.index(index),
            data_dir=str(self.folder(index)),
            identity=str(identity if identity.exists() else self.issue(Role.STORE, identity.name)),
            **self._settings,
        )
        (self.root / f"{index}.toml").write_text(config.toml())

    def recruit(self, staying: Iterable[int], count: int = 1) -> list[int]:
        """Starts new nodes, which are to be the members together with those that stay."""
        new = list(range(len(self.nodes), len(self.nodes) + count))
        self.nodes += [f"{HOST}:{self._ports.reserve_run(PORTS)}" for _ in new]
        self.members = [*staying, *new]
        for index in new:
            self.configure(index, self.members)
        self.start(*new)
        return new

    def issue(self, role: Role, name: str) -> Path:
        return self.authority.issue(role, name, self.root / "identities" / name, hosts=[HOST])

    def folder(self, index: int) -> Path:
        return self.root / f"node {index}"

    def logs(self) -> str:
        return "".join(log.read_text(errors="replace") for log in sorted(self.root.glob("*.log")))

    def log(self, index: int) -> str:
        return (self.root / f"{index}.log").read_text(errors="replace")

    def start(self, *indexes: int) -> None:
        for index in indexes or self.members:
            command = sys.executable, "-m", "enbanc", "store", "node", "--config", self.root / f"{index}.toml"
            with (self.root / f"{index}.log").open("ab") as log:
                self._processes[index] = subprocess.Popen(command, stdout=log, stderr=log)

    def tree(self, index: int) -> list[psutil.Process]:
        return processes.family(self._processes[index].pid)

    def ended(self, index: int) -> bool:
        return self._processes[index].poll() is not None

    def program(self, index: int, part_of_command: str) -> psutil.Process:
        for process in self.tree(index):
            with contextlib.suppress(psutil.NoSuchProcess):
                if part_of_command in " ".join(process.cmdline()):
                    return process
        raise LookupError(part_of_command)

    async def stop_intake(self, index: int) -> None:
        """Freezes a standby's receiver. That is replaced whenever its disk turns slow, so it may be away."""

        def stopped() -> bool:
            with contextlib.suppress(LookupError, psutil.NoSuchProcess):
                self.program(index, "walreceiver").suspend()
                return True
            return False

        await until(stopped)

    def drop_intake(self, index: int) -> None:
        """Ends a frozen receiver. SIGKILL would crash PostgreSQL, and so end the node's proof."""
        receiver = self.program(index, "walreceiver")
        for number in signal.SIGTERM, signal.SIGCONT:
            processes.send([receiver], number)

    def signal(self, index: int, number: int) -> None:
        """To every process of a node."""
        if number == signal.SIGSTOP:
            processes.freeze([self._processes[index].pid])
        else:
            processes.send(self.tree(index), number)

    def kill(self, *indexes: int) -> None:
        nodes = [self._processes.pop(index) for index in indexes or tuple(self._processes)]
        processes.wait_until_dead(processes.kill(node.pid for node in nodes))
        for node in nodes:
            node.wait()

    def revive(self) -> None:
        for index in self.members:
            if index in self._processes:
                self.signal(index, signal.SIGCONT)
            else:
                self.start(index)

    def stop(self, *indexes: int) -> None:
        indexes = indexes or tuple(self._processes)
        for index in indexes:
            self.signal(index, signal.SIGCONT)
            self._processes[index].terminate()
        for index in indexes:
            self._processes.pop(index).wait(60)

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()
        self._ports.close()
        for folder in [*self.root.glob("node *"), *self.root.glob("old *")]:
            shutil.rmtree(folder)

    def snapshot(self, index: int) -> None:
        """Copies the node's disk as a power cut would leave it."""
        shutil.rmtree(self.root / f"old {index}", ignore_errors=True)
        self.signal(index, signal.SIGSTOP)
        shutil.copytree(self.folder(index), self.root / f"old {index}", ignore=shutil.ignore_patterns("etcd"))
        self.signal(index, signal.SIGCONT)

    @contextlib.contextmanager
    def without_spare_log(self, index: int) -> Iterator[None]:
        """For damage to the log that the node cannot mend. One that runs begins a new copy at once."""
        shutil.rmtree(self.folder(index) / spare.FOLDER, ignore_errors=True)
        yield
        shutil.rmtree(self.folder(index) / spare.FOLDER, ignore_errors=True)

    def swap_disk(self, index: int, disk: str) -> None:
        if disk != "same":
            shutil.rmtree(self.folder(index))
        if disk == "old":
            (self.root / f"old {index}").rename(self.folder(index))

    async def drop_tables(self) -> None:
        async with Store(connect(self.address)) as store:
            await store.database.define(["DROP SCHEMA enbanc CASCADE"])

    async def command(self, *arguments: str | Path) -> str:
        """What `enbanc store` prints, whether or not it finds a problem."""
        line = sys.executable, "-m", "enbanc", "store", *arguments
        process = await asyncio.create_subprocess_exec(*line, stdout=subprocess.PIPE)
        return (await process.communicate())[0].decode()

    async def roles(self) -> list[str | None]:
        return [status and status.role for status in await survey(self.nodes, self.identity)]

    async def wait_for(self, condition: Callable[[list[str | None]], bool]) -> list[str | None]:
        async with asyncio.timeout(120):
            while not condition(roles := await self.roles()):  # noqa: ASYNC110
                await asyncio.sleep(0.1)
        return roles

    async def shows(self, condition: Callable[[list[Status | None]], bool]) -> None:
        async with asyncio.timeout(120):
            while not condition(await survey(self.nodes, self.identity)):  # noqa: ASYNC110
                await asyncio.sleep(0.1)

    async def logged(self, index: int, words: str, since: int = 0) -> None:
        await until(lambda: words in self.log(index)[since:])

    async def healthy(self) -> tuple[int, ...]:
        """Waits for a primary and standbys that have all caught up, and returns them in that order."""
        wanted = ["primary"] + ["standby"] * (len(self.members) - 1)
        roles = await self.wait_for(lambda roles: sorted(str(roles[n]) for n in self.members) == wanted)
        return tuple(sorted(self.members, key=roles.__getitem__))

    async def archived(self, after: float = 0) -> None:
        """Waits until each node can restore the same last backup, and none from that moment or before."""
        async with asyncio.timeout(120):
            while True:
                states = [each and each.archive for each in await survey(self.nodes, self.identity)]
                if all(each and each.since > after and each.newest == states[0].newest for each in states):
                    return
                await asyncio.sleep(0.1)

    async def votes(self, *indexes: int) -> None:
        """Waits until these nodes have voted in the same recess."""
        async with asyncio.timeout(120):
            while True:
                statuses = await survey([self.nodes[index] for index in indexes], self.identity)
                recesses = {
                    each and each.vote and each.role == "voting" and each.vote.recess for each in statuses
                }
                if len(recesses) == 1 and all(recesses):
                    return
                await asyncio.sleep(0.1)
