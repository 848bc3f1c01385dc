"""Conversations that a release stored on a roster with an adapter still finish, read the same and audit."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from enbanc.client import Client, Commit
from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.conditions import Conditions, Firm
from tests.models.tiny import THINKING, add_conventions, save_adapter
from tests.upgrade.releases import unpack

pytest.importorskip("peft")
pytestmark = pytest.mark.heavy

RELEASED = "5b9b6e0"
TEMPLATE = "{{ strftime_now('%Y') if strftime_now is defined else 'undated' }}" + THINKING
ASKED = [
    {"role": "user", "content": "Draft <end> a clause"},
    {"role": "assistant", "content": "<think>Fees?</think>No fees."},
    {"role": "user", "content": "Again"},
]
SETTINGS = {"seed": 7, "max_tokens": 250, "ignore_eos": True}
BODIES = [
    {"messages": ASKED, **SETTINGS},
    {"prompt": "The Licensee shall", **SETTINGS},
    {"messages": [*ASKED, {"role": "assistant", "content": "The Buyer "}], **SETTINGS},
]


def test_old_conversations_finish_read_the_same_and_pass_an_audit(tmp_path: Path) -> None:
    released = unpack(RELEASED)
    save_adapter(tmp_path)
    base, adapter, home = tmp_path / "base", tmp_path / "adapter", tmp_path / "cluster"
    add_conventions(adapter, TEMPLATE)
    home.mkdir()
    firms = Conditions((Firm(weight=1, pass_ms=25), Firm(weight=2, pass_ms=25)))
    flags = ["--model", str(base), "--model", str(adapter), "--drafter", str(base)]
    with Cluster(home, firms, flags, released) as cluster:
        admin = cluster.manifest.admin_key
        key = json.loads(fetch(f"{cluster.url}/v1/admin/users", admin, b'{"name": "Ann", "firm": "a"}'))[
            "key"
        ]

        def begin(body):
            session = json.loads(fetch(f"{cluster.url}/v1/sessions", key, json.dumps(body).encode()))["id"]
            next(event for event in Client(cluster.url, key).stream(session) if isinstance(event, Commit))
            return session

        def finished(session):
            list(Client(cluster.url, key).stream(session))
            return json.loads(fetch(f"{cluster.url}/v1/sessions/{session}", key))

        views = [finished(session) for session in [begin(body) for body in BODIES]]
        running = begin(BODIES[-1])
        cluster.cut(0)
        assert json.loads(fetch(f"{cluster.url}/v1/sessions/{running}", key))["finish_reason"] is None
        cluster.stop()
        cluster.env = {}
        cluster.start()

        assert views[-1]["prompt"].startswith("undated")
        for view in views:
            now = finished(view["id"])
            assert {name: now[name] for name in view} == view
        replays = [body | {"rule": view["rule"]} for body, view in zip(BODIES, views, strict=True)]
        assert finished(running)["text"] == finished(begin(replays[-1]))["text"] == views[-1]["text"]
        for session in [running, *(view["id"] for view in views)]:
            finding = json.loads(fetch(f"{cluster.url}/v1/admin/sessions/{session}/audit", admin, b"{}"))
            assert finding["verdict"] == "verified", finding
    command = [sys.executable, "-m", "enbanc", "reference", "--dir", str(home), "--requests", "-"]
    printed = subprocess.check_output(command, input="\n".join(map(json.dumps, replays)), text=True)
    assert [json.loads(line)["tokens"] for line in printed.splitlines()] == [view["tokens"] for view in views]
