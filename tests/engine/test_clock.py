"""When a batch settles."""

import math

import pytest

from enbanc.coordinator.placement.source import Source
from enbanc.coordinator.policy.clock import Clock
from enbanc.forest.scores import Head
from enbanc.tuning import Tuning

TUNING = Tuning()


def heard(shares, answers, speed=200):
    """A clock that sent one batch at time 0, and has had those firms' answers at those times."""
    clock = Clock(shares, TUNING)
    clock.latency_s = 0.1
    clock.start(1, 0)
    for firm, now in answers.items():
        clock.hear(Source(firm), 1, speed, now)
    return clock


@pytest.mark.parametrize(
    ("shares", "answers", "settles_at"),
    [
        ([0.25] * 4, {0: 0.1, 1: 0.1, 2: 0.1, 3: 0.11}, 0.11),
        ([0.25] * 4, {0: 0.05, 1: 0.1, 2: 0.11}, 0.1 * (1 + TUNING.most_patience)),
        ([0.25] * 4, {0: 0.05}, TUNING.timeout_s),
        ([0.1, 0.1, 0.1, 0.7], {0: 0.1, 1: 0.1, 2: 0.1}, TUNING.timeout_s),
    ],
    ids=["all", "one stalled", "most away", "most of the weight away"],
)
def test_a_batch_waits_for_all_the_firms_but_not_for_a_stalled_one(shares, answers, settles_at):
    clock = heard(shares, answers)
    assert clock.next_at(wanted=False) == pytest.approx(settles_at)
    assert not clock.settle(settles_at - 1e-6)
    assert clock.settle(settles_at + 1e-6)
    assert clock.next_at(wanted=False) == math.inf


def test_it_waits_less_when_a_round_yields_few_tokens():
    clock = heard([0.25] * 4, {0: 0.05, 1: 0.1}, speed=20)
    assert clock.next_at(wanted=False) == pytest.approx(0.1 * (1 + 2 * TUNING.patience))


def test_the_wait_grows_until_slow_firms_are_no_longer_late():
    clock, source, late = Clock([1], TUNING), Source(0), []
    for serial in range(1, 20):
        clock.start(serial, 2.0 * serial)
        source.lag.asked(serial, 2.0 * serial)
        clock.settle(2.0 * serial + 1.99)
        late.append(clock.is_late(source))
        clock.hear(source, serial, 1, 2.0 * serial + 2)
        source.lag.answered(Head(0, serial, b"", serial), 2.0 * serial + 2)
        source.serial = serial
        clock.settle(2.0 * serial + 2)
    assert late[0]
    assert not any(late[-5:])


def test_a_server_is_late_only_once_a_batch_that_it_has_not_answered_has_settled():
    clock, silent = heard([0.5, 0.5], {0: 0.1}), Source(1)
    silent.lag.asked(1, 0)
    assert not clock.is_late(silent)
    clock.settle(1)
    assert clock.is_late(silent)


def test_a_second_batch_keeps_its_distance_from_one_in_flight():
    clock = heard([1], {0: 0.1})
    clock.settle(1)
    assert clock.next_at(wanted=True) <= 1
    clock.start(2, 1)
    assert 1 < clock.next_at(wanted=True) < 1 + clock.latency_s


def test_the_first_latency_counts_whole_so_that_a_fresh_coordinator_sees_the_load():
    clock = Clock([1.0], TUNING)
    clock.start(1, 0)
    clock.hear(Source(0), 1, 100, 0.17)
    assert clock.settle(0.17)
    assert clock.latency_s == pytest.approx(0.17)


def test_a_node_is_taken_to_be_dear_until_a_batch_is_timed_and_then_the_largest_tells():
    clock = Clock([1.0], TUNING)
    assert clock.node_s(0.08) == pytest.approx(0.01)
    for serial, nodes in (1, 100), (2, 3):
        clock.start(serial, serial, nodes)
        clock.hear(Source(0), serial, 100, serial + 0.18)
        clock.settle(serial + 0.2)
    assert clock.node_s(0.08) == pytest.approx(0.001)
