"""A cell that is killed or cut off, whole or in part, breaks no promise."""

from pathlib import Path

import pytest

from tests.chaos.small import broken_promises

pytestmark = pytest.mark.heavy


def test_no_fault_of_a_cell_breaks_a_promise(tmp_path: Path) -> None:
    assert broken_promises(tmp_path, "cells", "--store", "postgres", "--hold", "6") == {}
