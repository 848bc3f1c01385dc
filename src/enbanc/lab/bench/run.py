"""One benchmark, from finding a cluster to the report."""

import asyncio
import contextlib
import os
import platform
import random
import signal
import tempfile
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from enbanc.client import Client
from enbanc.config import DEFAULT_MAX_ENTRIES
from enbanc.domain.settings import Reconstruction
from enbanc.domain.tokenizer import Tokenizer
from enbanc.lab.bench import batch, breakdown, builtin, gauges, heavy, overload, prefill, verify
from enbanc.lab.bench.client import Attempt
from enbanc.lab.bench.load import Load, Timing, await_masking, enrol, play
from enbanc.lab.bench.publishing import published
from enbanc.lab.bench.report import BenchReport, assemble
from enbanc.lab.bench.sessions import summarize
from enbanc.lab.bench.workday import Workday
from enbanc.lab.bench.workloads import Precedents, Recorded, Workload, WorkloadError
from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.conditions import Conditions, reference
from enbanc.lab.home import Home
from enbanc.lab.topology import default_coordinators
from enbanc.models.standins import held_out_documents

_FULL_LANES, _FULL_TIMING = 1500, Timing(30, 30, 0)


@dataclass(frozen=True, kw_only=True)
class Plan:
    workload: str
    seed: int
    timing: Timing
    lanes: int | None
    blind: bool
    publish: bool
    overrides: Mapping[str, Any]
    sample: int | None
    """How many sessions to compare with the reference. None is all."""
    directory: Path | None
    conditions: Conditions | None
    options: Sequence[str]
    """Flags for `enbanc up`."""
    kill: str | None
    """Nodes to SIGKILL a third of the way through the window, with commas between."""
    capacity: float | None = None
    """In visits a second, for the workloads of `overload.py`. None measures it."""
    batch: int | None = None
    """The requests of a batch that runs beside the workload."""

    @property
    def kill_at_s(self) -> float:
        return min(self.timing.warm_up_s + self.timing.window_s / 3, threading.TIMEOUT_MAX)


def run(plan: Plan, say: Callable[[str], None]) -> BenchReport:
    recorded = None if plan.workload in (*builtin.NAMES, *overload.SHAPES) else Recorded(Path(plan.workload))
    with _cluster(plan, say) as (cluster, own):
        directory = cluster.directory
        home, manifest = Home(directory), cluster.manifest
        tokenizer = Tokenizer.from_bytes(home.tokenizer.read_bytes())
        capacity = plan.workload in overload.SHAPES and (
            plan.capacity or _capacity(plan, cluster, tokenizer, say)
        )
        workload = recorded or _generate(plan, tokenizer, capacity)
        keys = asyncio.run(enrol(manifest.url, manifest.admin_key, workload.users))
        say(f"Playing {plan.workload} in {workload.lanes:,} lanes with seed {plan.seed}")
        load = Load(workload, plan.timing, manifest.urls or [manifest.url], keys, plan.overrides, plan.blind)
        _check_victims(plan, cluster)
        with contextlib.ExitStack() as stack:
            if plan.publish:
                stack.enter_context(published(cluster, workload.templates, tokenizer, say))
            bulk = stack.enter_context(_batch(plan, cluster, plan.batch, say)) if plan.batch else None
            played, usage = play(load, partial(_watch, plan, cluster, bulk))
        conditions, sample = cluster.conditions if own else plan.conditions, _sample(plan, cluster)
        spent = breakdown.measure(
            cluster, conditions, workload.lanes, list(map(summarize, played.records)), usage
        )
        beside = bulk.report(plan.seed, sample, partial(_compare, cluster, say)) if bulk else None
        if not played.records:
            raise WorkloadError("no session was alive in the window")
        written = [record for record in played.records if record.tokens]
        size = len(written) if sample is None else min(sample, len(written))
        wrong = _compare(cluster, say, random.Random(plan.seed).sample(written, size))
        roster = home.current_roster()
    setup = {
        "workload": plan.workload,
        "lanes": workload.lanes,
        "blind": any(record.stop_at for record in played.records),
        "published": plan.publish,
        "seed": plan.seed,
        "timing": plan.timing,
        "overrides": plan.overrides,
        "options": cluster.options if own else None,
        "conditions": cluster.conditions if own else None,
        "hollow": str(manifest.hollow),
        "killed": plan.kill,
        "killed_at_s": plan.kill and plan.kill_at_s,
        "machine": f"{platform.platform()}, {os.cpu_count()} cores",
    }
    report = assemble(setup, len(roster.members), played, usage, size, wrong, beside)
    read = usage.totals["server_read"] / len(roster.members)
    return replace(
        report,
        time=spent,
        curve=overload.curve(plan.workload, capacity, played.records) if capacity else None,
        reading=prefill.measure(played.records, plan.timing.window, read, conditions),
    )


def run_batch(plan: Plan, say: Callable[[str], None]) -> tuple[batch.BatchReport, gauges.Usage]:
    with _cluster(plan, say) as (cluster, _):
        _check_victims(plan, cluster)
        with _batch(plan, cluster, plan.batch or batch.REQUESTS, say) as bulk:
            usage = _watch(plan, cluster, bulk, lambda: bulk.ended)
        return bulk.report(plan.seed, _sample(plan, cluster), partial(_compare, cluster, say)), usage


