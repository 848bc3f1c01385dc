"""One cluster, as a real Prometheus, its operator and a firm see it."""

import contextlib
import csv
import io
import json
import math
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlencode

import pytest

from enbanc.client import Client
from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.conditions import Conditions, Firm
from enbanc.lab.ports import Ports

NEEDED = "prometheus", "etcd", "pgbackrest"
pytestmark = [
    pytest.mark.heavy,
    pytest.mark.skipif(not all(map(shutil.which, NEEDED)), reason=f"needs {NEEDED}"),
]
DEPLOY = Path(__file__).parents[1] / "deploy"


class Watched(NamedTuple):
    cluster: Cluster
    prometheus: str
    server: str
    """The metrics port of firm-00/0."""
    tokens: list[int]
    """Of every session so far."""

    def query(self, expression: str) -> list[float]:
        for variable, value in {
            "$__rate_interval": "2m",
            "$tier": "ordinary",
            "$server": self.server,
        }.items():
            expression = expression.replace(variable, value)
        answer = json.loads(
            fetch(f"http://{self.prometheus}/api/v1/query?{urlencode({'query': expression})}")
        )
        return [float(series["value"][1]) for series in answer["data"]["result"]]

    def draft(self) -> None:
        """At each gateway."""
        for url in (manifest := self.cluster.manifest).urls:
            Client(url, manifest.user_key).generate("The Licensee shall", max_tokens=150, ignore_eos=True)
            self.tokens.append(150)

    def server_status(self, name: str, *flags: str) -> subprocess.CompletedProcess[str]:
        return enbanc("worker", "status", "--config", self.cluster.directory / f"config/{name}.toml", *flags)


def enbanc(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [sys.executable, "-m", "enbanc", *arguments], capture_output=True, encoding="utf-8-sig"
    )


def until(condition: Callable[[], Any], what: object = "") -> Any:
    deadline = time.monotonic() + 180
    while True:
        with contextlib.suppress(OSError):
            if found := condition():
                return found
        assert time.monotonic() < deadline, what
        time.sleep(0.2)


@pytest.fixture(scope="module")
def watched(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Watched]:
    conditions = Conditions((Firm(servers=2, pass_ms=20, position_us=100), Firm()))
    options = "--store", "postgres", "--gateways", "2", "--coordinators", "2"
    folder = tmp_path_factory.mktemp("prometheus")
    with (
        contextlib.closing(Ports()) as ports,
        Cluster(tmp_path_factory.mktemp("cluster"), conditions, options) as cluster,
    ):
        prometheus, server = (f"127.0.0.1:{ports.reserve()}" for _ in range(2))
        with (cluster.directory / "config/firm-00-0.toml").open("a") as settings:
            settings.write(f'metrics = "{server}"\n')
        cluster.kill("firm-00/0")
        gateways = [url.removeprefix("http://") for url in cluster.manifest.urls]
        key = {"credentials": cluster.manifest.admin_key}
        settings = {
            "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
            "rule_files": [str(DEPLOY / "prometheus/alerts.yml")],
            "scrape_configs": [
                {"job_name": "enbanc", "authorization": key, "static_configs": [{"targets": gateways}]},
                {"job_name": "firm", "static_configs": [{"targets": [server]}]},
            ],
        }
        (folder / "prometheus.yml").write_text(json.dumps(settings))
        with subprocess.Popen(
            [
                "prometheus",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=data",
                f"--web.listen-address={prometheus}",
            ],
            cwd=folder,
        ) as process:
            try:
                made = Watched(cluster, prometheus, server, [])
                until(lambda: made.query("sum(up)") == [3])
                yield made
            finally:
                process.kill()


