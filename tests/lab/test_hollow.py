import json
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from enbanc.lab.cluster import Cluster, ClusterError, fetch
from enbanc.lab.conditions import Conditions, Firm, plain

Start = Callable[..., Cluster]
pytestmark = pytest.mark.heavy


def enbanc(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "enbanc", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=600)


def bench(cluster: Cluster, folder: Path) -> tuple[str, dict]:
    requests = [{"prompt": f"Clause {n}", "max_tokens": 30, "ignore_eos": True} for n in range(6)]
    (folder / "w.jsonl").write_text("\n".join(map(json.dumps, requests)))
    done = enbanc("bench", folder / "w.jsonl", "--dir", cluster.directory, "--json", folder / "r")
    assert done.returncode == 0, done.stderr
    return done.stdout, json.loads((folder / "r").read_text())


def test_hollow_servers_share_processes_and_write_the_references_text(
    start_cluster: Start, tmp_path: Path
) -> None:
    cluster = start_cluster(plain(2), "--servers-per-firm", "3", "--hollow-servers", "4")
    servers = cluster.manifest.role("worker")
    assert (len(servers), len({server.pid for server in servers})) == (6, 2)
    cluster.kill("firm-01/2")
    shown, report = bench(cluster, tmp_path)
    assert (report["outcomes"], report["compared"], report["wrong"]) == ({"finished": 6}, 6, [])
    assert "NOT A REAL CLUSTER: hollow servers, 4 a process" in shown
    assert "node=firm-01/0" in Path(servers[0].log).read_text()


def test_invented_text_is_marked_and_kept_apart_from_real_text(start_cluster: Start, tmp_path: Path) -> None:
    cluster = start_cluster(plain(2), "--hollow-coordinators", "100")
    shown, report = bench(cluster, tmp_path)
    assert (report["outcomes"], report["compared"]) == ({"finished": 6}, 0)
    assert report["counters"]["server_scored"] == 0 and report["time"]["slowest"] is None
    assert "NOT A REAL CLUSTER: hollow coordinators at 100 tokens/s" in shown
    cluster.stop()
    with pytest.raises(ClusterError, match="is for hollow coordinators"):
        Cluster(cluster.directory, plain(2)).start()


def test_no_hollow_coordinator_runs_on_a_real_cluster(start_cluster: Start) -> None:
    cluster = start_cluster(plain(1))
    refused = enbanc("hollow", "coordinator", "coordinator-0", 10, "--dir", cluster.directory)
    assert (refused.returncode, "holds a real cluster" in refused.stderr) == (2, True)
    cluster.stop()
    with pytest.raises(ClusterError, match="is for real coordinators"):
        Cluster(cluster.directory, plain(1), ["--hollow-coordinators", "10"]).start()


def test_a_cluster_of_over_a_thousand_links_becomes_ready(start_cluster: Start) -> None:
    conditions = Conditions((Firm(servers=170, lan_gbit_s=0),))
    cluster = start_cluster(conditions, "--coordinators", "6", "--hollow-servers", "34", "--drafter", "none")
    [firm] = json.loads(fetch(f"{cluster.url}/v1/admin/status", cluster.manifest.admin_key))["firms"]
    assert [server["number"] for server in firm["servers"]] == list(range(170))
