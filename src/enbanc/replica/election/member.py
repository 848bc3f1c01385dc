"""A node's part in elections: watching the primary, voting, and taking office."""

import asyncio
import contextlib
import os
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable

import structlog
from msgspec.structs import replace

from enbanc.replica.config import StoreConfig, member_name
from enbanc.replica.election import rules as election
from enbanc.replica.election.etcd import Etcd, EtcdError, TermRecord
from enbanc.replica.election.members import Members
from enbanc.replica.election.rules import EMPTY, Position, Term, Vote
from enbanc.replica.election.timelines import format_lsn
from enbanc.replica.election.witnesses import Witnesses
from enbanc.replica.health import fitness
from enbanc.replica.health.links import Links
from enbanc.replica.health.losses import Losses
from enbanc.replica.health.pulse import Pulse
from enbanc.replica.health.status import IN_SERVICE, POLL_S, Peers, Role, Status, newest_members
from enbanc.replica.integrity.verification import Verification
from enbanc.replica.postgres import relay
from enbanc.replica.postgres.disk import Disk, Lineage
from enbanc.replica.postgres.probe import Probe, Reading
from enbanc.replica.postgres.settings import Duty, slot

_PROMOTION_S = 30.0
_ESTRANGED_S = 10.0
_HURRY_S = 3.0
_CATCHING_UP_S = 5.0
_COMPARING_S = 10.0
_PLEA_S = 10.0
_MENDED_S = 60.0
"""How long a disk must have been well before its relay goes. Each change restarts the log's receiver."""

RIVALS = "the store nodes hold different databases; move aside the data_dir of the one that is wrong"

log = structlog.get_logger()


class Estranged(Exception):
    """This node cannot work with the others, although they answer."""


