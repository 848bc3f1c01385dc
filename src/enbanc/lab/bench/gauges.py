"""What the cluster itself uses during the window: bytes on the links, counters, CPU and memory."""

import contextlib
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import msgspec
from prometheus_client import Metric
from prometheus_client.parser import text_string_to_metric_families

from enbanc.lab import meters
from enbanc.lab.bench.load import Timing
from enbanc.lab.cluster import Cluster, fetch

_EVERY_S = 5.0
_POLL_S = 0.02
_Series = tuple[str, str, object]
"""A name, a host or none, and what else tells the counter from others."""


@dataclass
class Usage:
    """Totals over the window, named such as `engine_drafted`, `link_up` or `cpu_worker`."""

    seconds: float = 0
    totals: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    memory: list[dict[str, float]] = field(default_factory=list)
    """Every few seconds, the time and each role's resident megabytes."""
    hosts: dict[str, defaultdict[str, float]] = field(default_factory=dict)
    """Each one's part of the totals, in a cluster of several machines."""

    def add(self, series: _Series, amount: float) -> None:
        name, host, _ = series
        self.totals[name] += amount
        if host:
            self.hosts.setdefault(host, defaultdict(float))[name] += amount


def watch(cluster: Cluster, timing: Timing, over: Callable[[], bool]) -> Usage:
    """Read the counters through the window, and not just at its ends, since a restart resets them."""
    origin, usage = time.monotonic(), Usage()
    opens, closes = timing.window

    def read_at(when: float) -> tuple[float, dict[_Series, float]]:
        while time.monotonic() - origin < when and not over():
            time.sleep(_POLL_S)
        now, readings = time.monotonic() - origin, _read_hosts(cluster, "usage")
        resident = sum((Counter(each.resident_mb) for each in readings.values()), Counter[str]())
        usage.memory.append({"at_s": round(now, 1), **resident})
        return now, _by_series(readings) | _cluster_counters(cluster)

    began, seen = read_at(opens)
    now, activities = began, _by_series(_read_hosts(cluster, "activities"))
    while now < closes and (now == began or not over()):
        now, counters = read_at(min(now + _EVERY_S, closes))
        for series, value in counters.items():
            before = seen.get(series, 0)
            usage.add(series, value - before if value >= before else value)
        seen |= counters
    usage.seconds = now - began
    for series, seconds in _by_series(_read_hosts(cluster, "activities")).items():
        usage.add(series, seconds - activities.get(series, seconds))
    return usage


def read_metrics(cluster: Cluster) -> Iterable[Metric]:
    manifest = cluster.manifest
    return text_string_to_metric_families(fetch(f"{manifest.url}/metrics", manifest.admin_key).decode())


def _read_hosts(cluster: Cluster, what: meters.Kind) -> dict[str, meters.Reading]:
    """One that does not answer is left out. A cluster on this machine is one host with no name."""
    manifest, readings = cluster.manifest, {}
    if not manifest.hosts:
        return {"": meters.read(what, cluster.directory, manifest)}

    def ask(host: str) -> None:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            answer = fetch(f"{manifest.hosts[host]}/{what}", manifest.admin_key)
            readings[host] = msgspec.json.decode(answer, type=meters.Reading)

    with ThreadPoolExecutor(len(manifest.hosts)) as pool:
        list(pool.map(ask, manifest.hosts))
    return readings


def _by_series(readings: Mapping[str, meters.Reading]) -> dict[_Series, float]:
    return {(name, host, part): value for host in readings for name, part, value in readings[host].counts}


def _cluster_counters(cluster: Cluster) -> dict[_Series, float]:
    counters = dict[_Series, float]()
    with contextlib.suppress(OSError):
        for family in read_metrics(cluster):
            if family.name == "enbanc_sessions_moved":
                for sample in family.samples:
                    labels = sample.labels
                    counters[f"moved_{labels['reason']}", "", labels["coordinator"]] = sample.value
            elif family.type == "counter" and family.name.startswith(("enbanc_engine_", "enbanc_server_")):
                for sample in family.samples:
                    if sample.name.endswith("_total"):
                        name = family.name.removeprefix("enbanc_")
                        counters[name, "", tuple(sorted(sample.labels.items()))] = sample.value
    return counters
