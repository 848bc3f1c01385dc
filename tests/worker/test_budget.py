"""What goes into a pass, and when it starts."""

import numpy as np
import pytest

from enbanc.tuning import Tuning
from enbanc.worker.budget import Budget, Wants
from enbanc.worker.effort import Effort, reading
from enbanc.worker.gathering import Gathering
from enbanc.worker.meter import Meter
from enbanc.worker.mirror import NOTHING, ROOT, TREE

PAUSED = 50


def fit(budget, sessions, reading=100):
    """Each session is its nodes, its unread tokens and its urgency."""
    nodes, unread, urgency = np.array(sessions).T
    reads, depths = budget.fit(nodes.copy(), unread.copy(), unread > 0, urgency.astype(float), reading)
    assert depths.min() >= ROOT
    return reads.tolist(), (depths == TREE).tolist()


def used_to(nodes):
    budget = Budget(Meter(), Tuning(catch_up=2))
    for _ in range(5):
        assert fit(budget, [(nodes, 0, 1)]) == ([0], [True])
    return budget


def test_a_backlog_is_served_in_order_of_urgency_up_to_twice_the_usual():
    assert fit(used_to(100), [(100, 0, 1), (100, 0, 9), (100, 0, 2), (100, 0, 5)])[1] == [0, 1, 0, 1]


def test_a_long_prompt_is_read_in_parts_and_drafts_go_with_each():
    for unread, read in (150, 67), (300, 135), (1000, 200):
        assert fit(used_to(100), [(5, unread, 99), (20, 0, 1)]) == ([read, 0], [True, True])


def test_a_prompt_is_spread_over_passes_but_a_short_one_is_read_whole():
    assert [fit(Budget(Meter(), Tuning()), [(1, unread, 99)])[0] for unread in (25, 100)] == [[25], [45]]


def test_a_pile_of_urgent_new_sessions_does_not_crowd_out_those_under_way():
    assert fit(used_to(100), [*[(150, 10, 99)] * 40, (20, 0, 1)])[1][-1]


def timed(token_s=1e-4):
    """A usual reading is 1,000 tokens, and a pass's fixed time 20 ms."""
    meter = Meter()
    meter.token_s, meter.usual_s, meter.is_sure = token_s, 0.02, True
    budget = Budget(meter, Tuning(turn_s=0.22))
    budget.most_tokens = 1 << 20
    return budget


def allot(budget, *sessions, now=0.0, held=0):
    """Each session is its unread tokens, whether they are a prompt, and its urgency. It has five nodes."""
    unread, new, urgency = np.array(sessions).T
    unread, none = unread.astype(np.int64), np.zeros(len(unread), np.int64)
    wants = Wants(none + 5, unread, new > 0, none + held, none > 0, urgency.astype(float))
    allotted = budget.allot(wants, 8000, now, None, owed=False)
    budget.record(Effort(), 0.0, writes=allotted.writes)
    return allotted


def test_a_backlog_is_read_shortest_first_in_every_second_pass_and_until_a_beat():
    budget, sessions = timed(), [(9000, 1, 9), (500, 1, 1), (30, 1, 1), (0, 0, 1)]
    turn, between = allot(budget, *sessions, now=0.05), allot(budget, *sessions)
    assert (turn.reads.tolist(), turn.depths.any()) == ([1000, 500, 0, 0], False)
    assert (between.reads.tolist(), between.depths.tolist()) == (
        [0, 0, 30, 0],
        [NOTHING, NOTHING, TREE, TREE],
    )
    assert not allot(budget, *sessions).writes


def test_with_no_long_text_the_prompt_that_has_waited_longest_is_read_first():
    assert allot(timed(), (1000, 1, 2000), (3900, 1, 9000), (1000, 1, 1)).reads.tolist() == [0, 2000, 0]


def test_with_nothing_to_write_nearly_all_of_each_pass_goes_to_a_burst_of_prompts():
    budget = timed()
    assert [allot(budget, *[(3000, 1, 1)] * 200).reads.sum() for _ in range(3)] == [4200] * 3


def test_the_prompt_that_has_waited_longest_gets_a_share_however_long_it_is():
    reads = allot(timed(), *[(200, 1, 2**17)] * 50, (128_000, 1, 2**17.5)).reads
    assert (reads[-1], reads.sum()) == (1050, 4200)


def test_lost_sessions_are_read_longest_first_and_ahead_of_drafts_and_prompts_until_none_waits():
    budget, prompt, running = timed(), (3000, 1, 1e6), (3, 0, 1)
    first = allot(budget, (2000, 0, 2 * PAUSED), (2100, 0, PAUSED), prompt, running)
    assert (first.reads.tolist(), first.depths[3]) == ([900, 2100, 187, 3], ROOT)
    assert allot(budget, (2000, 0, PAUSED), prompt).reads.tolist() == [2000, 187]
    assert allot(budget, running).depths == [TREE]


def test_a_paused_text_that_lacks_little_does_not_wait_for_a_lost_contract():
    reads = allot(timed(), (90_000, 0, PAUSED), (300, 0, PAUSED), held=np.array([0, 5000])).reads
    assert reads.tolist() == [2700, 300]


def test_a_move_that_nobody_waits_for_and_a_short_reading_cost_no_drafts():
    budget, moved = timed(), [*[(3000, 0, 2)] * 50, (0, 0, 1)]
    assert [allot(budget, *moved).depths[-1] for _ in range(4)] == [NOTHING, TREE] * 2
    assert allot(timed(), (3000, 0, PAUSED), (0, 0, 1)).depths[0] == TREE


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
