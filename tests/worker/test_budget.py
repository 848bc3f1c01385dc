"""What goes into a pass, and when it starts."""

import numpy as np
import pytest

from enbanc.tuning import Tuning
from enbanc.worker.budget import Budget
from enbanc.worker.effort import Effort, reading
from enbanc.worker.gathering import Gathering
from enbanc.worker.meter import Meter


def fit(budget, sessions, reading=100):
    """Each session is its nodes, its unread tokens and its urgency."""
    nodes, unread, urgency = np.array(sessions).T
    reads, served = budget.fit(nodes.copy(), unread.copy(), unread > 0, urgency.astype(float), reading)
    return reads.tolist(), served.tolist()


def used_to(nodes):
    budget = Budget(Tuning(catch_up=2))
    for _ in range(5):
        assert fit(budget, [(nodes, 0, 1)]) == ([0], [True])
    return budget


def test_a_backlog_is_served_in_order_of_urgency_up_to_twice_the_usual():
    assert fit(used_to(100), [(100, 0, 1), (100, 0, 9), (100, 0, 2), (100, 0, 5)])[1] == [0, 1, 0, 1]


def test_a_long_prompt_is_read_in_parts_and_drafts_go_with_each():
    for unread, read in (150, 67), (300, 135), (1000, 200):
        assert fit(used_to(100), [(5, unread, 99), (20, 0, 1)]) == ([read, 0], [True, True])


def test_a_prompt_is_spread_over_passes_but_a_short_one_is_read_whole():
    assert [fit(Budget(Tuning()), [(1, unread, 99)])[0] for unread in (25, 100)] == [[25], [45]]


def test_a_pile_of_urgent_new_sessions_does_not_crowd_out_those_under_way():
    assert fit(used_to(100), [*[(150, 10, 99)] * 40, (20, 0, 1)])[1][-1]


def test_a_pass_reads_more_when_prompts_pile_up():
    reads, _ = fit(Budget(Tuning(drain_passes=10)), [(1, 500, 1)] * 20)
    assert sum(reads) == 1000


def test_the_prompt_that_has_waited_longest_gets_a_share_however_long_it_is():
    reads, _ = fit(used_to(100), [*[(1, 100, 2**17)] * 50, (1, 128_000, 2**17.5)])
    assert (reads[-1], sum(reads)) == (sum(reads) // 4, 133_000 // 33)


def test_the_meter_finds_the_cost_of_a_token_despite_stalls():
    meter, rng = Meter(), np.random.default_rng(0)
    for number, tokens in enumerate(rng.integers(1000, 4000, 48)):
        meter.record(Effort(tokens), 0.02 + tokens * 1e-5 + 0.5 * (number % 10 == 0))
    assert meter.token_s == pytest.approx(1e-5)


@pytest.mark.parametrize("before", [3, 30, 300])
def test_a_stall_in_the_only_long_read_does_not_make_tokens_look_cheap(before):
    meter, rng = Meter(4096), np.random.default_rng(0)
    for number, (tokens, length) in enumerate(rng.integers(500, 1500, (before + 60, 2))):
        effort = reading(4500, 8000) if number == before else Effort(tokens, 100_000, length * tokens)
        meter.record(effort, 0.02 + effort.tokens * 60e-6 + rng.uniform(0, 1e-3) + 0.8 * (number == before))
        if number >= 30:
            assert meter.token_s == pytest.approx(60e-6, rel=0.1)


def test_a_pass_waits_briefly_for_another_coordinator_and_not_at_all_once_it_has_gone():
    gathering = Gathering()
    for feed in (0, 1):
        gathering.note(feed, 10, awaited=True)
    assert gathering.linger(0, 0.02) == 0
    gathering.begin()
    gathering.note(0, 10, awaited=True)
    assert [gathering.linger(now, 0.02) for now in (1, 1.015, 1.03)] == pytest.approx([0.02, 0.005, 0])
    gathering.begin()
    gathering.note(0, 10, awaited=True)
    gathering.leave(1)
    assert gathering.linger(2, 0.02) == 0


def test_a_pass_hardly_waits_for_a_coordinator_that_has_one_session_in_a_hundred():
    gathering = Gathering()
    gathering.note(0, 99, awaited=True)
    gathering.note(1, 1, awaited=False)
    assert gathering.linger(0, 0.02) == pytest.approx(0.0008)
    gathering.note(1, 0, awaited=False)
    assert gathering.linger(0, 0.02) == 0
