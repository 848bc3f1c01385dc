"""The rule that picks a primary, against a model of three logs."""

import random
from dataclasses import dataclass, field

import pytest

from enbanc.replica import election
from enbanc.replica.election import EMPTY, Position, Term, Vote, all_empty, winners

RECESS = Term("now", True, appointee=0, timeline=1)


def vote(timeline: int, lsn: int, *, proven: bool = True, recess: str = "now", system: str = "a") -> Vote:
    return Vote(recess, Position(timeline, lsn), proven, system)


@pytest.mark.parametrize(
    ("ballots", "expected"),
    [
        ({1: vote(2, 10), 2: vote(2, 20)}, {2}),
        ({1: vote(2, 10), 2: vote(2, 10)}, {1, 2}),
        ({1: vote(2, 10), 2: vote(1, 99)}, {1}),
        ({1: vote(2, 10), 2: None}, set()),
        ({1: vote(2, 10), 2: vote(2, 20, recess="earlier")}, set()),
        ({0: vote(2, 5, proven=False), 1: vote(2, 10)}, set()),
        ({1: vote(1, 10), 2: vote(1, 10)}, set()),
        ({0: vote(1, 10), 2: vote(1, 9)}, {0}),
        ({n: vote(2, n, proven=False) for n in range(3)}, {2}),
        ({n: vote(2, n, system=str(n)) for n in range(3)}, set()),
    ],
)
def test_winners(ballots: dict[int, Vote | None], expected: set[int]) -> None:
    assert winners(RECESS, ballots) == expected


def test_a_database_is_created_only_when_all_three_have_none() -> None:
    nothing = Vote("now", EMPTY, proven=False)
    assert all_empty(RECESS, dict.fromkeys(range(3), nothing))
    assert not all_empty(RECESS, {0: nothing, 1: nothing, 2: None})
    assert not winners(RECESS, dict.fromkeys(range(3), nothing))


def test_a_damaged_disk_counts_as_empty_only_while_no_other_is_lost() -> None:
    damaged, empty = Vote("now", EMPTY, proven=False, damaged=True), Vote("now", EMPTY, proven=False)
    ahead, behind = vote(2, 20, proven=False), vote(2, 10, proven=False)
    assert winners(RECESS, {0: damaged, 1: behind, 2: ahead}) == {2}
    assert not winners(RECESS, {0: damaged, 1: behind, 2: None})
    assert not winners(RECESS, {0: damaged, 1: behind, 2: damaged})
    assert not winners(RECESS, {0: damaged, 1: behind, 2: empty})
    assert winners(RECESS, {0: empty, 1: behind, 2: empty}) == {1}
    assert not all_empty(RECESS, {0: empty, 1: empty, 2: damaged})


@dataclass
class Node:
    log: list[tuple[int, float]] = field(default_factory=lambda: [(1, 0.0)])
    """Each record's timeline, and something unique."""
    proven: bool = True


def loses_a_commit(seed: int) -> bool:
    """Writes, partial replication, old disks and elections at random. One node at a time is unproven."""
    rng, nodes, old_disks = random.Random(seed), [Node() for _ in range(3)], []
    term, acknowledged = Term("", False, 0, 0), []
    for step in range(80):
        primary, index = term.primary, rng.randrange(3)
        node, action = nodes[index], rng.choice(["write", "follow", "follow", "restore", "elect", "elect"])
        if action == "write" and primary is not None:
            nodes[primary].log += [
                (nodes[primary].log[-1][0], rng.random()) for _ in range(rng.randint(1, 4))
            ]
            old_disks.append((index, list(node.log)))
        elif action == "follow" and primary not in (None, index):
            node.log, node.proven = list(nodes[primary].log), True
            acknowledged = node.log[:]
        elif action == "restore" and all(each.proven for each in nodes):
            disks = [log for owner, log in old_disks if owner == index and log == acknowledged[: len(log)]]
            node.log, node.proven = list(rng.choice([[], *disks])), False
            term = Term("", True, term.appointee, term.timeline) if index == primary else term
        elif action == "elect":
            term = Term(str(step), True, term.appointee, term.timeline)
            ballots = {
                n: Vote(term.id, Position(each.log[-1][0], len(each.log)) if each.log else EMPTY, each.proven)
                for n, each in rng.sample(list(enumerate(nodes)), rng.choice([2, 2, 3]))
            }
            if chosen := sorted(winners(term, ballots)):
                winner = nodes[index := rng.choice(chosen)]
                if winner.log[: len(acknowledged)] != acknowledged:
                    return True
                term, winner.proven = Term("", False, index, winner.log[-1][0]), True
                winner.log.append((term.timeline + 1, rng.random()))
    return False


def test_no_schedule_elects_a_node_that_lacks_an_acknowledged_commit() -> None:
    assert not any(map(loses_a_commit, range(3000)))


@pytest.mark.parametrize(
    "weaker",
    [
        lambda recess, votes, best: recess.appointee in votes or best.timeline > recess.timeline,
        lambda recess, votes, best: sum(vote.proven for vote in votes.values()) > 1,
    ],
    ids=["trusts restarted nodes", "ignores unseen timelines"],
)
def test_the_model_catches_a_weaker_rule(weaker: object, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(election, "_majority_suffices", weaker)
    assert any(map(loses_a_commit, range(3000)))
