"""A store node from start to stop."""

import asyncio
import contextlib
import faulthandler
import fcntl
import functools
import ipaddress
import socket
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

import msgspec
import structlog
from msgspec.structs import replace

from enbanc.replica import stopping
from enbanc.replica.archive import set_aside
from enbanc.replica.archive.archiver import Archiver
from enbanc.replica.archive.repairer import Repairer
from enbanc.replica.archive.shipper import Shipper
from enbanc.replica.config import Port, StoreConfig, check_nodes
from enbanc.replica.election import changes
from enbanc.replica.election.etcd import Etcd
from enbanc.replica.election.member import Estranged, Member
from enbanc.replica.election.members import Members
from enbanc.replica.election.membership import Membership, recall
from enbanc.replica.election.parking import Parked, Parking
from enbanc.replica.election.seating import Seating
from enbanc.replica.health.status import POLL_S, Action, Peers, Status, https, publishing
from enbanc.replica.postgres import buffers, revocations
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.keeper import Keeper, recover
from enbanc.replica.postgres.programs import Process, ProgramFailed
from enbanc.replica.postgres.scratch import scratch
from enbanc.store import StoreError
from enbanc.wire import address
from enbanc.wire.identity.certificates import Identity
from enbanc.wire.identity.credentials import Credentials, Role

_UNFIXED = ipaddress.ip_address("127.0.1.1")
"""What Debian's /etc/hosts gives for the name of a machine that has no fixed address."""

log = structlog.get_logger()


async def run(config: StoreConfig, stop: asyncio.Event) -> None:
    folder, identity = Path.cwd() / config.data_dir, Path.cwd() / config.identity
    host, port = address.split(config.node)
    stopping.heed_signals(stop)
    faulthandler.enable(2)
    async with contextlib.AsyncExitStack() as stack:
        credentials = Credentials(identity, Role.STORE)
        shown = credentials.identity
        revocations.require_valid(credentials, shown)
        client = await stack.enter_async_context(https(identity, 2 * config.failover_after_s))
        try:
            bind = config.bind or listening_address(host, config.nodes)
            folder.mkdir(parents=True, exist_ok=True)
            fcntl.flock(stack.enter_context((folder / "lock").open("a")), fcntl.LOCK_EX | fcntl.LOCK_NB)
            disk = Disk(folder, stack.enter_context(scratch(folder / "run" / "scratch")))
            peers = Peers(client, identity, recall(config, disk), config.failover_after_s, config.node)
            node = Node(config, bind, disk, Etcd(config, bind, client), peers)
            status = functools.partial(node.status, shown)
            published = publishing(status, bind, port + Port.STATUS, credentials, node.actions)
            await stack.enter_async_context(published)
        except BlockingIOError:
            raise StoreError(f"another store node is using {folder}") from None
        except OSError as error:
            raise StoreError(f"cannot start as {config.node} in {folder}: {error}") from None
        try:
            async with asyncio.TaskGroup() as tasks:
                jobs = peers.poll(), node.run(credentials, stop), node.tend(credentials, shown)
                running = [tasks.create_task(job) for job in (*jobs, node.membership.follow())]
                try:
                    node.parting = await stop.wait()
                finally:
                    stop.set()
                    stack.enter_context(stopping.bounded())
                log.info("stopping")
                await stopping.end(running)
            if node.parked:
                await node.parking.park(node.parked)
        except* StoreError as failure:
            raise StoreError(_first_cause(failure)) from None


def listening_address(host: str, nodes: Sequence[str]) -> str:
    """A machine's own name often gives a loopback address there alone. The node then listens on all."""
    own = _resolve(host)
    with contextlib.suppress(socket.gaierror):  # Another node's name may not resolve yet.
        others = (_resolve(address.split(node)[0]) for node in nodes)
        if (
            not own.is_loopback
            or host == str(own)
            or (own != _UNFIXED and all(n.is_loopback for n in others))
        ):
            return str(own)
    log.info("listening on every address, since this node's name gives loopback here; `bind` overrides that")
    return str(type(own)(0))


def _resolve(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    return ipaddress.ip_address(socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)[0][4][0])


