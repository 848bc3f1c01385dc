"""What the status says of a real cluster."""

import re
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from enbanc.client import Client
from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.conditions import plain
from enbanc.wire.identity.authority import Authority
from enbanc.wire.identity.credentials import TRUST, Role
from tests.gateway.test_deployed import enbanc

pytestmark = pytest.mark.heavy


@pytest.fixture
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("cluster"), plain(2), ["--gateways", "2"]) as running:
        yield running


def problems(cluster: Cluster) -> str:
    admin = Client(cluster.url, cluster.manifest.admin_key)
    return " ".join(admin.call("GET", "/v1/admin/status", dict)["problems"])


def until(reached: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not reached():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_a_frozen_gateway_is_missed_until_it_is_back(cluster: Cluster) -> None:
    def missed() -> bool:
        return "--forget gateway-1" in problems(cluster)

    Client(cluster.url, cluster.manifest.user_key).generate("The Tenant", max_tokens=50)
    until(lambda: not problems(cluster))
    cluster.signal("gateway-1", signal.SIGSTOP)
    try:
        until(missed)
    finally:
        cluster.signal("gateway-1", signal.SIGCONT)
    until(lambda: not problems(cluster))


def test_an_audit_of_a_drained_roster_makes_no_firm_silent(cluster: Cluster) -> None:
    admin = Client(cluster.url, cluster.manifest.admin_key)
    session = Client(cluster.url, cluster.manifest.user_key).generate("The Tenant", max_tokens=5)
    enbanc(cluster, "rosters", "remove", "firm-01")
    log = cluster.directory / "logs" / "coordinator-0.log"
    until(lambda: "roster drained" in log.read_text())
    cluster.cut(1)
    with ThreadPoolExecutor() as pool:
        audit = pool.submit(admin.call, "POST", f"/v1/admin/sessions/{session.id}/audit", dict)
        seen = set[str]()
        until(lambda: seen.add(problems(cluster)) or audit.done())
    assert audit.result()["verdict"] != "verified"
    assert not any("firm-01" in each for each in seen)


def test_every_node_starts_again_under_a_new_authority(cluster: Cluster) -> None:
    other = Authority.create(cluster.directory / "other")
    root = (other.issue(Role.GATEWAY, "desk", cluster.directory / "desk") / TRUST).read_bytes()
    names = "gateway-0", "coordinator-0", next(x.name for x in cluster.manifest.processes if "firm" in x.name)
    before = {cluster.manifest.process(name).pid for name in names}
    for file in cluster.directory.rglob(TRUST):
        file.write_bytes(root)
    until(lambda: before.isdisjoint(cluster.manifest.process(name).pid for name in names))


def firm_total(cluster: Cluster, metric: str) -> float:
    text = fetch(f"{cluster.url}/metrics", cluster.manifest.admin_key).decode()
    return sum(map(float, re.findall(rf'^enbanc_server_{metric}_total{{.*"firm-00".*}} (.*)', text, re.M)))


def test_a_links_totals_outlast_a_roster_and_include_a_wait_that_never_ends(cluster: Cluster) -> None:
    client = Client(cluster.url, cluster.manifest.user_key)
    client.generate("The Tenant", max_tokens=300)
    until(lambda: firm_total(cluster, "answers") > 9)
    before = firm_total(cluster, "answers")
    enbanc(cluster, "rosters", "weigh", "firm-01=2")
    until(lambda: "roster drained" in (cluster.directory / "logs" / "coordinator-0.log").read_text())
    client.generate("The Tenant", max_tokens=2)
    until(lambda: firm_total(cluster, "answers") > before)

    waited_s, stalls = firm_total(cluster, "wait_seconds"), firm_total(cluster, "stalls")
    cluster.cut(0)
    client.call("POST", "/v1/sessions", dict, {"prompt": "The Tenant"})
    until(
        lambda: firm_total(cluster, "wait_seconds") > waited_s + 1 and firm_total(cluster, "stalls") > stalls
    )
