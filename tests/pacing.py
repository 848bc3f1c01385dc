"""Starts a heavy test only while the machine has time to spare.

Nodes take a few seconds of silence for a fault. A fixed number of processes starves them on a virtual machine
whose host is busy, so the number that run at once follows the idle time instead.
"""

import fcntl
import time
from pathlib import Path

import psutil
import pytest

from enbanc.files import locked

_IDLE_PERCENT = 30
_LOOK_S = 1.5
"""Long enough for the last test that was started to show its load."""
_PATIENCE_S = 60.0
"""The load may be somebody else's."""

_begun: set[str] = set()


def await_room(item: pytest.Item) -> None:
    """Tests that share a process and its fixtures wait once."""
    group = item.get_closest_marker("xdist_group")
    name = group.args[0] if group else item.nodeid
    if not (hasattr(item.config, "workerinput") and item.get_closest_marker("heavy")) or name in _begun:
        return
    _begun.add(name)
    with locked(Path(__file__).parent, fcntl.LOCK_EX):
        deadline = time.monotonic() + _PATIENCE_S
        while time.monotonic() < deadline:
            shares = psutil.cpu_times_percent(_LOOK_S)
            if shares.idle + getattr(shares, "iowait", 0) >= _IDLE_PERCENT:
                return
