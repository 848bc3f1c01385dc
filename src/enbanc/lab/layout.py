"""How each process of a cluster is configured."""

import math
import sys
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from enbanc.config import DEFAULT_MAX_ENTRIES, Config, CoordinatorConfig, GatewayConfig, WorkerConfig, load
from enbanc.coordinator.cells.table import FEW_COORDINATORS
from enbanc.domain.roster import Roster
from enbanc.files import write_private
from enbanc.lab.conditions import Conditions, firm_name
from enbanc.lab.drafting import Drafting
from enbanc.lab.home import Home
from enbanc.lab.links.emulator import HOST, LinksConfig
from enbanc.lab.manifest import settings_path, write_json
from enbanc.lab.roll_outs import keep_rolled_out
from enbanc.lab.supervisor import Node
from enbanc.lab.topology import of_role, role_of, seat_of
from enbanc.replica import config as replica
from enbanc.replica.postgres.installed import require_programs
from enbanc.store.address import is_postgres
from enbanc.store.postgres.servers import postgres_address
from enbanc.wire.identity.authority import Authority
from enbanc.wire.identity.credentials import Role
from enbanc.wire.proxies import DIRECT
from enbanc.wire.twins import MAX_TWINS

PORTS = {"gateway": 1, "coordinator": 2, "store": replica.PORTS, "worker": 1}
"""How many consecutive ports a node of each role listens on."""


