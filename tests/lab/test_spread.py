"""Clusters laid out over several hosts, which here all share loopback."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from enbanc.lab.cluster import fetch
from enbanc.lab.conditions import ConditionsError
from enbanc.lab.ports import Ports
from enbanc.lab.spread import prepare
from enbanc.lab.topology import Host, Hosts, load_hosts

ENBANC = [sys.executable, "-m", "enbanc"]


@pytest.mark.parametrize(
    ("nodes", "fault"),
    [
        ([["gateway-0", "coordinator-0", "worker-1"]], "'worker-1' is not like"),
        ([["gateway-0", "coordinator-0", "firm-00/0"], ["firm-00/0"]], "firm-00/0 is listed twice"),
        ([["coordinator-0", "firm-00/0"]], "needs a gateway"),
        ([["gateway-0", "coordinator-0", "store-0"]], "store-0 to store-2 or store-4"),
        ([["gateway-0"], ["coordinator-0", "firm-00/0"]], "share one host"),
    ],
)
def test_a_hosts_file_that_makes_no_cluster_says_why(
    tmp_path: Path, nodes: list[list[str]], fault: str
) -> None:
    hosts = [{"name": f"h{n}", "address": "127.0.0.1", "nodes": names} for n, names in enumerate(nodes)]
    (tmp_path / "hosts.json").write_text(json.dumps({"hosts": hosts}))
    with pytest.raises(ConditionsError, match=fault):
        load_hosts(tmp_path / "hosts.json")


@pytest.mark.heavy
def test_hosts_with_their_own_copies_of_the_directory_serve_a_benchmark(tmp_path: Path) -> None:
    shares = {"front": ["gateway-0", "coordinator-0"], "firms": ["firm-00/0", "firm-01/0"]}
    hosts = Hosts([Host(name, "127.0.0.1", nodes) for name, nodes in shares.items()])
    (tmp_path / "w.jsonl").write_text('{"prompt": "The Licensee", "max_tokens": 30}\n')
    with contextlib.ExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(Ports()))
        manifest = prepare(tmp_path / "d", hosts, first_port=ports.reserve_run(3))
        ups = []
        for name in shares:
            shutil.copytree(tmp_path / "d", tmp_path / name)
            flags = ["--dir", str(tmp_path / name), "--host", name, "--parent", str(os.getpid())]
            ups.append(stack.enter_context(subprocess.Popen([*ENBANC, "up", *flags])))
            stack.callback(ups[-1].terminate)
        while all(up.poll() is None for up in ups):
            with contextlib.suppress(OSError):
                fetch(f"{manifest.url}/ready")
                break
            time.sleep(0.1)
        bench = [*ENBANC, "bench", tmp_path / "w.jsonl", "--dir", tmp_path / "d"]
        done = subprocess.run(bench, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert "Using the cluster" in done.stderr
    assert "1 sessions, 0 wrong" in done.stdout
