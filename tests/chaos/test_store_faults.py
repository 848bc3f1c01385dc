"""Every fault of the replicated store, under load."""

from pathlib import Path

import pytest

from tests.chaos.small import broken_promises

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("faults", ["standby,power", "primary"])
def test_no_fault_of_the_store_breaks_a_promise(tmp_path: Path, faults: str) -> None:
    assert broken_promises(tmp_path, faults, "--store", "postgres") == {}