class Address(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"{self.host}:{self.port}"

    def listen(self, offset: int = 0) -> str:
        return f"{HOST if self.host == HOST else '0.0.0.0'}:{self.port + offset}"


class Layout:
    """With `links`, workers reach the coordinators through the link emulator, as their proxy."""

    def __init__(
        self,
        home: Home,
        conditions: Conditions,
        roster: Roster,
        addresses: Mapping[str, Address],
        drafting: Drafting,
        links: LinksConfig | None = None,
        max_entries: int = DEFAULT_MAX_ENTRIES,
    ) -> None:
        self._home = home
        self._conditions = conditions
        self._roster = roster
        self._addresses = addresses
        self._drafting = drafting
        self._links = links
        self._max_entries = max_entries
        self._authority = Authority.create(home.root / "authority")
        self.urls = [f"http://{address}" for address in self._of("gateway")]

    def store(self, client: str) -> str:
        """The address by which a gateway or coordinator opens the store."""
        if nodes := self._of("store"):
            return postgres_address([str(node) for node in nodes], Path(self.identity(client)))
        if is_postgres(address := self._home.identity().store or ""):
            return address
        self._home.node("store").mkdir(parents=True, exist_ok=True)
        return f"sqlite://{self._home.node('store') / 'store.db'}"

    def identity(self, name: str) -> str:
        """The node's identity folder, issued if need be."""
        role = Role.FIRM if role_of(name) == "worker" else Role(role_of(name))
        folder = self._home.root / "identities" / name.replace("/", "-")
        hosts = [self._addresses[name].host] if role == Role.STORE else []
        return str(self._authority.ensure(role, name.partition("/")[0], folder, hosts=hosts))

    def nodes(self, names: Iterable[str]) -> list[Node]:
        """Write these nodes' configurations."""
        names = list(names)
        for name in of_role("worker", names):
            keep_rolled_out(self._home, seat_of(name)[0], settings_path(self._home.root, name))
        configure = {
            "gateway": self._gateway,
            "coordinator": self._coordinator,
            "worker": self._worker,
            "store": self._replica,
        }
        return [self._node(name, configure[role_of(name)](name)) for name in names]

    def emulator(self, name: str = "links") -> Node:
        path = self._home.root / "config" / f"{name}.json"
        write_json(path, self._links)
        command = [sys.executable, "-m", "enbanc.lab.links", str(path)]
        folder, log = self._home.node(name), self._home.log(name)
        return Node(role="link", name=name, command=command, data_dir=folder, log=log)

    def _of(self, role: str) -> list[Address]:
        return [self._addresses[name] for name in of_role(role, self._addresses)]

    def _gateway(self, name: str) -> Config:
        address = self._addresses[name]
        fixed = {
            "name": name,
            "store": self.store(name),
            "identity": self.identity(name),
            "listen": address.listen(),
            "max_k": self._roster.vocabulary.size,
        }
        chosen = self._home.root / "gateway.toml"
        config = load(GatewayConfig, chosen if chosen.exists() else None, fixed)
        return config if address.host == HOST else replace(config, behind_proxy=True)

    def _coordinator(self, name: str) -> Config:
        address, drafter, second = self._addresses[name], self._home.drafter, self._home.second_drafter
        config = CoordinatorConfig(
            name=name,
            store=self.store(name),
            identity=self.identity(name),
            listen=address.listen(),
            feed=address.listen(1),
            advertise=address.host,
            drafter=str(drafter) if drafter.exists() and self._drafting.drafter != "none" else None,
            drafter_pass_ms=self._conditions.drafter.pass_ms,
            drafter_position_us=self._conditions.drafter.position_us,
            second_drafter=str(second) if second.exists() else None,
            second_drafter_pass_ms=self._conditions.second_drafter.pass_ms,
            second_drafter_position_us=self._conditions.second_drafter.position_us,
        )
        depth = self._drafting.tokens
        return config if depth is None else replace(config, draft_tokens=depth)

    def _replica(self, name: str) -> Config:
        require_programs()
        fixed = {
            "nodes": [str(node) for node in self._of("store")],
            "index": of_role("store", self._addresses).index(name),
            "data_dir": str(self._home.node(name)),
            "identity": self.identity(name),
            "bind": self._addresses[name].listen().rpartition(":")[0],
        }
        chosen = self._home.store_settings
        return load(replica.StoreConfig, chosen if chosen.exists() else None, fixed)

    def _worker(self, name: str) -> Config:
        index, server = seat_of(name)
        firm, targets = self._conditions.firms[index], self._of("coordinator")
        if len(targets) > FEW_COORDINATORS:  # As a front would, it leads each server to one.
            targets = [targets[(index + server) % len(targets)]]
        twins = [
            self._addresses[each] for each in of_role("worker", self._addresses) if seat_of(each)[0] == index
        ]
        linked = 1 < len(twins) <= MAX_TWINS and server < len(twins) and firm.state_us < math.inf
        return WorkerConfig(
            firm=firm_name(index),
            server=server,
            identity=self.identity(name),
            models=[str(folder) for folder in sorted(self._home.firm(index).glob("model*/"))],
            coordinators=[str(target) for target in targets],
            proxy=f"http://{HOST}:{self._links.ports[index]}" if self._links else DIRECT,
            max_entries=self._max_entries,
            record=str(self._home.node(name) / "disclosed.jsonl"),
            cache_tokens=self._conditions.cache_tokens,
            pass_ms=firm.pass_ms,
            position_us=firm.position_us,
            context_ns=firm.context_ns,
            pair_ns=firm.pair_ns,
            restore_us=firm.restore_us,
            open_tokens=firm.open_tokens or 0,
            twins=[str(twin) for twin in twins] if linked else [],
            state_us=firm.state_us if linked else 0,
            stall_rate=firm.stall_rate,
            stalls_per_s=firm.stalls_per_s,
            stall_ms=firm.stall_ms,
        )

    def _node(self, name: str, config: Config) -> Node:
        path, role = settings_path(self._home.root, name), role_of(name)
        write_private(path, config.toml().encode())
        command = ["store", "node"] if role == "store" else [role]
        return Node(
            role=role,
            name=name,
            command=[sys.executable, "-m", "enbanc", *command, "--config", str(path)],
            data_dir=self._home.node(name),
            log=self._home.log(name),
            firm=seat_of(name)[0] if role == "worker" else None,
        )
