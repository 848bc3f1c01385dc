"""What version 0.1 stored opens whole. The data is written by that version, taken from git's history."""

import json
import os
import shutil
import subprocess
import sys
import tarfile
from collections.abc import Iterator
from dataclasses import dataclass
from io import BytesIO
from pathlib import Path
from typing import Any

import pytest

from enbanc.client import ApiError, Client, Commit
from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.conditions import Conditions, Firm

pytestmark = pytest.mark.heavy

RELEASED = "34a7c3e"
FIRMS = Conditions((Firm(weight=1, pass_ms=25), Firm(weight=2, pass_ms=25)))
PROMPT = "The Supplier’s war\u00adranty: the Licensee shall "
"""Today's gateways would tidy it, so it also shows that stored prompts are left alone."""
BODY = {"prompt": PROMPT, "seed": 7, "max_tokens": 400, "ignore_eos": True, "matter": "Acme"}
Json = dict[str, Any]


@dataclass
class Seen:
    """What the users of the old version had."""

    key: str
    revoked_key: str
    ended: dict[str, tuple[Json, Json]]
    """The view and the provenance of the finished session and the cancelled one."""
    open: str
    deleted: str


@pytest.fixture(scope="module")
def released(tmp_path_factory: pytest.TempPathFactory) -> dict[str, str]:
    """The environment in which `python -m enbanc` is the released version."""
    folder = tmp_path_factory.mktemp("released")
    archive = subprocess.check_output(["git", "archive", RELEASED, "src"], cwd=Path(__file__).parents[2])
    with tarfile.open(fileobj=BytesIO(archive)) as files:
        files.extractall(folder, filter="data")
    return {"PYTHONPATH": str(folder / "src")}


@pytest.fixture
def cluster(tmp_path: Path, released: dict[str, str], store: str) -> Iterator[Cluster]:
    with Cluster(tmp_path, FIRMS, ["--store", store], released) as started:
        yield started


def enbanc(*arguments: object, env: dict[str, str]) -> None:
    subprocess.run([sys.executable, "-m", "enbanc", *map(str, arguments)], env=os.environ | env, check=True)


def post(cluster: Cluster, path: str, key: str, body: Json) -> Json:
    return json.loads(fetch(cluster.url + path, key, json.dumps(body).encode()))


def shown(client: Client, session: str) -> tuple[Json, Json]:
    return tuple(client.call("GET", f"/v1/sessions/{session}{part}", dict) for part in ("", "/provenance"))


def furnish(cluster: Cluster) -> Seen:
    """Four sessions of one body. The open one is held part of the way by cutting a firm's link."""
    admin = cluster.manifest.admin_key
    ann, bob = (
        post(cluster, "/v1/admin/users", admin, {"name": name, "firm": "a"}) for name in ("Ann", "Bob")
    )
    post(cluster, f"/v1/admin/users/{bob['id']}/revoke", admin, {})
    client = Client(cluster.url, ann["key"])

    def begin() -> str:
        session = post(cluster, "/v1/sessions", ann["key"], BODY)["id"]
        next(event for event in client.stream(session) if isinstance(event, Commit))
        return session

    list(client.stream(finished := begin()))
    post(cluster, f"/v1/sessions/{(cancelled := begin())}/cancel", ann["key"], {})
    client.call("DELETE", f"/v1/sessions/{(deleted := begin())}", dict)
    running = begin()
    cluster.cut(0)
    ended = {session: shown(client, session) for session in (finished, cancelled)}
    assert [view["state"] for view, _ in ended.values()] == ["finished", "cancelled"]
    assert shown(client, running)[0]["finish_reason"] is None
    return Seen(ann["key"], bob["key"], ended, running, deleted)


def assert_whole(cluster: Cluster, seen: Seen) -> None:
    client = Client(cluster.url, seen.key)
    for session, (view, provenance) in seen.ended.items():
        view_now, provenance_now = shown(client, session)
        assert ({name: view_now[name] for name in view}, provenance_now) == (view, provenance)
    (twin, twin_provenance), _ = seen.ended.values()
    list(client.stream(seen.open))
    resumed, provenance = shown(client, seen.open)
    assert (resumed["tokens"], resumed["text"], provenance) == (twin["tokens"], twin["text"], twin_provenance)
    found = [each.id for each in client.history("supplier's warranty,")]
    assert found == [seen.open, *reversed(seen.ended)]
    for key, session, status in (seen.key, seen.deleted, 404), (seen.revoked_key, seen.open, 401):
        with pytest.raises(ApiError) as refusal:
            Client(cluster.url, key).get(session)
        assert refusal.value.status == status


@pytest.mark.parametrize("store", ["sqlite"])
def test_a_sqlite_store_and_its_backup_open_whole(cluster: Cluster, released: dict[str, str]) -> None:
    seen, folder = furnish(cluster), cluster.directory
    address, backup, removals = folder / "nodes/store/store.db", folder / "backup", folder / "removals"
    enbanc("store", "backup", backup, "--store", address, env=released)
    enbanc("store", "backup", removals, "--removals-only", "--store", address, env=released)
    cluster.stop()
    cluster.env = {}
    assert_whole(cluster.start(), seen)
    cluster.stop()
    shutil.rmtree(address.parent)
    enbanc("store", "restore", backup, "--removals", removals, "--store", address, env={})
    assert_whole(cluster.start(), seen)


@pytest.mark.parametrize("store", ["postgres"])
def test_a_replicated_store_opens_whole(cluster: Cluster) -> None:
    seen = furnish(cluster)
    cluster.stop()
    cluster.env = {}
    assert_whole(cluster.start(), seen)