class Member:
    """It lasts as long as one etcd member, and so never across a restart that might have swapped the disk."""

    def __init__(self, config: StoreConfig, index: int, disk: Disk, etcd: Etcd, peers: Peers) -> None:
        self.index = index
        self.witnesses = Witnesses(index, peers)
        self.resumed_at: int | None = None
        """If known, a place beyond which no earlier PostgreSQL of this node has confirmed anything.
        A vote is proven if replay has got that far."""
        self.astray = False
        """Whether PostgreSQL must start afresh to vote, as when it aims for a timeline that it lacks."""
        self.broken_log = ""
        """What is wrong, if it cannot read log that the disk once had. The keeper acts on both."""
        self.may_be_old = False
        """Whether it won without a quorum of proven votes, so that the off-site archive may have more.
        It admits no witness until the shipper has stopped the clients' writes, and cleared this."""
        self.term: Term | None = None
        self.reading: Reading | None = None
        self.empty = False
        """Set by the keeper of the database while there is none, and none is on its way."""
        self.damaged = False
        """Set by the keeper from when the database is found damaged until it has been replaced."""
        self.mendable = False
        """Whether that damage is no more than lost pages of the store's own tables."""
        self.reprieved = False
        """Set by the keeper as it starts such a database again, since an election needs its log."""
        self.bad_editions: set[str] = set()
        """Databases in which a copy met a bad checksum. The keeper adds them; nodes tell each other."""
        self.inspected = False
        """Set by the inspector once the database's pages have been checked. Until then it does not vote."""
        self.inspected_in = ""
        """The reign, if any, in which the last such check began."""
        self.verification = Verification(config, disk, peers)
        self.released_in: Term | None = None
        """Set by the keeper as it lets Patroni start, which will therefore never see an earlier term."""
        self.patronis_host = ""
        """Set by the keeper while Patroni asks another node's etcd. A stale answer could undo a vote."""
        self._config = config
        self._name = disk.witness(member_name(index))
        self._disk = disk
        self._etcd = etcd
        self._peers = peers
        self._pulse = Pulse(disk.pulse, config.failover_after_s, self._logged, disk.note)
        self._links = Links(peers)
        self._plea = "", 0.0
        """The last advice to the operator, and until when the status shows it."""
        self._losses = Losses(peers.nodes, config.failover_after_s * 2 / 3)
        self._marks: dict[int, str] = {}
        self._damaged_copies: dict[int, str] = {}
        """The edition of each reprieved database, until its node is heard to be rid of the damage."""
        self._proven = False
        self._distrusts = 0
        """What was read of PostgreSQL counts only if this has not changed meanwhile."""
        self._target: Position | None = None
        self._torn_to = 0
        self._vote: Vote | None = None
        self._won = ""
        self._promoting_until = 0.0
        self._primary_seen_at = self._term_began_at = time.monotonic()

    def status(self) -> Status:
        return replace(self._condition(), suspects=self.term.id if self.term and self._complaint() else "")

    def _condition(self) -> Status:
        term, reading = self.term, self.reading
        return Status(
            name=self._name,
            role=self._role(),
            position=reading.position
            if reading and not (self._disk.surplus or self.has_rival_timeline)
            else EMPTY,
            proven=self._proven,
            marks=self._marks if self.reign else {},
            leads=term.id if term and self._leads() else "",
            guest=self.guest,
            unchecked=self.unchecked,
            reprieved=self.reprieved,
            seal=self.verification.seal,
            unverified=bool(reading and self.inspected and self.verification.lacking),
            disk="damaged" if self.damaged or self.flawed else self._pulse.state,
            edition=self._disk.edition,
            bad_editions=tuple(self.bad_editions),
            flush_s=self._pulse.flush_s,
            hears=tuple(self._peers.current()),
            reaches=self._links.reaches,
            trouble=self._trouble(),
            resent=self._losses.shares,
            callers=tuple(reading.callers) if reading else None,
            seekers=tuple(reading.seekers) if reading else (),
            vote=self._vote,
            members=self.members,
        )

    @property
    def members(self) -> Members:
        return self._peers.members

    @property
    def guest(self) -> bool:
        return self._etcd.hosts is not None

    @property
    def host(self) -> str:
        """The node whose etcd a guest's Patroni should ask. Given several, it stays with a dead one."""
        if not self._etcd.hosts:
            return ""
        running = self._etcd.hosts()
        return self.patronis_host if self.patronis_host in running or not running else running[0]

    async def retire(self, stop_confirming: Callable[[], Awaitable[int]]) -> int | None:
        """Ends the proof, as PostgreSQL is about to end. Returns the next one's `resumed_at`."""
        earlier, led = 0 if self._proven else self.resumed_at, self.released_in
        self.distrust_disk()
        return max(earlier, await stop_confirming()) if led and earlier is not None else earlier

    @property
    def source(self) -> str | None:
        """The address of the working primary."""
        return None if (primary := self.working_primary()) is None else self._peers.nodes[primary]

    def working_primary(self) -> int | None:
        """Another node that says it is primary in the present term."""
        for index, peer in self._peers.current().items():
            if self.term and (peer.role, peer.leads) == ("primary", self.term.id):
                return index
        return None

    def streams_from_primary(self) -> bool:
        """A standby whose log has diverged can stream too, but only an older timeline."""
        primary = self.working_primary()
        theirs = None if primary is None else self._peers.current().get(primary)
        return bool(self.reading and theirs and self.reading.timeline == theirs.position.timeline)

    @property
    def reign(self) -> str:
        """The term in which this node is primary, if it is."""
        return self._won if self._leads() and self.reading and self.reading.primary else ""

    @property
    def has_claimed(self) -> bool:
        """Whether it is primary, or may have become so since it last looked."""
        won = self.term and self._won.startswith(self.term.id)
        return bool(self.reign or (won and time.monotonic() < self._promoting_until))

    @property
    def unchecked(self) -> bool:
        return self.reign not in ("", self.inspected_in)

    @property
    def hears_checked_primary(self) -> bool:
        primary = self.working_primary()
        return any(index == primary and not peer.unchecked for index, peer in self._peers.current().items())

    @property
    def hears_damaged_copy(self) -> bool:
        """Whether another node has a damaged database, which may have the pages that this one has lost."""
        return not self._damaged_copies.keys().isdisjoint(self._peers.nodes)

    @property
    def has_rival_timeline(self) -> bool:
        """Whether this disk has commits on a timeline that old disks have since begun anew."""
        term, disk, ours = self.term, self._disk, self._disk.confirmed.timeline
        if not term or term.primary is None or disk.confirmed_in in ("", term.id):
            return False
        primary = self._peers.current().get(term.primary)
        with contextlib.suppress(OSError):
            if primary and primary.marks and not disk.timelines.history(ours).agrees_with(primary.marks):
                return True
        return bool(term.number == ours)

    @property
    def needs_proof(self) -> bool:
        """Whether there is no primary, and a node that cannot vote, so that only proven votes will count."""
        able = {node for node, peer in self._peers.current().items() if peer.disk in ("sound", "damaged")}
        return not (self.damaged or self.source or self.members.electorate <= {self.index, *able})

    @property
    def owes_vote(self) -> bool:
        """Whether only its PostgreSQL or Patroni keeps it from voting in this recess."""
        term, able = self.term, self._fit_to_vote and self.disk_takes_writes and not self.guest
        return bool(able and term and term.in_recess and not (self._vote and self._vote.recess == term.id))

    @property
    def needs_reprieve(self) -> bool:
        able = self.damaged and self.mendable and self._disk.whole
        return bool(able and self.term and election.too_much_damage(self.term, self._ballots(), self.members))

    async def primarys_lineage(self) -> Lineage | None:
        """It waits until the primary, if there is one, has checked its pages."""
        report_at = time.monotonic() + _HURRY_S
        while (primary := self.working_primary()) is not None:
            peer = self._peers.current().get(primary)
            if peer and peer.vote and not peer.unchecked:
                return Lineage(peer.vote.system, peer.position.timeline)
            if time.monotonic() > report_at:
                log.info("waiting until the primary has checked its pages", primary=member_name(primary))
                report_at += 30
            await asyncio.sleep(POLL_S)
        return None

    async def term_lasts(self, term: Term | None) -> bool:
        """By a majority's word now, since `term` may be what this node last heard."""
        try:
            return (await self._etcd.read()).term == term
        except EtcdError:
            return False

    async def other_holders(self) -> list[str]:
        """Standbys that have all that the primary has, and make a quorum with it. Otherwise none.

        It asks their databases after this one has stopped, so two that ask cannot rely on each other.
        It waits a little for those that are catching up.
        """
        term, primary, source = self.term, self.working_primary(), self.source
        if primary is None or source is None:
            return []
        goal, until = await self._read(source), time.monotonic() + _CATCHING_UP_S
        while goal and goal.primary and self.term == term and time.monotonic() < until:
            if not self.members.quorum(heard := self._peers.current()):
                break
            standbys = {n: self._peers.nodes[n] for n, peer in heard.items() if peer.role == "standby"}
            readings = zip(standbys, await asyncio.gather(*map(self._read, standbys.values())), strict=True)
            holders = election.holders(goal.position, {n: each.position for n, each in readings if each})
            if self._up_to_date and self.members.quorum({primary, *holders}):
                return [standbys[node] for node in holders]
            await asyncio.sleep(POLL_S)
        return []

    @property
    def hears_all(self) -> bool:
        return self.members.electorate <= {self.index, *self._peers.current()}

    @property
    def _up_to_date(self) -> bool:
        """Whether its disk has the latest members that it has heard of."""
        return newest_members(self._peers.current().values(), self.members) == self.members

    def edition_of(self, node: str) -> str:
        heard = self._peers.current().items()
        return next((peer.edition for index, peer in heard if self._peers.nodes[index] == node), "")

    @property
    def flawed(self) -> bool:
        """A bad checksum gives errors and never wrong answers, so the log still counts in elections."""
        return self._config.check_pages and self._disk.edition in self.bad_editions

    def may_shed_flaw(self) -> bool:
        """Only while a quorum of others is in service and well, or a shared flaw would go round for ever."""
        heard = self._peers.current().items()
        well = {n for n, peer in heard if peer.role in ("primary", "standby") and peer.disk == "sound"}
        return self.flawed and self.working_primary() in well and self.members.quorum(well)

    def duty(self) -> Duty:
        if self._leads():
            return "primary"
        return "slow standby" if fitness.is_slow(self.index, self._statuses()) else "standby"

    def all_empty(self) -> bool:
        return bool(self.term and election.all_empty(self.term, self._ballots(), self.members))

    @property
    def disk_takes_writes(self) -> bool:
        return self._pulse.state == "sound" and not self._pulse.full

    def distrust_disk(self) -> None:
        self._proven, self._target, self._vote, self._won = False, None, None, ""
        self.released_in = self.reading = self.resumed_at = None
        self.astray, self.broken_log = False, ""
        self._distrusts += 1
        self._disk.permit.unlink(missing_ok=True)

    async def run(self) -> None:
        """Once the node's etcd member has been started."""
        async with asyncio.TaskGroup() as tasks:
            for job in (
                self._observe,
                self._follow_terms,
                self._qualify,
                self._admit,
                self._keep_slot,
                self._links.run,
                self._excuse,
                self._relay,
            ):
                tasks.create_task(job())
            for job in self._examine, self._pulse.run, self._losses.run, self.verification.watch:
                tasks.create_task(job())
            tasks.create_task(self._disk.spare.keep(self._received))

    async def _observe(self) -> None:
        with contextlib.closing(self._probe(self._config.node)) as probe:
            while True:
                distrusts, reading = self._distrusts, await probe.read()
                self.reading = reading if distrusts == self._distrusts else None
                self.witnesses.note(self.reading)
                if self.reading and (self.reading.primary or self.reading.streaming):
                    self._disk.flushed = self.reading.flushed
                if self.reading and self._role() == "standby":
                    self._disk.followed = self.reading.position
                if self.reading and self._has_sound_histories() and self.reading.primary:
                    with contextlib.suppress(OSError):
                        self._marks = self._disk.timelines.history(self.reading.timeline).marks
                self._note_confirmed()
                self._note_damaged_copies()
                self.bad_editions.update(*(peer.bad_editions for peer in self._peers.current().values()))
                if self.reading.primary if self.reading else self._promotion_failed():
                    self._promoting_until = 0.0
                await asyncio.sleep(self._poll_s)

    def _has_sound_histories(self) -> bool:
        if not (sound := self._disk.timelines.mend_histories() or not self._config.check_pages):
            self.broken_log = "its history of timelines is damaged"
        return sound

    def _note_confirmed(self) -> None:
        """Only log of this reign counts. An election may still drop what a quorum has of an earlier."""
        term, reading, disk = self.term, self.reading, self._disk
        if not (term and term.primary is not None and reading and self._role() in IN_SERVICE):
            return
        standbys = {n: peer.position for n, peer in self._peers.current().items() if peer.role == "standby"}
        held = election.confirmed(term.primary, standbys | {self.index: reading.position}, self.members)
        if not held.timeline == reading.timeline == term.number or self.has_rival_timeline:
            return
        held = min(held, reading.position)
        with contextlib.suppress(OSError):
            if disk.confirmed_in == term.id:
                disk.confirmed = max(disk.confirmed, held)
            elif held.lsn > max(disk.timelines.history(held.timeline).forks.values(), default=0):
                disk.confirmed, disk.confirmed_in = held, term.id

    def _note_damaged_copies(self) -> None:
        for node, peer in self._peers.current().items():
            replaced = peer.role not in ("starting", "waiting") and peer.edition != self._damaged_copies.get(
                node
            )
            if peer.reprieved:
                self._damaged_copies[node] = peer.edition
            elif replaced or peer.proven or peer.disk == "damaged":  # The last will be set aside.
                self._damaged_copies.pop(node, None)

    async def _excuse(self) -> None:
        """Time in which this node could not listen is not the primary's silence."""
        while True:
            due = time.monotonic() + POLL_S
            await asyncio.sleep(POLL_S)
            now = time.monotonic()
            self._primary_seen_at = min(now, self._primary_seen_at + max(0.0, now - due))

    async def _follow_terms(self) -> None:
        """It counts from the first failure, since the last success may precede a freeze of this node."""
        failed_at: float | None = None
        while True:
            self._note_primary()
            try:
                await self._act(await self._etcd.read())
                failed_at = None
            except EtcdError as error:
                if failed_at is None or not self.hears_all:
                    failed_at = time.monotonic()
                if time.monotonic() - failed_at > _ESTRANGED_S:
                    raise Estranged(
                        f"etcd has no majority although all other nodes answer ({error}); "
                        "check that all four ports of each node are open to the others"
                    ) from None
            self._peers.every_s = self._poll_s
            await asyncio.sleep(self._poll_s)

    async def _act(self, record: TermRecord) -> None:
        term = record.term
        if term and term != self.term:
            log.info("term", primary="none" if term.primary is None else member_name(term.primary))
            self.term, self._target, self._plea = term, None, ("", 0.0)
            self._primary_seen_at = self._term_began_at = time.monotonic()
        if not (term and term.primary == self.index):
            self._disk.permit.unlink(missing_ok=True)
        self._note_primary()
        winners = election.winners(term, self._ballots(), self.members) if term else set()
        timelines = self._disk.timelines
        taken = term and term.in_recess and not timelines.promise.allows(term)
        if term is None or not record.agreed or taken or self._deposed(term):
            promised = [timelines.promise.number, *(peer.promised for peer in self._peers.current().values())]
            await self._etcd.call_recess(record, max(promised))
        elif self._vote and self.index in winners and self._may_claim(winners):
            index, own = self.index, self._vote.position.timeline
            reign = Term(f"{term.id}+{index}", False, index, term.number)
            self._disk.skip_timelines(own, term.number)
            self._torn_to = max(vote.received for n, vote in self._ballots().items() if vote and n in winners)
            if doubted := election.may_be_old(term, self._ballots(), self.members):
                with contextlib.suppress(OSError):  # The promotion then fails too.
                    timelines.mark_next(own, term.id)
            self.may_be_old = doubted and bool(self._config.offsite)
            self._won, self._promoting_until = reign.id, time.monotonic() + _PROMOTION_S
            self._disk.permit.touch()
            await self._etcd.begin(reign, record)

    async def _qualify(self) -> None:
        """Casts this node's vote in a recess, and otherwise checks that it has caught up."""
        with contextlib.closing(self._probe(self._config.node)) as probe:
            while True:
                term = self.term
                if term and term.in_recess:
                    if await self._pledge(term):
                        await self._cast(term, probe)
                elif not self._proven:
                    await self._prove()
                else:
                    await self._cover_torn_record(probe)
                await asyncio.sleep(POLL_S / 2)

    async def _admit(self) -> None:
        with contextlib.closing(self._probe(self._config.node)) as probe:
            await self.witnesses.admit(
                probe, lambda: self.reading, lambda: bool(self.released_in and not self.may_be_old)
            )

    async def _keep_slot(self) -> None:
        """Makes this node's slot at each primary, without which its PostgreSQL takes no log."""
        while True:
            term = self.term
            if term and term.primary is not None and (primary := self._peers.nodes.get(term.primary)):
                with contextlib.closing(self._probe(primary)) as probe:
                    await self.during(term, self._make_slot(probe))
            await asyncio.sleep(POLL_S / 4)

    async def _make_slot(self, probe: Probe) -> None:
        while True:
            if not (self.reading and self.reading.streaming):
                await probe.make_slot(slot(self._name))
            await asyncio.sleep(POLL_S)

    async def during(self, term: Term | None, work: Coroutine[None, None, None]) -> bool:
        """Whether it finished. It is given up if the term ends."""
        task = asyncio.create_task(work)
        try:
            while not task.done() and self.term == term:
                await asyncio.wait([task], timeout=POLL_S)
            if finished := task.done():
                task.result()
            return finished
        finally:
            task.cancel()
            await asyncio.wait([task])

    async def _relay(self) -> None:
        """Takes the log through a relay while the disk is slow. A restart may have left an offer."""
        while True:
            try:
                await self._etcd.withdraw_relay(self.index)
                while not (self._role() == "standby" and self.duty() == "slow standby"):  # noqa: ASYNC110
                    await asyncio.sleep(POLL_S)
                await self._relay_for(self.term)
            except EtcdError:
                await asyncio.sleep(POLL_S)

    async def _relay_for(self, term: Term | None) -> None:
        if term is None or (source := self.source) is None:
            return
        slow_at = time.monotonic()
        async with contextlib.AsyncExitStack() as stack:
            try:
                await stack.enter_async_context(relay.relaying(self._disk, source))
            except OSError as error:  # as when a socket's name would be too long
                log.warning("a slow disk may fall behind, for want of a relay", reason=str(error))
            else:
                await self._etcd.offer_relay(self.index, term, self._disk)
                log.info("taking the log through a relay, since the disk is slow")
            while self.term == term and time.monotonic() < slow_at + _MENDED_S:
                if self.duty() == "slow standby":
                    slow_at = time.monotonic()
                await asyncio.sleep(POLL_S)
            await self._etcd.withdraw_relay(self.index)
            if self.term == term:
                await asyncio.sleep(_HURRY_S)  # until Patroni has noticed

    async def _examine(self) -> None:
        """Logs what ails any node, once it has been seen twice running."""
        seen: dict[int, str | None] = {}
        logged = dict(seen)
        while True:
            await asyncio.sleep(5 * POLL_S)
            statuses = self._statuses()
            for node in self.members.nodes:
                kind, cause = fitness.ailment(node, statuses) or (None, "")
                if kind == seen.get(node) != logged.get(node):
                    logged[node] = kind
                    if kind:
                        log.warning("a store node is unwell", cause=cause)
                seen[node] = kind

    async def _pledge(self, recess: Term) -> bool:
        timelines = self._disk.timelines
        if timelines.promise == (recess.number, recess.id):
            return True
        try:
            return await asyncio.to_thread(timelines.pledge, recess)
        except OSError as error:
            log.error("this node cannot vote, since its disk takes no write", reason=str(error))
            await asyncio.sleep(1)
            return False

    async def _cast(self, recess: Term, probe: Probe) -> None:
        if self.empty:
            surplus = self._disk.surplus
            damaged = self.damaged and not surplus
            followed = self._disk.followed if damaged else EMPTY
            vote = Vote(recess.id, EMPTY, False, damaged=damaged, surplus=surplus, followed=followed)
            self._vote = replace(vote, members=self.members.version)
            if self.needs_reprieve:
                return
            if self._vote.damaged and election.too_much_damage(recess, self._ballots(), self.members):
                await self._implore(
                    "another store node has lost its database too, or has an old one, "
                    "so the last commits may be only here; "
                    "bring the other's disk back, repair this one and restart it, "
                    "or give them up by moving this one's data_dir aside, and keep it"
                )
            elif surplus and election.all_lost(recess, self._ballots(), self.members):
                await self._implore(
                    "all nodes that held the database have lost it; bring one's disk back, "
                    "or move every data_dir aside and restore a backup"
                )
        elif self.guest or self.patronis_host or not self._fit_to_vote:
            return
        elif self._vote is None or self._vote.recess != recess.id:
            proven = [node for node, peer in self._peers.current().items() if peer.proven]
            if self.members.quorum(proven) and self._yields_to(proven):
                return  # those can decide, and this node's log, perhaps the longest, would win
            await self._vote_with_log(recess, probe)
        elif not self._vote.proven and self._is_covered(self._vote):
            self._vote = replace(self._vote, proven=True)
            log.info("the vote is proven, since it has all that its witnesses have")
        elif election.rival_databases(recess, self._ballots(), self.members):
            await self._implore(RIVALS)
        elif self.verification.lacking and time.monotonic() - self._term_began_at > _COMPARING_S:
            await self._implore(fitness.unverified(self.index))

    def _is_covered(self, vote: Vote) -> bool:
        cover = self.witnesses.cover
        return bool(cover and cover.proves(vote, self._peers.current().values()))

    async def _vote_with_log(self, recess: Term, probe: Probe) -> None:
        """A vote names the log that a fresh recovery would replay, since a promotion begins there."""
        distrusts, fresh, timelines = self._distrusts, self.released_in == recess, self._disk.timelines
        if not (end := await probe.final_position(recess.id, unled=fresh)):
            return
        (timeline, lsn), flushed = end.replayed, max(end.received, self._disk.flushed)
        await self._disk.spare.mend()
        lagging = lsn < max(flushed, self.resumed_at or 0) and await self._disk.has_record(lsn)
        rotten = (seal := self.verification.seal) and await self._disk.has_bad_record(seal.lsn, end.replayed)
        if lagging or distrusts != self._distrusts or not self._has_sound_histories():
            return
        if not fresh and timelines.aims_beyond(timeline):  # Its half-fetched file hides the one to judge.
            self.astray = True
        elif not (whole := timelines.accounts_for(lsn, flushed)) and self._config.check_pages:
            self.broken_log = f"its log reached {format_lsn(flushed)}, and is unreadable at {format_lsn(lsn)}"
        elif rotten and self._config.check_pages:  # As primary it would hand that on to every standby.
            self.broken_log = "the log that it has replayed is damaged"
        else:
            resumed = self.resumed_at is not None and timelines.accounts_for(lsn, self.resumed_at)
            vote = Vote(recess.id, end.replayed, whole and (self._proven or resumed), end.system)
            self._vote = replace(vote, members=self.members.version, received=timelines.torn_to(lsn))
            log.info("voted", timeline=timeline, lsn=lsn, proven=vote.proven)

    def plead(self, advice: str) -> None:
        """The status shows it for as long as it is repeated."""
        log.error(advice)
        self._plea = f"{advice[0].upper()}{advice[1:].removesuffix('.')}.", time.monotonic() + _PLEA_S

    def _trouble(self) -> str:
        advice, until = self._plea
        return (
            advice if time.monotonic() < until else fitness.SURPASSED * os.path.exists(self._disk.surpasses)
        )

    async def _implore(self, advice: str) -> None:
        """Says what only the operator can mend, and waits for 5 s or the next term."""
        self.plead(advice)
        term, until = self.term, time.monotonic() + 5
        while self.term == term and time.monotonic() < until:  # noqa: ASYNC110
            await asyncio.sleep(POLL_S)

    @property
    def _fit_to_vote(self) -> bool:
        return bool(self.released_in and self.inspected and not (self.damaged or self._disk.surplus))

    async def _cover_torn_record(self, probe: Probe) -> None:
        """A log may end in part of a record, as when its disk filled, and promotion drops that part.

        A standby that has the part asks for the log from its end, and is refused until the log is that long.
        """
        reading = self.reading
        if not (reading and reading.primary and self._vote):
            return
        if (lacking := max(self._torn_to, reading.received) - reading.lsn) >= 0:
            await probe.pad_log(lacking)

    async def _prove(self) -> None:
        """Whatever this node acknowledged before it restarted, the primary has by now.

        A machine that this one has replaced can go on acknowledging until the primary admits this one.
        """
        if not self._fit_to_vote or self.has_rival_timeline:
            return
        if self._target is None and (primary := self.source) and self.streams_from_primary():
            term, distrusts, theirs = self.term, self._distrusts, await self._read(primary)
            if distrusts != self._distrusts:
                return
            learner = self.index not in self.members.electorate
            admitted = theirs and (learner or f'"{self._name}"' in theirs.witnesses)
            if theirs and theirs.primary and admitted and term == self.term and self._up_to_date:
                self._target = theirs.position
        ours, target = self.reading, self._target
        if ours and ours.primary and self._leads():
            self._proven = not self.may_be_old
        elif ours and target and ours.timeline == target.timeline and ours.lsn >= target.lsn:
            self._proven = True
            log.info("caught up")

    @property
    def _poll_s(self) -> float:
        """Each step of an election waits for a poll, so they come faster just after the term changes."""
        return POLL_S / 4 if time.monotonic() - self._term_began_at < _HURRY_S else POLL_S

    def _note_primary(self) -> None:
        if self._leads():
            self._primary_seen_at = time.monotonic()
        elif self.term and self.term.primary is not None:
            heard_at = self._peers.led_at(self.term.primary, self.term.id)
            self._primary_seen_at = max(self._primary_seen_at, heard_at)

    def _promotion_failed(self) -> bool:
        """Whether PostgreSQL has stopped since the permit was used, as on a full disk. It gets no second."""
        return not (self._disk.permit.exists() or (self._disk.data / "postmaster.pid").exists())

    def _leads(self) -> bool:
        working = (self.reading and self.reading.primary) or time.monotonic() < self._promoting_until
        return bool(self.term and self.term.id == self._won and working)

    def _complaint(self) -> str:
        """Why this node wants the primary replaced, if it does."""
        self._note_primary()
        if not self.term or self.term.in_recess:
            return ""
        if time.monotonic() - self._primary_seen_at > self._config.failover_after_s:
            return "The primary is silent, or its PostgreSQL has stopped."
        primary, statuses = self.working_primary(), self._statuses()
        theirs = fitness.ailment(primary, statuses) if primary is not None else None
        index = self.index
        if primary in statuses and statuses[primary].disk != "damaged" and not self.damaged:
            # A bad page is shed only under a sound primary, so it must not keep an unsound one in office.
            statuses[index] = replace(statuses[index], disk=self._pulse.state)
        ours = fitness.ailment(index, statuses)
        able = self._proven and self._pulse.prompt and not (ours and ours.stops_commits)
        return theirs.sentence if able and theirs and theirs.stops_commits else ""

    def _deposed(self, term: Term) -> bool:
        """It takes a quorum, so that one node's bad link does not end a healthy reign."""
        others = {node for node, peer in self._peers.current().items() if peer.suspects == term.id}
        seconded = self.members.quorum({self.index, *others})
        if complaint := seconded and self._complaint():
            log.warning("replacing the primary", cause=complaint)
        return bool(complaint)

    def _may_claim(self, winners: set[int]) -> bool:
        whole = {
            node for node, peer in self._peers.current().items() if not (peer.reprieved or peer.unverified)
        }
        return not (
            self.verification.lacking or (self.reprieved and whole & winners) or self._yields_to(winners)
        )

    def _yields_to(self, rivals: Iterable[int]) -> bool:
        """Whether this node ails and one of the rivals does not. It holds only early in a recess.

        Holding back a vote or a claim looks to the others like a slow network, so it cannot harm safety.
        """
        if time.monotonic() - self._term_began_at > 2 * self._config.failover_after_s:
            return False
        statuses = self._statuses()
        fit = {node for node in statuses if not fitness.ailment(node, statuses)}
        return self.index not in fit and not fit.isdisjoint(rivals)

    def _received(self) -> int | None:
        return None if not self.reading else 0 if self.reading.primary else self.reading.flushed

    def _logged(self) -> int:
        return self.reading.received if self.reading and self.reading.streaming else 0

    def _statuses(self) -> dict[int, Status]:
        return self._peers.current() | {self.index: self._condition()}

    def _ballots(self) -> dict[int, Vote | None]:
        theirs = {index: peer.vote for index, peer in self._peers.current().items()}
        return theirs | {self.index: self._vote}

    def _role(self) -> Role:
        if self._leads():
            return "primary" if self.reading and self.reading.primary else "promoting"
        if self.term and self.term.in_recess:
            return "voting"
        return "standby" if self._proven and self.streams_from_primary() else "catching up"

    async def _read(self, node: str) -> Reading | None:
        with contextlib.closing(self._probe(node)) as probe:
            return await probe.read()

    def _probe(self, node: str) -> Probe:
        return Probe(node, self._disk, self._config.failover_after_s)
