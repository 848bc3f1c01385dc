"""Recording a running cluster, and checking the record afterwards."""

import json
import subprocess
import sys
import time
from pathlib import Path

import pytest

from enbanc.lab.cluster import Cluster


@pytest.mark.heavy
def test_a_watched_run_is_checked_against_the_faults_that_are_claimed(
    shared_cluster: Cluster, tmp_path: Path
) -> None:
    chaos, record, episodes = (
        [sys.executable, "-m", "enbanc", "chaos"],
        tmp_path / "run.gz",
        tmp_path / "faults",
    )
    where, began = [record, "--dir", shared_cluster.directory], time.time()
    quiet = sum(shared_cluster.traffic().up)
    with subprocess.Popen([*chaos, "watch", *where, "--sessions", "2"]) as watcher:
        while watcher.poll() is None and sum(shared_cluster.traffic().up) < quiet + 100_000:
            time.sleep(0.05)
        watcher.terminate()
    assert watcher.returncode == 0
    sound = subprocess.run([*chaos, "check", *where], capture_output=True, text=True, check=False)
    assert (sound.returncode, sound.stdout.count("held:")) == (0, 6), sound
    absence = {"fault": "firm-away", "began": began, "start": began, "end": time.time(), "away": ["firm-01"]}
    episodes.write_text(json.dumps(absence), encoding="utf-8")
    command = [*chaos, "check", *where, "--episodes", episodes]
    claimed = subprocess.run(command, capture_output=True, text=True, check=False)
    assert claimed.returncode == 1
    assert "came while firm-01 was away" in claimed.stdout
