"""The example alerts and settings in deploy/ agree with the product."""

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
