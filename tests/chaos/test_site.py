"""Which nodes a cluster under faults has."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from enbanc.lab.chaos.site import Site
from enbanc.lab.conditions import reference


@pytest.mark.parametrize(("given", "servers"), [(1, 2), (2, 2), (4, 4)])
def test_a_spare_is_added_only_to_a_firm_with_one_server(tmp_path: Path, given: int, servers: int) -> None:
    conditions = replace(three := reference(3), firms=[replace(x, servers=given) for x in three.firms])
    site = Site(tmp_path, conditions, "sqlite", spares=False, shims=False)
    assert site.servers("firm-00") == [f"firm-00/{at}" for at in range(servers)]
