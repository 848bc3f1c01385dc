"""A redundant cluster on pretended machines, and how to tell whether it is whole."""

import asyncio
import contextlib
import re
import sys
import tomllib
from pathlib import Path
from subprocess import PIPE, STDOUT
from typing import Self

import aiohttp
import msgspec

from enbanc.coordinator.cells.revision import SERVERS
from enbanc.domain.health import Report
from enbanc.lab import processes
from enbanc.lab.bench.client import bearer, connect
from enbanc.lab.chaos.clients import PATIENCE_S, now
from enbanc.lab.chaos.disks import Disk, mount_disk
from enbanc.lab.chaos.machine import Machine
from enbanc.lab.chaos.network import Network
from enbanc.lab.chaos.record import ChaosError, Diagnosis
from enbanc.lab.conditions import Conditions, firm_name
from enbanc.lab.home import Home
from enbanc.lab.spread import prepare
from enbanc.lab.topology import Host, Hosts, StoreKind, node_names, of_role, role_of
from enbanc.replica.health.status import survey

SQLITE = "store"
"""Stands for the SQLite file's disk, which is no node."""
EXPOSED_FIRMS = 2
"""So many firms have two servers on a machine each, and suffer the faults. The rest share one machine."""
_SERVING = re.compile(r"^enbanc_server_up\{.*\} 1", re.MULTILINE)


def _cells(report: Report) -> list[list[str]]:
    """Each one's nodes."""
    nodes = [(each.name, [each.cell]) for each in report.coordinators if each.cell is not None]
    nodes += [(f"{firm.name}/{x.number}", x.cells) for firm in report.firms for x in firm.servers]
    return [[name for name, cells in nodes if cell.number in cells] for cell in report.cells]


