"""A server that leaves."""

from enbanc.worker.drain import Drain


def lasts_s(scored) -> int:
    """`scored` gives the positions scored by each second."""
    drain = Drain(0, 200, 0)
    return next(second for second in range(1, 1000) if drain.is_stuck(second, 200, scored(second)))


def test_a_drain_ends_when_nothing_moves_or_no_coordinator_says():
    assert lasts_s(lambda second: min(second, 10)) == 16
    assert lasts_s(lambda second: second) == 121
