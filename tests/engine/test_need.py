"""Who gets the trees."""

import numpy as np
import pytest

from enbanc.coordinator.policy.lengths import Lengths
from enbanc.coordinator.policy.need import Progress, needs, urgencies
from enbanc.coordinator.policy.price import Market
from enbanc.tuning import Tuning

SPEED = 20
ON_PACE = [(500, 200, 10)] * 9


def taught(*, stop_at=None):
    """Lengths that have seen 300 sessions write 4,000 tokens, of which a third stopped early if told to."""
    lengths = Lengths()
    ends = np.where(np.arange(300) % 3 == 0, stop_at or 4000, 4000)
    for end in ends[ends < 4000]:
        lengths.stopped(end)
    lengths.wrote_past(0 * ends, ends)
    return lengths


def need(*sessions, lengths=None, queued=0):
    """Each session is its `max_tokens`, the tokens that it has written and its age."""
    limits, written, ages = np.array(sessions).T
    waits = 5.0 * (np.arange(len(ages)) >= len(ages) - queued)
    forecast = (lengths or taught()).forecast(written.astype(int), limits.astype(int))
    return needs(Progress(ages, waits, written, written, 1 + 0 * ages), *forecast, SPEED, Tuning())


def test_a_session_that_is_alone_gets_the_usual_share_however_late_it_is():
    assert need((100, 1, 3600)) == pytest.approx([1])


def test_the_same_delay_matters_more_near_the_end():
    early, late, *others = need((500, 100, 10), (500, 450, 27.5), *ON_PACE)
    assert max(others) < early < late


def test_a_hopeless_session_does_not_take_everything_and_one_far_ahead_is_not_starved():
    hopeless, ahead, usual, *_ = need((100, 99, 3600), (500, 450, 0), *ON_PACE * 4)
    assert 1 < hopeless / usual < 100
    assert 0.25 < ahead / usual < 1


def test_short_sessions_are_favoured_more_while_prompts_queue():
    calm, rush = (need((150, 0, 2), *[(900, 0, 2)] * 9, queued=queued) for queued in (0, 3))
    assert rush[0] / rush[1] > 1.3 * calm[0] / calm[1] > 1.3


def test_young_sessions_are_favoured_once_sessions_are_seen_to_stop_long_before_their_limit():
    sessions = (3200, 10, 1), *[(3200, 400, 20)] * 9
    (young, old, *_), (wary, other, *_) = need(*sessions), need(*sessions, lengths=taught(stop_at=60))
    assert young / old < 1.1
    assert wary / other > 3


@pytest.mark.parametrize("written", [0, 100])
def test_a_session_that_is_passed_over_comes_to_outrank_the_neediest(written):
    ones = np.ones(2)
    progress = Progress(9 * ones, np.array([3.0, 0.0]), written * ones, written * ones, ones)
    passed_over, neediest = urgencies(progress, np.array([0.1, 10]), Tuning())
    assert passed_over > neediest


def test_the_forecast_is_of_lengths_between_what_is_written_and_the_limit():
    lengths, chances = taught(stop_at=60).forecast(np.array([0, 100, 0]), np.array([3000, 3000, 30]))
    assert chances.sum(axis=1) == pytest.approx(1)
    assert (lengths * chances).sum(axis=1) == pytest.approx([60 / 3 + 3000 * 2 / 3, 3000, 30], rel=0.01)


def test_one_users_many_slow_sessions_set_neither_the_usual_speed_nor_the_price():
    market, without = Market(Tuning()), Market(Tuning())
    without.note(np.full(100, 60), np.ones(100), 40_000, 1)
    market.note(np.repeat([60, 8], [100, 340]), np.repeat([1, 0.01], [100, 340]), 40_000, 1)
    assert market.speed == pytest.approx(60, rel=0.05)
    assert market.price(100, 0.1, 0.03) == pytest.approx(without.price(100, 0.1, 0.03), rel=0.05)


def test_the_price_follows_the_load_and_what_nodes_yield():
    market, wasteful = Market(Tuning()), Market(Tuning())
    market.note(np.full(50, 100), np.ones(50), 10_000, 1)
    wasteful.note(np.full(50, 50), np.ones(50), 10_000, 1)
    assert market.price(50, 0.1, 0.08) < market.price(50, 0.1, 0.06) / 2
    assert wasteful.price(50, 0.1, 0.06) == pytest.approx(market.price(50, 0.1, 0.06) / 2, rel=0.01)
    assert market.price(50, 0.1, 0.2) > 0
