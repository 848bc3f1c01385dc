"""Which processes make up a local cluster, and how each is configured."""

import sys
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from enbanc.config import Config, CoordinatorConfig, GatewayConfig, WorkerConfig
from enbanc.domain.roster import Roster
from enbanc.lab.conditions import Conditions, firm_name
from enbanc.lab.home import Home
from enbanc.lab.links.emulator import HOST, LinksConfig, Route
from enbanc.lab.manifest import write_json, write_private
from enbanc.lab.ports import Ports
from enbanc.lab.supervisor import Node


@dataclass(frozen=True, kw_only=True)
class Options:
    """The choices of `enbanc up` that shape the cluster."""

    port: int = 8400
    preferred_port: int = 0
    """The first to try when `port` is 0."""
    draft_tokens: int | None = None
    drafter: str | None = None
    """A folder, or `none`. By default the stand-in drafter."""


class Layout:
    """Workers dial the link emulator, which dials the coordinator, so every firm's bytes cross its link."""

    def __init__(self, home: Home, conditions: Conditions, options: Options, ports: Ports, port: int) -> None:
        self._home = home
        self._conditions = conditions
        self._options = options
        self._gateway = port
        self._coordinator = ports.reserve()
        self._controls = ports.reserve()
        self._routes = [
            Route(firm, ports.reserve(), self._coordinator) for firm in range(len(conditions.firms))
        ]
        home.node("store").mkdir(parents=True, exist_ok=True)
        self.store = f"sqlite://{home.node('store') / 'store.db'}"
        self.urls = [f"http://{HOST}:{port}"]
        self.links = f"http://{HOST}:{self._controls}"

    def nodes(self, roster: Roster) -> list[Node]:
        """Write every node's configuration."""
        gateway = GatewayConfig(
            store=self.store, name="gateway-0", listen=f"{HOST}:{self._gateway}", max_k=roster.vocabulary.size
        )
        return [
            self._emulator(),
            self._node("coordinator", "coordinator-0", self._coordinator_config()),
            self._node("gateway", gateway.name, gateway),
            *map(self._worker, range(len(self._conditions.firms))),
        ]

    def _emulator(self) -> Node:
        folder = self._home.node("links")
        key = self._home.identity().admin_key
        write_json(folder / "links.json", LinksConfig(self._conditions, self._routes, self._controls, key))
        command = [sys.executable, "-m", "enbanc.lab.links", str(folder / "links.json")]
        return Node(role="link", name="links", command=command, data_dir=folder, log=self._home.log("links"))

    def _coordinator_config(self) -> CoordinatorConfig:
        drafter, depth = self._options.drafter, self._options.draft_tokens
        config = CoordinatorConfig(
            store=self.store,
            listen=f"{HOST}:{self._coordinator}",
            drafter=None if drafter == "none" else str(Path(drafter or self._home.drafter).resolve()),
        )
        return config if depth is None else replace(config, draft_tokens=depth)

    def _worker(self, index: int) -> Node:
        firm = self._conditions.firms[index]
        config = WorkerConfig(
            firm=firm_name(index),
            models=[str(self._home.model(index))],
            coordinators=[f"{HOST}:{route.port}" for route in self._routes if route.firm == index],
            pass_ms=firm.pass_ms,
            position_us=firm.position_us,
            stall_rate=firm.stall_rate,
            stalls_per_s=firm.stalls_per_s,
            stall_ms=firm.stall_ms,
        )
        return self._node("worker", f"{config.firm}/{config.server}", config, index)

    def _node(self, role: str, name: str, config: Config, firm: int | None = None) -> Node:
        # The file is outside the node's folder, so that wiping the folder loses only what a disk would.
        path = self._home.root / "config" / f"{name.replace('/', '-')}.toml"
        write_private(path, config.toml().encode())
        command = [sys.executable, "-m", "enbanc", role, "--config", str(path)]
        folder, log = self._home.node(name), self._home.log(name)
        return Node(role=role, name=name, command=command, data_dir=folder, log=log, firm=firm)
