"""A cell that is cut off, whole or in part, breaks no promise. `tests/promises/test_cells.py` kills some."""

from pathlib import Path

import pytest

from tests.chaos.small import broken_promises

pytestmark = pytest.mark.heavy


def test_no_partition_of_a_cell_breaks_a_promise(tmp_path: Path) -> None:
    faults = "cell-cut,cell-coordinators-cut,cell-servers-cut"
    assert broken_promises(tmp_path, faults, "--store", "postgres", "--hold", "6") == {}
