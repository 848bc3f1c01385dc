"""`enbanc chaos` at a small size: the product passes the fault table, and broken builds do not.

Pauses are for benchmarks to judge. Here every promise must hold and every node must rejoin.
"""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from enbanc.lab.chaos import checker
from tests.sabotage.saboteur import Saboteur

pytestmark = pytest.mark.heavy


def broken_promises(folder: Path, faults: str, *options: str) -> dict[str, list[str]]:
    command = [sys.executable, "-m", "enbanc", "chaos", "--faults", faults, "--seed", "1", "--firms", "2"]
    command += ["--sessions", "6", "--hold", "3.5", "--away", "8", "--calm", "0.5", *options]
    command += ["--dir", str(folder / "cluster"), "--json", str(folder / "report.json")]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    print(result.stdout, result.stderr)
    report = json.loads((folder / "report.json").read_bytes())
    broken = {promise: breaches for promise, breaches in report["breaches"].items() if breaches}
    assert result.returncode == bool(broken)
    assert report["tokens"] and report["pauses"]
    return broken


@pytest.mark.parametrize(
    ("store", "faults"),
    [
        ("sqlite", "server,firm,sqlite,power"),
        ("postgres", "coordinator,gateway"),
        ("postgres", "standby,power"),
        ("postgres", "primary"),
    ],
)
def test_no_fault_breaks_a_promise(tmp_path: Path, store: str, faults: str) -> None:
    assert broken_promises(tmp_path, faults, "--store", store) == {}


@pytest.mark.parametrize(
    ("build", "faults", "promise"),
    [
        ("acknowledges_before_the_write", "gateway-kill", checker.SAVED),
        ("blends_one_firm_too_few", "gateway-kill", checker.REFERENCE),
        ("is_not_fenced", "coordinator-freeze,coordinator-freeze", checker.KEPT),
        ("accepts_stale_answers", "server-freeze", checker.REFERENCE),
    ],
)
def test_a_broken_build_is_caught(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, build: str, faults: str, promise: str
) -> None:
    Saboteur(monkeypatch, tmp_path, f"coordinator_{build}")
    assert promise in broken_promises(tmp_path, faults)
