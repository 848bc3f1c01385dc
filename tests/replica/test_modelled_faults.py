"""The model of elections, with faults that could make a node say what is false of its log."""

from typing import Literal

import pytest
from msgspec.structs import replace

from enbanc.replica.election.rules import EMPTY, Vote
from tests.replica.model import Disk, Model, Rules, Shape

Mistake = Literal["", "keeps its proof", "votes with what it received", "keeps half a file", "counts senders"]
THREE, FIVE, CHANGING = Shape(), Shape(5, 5), Shape(3, 6)


class Faulty(Model):
    """A bad block spends one of the disks that may be lost. The other faults spend none."""

    def __init__(self, seed: int, shape: Shape, mistake: Mistake = "") -> None:
        super().__init__(seed, Rules(), shape)
        self.mistake = mistake
        self.stuck: dict[int, int] = {}
        """Where a bad block will end each replay that lags."""
        self.fetched: dict[int, int] = {}
        """How much of the log that a standby already has it has fetched again, for a new timeline."""
        self.called_off = 0

    def write(self, node: int) -> None:
        super().write(node)
        faults = self.crash, self.rot, self.half_fetch, self.reconnect, self.call_off
        self.rng.choice(faults if self.rng.random() < 9 / len(self.disks) ** 2 else faults[2:])(node)

    def crash(self, node: int) -> None:
        """Of PostgreSQL alone, whose recovery may end at a bad block."""
        proven = {node} & self.proven
        self.restart(node)
        if end := self._bad_block(node):
            del self.disks[node].log[end:]
        if self.mistake == "keeps its proof":
            self.proven |= proven

    def rot(self, node: int) -> None:
        if node != self.term.primary and node in self.proven and (end := self._bad_block(node)):
            self.stuck[node] = end

    def half_fetch(self, node: int) -> None:
        log, primary = self.disks[node].log, self.term.primary
        if log and primary is not None and log[-1][0] < self.disks[primary].position.timeline:
            self.fetched[node] = self.rng.randint(1, len(log))

    def reconnect(self, node: int) -> None:
        """Its old sender lingers, with the last place that it reported."""
        if self.mistake == "counts senders" and self.term.primary is not None and node in self.confirmed:
            log = self.disks[self.term.primary].log
            self._acknowledge(log[: self.confirmed[node]], log)

    def call_off(self, node: int) -> None:
        leader = node if node == self.deposed else self.term.primary
        if leader is not None and (members := self.members(leader)).joint:
            disk = self.disks[leader]
            disk.members = members.towards(sorted(members.addresses(members.voters)), disk.position.timeline)
            self.called_off += disk.members.wanted == members.voters

    def follow(self, node: int) -> None:
        if node in self.stuck:
            self.restart(node)
        self.fetched.pop(node, None)
        super().follow(node)

    def restart(self, node: int) -> None:
        disk, fetched = self.disks[node], self.fetched.pop(node, None)
        if self.stuck.pop(node, None):
            self.disks[node] = Disk(promise=disk.promise, damaged=True, members=disk.members)
        elif fetched and self.mistake == "keeps half a file":
            del disk.log[fetched:]
        super().restart(node)

    def _bad_block(self, node: int) -> int | None:
        known, length = [self.members(each) for each in self.machines], len(self.disks[node].log)
        spare = min(len(group) for each in known for group in (each.voters, each.wanted)) // 2
        if length < 2 or len(self.unsound) >= spare:
            return None
        self.unsound.add(node)
        return self.rng.randrange(1, length)

    def _vote(self, node: int) -> Vote:
        vote = super()._vote(node)
        honest = node in self.stuck and self.mistake != "votes with what it received"
        return replace(vote, position=EMPTY, proven=False, damaged=True) if honest else vote

    def _promote(self, node: int) -> None:
        self.fetched.pop(node, None)
        if node in self.stuck:
            del self.disks[node].log[self.stuck.pop(node) :]
        super()._promote(node)


@pytest.mark.parametrize(("shape", "seeds"), [(THREE, 2000), (FIVE, 500), (CHANGING, 200)])
def test_no_schedule_with_these_faults_loses_a_commit_or_fails_to_heal(shape: Shape, seeds: int) -> None:
    models = [Faulty(seed, shape) for seed in range(seeds)]
    assert {seed: fault for seed, model in enumerate(models) if (fault := model.play())} == {}
    assert (sum(model.called_off for model in models) > 20) == (shape == CHANGING)


@pytest.mark.parametrize(
    ("mistake", "shape"),
    [
        ("keeps its proof", THREE),
        ("votes with what it received", THREE),
        ("keeps half a file", THREE),
        ("counts senders", FIVE),
    ],
)
def test_a_node_that_errs_about_its_log_loses_a_commit(mistake: Mistake, shape: Shape) -> None:
    assert any(Faulty(seed, shape, mistake).play() == "a commit is lost" for seed in range(3000))
