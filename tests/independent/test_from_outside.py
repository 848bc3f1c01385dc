"""The outside check at a small size, and proof that each of its rules can fail."""

import json

import pytest

from tests.independent.checker import check
from tests.independent.forgeries import missed
from tests.independent.run import parse, record

FAULTS = ["reweigh", "kill-coordinator", "kill-gateway", "cut-up", "blackout"]


@pytest.mark.heavy
def test_clients_see_every_promise_kept_through_faults(tmp_path):
    firm = {"weight": 1, "rtt_ms": 10, "pass_ms": 20, "stall_rate": 0.01, "stall_ms": [200, 800]}
    conditions = tmp_path / "conditions.json"
    conditions.write_text(json.dumps({"firms": [firm] * 3}))
    size = [
        "--sessions=20",
        "--tokens=80",
        "--contracts=1",
        "--batch=4",
        "--store=sqlite",
        "--coordinators=2",
        f"--conditions={conditions}",
    ]
    seen = record(parse([f"--dir={tmp_path / 'run'}", *size, "--faults", *FAULTS]))

    assert check(seen) == {}
    assert [episode["fault"] for episode in seen.episodes("injected")] == FAULTS
    assert missed(seen) == []
