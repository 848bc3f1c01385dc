"""A store node from start to stop."""

import asyncio
import contextlib
import fcntl
import functools
import secrets
import socket
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import structlog
from msgspec.structs import replace

from enbanc.replica.archive.archiver import Archiver
from enbanc.replica.archive.repairer import Repairer
from enbanc.replica.archive.shipper import Shipper
from enbanc.replica.config import NODES, Port, StoreConfig
from enbanc.replica.election.etcd import Etcd, EtcdError, OtherNodes
from enbanc.replica.election.member import Estranged, Member
from enbanc.replica.health import fitness
from enbanc.replica.health.status import POLL_S, Peers, Status, https, publishing
from enbanc.replica.postgres import buffers, revocations
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.keeper import Keeper, recover
from enbanc.replica.postgres.programs import Process, ProgramFailed
from enbanc.replica.postgres.scratch import scratch
from enbanc.store import StoreError
from enbanc.wire import address
from enbanc.wire.identity.certificates import Identity
from enbanc.wire.identity.credentials import Credentials, Role

_SEATS_S = 2.0

log = structlog.get_logger()


async def run(config: StoreConfig, stop: asyncio.Event) -> None:
    folder, identity = Path.cwd() / config.data_dir, Path.cwd() / config.identity
    host, port = address.split(config.node)
    async with contextlib.AsyncExitStack() as stack:
        credentials = Credentials(identity, Role.STORE)
        shown = credentials.identity
        revocations.require_valid(credentials, shown)
        client = await stack.enter_async_context(https(identity, 2 * config.failover_after_s))
        try:
            bind = config.bind or str(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0][4][0])
            folder.mkdir(parents=True, exist_ok=True)
            fcntl.flock(stack.enter_context((folder / "lock").open("a")), fcntl.LOCK_EX | fcntl.LOCK_NB)
            others = {index: node for index, node in enumerate(config.nodes) if index != config.index}
            peers = Peers(client, identity, others, config.failover_after_s)
            disk = Disk(folder, stack.enter_context(scratch(folder / "run" / "scratch")))
            node = Node(config, bind, disk, Etcd(config, bind, client), peers)
            status = functools.partial(node.status, shown)
            await stack.enter_async_context(publishing(status, bind, port + Port.STATUS, credentials))
        except BlockingIOError:
            raise StoreError(f"another store node is using {folder}") from None
        except OSError as error:
            raise StoreError(f"cannot start as {config.node} in {folder}: {error}") from None
        try:
            async with asyncio.TaskGroup() as tasks:
                jobs = peers.poll(), node.run(credentials, stop), node.tend(credentials, shown)
                running = [tasks.create_task(job) for job in jobs]
                try:
                    await stop.wait()
                finally:
                    stop.set()
                for task in running:
                    task.cancel()
        except* StoreError as failure:
            raise StoreError(_first_cause(failure)) from None


