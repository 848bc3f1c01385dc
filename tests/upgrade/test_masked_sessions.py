"""Masked sessions and matters that a release stored still finish, read the same and pass an audit."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from enbanc.client import Client, Commit
from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.conditions import Conditions, Firm
from enbanc.masking.detect import recogniser
from tests.upgrade.releases import unpack

pytestmark = pytest.mark.heavy

RELEASED = "5b9b6e0"
PROMPT = "[Identifier 1] Quillon Ltd pays Ms Grace Cook $900 for the heron. Quillon Ltd pays Ms Grace Cook"
BODY = {"prompt": PROMPT, "seed": 7, "max_tokens": 250, "ignore_eos": True, "matter": "Sale", "mask": True}


def test_old_masked_sessions_and_matters_open_whole(tmp_path: Path) -> None:
    (home := tmp_path / "cluster").mkdir()
    firms = Conditions((Firm(weight=1, pass_ms=25), Firm(weight=2, pass_ms=25)))
    old = unpack(RELEASED)
    fetching = "from enbanc.gateway.masking.recogniser import load; load()"
    subprocess.run([sys.executable, "-c", fetching], env=os.environ | old, check=True)
    recogniser.load()
    with Cluster(home, firms, [], old) as cluster:
        admin = cluster.manifest.admin_key

        def call(path: str, key: str, body: Any = None) -> Any:
            return json.loads(fetch(f"{cluster.url}/v1/{path}", key, body and json.dumps(body).encode()))

        key = call("admin/users", admin, {"name": "Ann", "firm": "a"})["key"]

        def begin(**changes: Any) -> str:
            session = call("sessions", key, BODY | changes)["id"]
            next(event for event in Client(cluster.url, key).stream(session) if isinstance(event, Commit))
            return session

        def finished(session: str) -> Any:
            list(Client(cluster.url, key).stream(session))
            return call(f"sessions/{session}", key)

        def preview(prompt: str, **fields: Any) -> str:
            return call("masks", key, {"prompt": prompt, **fields})["prompt"]

        twin = finished(begin(mask={"hide": ["heron"], "release": ["$900"]}))
        other = finished(begin(matter="SALE", max_tokens=9, mask={"release": ["Heron"]}))
        running = begin()
        cluster.cut(0)
        assert call(f"sessions/{running}", key)["finish_reason"] is None
        cluster.stop()
        cluster.env = {}
        cluster.start()

        assert "[Party 1] pays Ms [Person 1] $900 for the [Name 1]" in twin["masking"]["prompt"]
        for view in (twin, other):
            now = finished(view["id"])
            assert {name: now[name] for name in view} == view | {
                "masking": view["masking"]
                | {"unmatched": [], "rule": 1, "possible_verbs": [], "literals": []}
            }
        assert finished(running)["text"] == twin["text"]
        later = "The Cook has $900 for quillon's herons"
        assert preview(later, matter="sale") == "The [Person 1] has $900 for [Party 1]'s [Name 1]s"
        child = finished(begin(prompt=PROMPT + twin["text"], parent=twin["id"], max_tokens=9))
        assert child["masking"]["prompt"].startswith(twin["masking"]["prompt"])
        for session in (running, twin["id"], other["id"], child["id"]):
            finding = json.loads(fetch(f"{cluster.url}/v1/admin/sessions/{session}/audit", admin, b"{}"))
            assert finding["verdict"] == "verified", finding
