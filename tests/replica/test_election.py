"""The rule that picks a primary, against a model of three logs."""

import pytest

from enbanc.replica.election import rules as election
from enbanc.replica.election.rules import EMPTY, Position, Term, Vote, all_empty, winners
from tests.replica.model import Rules, first_fault

RECESS = Term("now", True, appointee=0)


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
    assert election.too_much_damage(RECESS, old)
    assert not election.too_much_damage(RECESS, {0: damaged, 1: behind, 2: None})
    for enough in vote(2, 20, proven=False), vote(3, 5, proven=False):
        assert winners(RECESS, {0: damaged, 1: behind, 2: enough}) == {2}


def test_a_database_that_was_given_up_is_no_lost_disk_and_no_new_one() -> None:
    empty, surplus = Vote("now", EMPTY, proven=False), Vote("now", EMPTY, proven=False, surplus=True)
    damaged = Vote("now", EMPTY, proven=False, damaged=True)
    assert winners(RECESS, {0: surplus, 1: vote(2, 10), 2: damaged}) == {1}
    assert not all_empty(RECESS, {0: empty, 1: empty, 2: surplus})


SEEDS = range(3000)


def test_no_schedule_loses_a_commit_or_fails_to_heal() -> None:
    assert {first_fault(seed, Rules()) for seed in SEEDS} == {None}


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
    assert any(first_fault(seed, rules) == fault for seed in SEEDS)