class Node:
    def __init__(self, config: StoreConfig, bind: str, disk: Disk, etcd: Etcd, peers: Peers) -> None:
        self._config = config
        self._bind = bind
        self._disk = disk
        self._etcd = etcd
        self._peers = peers
        self._seat = Status(name=config.name)
        self._stray_seats = 0
        self._serving: Callable[[], Status] | None = None

    def status(self, shown: Identity) -> Status:
        status = self._serving() if self._serving else self._seat
        promised = self._disk.timelines.promise.number
        status = replace(status, expires_at=shown.expires_at, grant=(shown.name, f"{shown.grant:x}"))
        status = replace(status, nodes=tuple(self._config.nodes), stray_seats=self._stray_seats)
        return replace(status, founders=self._seat.founders, promised=promised)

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
                self._seat, self._serving = Status(name=self._config.name), None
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
        recovery = asyncio.create_task(recover(config, self._bind, disk)) if disk.whole else None
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(revocations.enforce(config.node, credentials, disk))
                await self._serve(await self._join(), recovery)
        finally:
            if recovery:
                recovery.cancel()
                await asyncio.gather(recovery, return_exceptions=True)

    async def _join(self) -> Process:
        """Takes a seat in the running etcd cluster or, if all three nodes are waiting, founds a new one."""
        log.info("waiting for both other store nodes")
        self._seat = Status(name=self._config.name, role="waiting", ticket=secrets.token_hex(8))
        founders = None
        while founders is None:
            try:
                self._shun_old_nodes()
                if (founders := await self._find_seat()) is None:
                    await asyncio.sleep(POLL_S / 2)
            except Estranged as error:
                log.error(f"not joining. {error}")
                await asyncio.sleep(_SEATS_S)
            except OtherNodes:
                log.error(f"not joining. {fitness.OTHER_NODES}", nodes=",".join(self._config.nodes))
                await asyncio.sleep(_SEATS_S)
        self._seat = Status(name=self._config.name, founders=founders)
        return self._etcd.start(self._disk.programs, self._disk, founders)

    async def _find_seat(self) -> tuple[str, ...] | None:
        peers = self._peers.current()
        if any(peer.nodes not in ((), tuple(self._config.nodes)) for peer in peers.values()):
            raise OtherNodes
        for peer in peers.values():
            if self._seat.ticket in peer.founders:
                return peer.founders
        tickets = [status.ticket for _, status in sorted((peers | {self._config.index: self._seat}).items())]
        if len(tickets) == NODES and all(tickets):
            return tuple(tickets)
        if len(peers) == NODES - 1 and not any(peer.ticket for peer in peers.values()):
            with contextlib.suppress(EtcdError):
                await self._etcd.take_seat(through=min(peers))
                return ()
        return None

    def _shun_old_nodes(self) -> None:
        if any(peer.too_old for peer in self._peers.current().values()):
            raise Estranged(fitness.TOO_OLD)

    async def _guard_seats(self) -> None:
        """A node of an earlier release takes a seat whatever its list of nodes."""
        try:
            while True:
                await asyncio.sleep(_SEATS_S)
                with contextlib.suppress(EtcdError):
                    self._stray_seats = len(strays := await self._etcd.strays())
                    for stray in strays:
                        log.warning("removing a member of etcd that is none of the three nodes", member=stray)
                        await self._etcd.unseat(stray)
        finally:
            self._stray_seats = 0

    async def _serve(self, etcd: Process, recovery: Awaitable[Process] | None) -> None:
        offsite = self._config.offsite
        member = Member(self._config, self._disk, self._etcd, self._peers)
        keeper = Keeper(self._config, self._bind, self._disk, member, etcd)
        archiver = Archiver(self._config, self._disk, member, self._peers)
        repairer = Repairer(self._config, self._disk, member, archiver)
        shipper = Shipper(self._config, offsite, self._disk, member, archiver) if offsite else None

        def serving() -> Status:
            status = replace(member.status(), archive=repairer.state, offsite=shipper and shipper.state)
            return replace(status, role="copying") if keeper.copying else status

        self._serving = serving
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(member.run())
            tasks.create_task(self._guard_seats())
            tasks.create_task(keeper.run(recovery))
            tasks.create_task(keeper.inspect())
            tasks.create_task(archiver.run())
            tasks.create_task(repairer.run())
            if shipper:
                tasks.create_task(shipper.run())
            tasks.create_task(buffers.keep_ready(self._disk.data, lambda: member.reading))
            while etcd.poll() is None:
                self._shun_old_nodes()
                tickets = {peer.ticket for peer in self._peers.current().values()}
                if len(tickets - {"", *self._seat.founders}) == NODES - 1:
                    raise Estranged("both other store nodes have restarted")
                await asyncio.sleep(POLL_S / 2)
            raise ProgramFailed(f"etcd ended with status {etcd.returncode}")


def _first_cause(error: BaseException) -> str:
    return _first_cause(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else str(error)
