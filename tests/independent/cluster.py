"""The cluster that the faults hit. It is run by the lab's code, which has no part in any verdict."""

import asyncio
import contextlib
import signal
import time
import tomllib
from collections.abc import Iterator
from subprocess import CompletedProcess

import psutil

from enbanc.lab import cluster, processes
from enbanc.lab.chaos import network
from enbanc.lab.manifest import Process
from enbanc.lab.ports import Ports
from tests.independent.command import PATIENCE_S, Stuck, enbanc, until

_PORTS = Ports()


def enter_private_network() -> None:
    """Run this program again with a loopback of its own, where it may drop packets."""
    network.isolate()
    network.run("ip", "link", "set", "lo", "up")


class Cluster(cluster.Cluster):
    def _is_whole(self) -> bool:
        alive = {node.pid for node in psutil.Process(self.supervisor).children() if processes.is_alive(node)}
        with contextlib.suppress(FileNotFoundError):
            listed = {node.pid for node in self.manifest.processes}
            return bool(listed) and listed <= alive
        return False

    async def whole(self) -> None:
        """Wait until every listed process is a live child of ours, and every store node is in service."""
        await until("every node to run", self._is_whole)
        deadline = time.monotonic() + PATIENCE_S
        while self.nodes("store") and (status := await self._store_status()).returncode:
            if time.monotonic() > deadline:
                raise Stuck(f"the store did not recover: {status.stdout}{status.stderr}")

    def nodes(self, role: str) -> list[Process]:
        return self.manifest.role(role)

    def servers(self, firm: int) -> list[int]:
        return [node.pid for node in self.nodes("worker") if node.firm == firm]

    def spare_address(self) -> str:
        return f"127.0.0.1:{_PORTS.reserve()}"

    def twins_cut(self, *ends: str) -> contextlib.AbstractContextManager[None]:
        """Drop the packets to (`dport`) or from (`sport`) the ports at which servers hear their twins."""
        settings = (tomllib.loads(file.read_text()) for file in self.directory.glob("config/firm-*.toml"))
        return self.cut_at([twin for each in settings for twin in each.get("twins", ())], *ends)

    @contextlib.contextmanager
    def cut_at(self, addresses: list[str], *ends: str) -> Iterator[None]:
        ports = ",".join({address.rpartition(":")[2] for address in addresses})
        rules = "".join(f"tcp {end} {{ {ports} }} drop; " for end in ends)
        network.run("nft", f"table ip twins {{ chain cut {{ type filter hook input priority 0; {rules}}}; }}")
        yield
        network.run("nft", "delete table ip twins")

    async def _store_status(self) -> CompletedProcess[str]:
        url = tomllib.loads((self.directory / "config/gateway-0.toml").read_text())["store"]
        return await enbanc("store", "status", "--store", url, check=False)

    async def stores(self) -> list[Process]:
        """The store nodes, the primary first."""
        while (status := await self._store_status()).returncode:
            await self.whole()
        pairs = zip(self.nodes("store"), status.stdout.splitlines(), strict=True)
        return [node for node, _ in sorted(pairs, key=lambda pair: "primary" not in pair[1])]

    async def catch(self, commands: list[list[str]]) -> set[int]:
        """Freeze the nodes with these command lines as they start, long before they can connect."""
        caught: set[psutil.Process] = set()

        def all_caught() -> bool:
            for node in psutil.Process(self.supervisor).children():
                with contextlib.suppress(psutil.NoSuchProcess):
                    if node.cmdline() in commands:
                        caught.add(node)
            processes.send(caught, signal.SIGSTOP)
            return len(caught) == len(commands)

        await until("the workers to start", all_caught)
        return {node.pid for node in caught}

    async def close(self) -> None:
        """A run that failed may have left nodes frozen."""
        with contextlib.suppress(cluster.ClusterError):
            processes.wake(processes.family(self.supervisor))
        await asyncio.to_thread(self.stop)