class Site:
    """Two gateways, two coordinators, the firms' servers and the store. `cells` makes two cells."""

    def __init__(
        self,
        directory: Path,
        conditions: Conditions,
        store: StoreKind,
        *,
        spares: bool,
        shims: bool,
        cells: bool = False,
    ) -> None:
        self._home = Home(directory)
        self._conditions = conditions
        self._shims = shims
        firms = [firm_name(firm) for firm in range(len(conditions.firms))]
        self._firms = firms[:EXPOSED_FIRMS]
        servers = [2 * SERVERS] * len(firms) if cells else conditions.servers(1)
        self._nodes = node_names(servers, coordinators=4 if cells else 2, gateways=2, store=store)
        self._cells = cells
        seconds = [f"{firm}/1" for firm in (firms if spares else self._firms)]
        self._nodes += [server for server in seconds if server not in self._nodes]
        self._stores = of_role("store", self._nodes)
        self._machines: dict[str, Machine] = {}
        self._disks: dict[str, Disk] = {}

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as stack:
            self.network = stack.enter_context(contextlib.closing(Network()))
            hosts = []
            for name in dict.fromkeys(map(self._host_of, self._nodes)):
                self._machines[name] = machine = Machine(self._home.root, name, *self.network.add())
                hosts.append(
                    Host(name, machine.address, [n for n in self._nodes if self._host_of(n) == name])
                )
            self._manifest = prepare(self._home.root, Hosts(hosts), self._conditions)
            for node in (*(self._stores or [SQLITE]), *self._exposed_servers()):
                self._disks[node] = stack.enter_context(contextlib.closing(mount_disk(self._home.node(node))))
            for machine in self._machines.values() if self._shims else ():
                machine.clock.preload(machine.environment)
                machine.flushes.preload(machine.environment)
            stack.callback(self.power_off)
            self.power_on()
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    def machine(self, node: str) -> Machine:
        return self._machines[self._host_of(node)]

    def disk(self, node: str) -> Disk:
        return self._disks[node]

    def servers(self, firm: str) -> list[str]:
        return [node for node in self._nodes if node.startswith(f"{firm}/")]

    async def holders(self, role: str) -> list[str]:
        """Whatever a fault of this role could hit now."""
        if role in ("primary", "standby"):
            deadline = now() + PATIENCE_S
            while not (found := [node for node, held in (await self._roles()).items() if held == role]):
                if now() > deadline:
                    raise ChaosError(f"the store has no {role}")
                await asyncio.sleep(0.1)
            return found
        if role.startswith("cell"):
            parts = {"cell": "", "cell-coordinators": "coordinator", "cell-servers": self._firms[0]}
            cells = _cells(await self._report(self._manifest.url))
            return [" ".join(node for node in cell if node.startswith(parts[role])) for cell in cells]
        named = {"server": self._exposed_servers(), "firm": self._firms, "sqlite": [SQLITE], "all": [""]}
        return named.get(role) or of_role(role, self._nodes)

    async def another_standby(self, node: str) -> str:
        return next(name for name in await self.holders("standby") if name != node)

    async def diagnose(self) -> Diagnosis:
        """Runs `enbanc status` as an operator would."""
        command = sys.executable, "-m", "enbanc", "status", "--dir", self._home.root
        began = now()
        process = await asyncio.create_subprocess_exec(*command, stdout=PIPE, stderr=STDOUT)
        said, _ = await process.communicate()
        return Diagnosis(now() - began, " ".join(said.decode().partition("\nRoster ")[0].split()))

    def power_on(self) -> None:
        for machine in self._machines.values():
            machine.power_on()

    def power_off(self) -> None:
        processes.kill(machine.supervisor for machine in self._machines.values() if machine.running)

    def lose_unflushed_writes(self) -> None:
        for disk in self._disks.values():
            disk.lose_power()

    async def started(self) -> None:
        if missing := await self.whole(patience_s=5 * PATIENCE_S):  # kernels may have to be compiled
            raise ChaosError(f"the cluster did not start: {missing}")

    async def whole(self, patience_s: float = PATIENCE_S) -> str:
        """Wait until every node does its job. Returns what is still wrong, if that never happens."""
        deadline = now() + patience_s
        while (missing := await self._missing()) and now() < deadline:
            for machine in self._machines.values():
                if not machine.running:
                    log = machine.log.read_text(encoding="utf-8", errors="replace")
                    return f"machine {machine.name} has stopped:\n{log[-2000:]}"
            await asyncio.sleep(0.25)
        return missing

    async def _missing(self) -> str:
        if self._stores and sorted((roles := await self._roles()).values()) != [
            "primary",
            "standby",
            "standby",
        ]:
            return f"the store's nodes are {roles}"
        links = len(of_role("worker", self._nodes)) * 2
        for url in self._manifest.urls:
            try:
                async with asyncio.timeout(5), connect(url) as http:
                    response = await http.get("/metrics", headers=bearer(self._manifest.admin_key))
                    serving = len(_SERVING.findall(await response.text()))
                    cells = _cells(await self._report(url)) if self._cells else []
            except (aiohttp.ClientError, TimeoutError):
                return f"the gateway at {url} does not answer"
            if serving != links:
                return f"the gateway at {url} knows of {serving} of the {links} links to servers"
            if self._cells and [len(of_role("coordinator", cell)) for cell in cells] != [2, 2]:
                return f"the gateway at {url} knows of the cells {cells}"
        return ""

    async def _report(self, url: str) -> Report:
        async with connect(url) as http:
            response = await http.get("/v1/admin/status", headers=bearer(self._manifest.admin_key))
            response.raise_for_status()
            return msgspec.json.decode(await response.read(), type=Report)

    async def _roles(self) -> dict[str, str]:
        path = self._home.root / "config" / f"{self._stores[0]}.toml"
        if not path.exists():
            return {}
        config = tomllib.loads(path.read_text(encoding="utf-8"))
        statuses = await survey(config["nodes"], Path(config["identity"]))
        return {
            node: each.role if each else "silent" for node, each in zip(self._stores, statuses, strict=True)
        }

    def _exposed_servers(self) -> list[str]:
        return [server for firm in self._firms for server in self.servers(firm)]

    def _host_of(self, node: str) -> str:
        if role_of(node) == "worker":
            return node.replace("/", "-") if self._cells or node in self._exposed_servers() else "firms"
        return node if self._stores else "centre"
