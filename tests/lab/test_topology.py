"""How many nodes a local cluster has by default."""

import pytest

from enbanc.lab import topology


@pytest.mark.parametrize(
    ("cores", "servers", "coordinators"),
    [(32, [1], 6), (32, [4, 4, 1], 4), (32, [2], 6), (32, [30], 6), (16, [2], 2), (16, [4], 3), (2, [4], 1)],
)
def test_coordinators_are_a_multiple_of_a_firms_servers_if_the_cores_allow(
    monkeypatch, cores, servers, coordinators
):
    monkeypatch.setattr(topology, "usable_cores", lambda: cores)
    assert topology.default_coordinators(servers) == coordinators
