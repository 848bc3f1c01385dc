"""A test cluster on several machines: one directory is prepared, copied, and run by each host."""

import contextlib
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from enbanc.lab import meters
from enbanc.lab.cluster import ClusterError
from enbanc.lab.conditions import Conditions, read_json
from enbanc.lab.drafting import Drafting, choose, put_back_own
from enbanc.lab.home import Home, Progress
from enbanc.lab.keeper import Keeper
from enbanc.lab.layout import PORTS, Address, Layout
from enbanc.lab.links.emulator import HOST, LinksConfig
from enbanc.lab.manifest import Manifest, manifest_path, write_json
from enbanc.lab.ports import Ports
from enbanc.lab.supervisor import Supervisor
from enbanc.lab.topology import Hosts, of_role, role_of, seat_of
from enbanc.lab.up import Running
from enbanc.lab.warm import warming
from enbanc.wire.address import split

FIRST_PORT = 8400


class Spread(msgspec.Struct, frozen=True):
    """All that a host needs besides the keys. It holds no path, so the directory can be moved."""

    conditions: Conditions
    hosts: Hosts
    drafting: Drafting
    addresses: dict[str, Address]
    meters: dict[str, Address] = {}
    """By host."""

    def servers(self, host: str | None = None) -> Counter[int]:
        """How many each firm has there, or in all."""
        nodes = self.hosts.nodes if host is None else self.hosts.host(host).nodes
        return Counter(seat_of(name)[0] for name in of_role("worker", nodes))

    def conditions_at(self, host: str) -> Conditions:
        """Hosts cannot share a cap, so each gets its servers' part of the firms' links and of the ingress."""
        here, everywhere, whole = self.servers(host), self.servers(), self.conditions

        def part(mbit_s: float | None, servers: int, of: int) -> float | None:
            return mbit_s * servers / of if mbit_s and servers else mbit_s

        firms = tuple(
            replace(firm, link_mbit_s=part(firm.link_mbit_s, here[at], everywhere[at]))
            for at, firm in enumerate(whole.firms)
        )
        ingress_mbit_s = part(whole.ingress_mbit_s, here.total(), everywhere.total())
        return replace(whole, firms=firms, ingress_mbit_s=ingress_mbit_s)


def prepare(
    directory: Path,
    hosts: Hosts,
    conditions: Conditions | None = None,
    *,
    drafting: Drafting | None = None,
    models: Sequence[Path] = (),
    first_port: int = FIRST_PORT,
    progress: Progress | None = None,
) -> Manifest:
    """Fill `directory` with models, keys, certificates and a `cluster.json` that lists no process."""
    home = Home(directory.resolve())
    with home.lock():
        conditions = home.settle_firms(conditions, hosts.firms)
        home.settle_store("postgres" if of_role("store", hosts.nodes) else "sqlite")
        put_back_own(home)
        home.install(hosts.firms, models, progress)
        drafting = (drafting or Drafting()).under(conditions)
        choose(home, drafting)
        roster = home.roster([firm.weight for firm in conditions.firms])
        home.write_roster(roster, current=True)
        home.remember(replace(home.identity(), roster=roster))
        spread = Spread(conditions, hosts, drafting, *_addresses(hosts, first_port))
        layout = Layout(home, conditions, roster, spread.addresses, spread.drafting)
        for name in hosts.nodes:
            layout.identity(name)
        write_json(_spread_path(home), spread)
        urls = {host: f"http://{address}" for host, address in spread.meters.items()}
        manifest = replace(home.manifest(layout.urls), hosts=urls)
        write_json(manifest_path(home.root), manifest)
    return manifest


def read_spread(home: Home) -> Spread:
    if not _spread_path(home).exists():
        raise ClusterError(f"{home.root} is not laid out for several hosts; run `enbanc prepare` first")
    return read_json(_spread_path(home), Spread)


def host_manifest_path(directory: Path, host: str) -> Path:
    """Like `cluster.json`, with one host's processes. It appears once they have been started."""
    return directory / "hosts" / f"{host}.json"


@contextlib.contextmanager
def running_host(
    home: Home, name: str, progress: Progress | None = None, parent: int | None = None
) -> Iterator[Running]:
    """Run one host's nodes, without waiting for any other host."""
    spread, path = read_spread(home), host_manifest_path(home.root, name)
    names, firms = spread.hosts.host(name).nodes, spread.conditions.firms
    with contextlib.ExitStack() as stack:
        lock = stack.enter_context(home.lock(name))
        path.unlink(missing_ok=True)
        if {"coordinator", "worker"} & set(map(role_of, names)):
            with warming() as warm_model:
                home.install(len(firms), (), progress)
                warm_model(home.model(0))
                warm_model(home.drafter)
        roster = home.roster([firm.weight for firm in firms])
        links = _links(home, spread, name, stack.enter_context(contextlib.closing(Ports())))
        layout = Layout(home, spread.conditions, roster, spread.addresses, spread.drafting, links)
        supervisor = stack.enter_context(Supervisor(lock, parent))
        supervisor.start([layout.emulator(f"links-{name}")] if links else [])
        supervisor.start(layout.nodes(names))
        if gateways := of_role("gateway", names):
            stack.enter_context(Keeper(home, layout.store(gateways[0]), roster))
        controls = f"http://{HOST}:{links.control_port}" if links else None
        host = Running(supervisor, home.manifest(layout.urls, controls), path)
        if address := spread.meters.get(name):
            stack.enter_context(meters.serving(split(address.listen()), home.root, lambda: host.manifest))
        stack.callback(path.unlink, missing_ok=True)
        host.publish()
        yield host


def _spread_path(home: Home) -> Path:
    return home.root / "spread.json"


def _links(home: Home, spread: Spread, host: str, ports: Ports) -> LinksConfig | None:
    if not (proxies := {firm: ports.reserve() for firm in spread.servers(host)}):
        return None
    targets = frozenset(str(spread.addresses[name]) for name in of_role("coordinator", spread.addresses))
    key = home.identity().admin_key
    return LinksConfig(spread.conditions_at(host), proxies, targets, ports.reserve(), key)


def _addresses(hosts: Hosts, port: int) -> tuple[dict[str, Address], dict[str, Address]]:
    """The nodes' and the hosts' meters'. No two share a port, so hosts may share an address."""
    machines = {node: host.address for host in hosts.hosts for node in host.nodes}
    addresses = {}
    for role in "gateway", "coordinator", "store", "worker":
        for node in of_role(role, machines):
            addresses[node] = Address(machines[node], port)
            port += PORTS[role]
    return addresses, {host.name: Address(host.address, port + at) for at, host in enumerate(hosts.hosts)}
