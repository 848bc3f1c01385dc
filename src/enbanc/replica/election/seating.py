"""How a node comes by its seat in etcd, and how the seats follow the store's members."""

import asyncio
import contextlib
import random
import secrets
import shutil
import time
from collections.abc import Callable
from typing import NoReturn

import structlog

from enbanc.replica.config import Port, StoreConfig
from enbanc.replica.election.etcd import Etcd, EtcdError, OtherNodes
from enbanc.replica.election.member import Estranged, Member
from enbanc.replica.election.parking import Parking
from enbanc.replica.health import fitness
from enbanc.replica.health.status import POLL_S, Peers, Status, newest_members
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.programs import Process, ProgramFailed
from enbanc.wire import address

_SEATS_S = 2.0
_REPEAT_S = 30.0
_SETTLING_S = 10.0
_NO_SEAT = "etcd gives this node no seat: check that all four ports of each node are open to the others."
_NO_MEMBER = "This node is no member: take it in with `enbanc store members`, or stop it."

log = structlog.get_logger()


class Seating:
    """It lasts for one seat."""

    def __init__(self, config: StoreConfig, etcd: Etcd, peers: Peers, parking: Parking) -> None:
        self.status = Status(name=config.name)
        self.resumed_at: int | None = None
        self.process: Process | None = None
        """This node's etcd, once it has a seat."""
        self._config = config
        self._etcd = etcd
        self._peers = peers
        self._parking = parking
        self._seats: set[str] = set()
        """The nodes that were last seen to have one."""
        self._said_at: dict[str, float] = {}
        self.trouble = ""
        """Why it has no seat, if only the operator can change that."""

    @property
    def strays(self) -> set[str]:
        return self._seats.difference(self._peers.members.nodes.values())

    def holder(self) -> str | None:
        """The node with a seat that is likeliest to keep it until this one is back."""
        heard = {self._peers.nodes[index]: peer for index, peer in self._peers.current().items()}
        running = set() if self._etcd.hosts else self._seats.intersection(self._running()) & heard.keys()
        return max(running, key=lambda n: (heard[n].disk == "sound", heard[n].proven, n), default=None)

    async def index(self, objection: Callable[[], str]) -> int:
        """Waits until this node is a member."""
        while (index := self._peers.members.index(self._config.node)) is None or objection():
            self.status = Status(name=self._config.name, role="waiting")
            self._refuse(objection() or _NO_MEMBER)
            await asyncio.sleep(POLL_S)
        self.trouble = ""
        return index

    async def join(self, index: int, disk: Disk) -> None:
        """Resumes, takes a seat in the running cluster or, if all voters are waiting, founds a new one.

        A node with no vote only becomes a guest, so that losing it takes nothing from etcd's majority.
        """
        log.info("waiting for the other store nodes")
        waiting = Status(name=self._config.name, role="waiting", ticket=secrets.token_hex(8))
        founders: tuple[str, ...] | None = None
        while founders is None:
            self._require_index(index)
            self._etcd.hosts = None
            if parked := await self._parking.resume():
                log.info("resuming where this node stopped")
                self.resumed_at, self._seats = parked.lsn, set(self._peers.members.nodes.values())
                break
            self.status = waiting
            try:
                founders, self.trouble = await self._find_seat(index), ""
            except Estranged as error:
                self._refuse(str(error))
            except OtherNodes:
                self._refuse(fitness.OTHER_NODES)
            if founders is None:
                await asyncio.sleep(POLL_S / 2)
        else:
            shutil.rmtree(disk.etcd, ignore_errors=True)
        self._parking.forget()
        self.status = Status(name=self._config.name, founders=founders or ())
        if not self._etcd.hosts:
            self.process = self._etcd.start(disk, self._seats, self.status.founders)

    async def settle(self, index: int, disk: Disk, bind: str) -> None:
        """Seats a guest once it has a vote."""
        if self._etcd.hosts:
            await self._await_vote(index, bind)
        due = time.monotonic() + _SETTLING_S
        while self._etcd.hosts:
            await asyncio.sleep(POLL_S / 2)
            members, running = self._peers.members, self._running()
            if index not in members.electorate or not running:
                due = time.monotonic() + _SETTLING_S
                continue
            try:
                if not self.process:
                    seats = await self._etcd.take_seat(
                        random.choice(running), members.nodes.values(), running
                    )
                    self.process = self._etcd.start(disk, seats, ())
                await self._etcd.promote()
                log.info("this node now has a seat in etcd")
                self.trouble = ""
            except (EtcdError, OtherNodes):
                if time.monotonic() > due:
                    self._refuse(_NO_SEAT)

    async def _await_vote(self, index: int, bind: str) -> None:
        """It listens on etcd's ports meanwhile, since it gets no vote until the others can reach those."""
        first = address.split(self._config.node)[1]
        with contextlib.ExitStack() as doors:
            for port in Port.ETCD, Port.ETCD_PEERS:
                door = await asyncio.start_server(lambda _, caller: caller.close(), bind, first + port)
                doors.callback(door.close)
            while index not in self._peers.members.electorate:  # noqa: ASYNC110
                await asyncio.sleep(POLL_S / 2)

    def check(self, index: int) -> None:
        """Raises if this seat is of no more use."""
        if self.process and self.process.poll() is not None:
            raise ProgramFailed(f"etcd ended with status {self.process.returncode}")
        dropped = self._peers.members.index(self._config.node) is None
        if not (dropped and self.process):  # or the others will unseat it in turn
            self._require_index(index)
        heard, spent = self._peers.current().items(), ("", *self.status.founders)
        restarted = {self._peers.nodes[node] for node, peer in heard if peer.ticket not in spent}
        if 2 * len(restarted & self._seats) >= len(self._seats):
            raise Estranged("too many other store nodes have restarted")

    async def guard(self, member: Member) -> NoReturn:
        """Unseats those that are no members. The primary also unseats the silent that are coming or going.

        A seat that nobody fills counts against the majority.
        """
        silent: set[str] = set()
        while True:
            due = time.monotonic() + _SEATS_S
            await asyncio.sleep(POLL_S)
            while time.monotonic() < due and not self.strays:  # noqa: ASYNC110
                await asyncio.sleep(POLL_S)
            with contextlib.suppress(EtcdError):
                seats = await self._etcd.seats()
                self._seats, members, heard = set(seats), self._peers.members, self._peers.current()
                passing = (members.voters ^ members.wanted) - {member.index}
                before, silent = silent, members.addresses(passing - heard.keys())
                agreed = {node for node, peer in heard.items() if peer.members in (None, members)}
                if not members.quorum({member.index, *agreed}):
                    continue
                for node in self.strays | (silent & before & self._seats if member.reign else set()):
                    log.warning("removing a member of etcd", node=node)
                    await self._etcd.unseat(seats[node])
                    self._seats.remove(node)

    async def _find_seat(self, index: int) -> tuple[str, ...] | None:
        members, heard = self._peers.members, self._peers.current()
        lists = (peer.members for peer in heard.values() if peer.members)
        if any(theirs.version == members.version and theirs != members for theirs in lists):
            raise OtherNodes
        agreed = {node: peer for node, peer in heard.items() if peer.members in (None, members)}
        waiting = {node: each.ticket for node, each in (agreed | {index: self.status}).items() if each.ticket}
        founders = next((peer.founders for peer in heard.values() if self.status.ticket in peer.founders), ())
        if founders or (index in members.electorate and members.electorate <= waiting.keys()):
            self._seats = members.addresses(members.electorate)
            return founders or tuple(waiting[node] for node in sorted(members.electorate))
        newest = newest_members(heard.values(), members)
        if newest != members and newest.index(self._config.node) not in newest.electorate:
            return None  # Its settings give it a vote that it is about to lose.
        if running := self._running():
            with contextlib.suppress(EtcdError):
                if index not in members.electorate:
                    self._etcd.hosts, self._seats = self._running, members.addresses(members.electorate)
                    await self._etcd.read()
                    return ()
                nodes = members.nodes.values()
                self._seats = await self._etcd.take_seat(random.choice(running), nodes, running)
                return ()
        return None

    def _running(self) -> list[str]:
        heard = self._peers.current().items()
        return [self._peers.nodes[n] for n, peer in heard if peer.role != "waiting" and not peer.guest]

    def _require_index(self, index: int) -> None:
        if self._peers.members.index(self._config.node) != index:
            raise Estranged("this node's place among the members has changed")

    def _refuse(self, reason: str) -> None:
        self.trouble = reason
        if reason not in self._said_at or time.monotonic() > self._said_at[reason] + _REPEAT_S:
            self._said_at[reason] = time.monotonic()
            log.error(f"not joining. {reason}", nodes=",".join(self._peers.members.nodes.values()))
