"""`enbanc up`, `enbanc bench` and `enbanc demo`, as a user runs them."""

import json
import re
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import psutil
import pytest

from enbanc.lab.cluster import Cluster, ClusterError, fetch
from enbanc.lab.conditions import Conditions, Firm, plain, reference
from enbanc.lab.home import Home
from enbanc.lab.manifest import read_manifest, write_json
from enbanc.store.tables.accounts import key_id
from tests.lab.demo import demo

ENBANC = [sys.executable, "-m", "enbanc"]
Start = Callable[..., Cluster]


def enbanc(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*ENBANC, *map(str, arguments)], capture_output=True, text=True)


def survivors(processes: list[psutil.Process]) -> list[psutil.Process]:
    def alive(process: psutil.Process) -> bool:
        try:
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return False

    deadline = time.monotonic() + 30
    while (processes := list(filter(alive, processes))) and time.monotonic() < deadline:
        time.sleep(0.05)
    return processes


def test_the_manifest_lists_every_node(shared_cluster: Cluster) -> None:
    manifest = shared_cluster.manifest
    roles = Counter(process.role for process in manifest.processes)
    assert roles == {"gateway": 1, "coordinator": 1, "worker": 3, "link": 1}
    assert manifest.process("firm-02/0").firm == 2
    assert (shared_cluster.directory / "cluster.json").stat().st_mode & 0o077 == 0


def test_a_directory_holds_one_cluster(shared_cluster: Cluster) -> None:
    second = enbanc("up", "--dir", shared_cluster.directory, "--port", 0)
    assert (second.returncode, "already running" in second.stderr) == (1, True)
    assert json.loads(fetch(f"{shared_cluster.url}/health"))["ready"]


