"""The manual's three sites, of which one loses its power."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

_TOOLS = [shutil.which(tool, path="/usr/sbin:/usr/bin") for tool in ("ip", "etcd", "pgbackrest")]


@pytest.mark.heavy
@pytest.mark.skipif(not all(_TOOLS), reason="it needs what .ci/run installs")
def test_clients_leave_a_site_that_has_gone_dark_and_lose_nothing(tmp_path: Path) -> None:
    command = [sys.executable, "-m", "tests.sites.outage", tmp_path]
    told = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=False)
    assert told.returncode == 0, told.stderr
    print(told.stdout)
