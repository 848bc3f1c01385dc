"""Logs under random writes, rewinds, copies, restarts, lost disks, elections and changes of members.

The decisions are the store's own, from `election` and `Members`. Of three disks, one at a time is lost,
damaged or old, and of five, two.
"""

import dataclasses
import random
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from msgspec.structs import replace

from enbanc.replica.election import rules as election
from enbanc.replica.election.members import CONFIGURED, Members, Version
from enbanc.replica.election.rules import EMPTY, Position, Promise, Term, Vote

Log = list[tuple[int, float]]
"""Each record's timeline, and something unique."""


class Rules(NamedTuple):
    """The defaults are the store's. 0.2.0 rewound at once, voted as new, made no promises and let the
    deposed lead."""

    trusts_restarted: bool = False
    rewinds_at_once: bool = False
    votes_as: Literal["surplus", "damaged", "new"] = "surplus"
    """A node whose rewind was interrupted."""
    promises: bool = True
    deposed_may_lead: bool = False
    one_confirms: bool = False
    skips_joint: bool = False
    joint_commits: bool = True
    """Whether a commit needs the new voters too while the members are joint."""
    steps_wait_for_log: bool = True
    steps_wait_for_disks: bool = True
    votes_name_members: bool = True

    def __str__(self) -> str:
        return ",".join(f"{k}={v}" for k, v in self._asdict().items() if v != self._field_defaults[k])


class Fault(Exception):
    pass


@dataclass
class Disk:
    log: Log = field(default_factory=list)
    promise: Promise = field(default_factory=Promise)
    surplus: bool = False
    damaged: bool = False
    followed: Position = EMPTY
    members: Members | None = None

    def copy(self) -> "Disk":
        return dataclasses.replace(self, log=list(self.log))

    @property
    def position(self) -> Position:
        return Position(self.log[-1][0], len(self.log)) if self.log else EMPTY

    @property
    def knows(self) -> Promise:
        return max(self.promise, Promise(self.position.timeline))


class Shape(NamedTuple):
    voters: int = 3
    machines: int = 3
    """With more machines than voters, the members change."""


