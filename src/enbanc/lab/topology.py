"""Which nodes a cluster has, and the machines that they run on."""

import itertools
import os
import re
import statistics
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from enbanc.errors import Explained
from enbanc.lab.conditions import firm_name, read_json
from enbanc.replica.config import SIZES

StoreKind = Literal["sqlite", "postgres"]
_NAME = re.compile(r"(gateway|coordinator|store)-\d+|firm-\d+/\d+")


class TopologyError(Explained, ValueError):
    """Nodes that do not make a cluster."""


def usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


def default_coordinators(servers: Sequence[int]) -> int:
    """Each coordinator shortens a round by its share of the work, as long as it has a core to itself.

    Their number is a multiple of the usual firm's `servers` if it can be, so that each hears from one server.
    """
    most, usual = min(max(usable_cores() // 5, 1), 6), statistics.mode(servers)
    return most // usual * usual or most


def role_of(node: str) -> str:
    return "worker" if "/" in node else node.partition("-")[0]


def seat_of(worker: str) -> tuple[int, int]:
    """The firm's index and the server's number."""
    firm, _, server = worker.removeprefix("firm-").partition("/")
    return int(firm), int(server)


def node_names(
    servers: Sequence[int],
    *,
    coordinators: int = 1,
    gateways: int = 1,
    store: str = "sqlite",
    store_nodes: int = SIZES[0],
) -> list[str]:
    """`servers` is how many each firm runs."""
    counts = {"store": store_nodes * (store == "postgres"), "coordinator": coordinators, "gateway": gateways}
    names = [f"{role}-{number}" for role, count in counts.items() for number in range(count)]
    return names + [f"{firm_name(firm)}/{at}" for firm, count in enumerate(servers) for at in range(count)]


def of_role(role: str, nodes: Iterable[str]) -> list[str]:
    return sorted((node for node in nodes if role_of(node) == role), key=lambda node: (len(node), node))


class Host(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: Annotated[str, msgspec.Meta(pattern=r"^[\w.-]{1,64}\Z")]
    address: Annotated[str, msgspec.Meta(pattern=r"^[\w.-]{1,253}\Z")]
    """The IPv4 address or name by which the other hosts reach it."""
    nodes: list[str]


class Hosts(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A hosts file. With `store-0` to `store-2` or `store-4` the store is PostgreSQL, with none SQLite."""

    hosts: list[Host]

    def __post_init__(self) -> None:
        for name in self.nodes:
            if not _NAME.fullmatch(name):
                raise TopologyError(f"{name!r} is not like gateway-0, coordinator-0, store-0 or firm-00/0")
        for names in self.nodes, [host.name for host in self.hosts]:
            if twice := next((a for a, b in itertools.pairwise(sorted(names)) if a == b), None):
                raise TopologyError(f"{twice} is listed twice")
        if not (of_role("gateway", self.nodes) and of_role("coordinator", self.nodes)):
            raise TopologyError("a cluster needs a gateway and a coordinator")
        stores = of_role("store", self.nodes)
        if stores not in ([f"store-{number}" for number in range(size)] for size in (0, *SIZES)):
            raise TopologyError("the store's nodes are store-0 to store-2 or store-4, or none for SQLite")
        if not stores and sum(set(map(role_of, host.nodes)) - {"worker"} != set() for host in self.hosts) > 1:
            raise TopologyError("with SQLite, all gateways and coordinators must share one host")

    @property
    def nodes(self) -> list[str]:
        return [node for host in self.hosts for node in host.nodes]

    @property
    def firms(self) -> int:
        """The number of firms, each of which has a server."""
        named = {node.partition("/")[0] for node in of_role("worker", self.nodes)}
        for firm in map(firm_name, range(max(len(named), 1))):
            if firm not in named:
                raise TopologyError(f"no host runs a server of {firm}")
        return len(named)

    def host(self, name: str) -> Host:
        for host in self.hosts:
            if host.name == name:
                return host
        raise TopologyError(f"no host is named {name}; there are {', '.join(h.name for h in self.hosts)}")


def deal(nodes: Sequence[str], addresses: Sequence[str]) -> list[Host]:
    """Hosts named after their addresses, with equal runs of the nodes. So a firm's servers stay together."""
    ends = [len(nodes) * index // len(addresses) for index in range(len(addresses) + 1)]
    runs = zip(addresses, itertools.pairwise(ends), strict=True)
    return [Host(at, at, list(nodes[start:end])) for at, (start, end) in runs if start < end]


def load_hosts(path: Path) -> Hosts:
    return read_json(path, Hosts)
