"""A whole cluster on loopback, each node in its own process."""

import asyncio
import contextlib
import os
import sys
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from urllib.error import HTTPError

import msgspec

from enbanc.config import DEFAULT_MAX_ENTRIES
from enbanc.domain.health import Report
from enbanc.domain.roster import Roster
from enbanc.lab.cluster import ClusterError, fetch
from enbanc.lab.conditions import Conditions
from enbanc.lab.drafting import Drafting, choose, put_back_own
from enbanc.lab.hollow.nodes import hollowed, keep_apart
from enbanc.lab.home import Home, Progress
from enbanc.lab.keeper import Keeper, check_database
from enbanc.lab.layout import PORTS, Address, Layout
from enbanc.lab.links.emulator import HOST, LinksConfig
from enbanc.lab.manifest import Hollow, Manifest, manifest_path, write_json
from enbanc.lab.ports import Ports
from enbanc.lab.supervisor import Node, Supervisor
from enbanc.lab.topology import default_coordinators, node_names, of_role, role_of
from enbanc.lab.warm import warming
from enbanc.replica.archive import restoring
from enbanc.replica.election.membership import relocate
from enbanc.replica.postgres.disk import MEMBERS
from enbanc.store import StoreError, open_store
from enbanc.store.address import is_postgres
from enbanc.store.backup.backups import Restored
from enbanc.store.backup.stamps import when
from enbanc.store.tables.accounts import RULES_IN_DOUBT
from enbanc.wire.identity.authority import archive_key

_PATIENCE_S = 20.0
_FOUNDING_S = 120.0


@dataclass(frozen=True, kw_only=True)
class Options:
    """The choices of `enbanc up` that shape the cluster."""

    port: int = 8400
    preferred_port: int = 0
    """The first to try when `port` is 0."""
    coordinators: int | None = None
    gateways: int = 1
    servers_per_firm: int = 1
    store: str | None = None
    """`sqlite`, `postgres` or an address. By default the directory's own, or SQLite in a new one."""
    store_nodes: int | None = None
    models: Sequence[Path] = ()
    drafting: Drafting = field(default_factory=Drafting)
    max_entries: int = DEFAULT_MAX_ENTRIES
    restore: str | None = None
    """The off-site archive with which to fill the empty store first."""
    hollow: Hollow = field(default_factory=Hollow)


@dataclass
class _Revoked(Exception):
    """The gateway no longer takes the directory's admin key."""

    ready: bool


@dataclass
class Running:
    supervisor: Supervisor
    manifest: Manifest
    path: Path

    def publish(self) -> None:
        processes = self.supervisor.processes()
        self.manifest = msgspec.structs.replace(self.manifest, processes=processes, supervisor=os.getpid())
        write_json(self.path, self.manifest)

    def restarts(self) -> Iterator[Node]:
        """Keep the nodes up for ever, and name each that had to be restarted."""
        while True:
            if revived := self.supervisor.tend():
                self.publish()
                yield from revived


@contextlib.contextmanager
def running(
    home: Home,
    conditions: Conditions | None,
    options: Options,
    progress: Progress | None = None,
    parent: int | None = None,
) -> Iterator[Running]:
    """Enter once the cluster can serve, and stop every node on leaving."""
    with contextlib.ExitStack() as stack:
        lock = stack.enter_context(home.lock())
        manifest_path(home.root).unlink(missing_ok=True)
        if options.restore and not archive_key(home.root / "authority"):
            raise ClusterError(f"first copy the lost cluster's folder `authority` into {home.root}")
        conditions = home.settle_firms(conditions, len(options.models) or None)
        if is_postgres(address := options.store or home.identity().store or ""):
            if options.hollow.speed:
                raise ClusterError("hollow coordinators invent text, so they take no store's address")
            check_database(home, address)
        keep_apart(home, options.hollow)
        names = node_names(
            servers := conditions.servers(options.servers_per_firm),
            coordinators=options.coordinators or default_coordinators(servers),
            gateways=options.gateways,
            store=home.settle_store(options.store),
            store_nodes=home.settle_store_nodes(options.store_nodes),
        )
        ports = stack.enter_context(contextlib.closing(Ports()))
        addresses = _addresses(home, names, ports, options)
        links = _links(home, conditions, addresses, ports)
        with warming() as warm_model:
            put_back_own(home)
            home.install(len(conditions.firms), options.models, progress)
            drafting = options.drafting.under(conditions)
            choose(home, drafting)
            warm_model(home.model(0))
            warm_model(home.drafter)
            roster = home.roster([firm.weight for firm in conditions.firms])
            layout = Layout(home, conditions, roster, addresses, drafting, links, options.max_entries)
            supervisor = stack.enter_context(Supervisor(lock, parent))
            stores = of_role("store", names)
            supervisor.start([layout.emulator(), *layout.nodes(stores)])
            if options.restore:
                _restore(home, options.restore, layout.store("gateway-0"))
            keeper = stack.enter_context(Keeper(home, layout.store("gateway-0"), roster))
            supervisor.wait_for(keeper.seeded.done)
            keeper.seeded.result()
        supervisor.start(
            hollowed(home, layout.nodes(name for name in names if name not in stores), options.hollow)
        )
        manifest = home.manifest(layout.urls, f"http://{HOST}:{links.control_port}")
        manifest = msgspec.structs.replace(manifest, hollow=options.hollow)
        _wait_until_serving(supervisor, home, manifest, names)
        cluster = Running(supervisor, manifest, manifest_path(home.root))
        stack.callback(cluster.path.unlink, missing_ok=True)
        cluster.publish()
        yield cluster


