"""One Ctrl-C or SIGTERM stops a command, at whichever instruction it lands."""

import subprocess
import sys
from pathlib import Path

import pytest

_SUPERVISING = """
import signal, sys
from pathlib import Path
from enbanc.cli.console import orderly
from enbanc.lab.supervisor import Node, Supervisor
import typer

class Finalized:
    def __del__(self):
        signal.raise_signal(signal.SIGTERM)

def in_a_finalizer(supervisor):
    Finalized()

def as_a_child_is_polled(supervisor):
    def after_acquire(frame, event, function):
        if (event, frame.f_code.co_name) == ("c_return", "_internal_poll") and "acquire" in str(function):
            sys.setprofile(None)
            signal.raise_signal(signal.SIGTERM)
    sys.setprofile(after_acquire)

folder = Path(sys.argv[2])
node = Node(role="worker", name="w", command=["sleep", "600"], data_dir=folder, log=folder / "log")
try:
    with orderly(interrupted=7), Supervisor(1) as supervisor:
        supervisor.start([node])
        globals()[sys.argv[1]](supervisor)
        while True:
            supervisor.tend()
except typer.Exit as ended:
    sys.exit(ended.exit_code)
"""


@pytest.mark.parametrize("moment", ["in_a_finalizer", "as_a_child_is_polled"])
def test_the_supervisor_stops_wherever_the_signal_lands(moment: str, tmp_path: Path) -> None:
    ended = subprocess.run([sys.executable, "-c", _SUPERVISING, moment, tmp_path], timeout=120)
    assert ended.returncode == 7
