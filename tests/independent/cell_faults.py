"""Faults of a cluster that has several cells, and of servers that have no fixed numbers."""

import asyncio
import contextlib
import itertools
import re
import shutil
import subprocess
import tomllib
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path

import psutil

from enbanc.lab import processes
from enbanc.lab.manifest import Process, settings_path
from tests.independent.command import ENBANC, PATIENCE_S, Stuck, until
from tests.independent.faults import Fault, Faults, freeze, kill

AWAY_S = 16
"""Longer than the table of cells keeps a lost node's place, so that whoever returns has an old table."""


class CellFaults(Faults):
    _newcomers = itertools.count()

    def by_name(self) -> dict[str, Fault]:
        ways = ["kill", "freeze", *["cut"] * self.options.cut_twins]
        faults: dict[str, Fault] = {f"{how}-cell": partial(self.lose_cell, how) for how in ways}
        faults |= {"churn-in-takeover": self.churn_in_takeover, "succeed-frozen": self.succeed_frozen}
        if self.minority:
            faults["depose-primary-in-takeover"] = self.depose_primary_in_takeover
        return super().by_name() | faults

    async def lose_cell(self, how: str) -> None:
        """A cut leaves its coordinators the store, and nothing else."""
        coordinators, servers = await self._a_cell()
        pids = [node.pid for node in (*coordinators, *servers.values())]
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(processes.held(self.cluster.supervisor))
            if how == "cut":
                settings = [tomllib.loads(self._settings(node).read_text()) for node in coordinators]
                addresses = [each[key] for each in settings for key in ("listen", "feed")]
                stack.enter_context(self.cluster.cut_at(addresses, "dport", "sport"))
            elif how == "freeze":
                await stack.enter_async_context(self._frozen(pids))
            else:
                await kill(pids)
            with self.episode(f"a cell away ({how})", survivable=True, down=[*servers] * (how != "cut")):
                await asyncio.sleep(AWAY_S)

    async def churn_in_takeover(self) -> None:
        """As a coordinator dies, each firm stops one server of its cell, loses another, and starts two."""
        await self._drop_numbers()
        coordinators, servers = await self._a_cell()
        own = [[node for node in servers.values() if node.firm == firm] for firm in self.firms]
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(processes.held(self.cluster.supervisor))
            await kill([coordinators[0].pid, *(nodes[0].pid for nodes in own)])
            for nodes in own:
                psutil.Process(nodes[1].pid).terminate()
            logs = [await stack.enter_async_context(self._newcomer(x)) for nodes in own for x in nodes[:2]]
            with self.episode("servers change in a takeover", survivable=True):
                await until("the newcomers to serve", lambda: all("attached" in x.read_text() for x in logs))
                await kill([coordinators[1].pid])
                await asyncio.sleep(AWAY_S)
            processes.wake([psutil.Process(self.cluster.supervisor)])
            await self.recovered()
            await asyncio.sleep(AWAY_S)

    async def succeed_frozen(self) -> None:
        """A frozen server of each firm wakes to find that another process has its number."""
        await self._drop_numbers()
        _, servers = await self._a_cell()
        nodes = list({node.firm: node for node in servers.values()}.values())
        frozen = await freeze(node.pid for node in nodes)
        async with contextlib.AsyncExitStack() as stack:
            logs = [await stack.enter_async_context(self._newcomer(node)) for node in nodes]
            await until("the newcomers to serve", lambda: all("attached" in x.read_text() for x in logs))
            processes.wake(frozen)
            with self.episode("two processes have one number", survivable=True):
                await asyncio.sleep(AWAY_S)

    async def depose_primary_in_takeover(self) -> None:
        """The primary wakes after another was elected, together with a cell that never heard of that."""
        coordinators, servers = await self._a_cell()
        nodes = (await self.cluster.stores())[0], *coordinators, *servers.values()
        async with self._frozen([node.pid for node in nodes]):
            with self.episode("the primary and a cell away", down=[*servers]):
                await asyncio.sleep(AWAY_S)
        async with self._read_back_afterwards():
            await asyncio.sleep(1)

    async def _a_cell(self) -> tuple[list[Process], dict[str, Process]]:
        """The busiest, once every node is in a cell. Its servers are by their present numbers."""
        client, workers = self.clients, self.cluster.nodes("worker")
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S):
                while True:
                    report = (await client.insist("cells", "GET /v1/admin/status", client.admin_key))["body"]
                    seats = {
                        f"{firm['name']}/{server['number']}": server["cells"]
                        for firm in report["firms"]
                        for server in firm["servers"]
                        if server["state"] == "serving" and len(server["cells"]) == 1
                    }
                    cells, named = report["cells"], {present_name(node): node for node in workers}
                    is_even = len(cells) > 1 and all(cell["coordinators"] > 1 for cell in cells)
                    if is_even and seats.keys() == named.keys():
                        cell = max(cells, key=lambda cell: cell["sessions"])["number"]
                        names = [each["name"] for each in report["coordinators"] if each["cell"] == cell]
                        servers = {name: node for name, node in named.items() if seats[name] == [cell]}
                        return [*map(self.cluster.manifest.process, names)], servers
                    await asyncio.sleep(1)
        raise Stuck(f"waited {PATIENCE_S} s for cells that share no server: {report}")

    def _settings(self, node: Process) -> Path:
        return settings_path(self.cluster.directory, node.name)

    async def _drop_numbers(self) -> None:
        """All servers restart without their `server`, and with more addresses for twins."""
        nodes = [x for x in self.cluster.nodes("worker") if "\nserver = " in self._settings(x).read_text()]
        spare = {firm: [self.cluster.spare_address() for _ in range(2)] for firm in self.firms}
        for node in nodes:
            text = re.sub(r"\nserver = \d+", "", (file := self._settings(node)).read_text())
            twins = tomllib.loads(text)["twins"] + spare[node.firm]
            file.write_text(re.sub(r"\ntwins = \[[^]]*]", f"\ntwins = {twins}", text))
        await kill(node.pid for node in nodes)
        await self.recovered()

    @contextlib.asynccontextmanager
    async def _newcomer(self, like: Process) -> AsyncIterator[Path]:
        """Another server of that one's firm, with a disk of its own. Yields its log, and ends by SIGTERM."""
        folder = self.cluster.directory / f"newcomer-{next(self._newcomers)}"
        text = self._settings(like).read_text()
        identity = tomllib.loads(text)["identity"]
        settings = (tomllib.loads(self._settings(x).read_text()) for x in self.cluster.nodes("coordinator"))
        # In a large cluster the lab lists just one, where a firm would list a front.
        text = re.sub(r"\ncoordinators = .*", f"\ncoordinators = {[x['listen'] for x in settings]}", text)
        shutil.copytree(identity, folder, ignore=shutil.ignore_patterns("*.json", "accused-*"))
        (file := folder / "worker.toml").write_text(
            text.replace(identity, str(folder)).replace(like.data_dir, str(folder))
        )
        with (log := folder / "worker.log").open("w") as output:
            server = await asyncio.create_subprocess_exec(
                *ENBANC, "worker", "--config", file, stdout=output, stderr=subprocess.STDOUT
            )
        try:
            yield log
        finally:
            server.terminate()
            await server.wait()


def present_name(server: Process) -> str:
    """Its firm and number, by its log."""
    numbers = re.findall(r"numbered.*server=(\d+)", Path(server.log).read_text())
    return f"{server.name.partition('/')[0]}/{numbers[-1]}" if numbers else server.name
