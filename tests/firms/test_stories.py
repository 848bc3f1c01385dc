"""Firms connect and upgrade by themselves. Each story checks every token against the reference."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.firms.installation import STREAM_MODULE

_TOOLS = [shutil.which(tool, path="/usr/sbin:/usr/bin") for tool in ("ip", "nginx", "tinyproxy", "dnsmasq")]
pytestmark = [
    pytest.mark.heavy,
    pytest.mark.timed,
    pytest.mark.skipif(not (all(_TOOLS) and STREAM_MODULE.exists()), reason="it needs what .ci/run installs"),
]


def longest_waits(story: str, folder: Path) -> dict[str, float]:
    command = [sys.executable, "-m", "tests.firms.stories", story, folder]
    told = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=False)
    assert told.returncode == 0, told.stderr
    print(told.stdout)
    return json.loads(told.stdout)


def test_six_firms_upgrade_in_their_own_time_while_coordinators_come_and_go(tmp_path: Path) -> None:
    """Their new servers wait beside the last release's, until the operator switches over."""
    waits = longest_waits("upgrade", tmp_path)
    assert waits.pop("the operator restarts") <= 15
    assert waits.pop("the new coordinator is idle") <= 10
    del waits["the late firm restarts"]  # It has only one server.
    assert max(waits.values()) <= 5, waits


def test_the_loss_of_either_machine_with_a_front_is_only_a_pause(tmp_path: Path) -> None:
    """The links through it are given up after `link_timeout_s`, which is 4 s."""
    waits = longest_waits("lost_front", tmp_path)
    assert max(waits.values()) <= 8, waits
