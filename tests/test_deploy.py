"""The example alerts and settings in deploy/ agree with the product."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from enbanc.config import CoordinatorConfig, GatewayConfig, load
from enbanc.replica.config import StoreConfig

ROOT = Path(__file__).parents[1]
RULES = (ROOT / "deploy/prometheus/alerts.yml").read_text(encoding="utf-8")


@pytest.mark.skipif(shutil.which("promtool") is None, reason="promtool is not on PATH")
def test_the_alerts_fire_when_they_should() -> None:
    subprocess.run(["promtool", "test", "rules", ROOT / "deploy/prometheus/alerts.test.yml"], check=True)


def test_every_alert_has_a_section_in_the_runbook() -> None:
    runbook = (ROOT / "docs/runbook.md").read_text(encoding="utf-8")
    assert re.findall(r"alert: (\w+)", RULES) == re.findall(r"^### (\w+)", runbook, re.MULTILINE)


def test_the_example_settings_load() -> None:
    folder = ROOT / "deploy/settings"
    nodes = ",".join(load(StoreConfig, folder / "store.toml").nodes)
    assert nodes in load(CoordinatorConfig, folder / "coordinator.toml").store
    assert nodes in load(GatewayConfig, folder / "gateway.toml").store


@pytest.mark.skipif(shutil.which("promtool") is None, reason="promtool is not on PATH")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="OTHER-45: it is taken for a broken store")
def test_a_lone_contract_that_is_being_read_pages_nobody(tmp_path: Path) -> None:
    series = {
        'enbanc_sessions{coordinator="east"}': "1x30",
        "enbanc_sessions_paused": "0x30",
        'enbanc_firm_silent{firm="firm-00"}': "0x30",
        "enbanc_engine_committed_total": "500x30",
        'enbanc_server_read_total{firm="firm-00", server="0"}': "0+5000x30",
    }
    case = {
        "interval": "10s",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "alert_rule_test": [{"eval_time": "150s", "alertname": "NothingCommitted"}],
    }
    rules, file = str(ROOT / "deploy/prometheus/alerts.yml"), tmp_path / "reading.yml"
    file.write_text(json.dumps({"rule_files": [rules], "evaluation_interval": "10s", "tests": [case]}))
    done = subprocess.run(["promtool", "test", "rules", file], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
