"""The rule that picks a primary, against a model of the nodes' logs."""

from functools import partial

import pytest

from enbanc.replica.election import rules as election
from enbanc.replica.election.members import Members
from enbanc.replica.election.rules import EMPTY, Position, Term, Vote
from tests.replica.model import Model, Rules, Shape

RECESS = Term("now", True, appointee=0)
winners, all_empty, too_much_damage = (
    partial(rule, members=Members.of(["a", "b", "c"]))
    for rule in (election.winners, election.all_empty, election.too_much_damage)
)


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
        ({1: vote(1, 10), 2: vote(1, 10)}, {1, 2}),
        ({0: vote(1, 10), 2: vote(1, 9)}, {0}),
        ({n: vote(2, n, proven=False) for n in range(3)}, {2}),
        ({n: vote(2, n, system=str(n)) for n in range(3)}, set()),
    ],
)
def test_winners(ballots: dict[int, Vote | None], expected: set[int]) -> None:
    assert winners(RECESS, ballots) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="STOP-68: it looks like an old disk")
def test_two_whole_disks_elect_after_one_crashed_while_the_third_is_dead() -> None:
    assert winners(RECESS, {0: vote(2, 10, proven=False), 1: vote(2, 10)})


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


def test_a_damaged_standby_holds_back_only_logs_shorter_than_it_had_replayed() -> None:
    damaged = Vote("now", EMPTY, proven=False, damaged=True, followed=Position(2, 20))
    behind = vote(2, 10, proven=False)
    assert not winners(RECESS, old := {0: damaged, 1: behind, 2: vote(2, 19, proven=False)})
    assert too_much_damage(RECESS, old)
    assert not too_much_damage(RECESS, {0: damaged, 1: behind, 2: None})
    for enough in vote(2, 20, proven=False), vote(3, 5, proven=False):
        assert winners(RECESS, {0: damaged, 1: behind, 2: enough}) == {2}


def test_a_database_that_was_given_up_is_no_lost_disk_and_no_new_one() -> None:
    empty, surplus = Vote("now", EMPTY, proven=False), Vote("now", EMPTY, proven=False, surplus=True)
    damaged = Vote("now", EMPTY, proven=False, damaged=True)
    assert winners(RECESS, {0: surplus, 1: vote(2, 10), 2: damaged}) == {1}
    assert not all_empty(RECESS, {0: empty, 1: empty, 2: surplus})


SEEDS = range(3000)
FIVE, CHANGING = Shape(5, 5), Shape(3, 6)


@pytest.mark.parametrize(("shape", "seeds"), [(Shape(), 3000), (FIVE, 1000), (CHANGING, 400)])
def test_no_schedule_loses_a_commit_or_fails_to_heal(shape: Shape, seeds: int) -> None:
    changes = 0
    for seed in range(seeds):
        model = Model(seed, Rules(), shape)
        assert model.play() is None, seed
        changes += model.changes
    assert changes > seeds / 2 if shape == CHANGING else not changes


def test_a_damaged_standby_of_a_primary_that_has_left_holds_no_election_back() -> None:
    assert Model(1853, Rules(), CHANGING).play() is None


@pytest.mark.parametrize(
    ("rules", "fault"),
    [
        (Rules(trusts_restarted=True), "a commit is lost"),
        (Rules(rewinds_at_once=True, votes_as="new"), "a commit is lost"),
        (Rules(rewinds_at_once=True, votes_as="new"), "a second database is created"),
        (Rules(rewinds_at_once=True), "a commit is lost"),
        (Rules(votes_as="damaged"), "nobody can be elected"),
        (Rules(promises=False), "two histories share a number"),
        (Rules(deposed_may_lead=True), "a commit is lost"),
    ],
    ids=str,
)
def test_the_model_catches_a_weaker_rule(rules: Rules, fault: str) -> None:
    assert any(Model(seed, rules, Shape()).play() == fault for seed in SEEDS)


@pytest.mark.parametrize(
    ("rules", "shape"),
    [
        (Rules(one_confirms=True), FIVE),
        (Rules(trusts_restarted=True), FIVE),
        (Rules(skips_joint=True), CHANGING),
        (Rules(joint_commits=False), CHANGING),
        (Rules(steps_wait_for_disks=False), CHANGING),
        (Rules(steps_wait_for_log=False), CHANGING),
        (Rules(votes_name_members=False), CHANGING),
    ],
    ids=str,
)
def test_the_model_catches_a_weaker_rule_for_more_nodes(rules: Rules, shape: Shape) -> None:
    assert any(Model(seed, rules, shape).play() == "a commit is lost" for seed in SEEDS)