class Model:
    def __init__(self, seed: int, rules: Rules, shape: Shape) -> None:
        self.rng, self.rules = random.Random(seed), rules
        self.steadiness = 0.9
        self.machines = range(shape.machines)
        self.configured = Members.of([str(node) for node in range(shape.voters)])
        self.disks = [Disk([(1, 0.0)] * (node < shape.voters)) for node in self.machines]
        self.proven = set(range(shape.voters))
        self.unsound: set[int] = set()
        """The nodes whose disks were lost, until they have caught up."""
        self.confirmed: dict[int, int] = {}
        """How much of its log each standby has confirmed to the present primary."""
        self.reports: dict[int, tuple[Version, Position]] = {}
        """What that primary last heard from each standby in service."""
        self.mark: tuple[Version, Position] | None = None
        self.changes = 0
        self.lagging: set[int] = set()
        """The nodes that get no log for now."""
        self.deaf: set[int] = set()
        """Those that hear of no change of members."""
        self.shelf: list[tuple[int, Disk]] = []
        self.copies: dict[int, Log] = {}
        """What rewinds and copies that are under way will leave."""
        self.term = Term("", False, 0, 1)
        self.deposed: int | None = None
        """A former primary that has not heard of its successor."""
        self.acknowledged: Log = [(1, 0.0)]
        self.numbers = {1}
        self.followed: dict[int, Position] = {}
        """How far each node has been as a standby since it started."""

    def members(self, node: int) -> Members:
        """As this machine knows them. Its address is its place in `disks`, and its index may be another."""
        return self.disks[node].members or self.configured

    def indexed(self, members: Members, by_machine: dict) -> dict:
        return {index: by_machine[int(at)] for index, at in members.nodes.items() if int(at) in by_machine}

    def split(self, _: int) -> None:
        lagging, deaf = (
            set(self.rng.sample(self.machines, self.rng.choice([0, 0, 1, 2, 4]))) for _ in range(2)
        )
        self.lagging, self.deaf = lagging, self.rng.choice([lagging, deaf])

    def hear(self, node: int, other: int | None = None) -> None:
        if other is None and node in self.deaf:
            return
        theirs = self.members(self.rng.choice(self.machines) if other is None else other)
        if theirs.version > self.members(node).version:
            if theirs.drops(self.members(node)):
                self.followed[node] = self.disks[node].followed = EMPTY
            self.disks[node].members = theirs

    def ask(self, node: int) -> None:
        leader = node if node == self.deposed else self.term.primary
        if leader is None or len(self.unsound) > 1:
            return
        if not self.members(leader).changing or self.rng.random() < 0.05:
            wanted = [str(each) for each in self.rng.sample(self.machines, self.rng.choice([3, 3, 5]))]
            disk = self.disks[leader]
            disk.members = self.members(leader).towards(wanted, disk.position.timeline)

    def advance(self, _: int) -> None:
        if (primary := self.term.primary) is None:
            self.elect(0)
            return
        disk, members = self.disks[primary], self.members(primary)
        if not self.mark or self.mark[0] != members.version:
            self.mark = members.version, disk.position
        reports = self.indexed(members, self.reports | {primary: (members.version, disk.position)})
        holders = election.holders(self.mark[1], {index: at for index, (_, at) in reports.items()})
        versions = {
            index: reports[index][0] if self.rules.steps_wait_for_disks else members.version
            for index in (holders if self.rules.steps_wait_for_log else reports)
        }
        disk.members = members.advanced(disk.position.timeline, versions)
        if self.rules.skips_joint and disk.members.joint:
            disk.members = replace(disk.members, voters=members.wanted, joint=False)
        self.changes += disk.members.voters != members.voters

    def write(self, node: int) -> None:
        if (writer := node if node == self.deposed else self.term.primary) is not None:
            log = self.disks[writer].log
            log += [(log[-1][0], self.rng.random()) for _ in range(self.rng.randint(1, 3))]

    def follow(self, node: int) -> None:
        """Takes some of the log if it can, and otherwise starts a rewind or a copy."""
        primary, disk = self.term.primary, self.disks[node]
        if primary is None or primary == node or node in self.copies:
            return
        self.deposed = None if node == self.deposed else self.deposed
        log, members = self.disks[primary].log, self.members(primary)
        if members.index(str(node)) is None:
            if self.members(node) == members:
                self.restart(node)
                self.unsound.discard(node)
            return
        if node in self.lagging:
            if node in self.proven:
                self.reports[node] = self.members(node).version, disk.position
            return
        if disk.log and disk.log == log[: len(disk.log)] and self.rng.random() < self.steadiness:
            disk.log = log[: self.rng.choice([len(log), self.rng.randint(len(disk.log), len(log))])]
            self._confirm(node, primary)
            if disk.log == log and node not in self.proven:
                self.hear(node, primary)
                self._prove(node)
            if node in self.proven and self.members(node).index(str(primary)) is not None:
                self.followed[node] = disk.position
                self.reports[node] = self.members(node).version, disk.position
            return
        self.proven.discard(node)
        self.confirmed.pop(node, None)
        theirs = self.indexed(members, {other: self.disks[other].position for other in self.proven})
        may = members.quorum(election.holders(self.disks[primary].position, theirs))
        if (may or self.rules.rewinds_at_once) and (disk.log or disk.damaged):
            disk.log, disk.surplus, disk.damaged = [], True, False
        self.copies[node] = list(log)

    def finish(self, node: int) -> None:
        if node in self.copies:
            old = self.disks[node]
            self.disks[node] = Disk(self.copies.pop(node), old.promise, members=old.members)

    def retake(self, node: int) -> None:
        """The leader key falls vacant, and a node that has not followed the new primary goes back."""
        if self.rules.deposed_may_lead and self.deposed not in (None, node) and node != self.term.primary:
            disk, log = self.disks[node], self.disks[self.deposed].log
            if disk.log and disk.log == log[: len(disk.log)]:
                disk.log = list(log)
                self._acknowledge(disk.log, log)

    def restart(self, node: int) -> None:
        self.followed.pop(node, None)
        self.confirmed.pop(node, None)
        self.proven.discard(node)
        self.copies.pop(node, None)
        self.shelf.append((node, self.disks[node].copy()))
        self.deposed = None if node == self.deposed else self.deposed
        if node == self.term.primary:
            self._call_recess(0)

    def cut_power(self, _: int) -> None:
        for node in self.machines:
            self.restart(node)
        self.term, self.copies = Term("", True), {}

    def lose(self, node: int) -> None:
        known = [self.members(each) for each in self.machines]
        if len(self.unsound) < min(len(group) for each in known for group in (each.voters, each.wanted)) // 2:
            followed, disk = self.followed.get(node, EMPTY), self.disks[node]
            self.restart(node)
            old = [disk for owner, disk in self.shelf if owner == node]
            damaged = Disk(promise=disk.promise, damaged=True, followed=followed, members=disk.members)
            self.disks[node] = self.rng.choice([Disk(), damaged, self.rng.choice(old)]).copy()
            self.unsound.add(node)

    def elect(self, _: int, *, everyone: bool = False) -> None:
        count = len(self.machines)
        everyone = everyone or self.rng.random() < 2 / count
        nodes = self.rng.sample(self.machines, count if everyone else self.rng.randrange(2, count))
        for node in nodes if everyone else ():
            self.hear(node, max(nodes, key=lambda other: self.members(other).version))
        if self.term.primary is not None:
            self.deposed = self.term.primary
        self.deposed = None if self.deposed in nodes else self.deposed
        self._call_recess(0)
        promising = [self.disks[node] for node in nodes]
        for disk in promising:
            if not disk.knows.allows(self.term):
                self._call_recess(disk.knows.number)
        for disk in promising:
            disk.promise = Promise(self.term.number, self.term.id)
        votes, chosen = {node: self._vote(node) for node in nodes}, []
        for node in nodes:
            ballots = self.indexed(members := self.members(node), votes)
            if election.all_empty(self.term, ballots, members):
                raise Fault("a second database is created")
            chosen += [node] * (members.index(str(node)) in election.winners(self.term, ballots, members))
        if chosen:
            self._promote(self.rng.choice(chosen))
        elif everyone and any(vote.position != EMPTY for vote in votes.values()):
            raise Fault("nobody can be elected")

    def audit(self, _: int) -> None:
        """Holds, in thought, the election that best suits each node that lacks a commit."""
        if self.term.primary is None:
            return
        for node, disk in enumerate(self.disks):
            if disk.log and disk.log[: len(self.acknowledged)] != self.acknowledged:
                members, votes = self.members(node), {other: self._vote(other) for other in self.machines}
                ballots = {
                    index: vote
                    for index, vote in self.indexed(members, votes).items()
                    if vote.position <= disk.position and vote.members <= members.version
                }
                if members.index(str(node)) in election.winners(self.term, ballots, members):
                    raise Fault("a commit is lost")

    def _promote(self, node: int) -> None:
        disk = self.disks[node]
        if disk.log[: len(self.acknowledged)] != self.acknowledged:
            raise Fault("a commit is lost")
        own = disk.position.timeline
        number = self.term.number if self.rules.promises else own + 1
        if number in self.numbers:
            raise Fault("two histories share a number")
        self.numbers.add(number)
        self.confirmed, self.reports, self.mark = {}, {}, None
        self.term = Term("", False, node, self.term.number)
        disk.log.append((number, self.rng.random()))
        self._prove(node)

    def _vote(self, node: int) -> Vote:
        disk, votes_as = self.disks[node], self.rules.votes_as if self.disks[node].surplus else None
        proven = node in self.proven or self.rules.trusts_restarted
        damaged = disk.damaged or votes_as == "damaged"
        followed = disk.followed if disk.damaged else EMPTY
        surplus = votes_as == "surplus"
        version = self.members(node).version if self.rules.votes_name_members else CONFIGURED
        return Vote(self.term.id, disk.position, proven, "", damaged, surplus, followed, members=version)

    def _call_recess(self, promised: int) -> None:
        term, self.copies = self.term, {}
        self.term = Term(str(self.rng.random()), True, term.appointee, max(term.number, promised) + 1)

    def _confirm(self, node: int, primary: int) -> None:
        log, members = self.disks[primary].log, self.members(primary)
        if self.disks[node].position.timeline == log[-1][0]:
            self.confirmed[node] = len(self.disks[node].log)
        members = members if self.rules.joint_commits else replace(members, joint=False)
        lengths = {i: n for i, n in self.indexed(members, self.confirmed).items() if i in members.electorate}
        if count := members.confirmations(members.index(str(primary)), lengths):
            self._acknowledge(log[: sorted(lengths.values())[-1 if self.rules.one_confirms else -count]], log)

    def _acknowledge(self, standby: Log, primary: Log) -> None:
        if standby[-1][0] == primary[-1][0] and standby != self.acknowledged[: len(standby)]:
            if standby[: len(self.acknowledged)] != self.acknowledged:
                raise Fault("a commit is lost")
            self.acknowledged = list(standby)

    def _prove(self, node: int) -> None:
        self.proven.add(node)
        self.unsound.discard(node)

    def play(self) -> str | None:
        """The first fault, if there is one."""
        count, length = len(self.machines), 100
        steps = {self.write: 3, self.follow: 7 * count / 3, self.finish: 2 * count / 3, self.elect: 4}
        steps |= {self.retake: 1, self.restart: 0.5, self.cut_power: 0.3, self.lose: 1.5}
        if count > 3:
            steps[self.audit] = 5
        if count > len(self.configured.nodes):
            steps |= {self.write: 6, self.follow: 40, self.finish: 12, self.elect: 1, self.lose: 0.5}
            steps |= {self.hear: 30, self.ask: 5, self.advance: 12, self.split: 2, self.audit: 15}
            steps = {step: weight * self.rng.choice([0.3, 1, 2]) for step, weight in steps.items()}
            length, self.steadiness = 600, 0.99
        try:
            for step in self.rng.choices(list(steps), list(steps.values()), k=length * count // 3):
                step(self.rng.choice(self.machines))
            self.elect(0, everyone=True)
        except Fault as fault:
            return str(fault)
        return None if self.term.primary is not None else "every copy is gone"
