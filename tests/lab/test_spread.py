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
from enbanc.lab.conditions import Conditions, ConditionsError, Firm
from enbanc.lab.drafting import Drafting
from enbanc.lab.ports import Ports
from enbanc.lab.spread import Spread, prepare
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


def test_the_example_keeps_each_firms_servers_together(tmp_path: Path) -> None:
    hosts = {"store": "s", "gateway": "g", "coordinator": "c d", "worker": "w x y z"}
    flags = [word for role, names in hosts.items() for word in (f"--{role}-hosts", *names.split())]
    example = [sys.executable, str(Path(__file__).parents[2] / "examples" / "hosts.py")]
    written = subprocess.check_output([*example, *flags, "--firms", "2", "--servers", "3"])
    (tmp_path / "hosts.json").write_bytes(written)
    firms = [host.nodes for host in load_hosts(tmp_path / "hosts.json").hosts[-4:]]
    assert firms == [["firm-00/0"], ["firm-00/1", "firm-00/2"], ["firm-01/0"], ["firm-01/1", "firm-01/2"]]


def test_a_host_gets_its_servers_part_of_each_cap() -> None:
    shares = {"a": ["gateway-0", "coordinator-0", "firm-00/0"], "b": ["firm-00/1", "firm-00/2", "firm-01/0"]}
    hosts = Hosts([Host(name, "127.0.0.1", nodes) for name, nodes in shares.items()])
    conditions = Conditions((Firm(link_mbit_s=90, rtt_ms=7), Firm()), ingress_mbit_s=1000)
    spread = Spread(conditions, hosts, Drafting(), {})
    assert spread.conditions_at("a") == Conditions((Firm(link_mbit_s=30, rtt_ms=7), Firm()), 250)
    assert spread.conditions_at("b") == Conditions((Firm(link_mbit_s=60, rtt_ms=7), Firm()), 750)


@pytest.mark.heavy
def test_hosts_with_their_own_copies_of_the_directory_serve_a_benchmark(tmp_path: Path) -> None:
    shares = {"front": ["gateway-0", "coordinator-0"], "firms": ["firm-00/0", "firm-01/0"]}
    hosts = Hosts([Host(name, "127.0.0.1", nodes) for name, nodes in shares.items()])
    (tmp_path / "w.jsonl").write_text('{"prompt": "The Licensee", "max_tokens": 30}\n')
    with contextlib.ExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(Ports()))
        manifest = prepare(tmp_path / "d", hosts, first_port=ports.reserve_run(7))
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
        bench = [*ENBANC, "bench", tmp_path / "w.jsonl", "--dir", tmp_path / "d", "--json", tmp_path / "out"]
        done = subprocess.run(bench, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert "Using the cluster" in done.stderr
    assert "1 sessions, 0 wrong" in done.stdout
    report = json.loads((tmp_path / "out").read_bytes())
    assert {"gateway", "coordinator", "worker", "link"} <= set(report["cpu_cores"])
    assert "link_up" in report["counters"]
    assert set(report["time"]["hosts"]) == set(shares)
