"""Who gets the trees."""

import numpy as np
import pytest

from enbanc.coordinator.placement.source import Source
from enbanc.coordinator.policy.lengths import Lengths
from enbanc.coordinator.policy.need import Progress, bars_at, needs, urgencies, worth_of
from enbanc.coordinator.policy.price import Market, roots_s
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


def need(*sessions, lengths=None, slowdown=1):
    """Each session is its `max_tokens`, the tokens that it has written and its age."""
    limits, written, ages = np.array(sessions).T
    forecast = (lengths or taught()).forecast(written.astype(int), limits.astype(int))
    progress = Progress(ages, 0 * ages, written, written, 1 + 0 * ages)
    return needs(progress, *forecast, SPEED, slowdown, Tuning())


def test_a_session_that_is_alone_gets_the_usual_share_however_late_it_is():
    assert need((100, 1, 3600)) == pytest.approx([1])


def test_the_same_delay_matters_more_near_the_end():
    early, late, *others = need((500, 100, 10), (500, 450, 27.5), *ON_PACE)
    assert max(others) < early < late


def test_a_hopeless_session_does_not_take_everything_and_one_far_ahead_is_not_starved():
    hopeless, ahead, usual, *_ = need((100, 99, 3600), (500, 450, 0), *ON_PACE * 4)
    assert 1 < hopeless / usual < 100
    assert 0.25 < ahead / usual < 1


def test_short_sessions_are_favoured_more_while_prompts_slow_everybody():
    def favour(written, read):
        market = Market(Tuning())
        market.note(np.full(100, written), np.ones(100), 1, 100 * read, 1)
        speed, ages, none = market.lasting_speed(1), np.full(10, 4.0), np.zeros(10, int)
        forecast = Lengths().forecast(none, np.repeat([150, 900], [1, 9]))
        progress = Progress(ages, ages, none, none, np.ones(10))
        short, long, *_ = needs(progress, *forecast, speed, speed / market.speed, Tuning())
        assert speed == pytest.approx(20, rel=0.01)
        return short / long

    assert favour(5, 50) > 1.3 * favour(20, 20) > 1.3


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


@pytest.mark.parametrize("price", [0.01, 0.3, 0.8])
def test_bars_fall_with_need_stay_below_one_and_are_worth_the_price(price):
    need = np.array([0.01, 0.5, 1, 2, 10])
    bars = bars_at(price, need, Tuning())
    assert (np.diff([1, *bars]) < 0).all()
    assert bars[-1] >= price / 10
    assert worth_of(bars.astype(np.float32), need, Tuning()) == pytest.approx(price, rel=1e-3)


def test_the_forecast_is_of_lengths_between_what_is_written_and_the_limit():
    lengths, chances = taught(stop_at=60).forecast(np.array([0, 100, 0]), np.array([3000, 3000, 30]))
    assert chances.sum(axis=1) == pytest.approx(1)
    assert (lengths * chances).sum(axis=1) == pytest.approx([60 / 3 + 3000 * 2 / 3, 3000, 30], rel=0.01)


def test_one_users_many_slow_sessions_set_neither_the_usual_speed_nor_the_price():
    market, without = Market(Tuning()), Market(Tuning())
    without.note(np.full(100, 60), np.ones(100), 40_000, 0, 1)
    market.note(np.repeat([60, 8], [100, 340]), np.repeat([1, 0.01], [100, 340]), 40_000, 0, 1)
    assert market.speed == pytest.approx(60, rel=0.05)
    assert market.price(100, 0.1, 0.03) == pytest.approx(without.price(100, 0.1, 0.03), rel=0.05)


def test_the_price_follows_the_load_and_what_nodes_yield():
    market, wasteful = Market(Tuning()), Market(Tuning())
    market.note(np.full(50, 100), np.ones(50), 10_000, 0, 1)
    wasteful.note(np.full(50, 50), np.ones(50), 10_000, 0, 1)
    assert market.price(50, 0.1, 0.08) < market.price(50, 0.1, 0.06) / 2
    assert wasteful.price(50, 0.1, 0.06) == pytest.approx(market.price(50, 0.1, 0.06) / 2, rel=0.01)
    assert market.price(50, 0.1, 0.2) > 0


def test_however_little_nodes_have_yielded_the_price_covers_a_batch_of_roots():
    market, servers = Market(Tuning()), [Source(0, token_s=0.005, part=0.5, elsewhere=8)]
    market.note(np.ones(16), np.ones(16), 3700, 0, 1)
    assert roots_s(16, servers, 1) == roots_s(16, [Source(0)], 0.0075) == pytest.approx(0.12)
    assert market.price(16, 0.09, 0.08, 0.08) == pytest.approx(0.5)