def _restore(home: Home, archive: str, store: str) -> None:
    async def restore() -> Restored:
        with contextlib.suppress(StoreError):  # It waits for the nodes. The restore says what else is wrong.
            await (await open_store(store, patience_s=_FOUNDING_S)).close()
        return await restoring.restore(archive, store, key=home.root / "authority")

    done = asyncio.run(restore())
    print(f"Restored {done.sessions:,} sessions as of {when(done.taken_at)}.", file=sys.stderr)
    print(RULES_IN_DOUBT, file=sys.stderr)
    for loss in done.lacking:
        print(f"Lost: {loss}", file=sys.stderr)


def _addresses(home: Home, names: Sequence[str], ports: Ports, options: Options) -> dict[str, Address]:
    """Where it can, a gateway keeps its last port, so that clients find a restarted cluster."""
    identity, gateways = home.identity(), of_role("gateway", names)
    wanted = dict(identity.ports)
    if first := options.port or options.preferred_port:
        wanted["gateway-0"] = first
    found = {}
    for name in gateways:
        try:
            found[name] = ports.reserve(wanted.get(name, 0))
        except OSError as error:
            if name == "gateway-0" and options.port:
                raise ClusterError(f"port {first}: {error.strerror}; --port 0 picks a free one") from None
            found[name] = ports.reserve()
    home.remember(msgspec.structs.replace(identity, ports=dict(found)))
    for name in names:
        if name not in found and (count := PORTS[role_of(name)]):
            found[name] = ports.reserve_run(count)
    relocate({f"{HOST}:{found[name]}": home.node(name) / MEMBERS for name in of_role("store", names)})
    return {name: Address(HOST, port) for name, port in found.items()}


def _links(home: Home, conditions: Conditions, addresses: dict[str, Address], ports: Ports) -> LinksConfig:
    proxies = {firm: ports.reserve() for firm in range(len(conditions.firms))}
    targets = frozenset(str(addresses[name]) for name in of_role("coordinator", addresses))
    return LinksConfig(conditions, proxies, targets, ports.reserve(), home.identity().admin_key)


def _wait_until_serving(supervisor: Supervisor, home: Home, manifest: Manifest, names: Sequence[str]) -> None:
    tell_at = time.monotonic() + _PATIENCE_S

    def serving() -> bool:
        nonlocal tell_at
        try:
            awaited = _awaited(home.current_roster(), manifest, names)
        except _Revoked as revoked:
            # Without the key we cannot tell a server that is refused from one that is slow.
            if done := revoked.ready or time.monotonic() > tell_at:
                fix = f"put a valid admin_key in {home.root / 'identity.json'} and start again"
                print(
                    f"The admin key of this directory is revoked. For commands with --dir, {fix}",
                    file=sys.stderr,
                )
            return done
        if awaited and time.monotonic() > tell_at:
            if all(awaited.values()):  # Only an admin can mend that, and she needs the cluster.
                for name, refusal in awaited.items():
                    print(f"{name} is refused: {refusal}. See `enbanc rosters`", file=sys.stderr)
                return True
            print(f"Waiting for {', '.join(awaited)}. The logs are in {home.root / 'logs'}", file=sys.stderr)
            tell_at = time.monotonic() + _PATIENCE_S
        return not awaited

    supervisor.wait_for(serving)


def _awaited(roster: Roster, manifest: Manifest, names: Sequence[str]) -> dict[str, str]:
    """What does not serve yet, and why it is refused, if it is.

    An admin may have removed one of our firms, or added another's.
    """
    coordinators = len(of_role("coordinator", names))
    ours = {name: name.partition("/")[0] for name in of_role("worker", names)}
    try:
        able = [msgspec.json.decode(fetch(f"{url}/health"))["coordinators"] for url in manifest.urls]
        status = fetch(f"{manifest.url}/v1/admin/status", manifest.admin_key)
    except OSError as error:
        if isinstance(error, HTTPError) and error.code == 401:
            raise _Revoked(min(able) >= coordinators) from None
        return {"the gateways": ""}
    awaited = {name: "" for name, firm in ours.items() if firm in roster.firms}
    report = msgspec.json.decode(status, type=Report)
    sizes = {cell.number: cell.coordinators for cell in report.cells}
    for firm in report.firms:
        for server in firm.servers:
            if server.coordinators >= sum(sizes[cell] for cell in server.cells) > 0:
                awaited.pop(f"{firm.name}/{server.number}", None)
            elif server.state == "refused" and (name := f"{firm.name}/{server.number}") in awaited:
                awaited[name] = server.detail
    ready = min(able) if set(roster.firms) <= set(ours.values()) else sum(sizes.values())
    if not awaited and ready < coordinators:
        return {"the coordinators": ""}
    return awaited
