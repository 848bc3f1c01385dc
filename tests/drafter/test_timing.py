"""The injected time follows a server's rule, and measuring it decides where a drafter runs."""

import numpy as np
import pytest

from enbanc.decoding.arrays import ASK, Batch
from enbanc.drafter.pace import Cached, Pace
from enbanc.drafter.timing import is_cheap, measure
from enbanc.lab.sim.drafter import Timed
from tests.engine.rig import MadeUp


def batch(handle, trunk, *branches):
    asks, tokens = np.zeros(len(branches), ASK), list(trunk)
    asks["handle"], asks["trunk_size"] = handle, len(trunk)
    for ask, branch in zip(asks, branches, strict=True):
        ask["branch"], ask["branch_size"] = len(tokens), len(branch)
        tokens += branch
    return Batch(np.array(tokens, np.int32), asks)


def test_a_pass_is_charged_for_all_that_it_scores_or_must_read_first():
    cached, prompt = Cached(), [1, 2, 3, 4, 5]
    assert cached.run(batch(1, prompt, [])) == 5
    assert cached.run(batch(1, prompt, [6], [7], [7, 8, 9])) == 4
    assert cached.run(batch(1, prompt, [6])) == 1  # scoring is never free
    assert cached.run(batch(1, [*prompt, 7, 8, 20, 21], [])) == 2
    assert cached.run(batch(2, prompt, [])) == 5  # nothing is shared between sessions
    cached.forget(1)
    assert cached.run(batch(1, prompt, [])) == 5


@pytest.mark.parametrize(
    ("pace", "real_s", "in_line"),
    [(Pace(), 11e-6, True), (Pace(0.2, 3), 0, True), (Pace(6, 3), 0, False), (Pace(), 1e-3, False)],
)
def test_only_a_drafter_that_measures_cheap_is_called_in_line(pace, real_s, in_line):
    model = Timed(MadeUp(0), pace, real_s)
    cost = measure(model, lambda: model.spent_s)
    assert is_cheap(cost) == in_line
    if not real_s:
        assert (cost.pass_s, cost.token_s) == pytest.approx((pace.pass_ms / 1e3, pace.position_us / 1e6))
