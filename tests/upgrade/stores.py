"""A release writes a store and a backup, and today's version must open both whole."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.error import HTTPError

import pytest
from msgspec.structs import replace

from enbanc.client import ApiError, Client, Commit
from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.conditions import Conditions, Firm
from enbanc.lab.home import Home
from enbanc.wire.frames import VERSION

FIRMS = Conditions((Firm(weight=1, pass_ms=25), Firm(weight=2, pass_ms=25)))
PROMPT = "The Supplier’s war\u00adranty: the Licensee shall "
"""The first release did not tidy it, so it also shows that stored prompts are left alone."""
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
    lists: dict[str, Json]
    """What the admin's other routes said."""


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
    client = Client(cluster.url, key := ann["key"])

    def begin() -> str:
        session = post(cluster, "/v1/sessions", ann["key"], BODY)["id"]
        next(event for event in client.stream(session) if isinstance(event, Commit))
        return session

    list(client.stream(finished := begin()))
    post(cluster, f"/v1/sessions/{(cancelled := begin())}/cancel", ann["key"], {})
    client.call("DELETE", f"/v1/sessions/{(deleted := begin())}", dict)
    Client(cluster.url, admin).call("PUT", "/v1/admin/retention", dict, {"days": 365})
    with contextlib.suppress(HTTPError):  # The first release has neither.
        post(cluster, "/v1/admin/precedents", admin, {"title": "Lease", "text": "The Tenant shall pay."})
        client = Client(cluster.url, key := post(cluster, "/v1/keys", key, {"label": "Word"})["key"])
    running = begin()
    cluster.cut(0)
    ended = {session: shown(client, session) for session in (finished, cancelled)}
    assert [view["state"] for view, _ in ended.values()] == ["finished", "cancelled"]
    assert shown(client, running)[0]["finish_reason"] is None
    return Seen(key, bob["key"], ended, running, deleted, lists(cluster))


def lists(cluster: Cluster) -> dict[str, Json]:
    found = {}
    for path in "/v1/admin/users", "/v1/admin/retention", "/v1/precedents":
        with contextlib.suppress(HTTPError):
            found[path] = json.loads(fetch(cluster.url + path, cluster.manifest.admin_key))
    return found


def as_before(now: Any, before: Any) -> Any:
    """`now` without the fields that were added since."""
    if isinstance(before, dict):
        return {name: as_before(now[name], value) for name, value in before.items()}
    if isinstance(before, list | tuple):
        return type(before)(as_before(*pair) for pair in zip(now, before, strict=True))
    return now


def assert_whole(cluster: Cluster, seen: Seen) -> None:
    client = Client(cluster.url, seen.key)
    assert as_before({session: shown(client, session) for session in seen.ended}, seen.ended) == seen.ended
    assert as_before(lists(cluster), seen.lists) == seen.lists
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


def assert_an_old_worker_is_named(cluster: Cluster, released: dict[str, str]) -> None:
    today = tomllib.loads((cluster.directory / "config/firm-01-0.toml").read_text())
    settings = {name: today[name] for name in ("firm", "identity", "models", "coordinators")} | {"server": 1}
    file = cluster.directory / "old-worker.toml"
    file.write_text("".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items()))
    source = Path(released["PYTHONPATH"], "enbanc/wire/frames.py").read_text()
    [version] = re.findall(r"^VERSION = (\d+)$", source, re.MULTILINE)
    if int(version) == VERSION:
        return
    named, command = (
        rf"speaking version {version} of the protocol, not \d+: firm-01\.",
        [sys.executable, "-m", "enbanc"],
    )
    with subprocess.Popen([*command, "worker", "--config", file], env=os.environ | released) as worker:
        try:
            deadline, status = time.monotonic() + 120, [*command, "status", "--dir", cluster.directory]
            while not re.search(named, said := subprocess.run(status, capture_output=True, text=True).stdout):
                assert worker.poll() is None and time.monotonic() < deadline, said
        finally:
            worker.kill()


def store_of(folder: Path) -> str:
    """Its ports change with each start."""
    return tomllib.loads((folder / "config/gateway-0.toml").read_text())["store"]


def upgrade(folder: Path, released: dict[str, str], store: str) -> None:
    backup, removals = folder / "backup", folder / "removals"
    with Cluster(folder, FIRMS, ["--store", store], released) as cluster:
        seen = furnish(cluster)
        address = store_of(folder)
        enbanc("store", "backup", backup, "--store", address, env=released)
        enbanc("store", "backup", removals, "--removals-only", "--store", address, env=released)
    with Cluster(folder, FIRMS) as cluster:
        assert_whole(cluster, seen)
        enbanc("store", "check", "--store", store_of(folder), env={})
        enbanc("audit", seen.open, "--dir", folder, env={})
        assert_an_old_worker_is_named(cluster, released)

    home, file = Home(folder), folder / "nodes/store/store.db"
    shutil.rmtree(folder / "nodes")
    home.remember(replace(home.identity(), store="sqlite"))
    enbanc("store", "restore", backup, "--removals", removals, "--store", file, env={})
    with Cluster(folder, FIRMS) as cluster:
        assert_whole(cluster, seen)
