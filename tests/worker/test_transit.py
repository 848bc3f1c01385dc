"""When a server calls the link to its twin slow."""

import pytest

from enbanc.worker.twins.transit import Transit


@pytest.mark.parametrize(
    ("parcels", "every_s", "took_s", "is_slow"),
    [(100, 0.1, 0.15, False), (1000, 0.01, 0.3, True), (1, 1, 3, True), (50, 0.001, 1, False)],
)
def test_a_link_is_slow_while_some_parcel_is_late_for_half_of_the_time(
    parcels: int, every_s: float, took_s: float, is_slow: bool
) -> None:
    transit = Transit()
    for number in reversed(range(parcels)):
        transit.note(100 - number * every_s, took_s)
    assert (transit.is_slow(100), transit.is_slow(103)) == (is_slow, False)
