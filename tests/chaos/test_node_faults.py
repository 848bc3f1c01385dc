"""Every fault of a coordinator, a gateway or a firm, and of the machine that holds SQLite."""

from pathlib import Path

import pytest

from tests.chaos.small import broken_promises

pytestmark = pytest.mark.heavy


def test_no_fault_of_a_firm_or_of_sqlite_breaks_a_promise(tmp_path: Path) -> None:
    assert broken_promises(tmp_path, "server,firm,sqlite,power") == {}


def test_no_fault_of_a_coordinator_or_gateway_breaks_a_promise(tmp_path: Path) -> None:
    assert broken_promises(tmp_path, "coordinator,gateway", "--store", "postgres") == {}