class Node:
    def __init__(self, config: StoreConfig, bind: str, disk: Disk, etcd: Etcd, peers: Peers) -> None:
        self._config = config
        self._bind = bind
        self._disk = disk
        self._etcd = etcd
        self._peers = peers
        self.membership = Membership(config, disk, peers)
        self.parking = Parking(disk, peers)
        self.actions: dict[str, Action] = {changes.CHANGE: self._change, changes.FORCE: self._force}
        self.actions |= self.parking.actions
        self._seating = Seating(config, etcd, peers, self.parking)
        self.parting = False
        """Whether it was asked to stop. One that ends for a fault of its own leaves no proof behind."""
        self.parked: Parked | None = None
        """What to leave behind, once the node has stopped."""
        self._member: Member | None = None
        self._keeper: Keeper | None = None
        self._serving: Callable[[], Status] | None = None

    def status(self, shown: Identity) -> Status:
        status = self._serving() if self._serving else self._seating.status
        promised = self._disk.timelines.promise.number
        status = replace(status, expires_at=shown.expires_at, grant=(shown.name, f"{shown.grant:x}"))
        status = replace(status, address=self._config.node, members=self._peers.members, promised=promised)
        status = replace(status, origin=self.membership.origin, recorded=self.membership.recorded)
        status = replace(status, trouble=status.trouble or self._seating.trouble)
        return replace(status, founders=self._seating.status.founders, stray_seats=len(self._seating.strays))

    async def _part(self) -> None:
        with contextlib.suppress(OSError):
            if self._keeper and (holder := self._seating.holder()) and (lsn := await self._keeper.retire()):
                self.parked = Parked(self._config.node, holder, lsn)

    async def _change(self, _: Identity, body: bytes) -> bool:
        check_nodes(wanted := msgspec.json.decode(body, type=list[str]))
        return bool(self._member and await self.membership.begin(self._member, wanted))

    async def _force(self, _: Identity, body: bytes) -> bool:
        if self._member and (self._member.reign or self._member.source):
            return False
        return await self.membership.adopt(msgspec.json.decode(body, type=Members))

    async def run(self, credentials: Credentials, stop: asyncio.Event) -> None:
        """Whatever goes wrong with etcd, the cure is to start afresh.

        It looks at `stop` too, since a task group that is failing drops a cancellation.
        """
        while not stop.is_set():
            began = time.monotonic()
            try:
                self._disk.prepare(credentials.folder)
                await self._live(credentials)
            except* (Estranged, ProgramFailed, OSError) as failure:
                log.warning("starting afresh", reason=_first_cause(failure))
            finally:
                if self.parting and not self._disk.swapped:
                    await self._part()
                self._member = self._keeper = self._serving = None
                self._seating = Seating(self._config, self._etcd, self._peers, self.parking)
                await self._disk.shut_down()
            await asyncio.sleep(began + 1 - time.monotonic())

    async def tend(self, credentials: Credentials, shown: Identity) -> None:
        """Ends the node if it is revoked or expired, or loses its hold on its programs or its folder."""
        while not self._disk.swapped:
            revocations.require_valid(credentials, shown)
            self._disk.programs.reap()
            await asyncio.sleep(POLL_S / 2)
        raise StoreError(f"{self._disk.data.parent} was emptied or mounted over; start the node again")

    async def _live(self, credentials: Credentials) -> None:
        """The database recovers while the node waits for the others, since an election needs both."""
        config, disk = self._config, self._disk
        index = await self._seating.index(self.membership.objection)
        recovery = asyncio.create_task(recover(config, index, self._bind, disk)) if disk.whole else None
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(revocations.enforce(config.node, credentials, disk))
                await self._seating.join(index, disk)
                await self._serve(index, recovery)
        finally:
            if recovery:
                recovery.cancel()
                await asyncio.gather(recovery, return_exceptions=True)

    async def _serve(self, index: int, recovery: Awaitable[Process] | None) -> None:
        member = self._member = Member(self._config, index, self._disk, self._etcd, self._peers)
        member.resumed_at = self._seating.resumed_at
        offsite = self._config.offsite
        keeper = Keeper(self._config, self._bind, self._disk, member, lambda: self._seating.process)
        self._keeper = keeper
        archiver = Archiver(self._config, self._disk, member, self._peers)
        repairer = Repairer(self._config, self._disk, member, archiver)
        shipper = Shipper(self._config, offsite, self._disk, member, archiver) if offsite else None

        def serving() -> Status:
            status = replace(member.status(), archive=repairer.state, offsite=shipper and shipper.state)
            return replace(status, role="copying") if keeper.copying else status

        self._serving = serving
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(member.run())
            tasks.create_task(self.membership.confirm(member))
            tasks.create_task(self.membership.lead(member))
            tasks.create_task(self._seating.guard(member))
            tasks.create_task(self._seating.settle(index, self._disk, self._bind))
            tasks.create_task(keeper.run(recovery))
            tasks.create_task(keeper.inspect(archiver.restores_all))
            tasks.create_task(keeper.guard_settings())
            tasks.create_task(keeper.guard_checkpoints())
            tasks.create_task(archiver.run())
            tasks.create_task(repairer.run())
            tasks.create_task(set_aside.keep_expiring(self._disk, serving, self._peers))
            if shipper:
                tasks.create_task(shipper.run())
            tasks.create_task(buffers.keep_ready(self._disk.data, lambda: member.reading))
            while True:
                self._seating.check(index)
                await asyncio.sleep(POLL_S / 2)


def _first_cause(error: BaseException) -> str:
    return _first_cause(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else str(error)
