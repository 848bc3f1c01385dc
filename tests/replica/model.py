"""Three logs under random writes, rewinds, copies, restarts, lost disks and elections.

The decisions are the store's own, from `election`. One disk at a time is lost, damaged or old.
"""

import copy
import random
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from enbanc.replica.election import rules as election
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

    @property
    def position(self) -> Position:
        return Position(self.log[-1][0], len(self.log)) if self.log else EMPTY

    @property
    def knows(self) -> Promise:
        return max(self.promise, Promise(self.position.timeline))


class Model:
    def __init__(self, seed: int, rules: Rules) -> None:
        self.rng, self.rules = random.Random(seed), rules
        self.disks = [Disk([(1, 0.0)]) for _ in range(3)]
        self.proven = {0, 1, 2}
        self.unsound: int | None = None
        """The node whose disk was lost, until it has caught up."""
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
        log = self.disks[primary].log
        if disk.log and disk.log == log[: len(disk.log)] and self.rng.random() < 0.9:
            disk.log = log[: self.rng.choice([len(log), self.rng.randint(len(disk.log), len(log))])]
            self._acknowledge(disk.log, log)
            if disk.log == log:
                self._prove(node)
            if node in self.proven:
                self.followed[node] = disk.position
            return
        [third] = {0, 1, 2} - {node, primary}
        self.proven.discard(node)
        theirs = self.disks[third].position if third in self.proven else EMPTY
        may = self.rules.rewinds_at_once or election.others_suffice(self.disks[primary].position, theirs)
        if may and (disk.log or disk.damaged):
            disk.log, disk.surplus, disk.damaged = [], True, False
        self.copies[node] = list(log)

    def finish(self, node: int) -> None:
        if node in self.copies:
            self.disks[node] = Disk(self.copies.pop(node), self.disks[node].promise)

    def retake(self, node: int) -> None:
        """The leader key falls vacant, and a node that has not followed the new primary goes back."""
        if self.rules.deposed_may_lead and self.deposed not in (None, node) and node != self.term.primary:
            disk, log = self.disks[node], self.disks[self.deposed].log
            if disk.log and disk.log == log[: len(disk.log)]:
                disk.log = list(log)
                self._acknowledge(disk.log, log)

    def restart(self, node: int) -> None:
        self.followed.pop(node, None)
        self.proven.discard(node)
        self.copies.pop(node, None)
        self.shelf.append((node, copy.deepcopy(self.disks[node])))
        self.deposed = None if node == self.deposed else self.deposed
        if node == self.term.primary:
            self._call_recess(0)

    def cut_power(self, _: int) -> None:
        for node in range(3):
            self.restart(node)
        self.term, self.copies = Term("", True), {}

    def lose(self, node: int) -> None:
        if self.unsound is None:
            followed = self.followed.get(node, EMPTY)
            self.restart(node)
            old = [disk for owner, disk in self.shelf if owner == node]
            damaged = Disk(promise=self.disks[node].promise, damaged=True, followed=followed)
            choices = Disk(), damaged, self.rng.choice(old)
            self.disks[node], self.unsound = copy.deepcopy(self.rng.choice(choices)), node

    def elect(self, _: int, voters: int = 0) -> None:
        nodes = self.rng.sample(range(3), voters or self.rng.choice([2, 3, 3]))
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
        ballots = {node: self._vote(node) for node in nodes}
        if election.all_empty(self.term, ballots):
            raise Fault("a second database is created")
        if chosen := sorted(election.winners(self.term, ballots)):
            self._promote(self.rng.choice(chosen))
        elif len(nodes) == 3 and any(vote.position != EMPTY for vote in ballots.values()):
            raise Fault("nobody can be elected")

    def _promote(self, node: int) -> None:
        disk = self.disks[node]
        if disk.log[: len(self.acknowledged)] != self.acknowledged:
            raise Fault("a commit is lost")
        own = disk.position.timeline
        number = self.term.number if self.rules.promises else own + 1
        if number in self.numbers:
            raise Fault("two histories share a number")
        self.numbers.add(number)
        self.term = Term("", False, node, self.term.number)
        disk.log.append((number, self.rng.random()))
        self._prove(node)

    def _vote(self, node: int) -> Vote:
        disk, votes_as = self.disks[node], self.rules.votes_as if self.disks[node].surplus else None
        proven = node in self.proven or self.rules.trusts_restarted
        damaged = disk.damaged or votes_as == "damaged"
        followed = disk.followed if disk.damaged else EMPTY
        return Vote(self.term.id, disk.position, proven, "", damaged, votes_as == "surplus", followed)

    def _call_recess(self, promised: int) -> None:
        term, self.copies = self.term, {}
        self.term = Term(str(self.rng.random()), True, term.appointee, max(term.number, promised) + 1)

    def _acknowledge(self, standby: Log, primary: Log) -> None:
        if standby[-1][0] == primary[-1][0] and standby != self.acknowledged[: len(standby)]:
            if standby[: len(self.acknowledged)] != self.acknowledged:
                raise Fault("a commit is lost")
            self.acknowledged = list(standby)

    def _prove(self, node: int) -> None:
        self.proven.add(node)
        self.unsound = None if node == self.unsound else self.unsound


def first_fault(seed: int, rules: Rules) -> str | None:
    model = Model(seed, rules)
    steps = {model.write: 3, model.follow: 7, model.finish: 2, model.elect: 4, model.retake: 1}
    steps |= {model.restart: 0.5, model.cut_power: 0.3, model.lose: 1.5}
    try:
        for step in model.rng.choices(list(steps), list(steps.values()), k=100):
            step(model.rng.randrange(3))
        model.elect(0, voters=3)
    except Fault as fault:
        return str(fault)
    return None if model.term.primary is not None else "every copy is gone"
