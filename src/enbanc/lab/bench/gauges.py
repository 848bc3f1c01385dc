"""What the cluster itself uses during the window: bytes on the links, counters, CPU and memory."""

import asyncio
import contextlib
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import psutil
from prometheus_client import Metric
from prometheus_client.parser import text_string_to_metric_families

from enbanc.config import WorkerConfig, load
from enbanc.errors import Explained
from enbanc.lab.bench.load import Timing
from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.manifest import settings_path
from enbanc.worker.status.local import ask_locally

_EVERY_S = 5.0
_POLL_S = 0.02
_ASKED_AT_ONCE = 200
_STATES = {"user": "busy", "nice": "busy", "system": "busy", "irq": "busy", "softirq": "busy", "idle": "idle"}
_STATES |= {"iowait": "awaiting_disk", "steal": "taken_by_host"}
_HELPERS = {"enbanc.drafter": "drafter", "enbanc.masking.detect.process": "masking"}
"""The roles of the modules that nodes run in processes of their own."""
_Series = tuple[str, object]


@dataclass
class Usage:
    """Totals over the window, named such as `engine_drafted`, `link_up` or `cpu_worker`."""

    seconds: float = 0
    totals: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    memory: list[dict[str, float]] = field(default_factory=list)
    """Every few seconds, the time and each role's resident megabytes."""


def watch(cluster: Cluster, timing: Timing, over: Callable[[], bool]) -> Usage:
    """Read the counters through the window, and not just at its ends, since a restart resets them."""
    origin, usage = time.monotonic(), Usage()
    opens, closes = timing.window

    def read_at(when: float) -> tuple[float, dict[_Series, float]]:
        while time.monotonic() - origin < when and not over():
            time.sleep(_POLL_S)
        now = time.monotonic() - origin
        counters = _cluster_counters(cluster)
        usage.memory.append({"at_s": round(now, 1), **_read_processes(cluster, counters)})
        for state, seconds in psutil.cpu_times()._asdict().items():
            if state in _STATES:
                counters[f"machine_{_STATES[state]}", state] = seconds
        return now, counters

    began, seen = read_at(opens)
    now, activities = began, asyncio.run(_activities(cluster))
    while now < closes and (now == began or not over()):
        now, counters = read_at(min(now + _EVERY_S, closes))
        for series, value in counters.items():
            before = seen.get(series, 0)
            usage.totals[series[0]] += value - before if value >= before else value
        seen |= counters
    usage.seconds = now - began
    for series, seconds in asyncio.run(_activities(cluster)).items():
        usage.totals[series[0]] += seconds - activities[series] if series in activities else 0
    return usage


def read_metrics(cluster: Cluster) -> Iterable[Metric]:
    manifest = cluster.manifest
    return text_string_to_metric_families(fetch(f"{manifest.url}/metrics", manifest.admin_key).decode())


async def _activities(cluster: Cluster) -> dict[_Series, float]:
    """Where the time of this machine's servers has gone, by process. One that does not answer is left out."""
    turns, found = asyncio.Semaphore(_ASKED_AT_ONCE), dict[_Series, float]()

    async def ask(name: str, pid: int) -> None:
        async with turns:
            with contextlib.suppress(Explained):
                snapshot = await ask_locally(load(WorkerConfig, settings_path(cluster.directory, name)))
                found.update({(f"activity_{each}", (name, pid)): s for each, s in snapshot.total_s.items()})

    await asyncio.gather(*(ask(process.name, process.pid) for process in cluster.manifest.role("worker")))
    return found


def _cluster_counters(cluster: Cluster) -> dict[_Series, float]:
    manifest, counters = cluster.manifest, dict[_Series, float]()
    if manifest.links:
        with contextlib.suppress(OSError):
            traffic = cluster.traffic()
            counters |= {("link_up", None): sum(traffic.up), ("link_down", None): sum(traffic.down)}
    with contextlib.suppress(OSError):
        for family in read_metrics(cluster):
            if family.name == "enbanc_sessions_moved":
                for sample in family.samples:
                    counters[f"moved_{sample.labels['reason']}", sample.labels["coordinator"]] = sample.value
            elif family.type == "counter" and family.name.startswith(("enbanc_engine_", "enbanc_server_")):
                for sample in family.samples:
                    if sample.name.endswith("_total"):
                        labels = tuple(sorted(sample.labels.items()))
                        counters[family.name.removeprefix("enbanc_"), labels] = sample.value
    return counters


def _read_processes(cluster: Cluster, counters: dict[_Series, float]) -> dict[str, int]:
    """Add each node's CPU seconds to `counters`, and return the resident megabytes by role."""
    nodes = cluster.manifest.processes
    roles = {node.pid: node.role for node in nodes}
    # The link emulator forks. All else that nodes start is in _HELPERS, or the store's.
    parents = {process.pid: process.info["ppid"] for process in psutil.process_iter(["ppid"])}
    while children := [pid for pid, parent in parents.items() if parent in roles and pid not in roles]:
        roles |= {pid: "link" if roles[parents[pid]] == "link" else "store" for pid in children}
    resident = Counter[str]()
    for pid, role in roles.items():
        with contextlib.suppress(psutil.Error):
            process = psutil.Process(pid)
            role = next((_HELPERS[word] for word in process.cmdline() if word in _HELPERS), role)
            counters[f"cpu_{role}", pid] = sum(process.cpu_times()[:2])
            resident[role] += process.memory_info().rss
    return {role: size >> 20 for role, size in resident.items()}
