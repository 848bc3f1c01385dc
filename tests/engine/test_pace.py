"""Who gets the trees."""

import numpy as np
import pytest

from enbanc.coordinator.engine.pace import Pace
from enbanc.coordinator.trees import PLAN
from enbanc.wire.forest import SLOT

RATE = 20
ON_PACE = [(500, 200, 10)] * 9


def shares(*sessions, pace=None, rate=RATE, now=0):
    """Each session is its length, the tokens that it has written and its age."""
    slots, plans = np.zeros(len(sessions), SLOT), np.zeros(len(sessions), PLAN)
    slots["room"], slots["size"], age = np.array(sessions).T
    plans["started"] = now - age
    return (pace or Pace()).shares(slots, plans, rate, now)


def test_a_session_that_is_alone_gets_the_usual_share_however_late_it_is():
    assert shares((100, 1, 3600)) == pytest.approx([1])


def test_the_same_delay_matters_more_near_the_end():
    early, late, *others = shares((500, 100, 6), (500, 450, 23.5), *ON_PACE)
    assert max(others) < early < late


def test_a_hopeless_session_does_not_take_everything_and_one_far_ahead_is_not_starved():
    hopeless, ahead, *_ = shares((100, 99, 3600), (500, 450, 0), *ON_PACE)
    assert 1 < hopeless < 15
    assert 0.25 < ahead < 1


def test_a_long_output_with_time_in_hand_does_not_coast_to_its_end():
    earlier, ending, *_ = shares((4000, 3000, 160), (4000, 3980, 209), *ON_PACE)
    assert 0.7 < earlier < 1
    assert ending == pytest.approx(earlier, rel=0.05)


def test_a_slow_spell_is_made_up_to_short_sessions_since_long_ones_outlast_it():
    sessions, pace = [(100, 1, 0), *[(1000, 1, 0)] * 9], Pace()
    for now in range(30):
        shares(*sessions, pace=pace, now=now)
    in_a_spell = shares(*sessions, pace=pace, rate=RATE / 2, now=30)
    always_slow = shares(*sessions, rate=RATE / 2)
    assert in_a_spell[0] > 1.5 * always_slow[0]