def test_a_taken_port_is_named(tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        refused = enbanc("up", "--dir", tmp_path, "--port", port)
    assert (refused.returncode, f"port {port}" in refused.stderr) == (1, True)


def test_bench_plays_a_file_against_a_running_cluster(shared_cluster: Cluster, tmp_path: Path) -> None:
    requests = [{"lane": n % 2, "user": n, "prompt": "The Licensee", "max_tokens": 20 + n} for n in range(4)]
    (tmp_path / "w.jsonl").write_text("\n".join(map(json.dumps, requests)))
    done = enbanc("bench", tmp_path / "w.jsonl", "--dir", shared_cluster.directory, "--json", tmp_path / "r")
    assert done.returncode == 0, done.stderr
    assert re.fullmatch(r"slowest 1%: [\d.]+ tokens/s", done.stdout.splitlines()[-1])
    report = json.loads((tmp_path / "r").read_text())
    assert report["total_tokens_s"] > 0
    assert (report["outcomes"], report["compared"], report["wrong"]) == ({"finished": 4}, 4, [])


@pytest.mark.heavy
def test_bench_masks_every_request_and_still_compares(start_cluster: Start, tmp_path: Path) -> None:
    cluster, prompt = start_cluster(plain(2)), "Quillon Ltd owes Jane Roe $900. Jane Roe may sue"
    requests = [{"prompt": prompt, "max_tokens": 60, "ignore_eos": True, "seed": seed} for seed in range(4)]
    requests.append({"prompt": [5, 6]})  # Token ids are refused only if the request is masked.
    (tmp_path / "w.jsonl").write_text("\n".join(map(json.dumps, requests)))
    done = enbanc(
        "bench", tmp_path / "w.jsonl", "--mask", "--dir", cluster.directory, "--json", tmp_path / "r"
    )
    assert done.returncode == 0, done.stderr
    report = json.loads((tmp_path / "r").read_text())
    assert (report["outcomes"], report["compared"], report["wrong"]) == ({"finished": 4, "refused": 1}, 4, [])
    assert any("must be masked" in session["detail"] for session in report["sessions"])


@pytest.mark.heavy
def test_a_restart_keeps_the_address_and_keys_and_no_node_outlives_up(start_cluster: Start) -> None:
    cluster = start_cluster(plain(2))
    before = cluster.manifest
    (cluster.directory / "gateway.toml").write_text("max_output_tokens = 77")
    for name in "links", "gateway-0", "firm-01/0":
        cluster.kill(name)
    for ending in signal.SIGKILL, signal.SIGTERM:
        cluster.signal("firm-00/0", signal.SIGSTOP)
        supervisor = psutil.Process(cluster.manifest.supervisor)
        nodes = supervisor.children(recursive=True)
        supervisor.send_signal(ending)
        assert survivors(nodes) == []
        cluster.stop()
        after = cluster.start().manifest
        assert (after.url, after.user_key, after.admin_key) == (before.url, before.user_key, before.admin_key)
    assert json.loads(fetch(f"{after.url}/v1/me", after.user_key))["limits"]["output_tokens"] == 77
    cluster.stop()
    with pytest.raises(ClusterError, match="holds 2 firms"):
        Cluster(cluster.directory, plain(3)).start()


@pytest.mark.heavy
def test_bench_reports_every_figure_and_fails_on_a_wrong_token(tmp_path: Path) -> None:
    write_json(tmp_path / "c.json", reference(3))
    home, report = tmp_path / "home", tmp_path / "report.json"
    quick = ["bench", "peak", "--lanes", 8, "--warm-up", 1, "--window", 4, "--limit", 2, "--dir", home]
    done = enbanc(*quick, "--conditions", tmp_path / "c.json", "--json", report)
    assert done.returncode == 0, done.stderr
    assert "not measured" not in done.stdout
    assert json.loads(report.read_text())["cpu_cores"].keys() >= {"gateway", "coordinator", "worker", "link"}
    spent = json.loads(report.read_text())["time"]
    assert 0 < spent["answered_ms"][0] <= spent["answered_ms"][1] <= spent["answered_ms"][2]
    assert spent["servers"].keys() >= {"fixed", "scoring"} and spent["limit"] > 0
    assert spent["slowest"]["causes"]["rounds"] > 0 and spent["links"]["ingress"] > 0

    with Cluster(home, reference(3)):
        for path in (home / "rosters").glob("*.json"):
            roster = json.loads(path.read_text())
            roster["members"][0]["weight"] = 50
            write_json(path, roster)
        misled = enbanc(*quick)
    assert (misled.returncode, "differs from the reference" in misled.stdout) == (1, True)


@pytest.mark.heavy
def test_the_demo_writes_a_clause_and_stops_on_ctrl_c(tmp_path: Path) -> None:
    with demo("--dir", tmp_path) as (process, shown):
        manifest = read_manifest(tmp_path)
        nodes = psutil.Process(process.pid).children(recursive=True)
    assert re.search(r"\d+ tokens in", shown)
    assert manifest.url in shown and manifest.user_key in shown
    assert (len(manifest.role("worker")), process.returncode, survivors(nodes)) == (24, 0, [])


@pytest.mark.heavy
def test_up_carries_on_with_a_roster_that_an_admin_changed(start_cluster: Start) -> None:
    cluster = start_cluster(plain(2))
    removed = enbanc("rosters", "remove", "firm-01", "--dir", cluster.directory)
    assert removed.returncode == 0, removed.stderr
    cluster.stop()
    cluster.start()
    assert Home(cluster.directory).current_roster().firms == ["firm-00"]
    assert json.loads(fetch(f"{cluster.url}/health"))["ready"]


@pytest.mark.heavy
def test_a_restart_keeps_an_admins_roster_and_outlives_her_first_key(start_cluster: Start) -> None:
    cluster = start_cluster()
    first, home = cluster.manifest, Home(cluster.directory)
    assert enbanc("rosters", "remove", "firm-02", "--dir", home.root).returncode == 0
    key = enbanc("users", "admin", "--store", home.node("store") / "store.db").stdout.strip()
    assert (
        enbanc("users", "revoke", key_id(first.admin_key), "--url", first.url, "--key", key).returncode == 0
    )
    cluster.stop()
    cluster.conditions = Conditions((Firm(weight=3), Firm(), Firm()))
    cluster.start(timeout=300)
    assert "admin key of this directory is revoked" in (home.root / "up.log").read_text()
    seats = [(member.firm, member.weight) for member in home.current_roster().members]
    assert seats == [("firm-00", 3), ("firm-01", 1)]


@pytest.mark.heavy
def test_bench_counts_a_batch_apart_from_the_lawyers(shared_cluster: Cluster, tmp_path: Path) -> None:
    def bench(*arguments: object) -> dict:
        done = enbanc("bench", *arguments, "--dir", shared_cluster.directory, "--json", tmp_path / "r")
        assert done.returncode == 0, done.stderr
        return json.loads((tmp_path / "r").read_text())

    alone = bench("batch", "--batch", 3, "--warm-up", 0, "--seed", 1)["batch"]
    assert (alone["completed"], alone["failed"], alone["compared"], alone["wrong"]) == (3, 0, 3, [])
    assert alone["tokens"] >= 300
    (tmp_path / "w.jsonl").write_text('{"prompt": "The", "max_tokens": 9, "ignore_eos": true, "at_s": 6}')
    both = bench(tmp_path / "w.jsonl", "--batch", 3, "--seed", 1)
    assert both["total_tokens_s"] < 2 < both["batch"]["tokens"] / both["batch"]["seconds"]
