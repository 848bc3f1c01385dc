"""Machines that half work break no promise, and `enbanc status` names the cause."""

import json
import re
from pathlib import Path

import pytest

from tests.chaos.small import broken_promises

pytestmark = pytest.mark.heavy

CAUSES = {
    "primary-cut-from-clients": "can reach {0}|hear {0}, but it cannot be reached",
    "gateway-cut-from-store": "{0} cannot reach the store",
    "primary-power-slow-heir": "no word from {0}",
    "standby-power-slow-twin": "(?=.*no word from {0}).*disk of store-. is slow",
    "primary-lossy": "network of {0} loses packets",
    "standby-power-both": "no word from .*no word from .*Nothing can be saved",
    "primary-full-standby-down": "(?=.*disk of {0} is full).*no word from",
}


def test_no_promise_is_broken_and_each_cause_is_named(tmp_path: Path) -> None:
    assert broken_promises(tmp_path, "half", "--store", "postgres", "--hold", "6") == {}
    episodes = [pause["episode"] for pause in json.loads((tmp_path / "report.json").read_bytes())["pauses"]]
    assert {episode["fault"] for episode in episodes} == CAUSES.keys()
    for episode in episodes:
        assert re.search(CAUSES[episode["fault"]].format(episode["target"]), episode["diagnosis"]["text"])
