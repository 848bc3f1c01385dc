"""A node's record of the store's members: kept on its disk, learnt from others, changed by the primary."""

import asyncio
import contextlib
import re
import zlib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NoReturn

import msgspec
import structlog
from msgspec.structs import replace

from enbanc.files import write_private
from enbanc.replica.config import StoreConfig
from enbanc.replica.election import rules as election
from enbanc.replica.election.member import RIVALS, Member
from enbanc.replica.election.members import CONFIGURED, Members, Origin, vacated
from enbanc.replica.health import fitness
from enbanc.replica.health.status import IN_SERVICE, POLL_S, Peers, newest_members
from enbanc.replica.postgres.disk import Disk

_RETRY_S = 2.0
_CHECKED = re.compile(rb'(.*),"crc":"([0-9a-f]{8})"}', re.DOTALL)
"""A record ends with its checksum, unless 0.4.0 or earlier wrote it."""

log = structlog.get_logger()


class _Kept(msgspec.Struct):
    members: Members
    lists: frozenset[frozenset[str]]
    """Each list of nodes that it has been started with or has heard of. Settings may lag by any of them."""
    address: str


def recall(config: StoreConfig, disk: Disk) -> Members:
    """Whom to listen to: the members on the disk, unless the settings may mean that the store has moved."""
    if (kept := _read(disk.members)) and kept.address == config.node:
        if kept.members.version != CONFIGURED and frozenset(config.nodes) in kept.lists:
            return kept.members
        if not kept.members.quorum([n for n, node in kept.members.nodes.items() if node in config.nodes]):
            log.warning("`nodes` lacks a majority of the members, and waits for `enbanc store members`")
            return kept.members
    return Members.of(config.nodes)


def relocate(records: Mapping[str, Path]) -> None:
    """Moves a store to these addresses. The caller must hold all of its disks, with every node stopped.

    The list gets a later version than any of them has, so that a disk from before the move adopts it.
    """
    former = {node: kept.members for node, record in records.items() if (kept := _read(record))}
    if not former:
        return
    newest = max(former.values(), key=lambda each: each.version)
    members = newest.moved(list(records), newest.version.timeline)
    for node in former:
        kept = _Kept(members, frozenset({frozenset(records)}), node)
        _write(records[node], kept)


def _write(record: Path, kept: _Kept) -> None:
    fields = msgspec.json.encode(kept).removesuffix(b"}")
    write_private(record, b'%s,"crc":"%08x"}' % (fields, zlib.crc32(fields)))


def _read(record: Path, *, only_checked: bool = False) -> _Kept | None:
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        checked = _CHECKED.fullmatch(content := record.read_bytes())
        if zlib.crc32(checked[1]) == int(checked[2], 16) if checked else not only_checked:
            return msgspec.json.decode(content, type=_Kept)
    return None


