"""Making some firms faster never makes the consortium slower. `enbanc sweep` runs more seeds."""

import pytest

from enbanc.lab.sim.sweep import draw, play

STARVES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="STOP-97: writers hold up the reading")


@pytest.mark.heavy
@pytest.mark.parametrize("seed", [2, 3, 8, pytest.param(9, marks=STARVES), 13, 16])
def test_slower_firms_starve_nobody_and_cost_no_more_than_if_all_were_as_slow(seed):
    finding = play(draw(seed))
    assert finding.holds, finding
