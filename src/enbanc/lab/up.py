"""A whole cluster on loopback, each node in its own process."""

import asyncio
import contextlib
import os
import time
from collections.abc import Iterator
from dataclasses import dataclass

import msgspec

from enbanc.lab.cluster import ClusterError, fetch
from enbanc.lab.conditions import Conditions, Firm, plain
from enbanc.lab.home import Home, Progress
from enbanc.lab.layout import Layout, Options
from enbanc.lab.manifest import Manifest, manifest_path, write_json
from enbanc.lab.ports import Ports
from enbanc.lab.supervisor import Node, Supervisor
from enbanc.lab.warm import warming

POLL_S = 0.05


@dataclass
class Running:
    home: Home
    layout: Layout
    supervisor: Supervisor
    parent: int | None

    def publish(self) -> Manifest:
        identity = self.home.identity()
        manifest = Manifest(
            url=self.layout.urls[0],
            urls=self.layout.urls,
            admin_key=identity.admin_key,
            user_key=identity.user_key,
            processes=self.supervisor.processes(),
            supervisor=os.getpid(),
            links=self.layout.links,
        )
        write_json(manifest_path(self.home.root), manifest)
        return manifest

    def restarts(self) -> Iterator[Node]:
        """Keep the cluster up for ever, and name each node that had to be restarted."""
        while True:
            if revived := self._tend():
                self.publish()
                yield from revived

    def wait_until_serving(self) -> None:
        while not all(map(_ready, self.layout.urls)):
            self._tend()
            for node in self.supervisor.failing():
                log = node.log.read_text(encoding="utf-8", errors="replace")
                raise ClusterError(f"{node.name} does not start. The end of {node.log}:\n{log[-2000:]}")

    def _tend(self) -> list[Node]:
        time.sleep(POLL_S)
        if self.parent is not None and os.getppid() != self.parent:
            raise KeyboardInterrupt
        return self.supervisor.revive()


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
        lock = home.lock()
        stack.callback(os.close, lock)
        manifest_path(home.root).unlink(missing_ok=True)
        conditions = _settle(home, conditions)
        ports = stack.enter_context(contextlib.closing(Ports()))
        layout = Layout(home, conditions, options, ports, _front_port(home, ports, options))
        with warming() as warm_model:
            home.install_standins(len(conditions.firms), progress)
            warm_model(home.model(0))
            roster = home.roster([firm.weight for firm in conditions.firms])
            asyncio.run(home.seed_store(layout.store, roster))
        cluster = Running(home, layout, stack.enter_context(Supervisor(lock)), parent)
        stack.callback(manifest_path(home.root).unlink, missing_ok=True)
        cluster.supervisor.start(layout.nodes(roster))
        cluster.wait_until_serving()
        yield cluster


def _settle(home: Home, conditions: Conditions | None) -> Conditions:
    """A directory keeps its firms. Without conditions it also keeps their weights."""
    roster = home.identity().roster
    if roster is None:
        return conditions or plain()
    if conditions is None:
        return Conditions(tuple(Firm(weight=member.weight) for member in roster.members))
    if len(conditions.firms) != len(roster.members):
        raise ClusterError(
            f"{home.root} holds {len(roster.members)} firms but the conditions have "
            f"{len(conditions.firms)}; choose another --dir"
        )
    return conditions


def _front_port(home: Home, ports: Ports, options: Options) -> int:
    """Port 0 means the last one if it is still free, so that clients find a restarted cluster."""
    identity, asked = home.identity(), options.port
    try:
        port = ports.reserve(asked or options.preferred_port or identity.port)
    except OSError as error:
        if asked:
            raise ClusterError(f"port {asked}: {error.strerror}; --port 0 picks a free one") from None
        port = ports.reserve()
    home.remember(msgspec.structs.replace(identity, port=port))
    return port


def _ready(url: str) -> bool:
    try:
        return bool(msgspec.json.decode(fetch(f"{url}/health"))["ready"])
    except OSError:
        return False