def _batch(
    plan: Plan, cluster: Cluster, count: int, say: Callable[[str], None]
) -> contextlib.closing[batch.BatchLoad]:
    say(f"Uploading a batch of {count:,} requests with seed {plan.seed}")
    manifest, tokenizer = cluster.manifest, Home(cluster.directory).tokenizer.read_bytes()
    precedents = Precedents(held_out_documents(), Tokenizer.from_bytes(tokenizer))
    key = asyncio.run(enrol(manifest.url, manifest.admin_key, [batch.USER]))[batch.USER]
    bodies = batch.draw(plan.seed, precedents, count, plan.overrides)
    return contextlib.closing(batch.BatchLoad(Client(manifest.urls or manifest.url, key), bodies))


def _sample(plan: Plan, cluster: Cluster) -> int | None:
    """Invented tokens have no reference."""
    return 0 if cluster.manifest.hollow.speed else plan.sample


def _compare(cluster: Cluster, say: Callable[[str], None], records: Sequence[Attempt]) -> list[str]:
    cluster.stop()
    say(f"Comparing {len(records)} sessions with the reference")
    return verify.compare(cluster.directory, records) if records else []


def _check_victims(plan: Plan, cluster: Cluster) -> None:
    names = {node.name for node in cluster.manifest.processes}
    if unknown := plan.kill and set(plan.kill.split(",")) - names:
        raise WorkloadError(f"--kill: this cluster has no process named {min(unknown)}")


def _capacity(plan: Plan, cluster: Cluster, tokenizer: Tokenizer, say: Callable[[str], None]) -> float:
    """The visits a second that a full cluster serves. They are other visits than the run's own."""
    say("Measuring the capacity")
    workload = Workday(plan.seed + 1, Precedents(held_out_documents(), tokenizer), _FULL_LANES)
    manifest = cluster.manifest
    keys = asyncio.run(enrol(manifest.url, manifest.admin_key, workload.users))
    load = Load(workload, _FULL_TIMING, manifest.urls or [manifest.url], keys, plan.overrides)
    written = sum(record.in_window for record in play(load, lambda _: None)[0].records)
    asked = sum(x.stop_at or 0 for number in range(_FULL_LANES) for x in workload.visit(number, 0, tuple))
    return written / _FULL_TIMING.window_s / (asked / _FULL_LANES)


def _raised_cap(plan: Plan) -> list[str]:
    """Only a comparison of plain reconstructions may ask more of the firms than their default."""
    k = plan.overrides.get("k", 0)
    plain = plan.overrides.get("reconstruction", Reconstruction.EXACT) != Reconstruction.EXACT
    return ["--max-entries", str(k)] if plain and k > DEFAULT_MAX_ENTRIES else []


def run_heavy(plan: Plan, names: str, say: Callable[[str], None]) -> Iterator[heavy.Outcome]:
    """`names` is a comma-separated list of cases, or empty for all."""
    cases = heavy.chosen(names)
    with _cluster(plan, say) as (cluster, _):
        yield from heavy.measure(cluster, cases, plan.seed, plan.timing, say)


@contextlib.contextmanager
def _cluster(plan: Plan, say: Callable[[str], None]) -> Iterator[tuple[Cluster, bool]]:
    """The cluster, and whether it was started for this run."""
    with contextlib.ExitStack() as stack:
        directory = plan.directory or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="enbanc-")))
        conditions = plan.conditions or reference()
        options = ["--coordinators", str(default_coordinators(conditions.servers(1))), *_raised_cap(plan)]
        cluster = Cluster(directory, conditions, [*options, *plan.options])
        if own := not _is_running(cluster):
            say(f"Starting {len(cluster.conditions.firms)} firms")
            stack.enter_context(cluster)
        else:
            say(f"Using the cluster that runs at {cluster.url}, with the conditions and options that it has")
        if plan.overrides.get("mask"):
            asyncio.run(await_masking(cluster.manifest.urls or [cluster.url], cluster.manifest.admin_key))
        yield cluster, own


def _watch(
    plan: Plan, cluster: Cluster, bulk: batch.BatchLoad | None, over: Callable[[], bool]
) -> gauges.Usage:
    victims = plan.kill.split(",") if plan.kill else ()
    killers = [threading.Timer(plan.kill_at_s, cluster.signal, [name, signal.SIGKILL]) for name in victims]
    for killer in killers:
        killer.start()
    left = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        usage = pool.submit(gauges.watch, cluster, plan.timing, lambda: over() or left.is_set())
        try:
            if bulk:
                bulk.play(plan.timing, over)
            return usage.result()
        finally:
            left.set()
            for killer in killers:
                killer.cancel()


def _is_running(cluster: Cluster) -> bool:
    try:
        fetch(f"{cluster.url}/health")
    except OSError:
        return False
    return True


def _generate(plan: Plan, tokenizer: Tokenizer, capacity: float) -> Workload:
    precedents = Precedents(held_out_documents(), tokenizer)
    if capacity:
        return overload.generate(plan.workload, capacity, plan.seed, precedents)
    return builtin.generate(plan.workload, plan.seed, precedents, plan.lanes)