def test_every_query_of_the_dashboards_and_every_series_of_the_alerts_has_figures(watched: Watched) -> None:
    panels = [
        panel for file in DEPLOY.glob("grafana/*.json") for panel in json.loads(file.read_bytes())["panels"]
    ]
    empty = {target["expr"] for panel in panels for target in panel.get("targets", ())}
    assert len(empty) > 40
    empty.update(re.findall(r"enbanc_\w+(?:\{tier.*?\})?", (DEPLOY / "prometheus/alerts.yml").read_text()))

    def none_is_empty() -> bool:
        watched.draft()
        empty.difference_update([each for each in empty if any(map(math.isfinite, watched.query(each)))])
        return not empty

    until(none_is_empty, empty)
    sessions = len(watched.tokens)
    until(lambda: watched.query("sum(enbanc_e2e_request_latency_seconds_count)")[0] > sessions / 2)
    assert watched.query("sum(enbanc_time_to_first_token_seconds_count)")[0] <= sessions


def test_usage_has_each_token_once_after_crashes(watched: Watched) -> None:
    def usage() -> dict[str, dict[str, str]]:
        sheet = enbanc("usage", "--dir", watched.cluster.directory, "--csv", "--by", "all").stdout
        return {row["firm"]: row for row in csv.DictReader(io.StringIO(sheet))}

    cluster, client = (
        watched.cluster,
        Client(watched.cluster.manifest.urls, watched.cluster.manifest.user_key),
    )
    session = client.start("The Tenant", max_tokens=8000, ignore_eos=True)
    until(lambda: client.get(session.id).text)
    cluster.signal("firm-01/0", signal.SIGSTOP)
    try:
        until(lambda: float(usage().get("firm-01", {}).get("paused_s", 0)))
    finally:
        cluster.signal("firm-01/0", signal.SIGCONT)
    for node in "coordinator-0", "gateway-0":
        cluster.kill(node)
    watched.draft()
    watched.tokens.append(client.cancel(session.id).count)
    client.call("DELETE", f"/v1/sessions/{session.id}", dict)
    rows = until(usage)
    assert sum(int(row["sessions"]) for row in rows.values()) == len(watched.tokens)
    assert sum(int(row["output_tokens"]) for row in rows.values()) == sum(watched.tokens)
    assert float(rows["firm-01"]["up_s"]) < float(rows["firm-01"]["observed_s"])
    assert float(rows["firm-00"]["server_s"]) > float(rows["firm-00"]["up_s"])


def test_a_firm_sees_its_server_and_whether_it_can_be_stopped(watched: Watched) -> None:
    def says(name: str, status: int, words: str) -> str:
        result = watched.server_status(name)
        return result.stdout if result.returncode == status and words in result.stdout else ""

    shown = until(lambda: says("firm-00-0", 0, "until your other servers have its sessions"))
    watched.draft()
    shown += (figures := until(lambda: watched.server_status("firm-00-0", "--json").stdout))
    spent, passes = json.loads(figures)["total_s"], json.loads(figures)["passes"]
    assert spent["fixed"] + spent["reading"] + spent["scoring"] >= 0.02 * passes > 0
    assert min(spent["fixed"], spent["scoring"], spent["idle"]) > 0
    shown += fetch(f"http://{watched.server}/metrics").decode()
    assert "firm-01" not in shown
    until(lambda: says("firm-01-0", 1, "would pause everybody"))
    watched.cluster.signal("firm-00/1", signal.SIGSTOP)
    try:
        until(lambda: says("firm-00-0", 1, "would pause everybody"))
    finally:
        watched.cluster.signal("firm-00/1", signal.SIGCONT)


def test_a_lost_store_node_sets_off_its_alert(watched: Watched) -> None:
    def standbys() -> list[str]:
        is_standby = 'min(enbanc_store_node_up{{node="{}"}} - enbanc_store_node_primary) == 1'
        return [node for node in ("store-0", "store-1") if watched.query(is_standby.format(node))]

    node = until(standbys)[0]
    alert = f'ALERTS{{alertname="StoreNodeLost", node="{node}"}}'
    until(lambda: not watched.query(alert))
    watched.cluster.signal(node, signal.SIGSTOP)
    try:
        assert until(lambda: watched.query(alert)) == [1]
    finally:
        watched.cluster.signal(node, signal.SIGCONT)
