"""A test cluster on several machines: one directory is prepared, copied, and run by each host."""

import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from enbanc.lab.cluster import ClusterError
from enbanc.lab.conditions import Conditions, read_json
from enbanc.lab.drafting import Drafting, choose, put_back_own
from enbanc.lab.home import Home, Progress
from enbanc.lab.keeper import Keeper
from enbanc.lab.layout import PORTS, Address, Layout
from enbanc.lab.manifest import Manifest, manifest_path, write_json
from enbanc.lab.supervisor import Supervisor
from enbanc.lab.topology import Hosts, of_role, role_of
from enbanc.lab.up import Running
from enbanc.lab.warm import warming

FIRST_PORT = 8400


class Spread(msgspec.Struct, frozen=True):
    """All that a host needs besides the keys. It holds no path, so the directory can be moved."""

    conditions: Conditions
    hosts: Hosts
    drafting: Drafting
    addresses: dict[str, Address]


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
        home.remember(msgspec.structs.replace(home.identity(), roster=roster))
        spread = Spread(conditions, hosts, drafting, _addresses(hosts, first_port))
        layout = Layout(home, conditions, roster, spread.addresses, spread.drafting)
        for name in hosts.nodes:
            layout.identity(name)
        write_json(_spread_path(home), spread)
        manifest = home.manifest(layout.urls)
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
        layout = Layout(home, spread.conditions, roster, spread.addresses, spread.drafting)
        supervisor = stack.enter_context(Supervisor(lock, parent))
        supervisor.start(layout.nodes(names))
        if gateways := of_role("gateway", names):
            stack.enter_context(Keeper(home, layout.store(gateways[0]), roster))
        host = Running(supervisor, home.manifest(layout.urls), path)
        stack.callback(path.unlink, missing_ok=True)
        host.publish()
        yield host


def _spread_path(home: Home) -> Path:
    return home.root / "spread.json"


def _addresses(hosts: Hosts, port: int) -> dict[str, Address]:
    """No two nodes share a port, so hosts may share an address."""
    machines = {node: host.address for host in hosts.hosts for node in host.nodes}
    addresses = {}
    for role in "gateway", "coordinator", "store", "worker":
        for node in of_role(role, machines):
            addresses[node] = Address(machines[node], port)
            port += PORTS[role]
    return addresses
