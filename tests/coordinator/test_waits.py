"""How long a server is said to take, which is what `FirmSlow` goes by."""

import pytest

from enbanc.coordinator.firms.waits import Waits


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="OTHER-62: it is the time to the next answer")
def test_a_distant_firm_is_slow_though_many_answers_are_under_way() -> None:
    waits, round_trip = Waits(), 30
    for step in range(1000):
        if step >= round_trip:
            waits.answered(step * 0.03)
        waits.asked(step * 0.03)
    assert waits.total_s / waits.count > 0.5