class Membership:
    """`peers.members` changes only once it is on the disk.

    No setting replaces the members on a disk. That takes a later version, which takes a quorum of them.
    """

    def __init__(self, config: StoreConfig, disk: Disk, peers: Peers) -> None:
        self._config = config
        self._disk = disk
        self._peers = peers
        self._lock = asyncio.Lock()
        kept = _read(disk.members)
        self.origin = Origin(kept.members, kept.address) if kept and kept.members != peers.members else None
        """While this is set, `peers.members` is what the settings propose, and the node takes no seat."""
        self.recorded = bool(kept and not self.origin)
        self._unreadable = not kept and disk.members.exists()
        """Only deleting the record is the operator's word that the settings are to be believed."""
        self._copied = False
        self._lists = {frozenset(config.nodes), *(kept.lists if kept and not self.origin else ())}

    def objection(self) -> str:
        """Why the node may take no seat yet, if it may not."""
        if self.origin:
            return fitness.COPIED if self._copied else fitness.MOVING
        return fitness.UNREADABLE * self._unreadable

    async def follow(self) -> NoReturn:
        while True:
            learnt = await self.learn()
            await asyncio.sleep(POLL_S / 2 if learnt else _RETRY_S)

    async def learn(self) -> bool:
        own = await self._moved() or self._peers.members
        learnt = await self.adopt(newest_members(self._peers.current().values(), own))
        agreed = (peer for peer in self._peers.current().values() if peer.members == self._peers.members)
        if any(peer.recorded or peer.role in IN_SERVICE for peer in agreed):
            self._unreadable = False
        return learnt

    async def _moved(self) -> Members | None:
        """The members that the settings propose, once a quorum of the former ones has come to them."""
        if not self.origin:
            return None
        come = [peer for peer in self._peers.current().values() if peer.members == self._peers.members]
        origins = [self.origin, *(peer.origin for peer in come if peer.origin)]
        if (former := vacated(origins)) and any(await asyncio.gather(*map(self._stayed, origins))):
            self._copied = True
            return None
        self._copied = False
        if not (former and (ours := await self._disk.lineage())):
            return None
        known = former.version.timeline, self._disk.timelines.promise.number, *(p.promised for p in come)
        return replace(former.moved(self._config.nodes, max(known)), system=ours.system)

    async def _stayed(self, origin: Origin) -> bool:
        """Whether a disk still serves where this one says that it came from, so that this is a copy."""
        there = await self._peers.ask(origin.address)
        return bool(
            there and there.recorded and there.members and there.members.nodes != self._peers.members.nodes
        )

    async def adopt(self, members: Members) -> bool:
        async with self._lock:
            if members.version <= self._peers.members.version:
                return True
            if self.origin and members.version < self.origin.members.version:
                return True
            if (ours := await self._disk.lineage()) and members.system not in ("", ours.system):
                log.error(RIVALS)
                return False
            return await self._keep(members)

    async def confirm(self, member: Member) -> None:
        """Records the first list, which comes from the settings, once it has led to a primary."""
        while not (member.reign or member.source):  # noqa: ASYNC110
            await asyncio.sleep(POLL_S)
        while True:
            async with self._lock:
                kept = await asyncio.to_thread(_read, self._disk.members, only_checked=True)
                if kept or await self._keep(self._peers.members):
                    return
            await asyncio.sleep(_RETRY_S)

    async def begin(self, member: Member, wanted: Sequence[str]) -> bool:
        """Whether this node is primary, and is now bringing these members about."""
        async with self._lock:
            members, reading = self._peers.members, member.reading
            if not (reading and member.reign and member.index in members.electorate):
                return False
            await self._issue(members.towards(wanted, reading.timeline))
            return self._peers.members.addresses(self._peers.members.wanted) == set(wanted)

    async def lead(self, member: Member) -> NoReturn:
        """As primary, takes a change to its end, whoever began it."""
        while True:
            await asyncio.sleep(POLL_S)
            async with self._lock:
                members, reading, mark = self._peers.members, member.reading, member.witnesses.mark
                if not (reading and member.reign and mark):
                    continue
                heard = self._peers.current() | {member.index: member.status()}
                if members.joint and any(heard[n].guest for n in members.wanted.intersection(heard)):
                    continue  # The old voters keep their seats in etcd until the new have theirs.
                if (mark.members, mark.position.timeline) == (members.version, reading.timeline):
                    learners = members.wanted - members.electorate
                    unfit = {n for n in learners if not fitness.could_vote(n, heard, members.wanted)}
                    places = {
                        n: s.position for n, s in heard.items() if s.role in IN_SERVICE and n not in unfit
                    }
                    known = {n: heard[n].members for n in election.holders(mark.position, places)}
                    holders = {n: theirs.version for n, theirs in known.items() if theirs}
                    await self._issue(members.advanced(reading.timeline, holders))

    async def _issue(self, members: Members) -> None:
        if members != self._peers.members and (ours := await self._disk.lineage()):
            await self._keep(replace(members, system=ours.system))

    async def _keep(self, members: Members) -> bool:
        self._lists |= {frozenset(members.addresses(each)) for each in (members.voters, members.wanted)}
        kept = _Kept(members, frozenset(self._lists), self._config.node)
        try:
            await asyncio.to_thread(_write, self._disk.members, kept)
            if members.drops(self._peers.members):
                self._disk.forget_followed()
        except OSError as error:
            log.error("this node cannot record a change of members", reason=str(error))
            return False
        self._peers.follow(members)
        self.origin, self.recorded, self._unreadable = None, True, False
        voters, wanted = (",".join(sorted(members.addresses(n))) for n in (members.voters, members.wanted))
        step = "joint" if members.joint else "learning" if members.changing else "settled"
        log.info("members", step=step, voters=voters, wanted=wanted)
        return True
