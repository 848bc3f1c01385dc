"""`enbanc chaos` at a small size. Pauses are for benchmarks to judge, so only promises come back."""

import json
import subprocess
import sys
from pathlib import Path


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
