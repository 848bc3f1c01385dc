"""Prometheus metrics: the gateway's own, and those that coordinators report on their feeds."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from operator import attrgetter
from typing import get_args

from prometheus_client import CollectorRegistry, Counter, Histogram, Metric, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from enbanc.domain.health import Concern, ConcernKind
from enbanc.gateway.cluster.coordinators import Coordinators
from enbanc.gateway.limits.shares import Shares
from enbanc.gateway.queue.admission import Admission
from enbanc.gateway.reading.hub import Hub
from enbanc.gateway.status.gauges import Gauges
from enbanc.gateway.status.store import StoreWatch
from enbanc.wire.feed import ServerStatus, Status, View

_SESSION_GAUGES = {
    "paused": ("sessions_paused", "Sessions that wait for a firm."),
    "queued": ("queued", "Sessions in the queue, over all gateways."),
    "held_back": ("queued_bulk", "Those of them that wait behind all others."),
    "queued_tokens": ("queued_tokens", "The tokens of their prompts that the firms have yet to read."),
    "wait_s": ("queue_wait_seconds", "What a lawyer at the end of the queue can expect."),
}
_MOST_LINKS = 1000
"""Beyond it a scrape would pause the streams. So links' totals are summed by firm, and `up` is by server."""
_LINK_TOTALS = {
    "bytes_in": ("bytes_in", "Bytes from the server."),
    "answers": ("answers", "Answers from the server."),
    "waited_s": ("wait_seconds", "The time from asking to its next answer, summed over the answers."),
    "stalls": ("stalls", "Waits that were much longer than is usual for the server."),
}
_SERVER_TOTALS = {
    "taken": "Tokens whose states a server got from its twins.",
    "alarms": "Times that a server reported a twin as frozen.",
    "false_alarms": "Those after which it heard from the twin within 0.1 s.",
    "passes": "Passes that the server has run.",
    "scored": "Tokens that the server has scored.",
    "read": "Prefix tokens that the server has read without scoring them.",
}
_CACHE_GAUGES = {
    "kept": ("cache_tokens", "Tokens kept for ended sessions and published precedents."),
    "published": ("published_tokens", "Tokens kept for published precedents."),
    "warm_precedents": ("warm_precedents", "Published precedents that the server has read."),
    "cold_precedents": ("cold_precedents", "Those that it has yet to read, or has no room for."),
}


class Metrics:
    def __init__(
        self, hub: Hub, coordinators: Coordinators, admission: Admission, shares: Shares, store: StoreWatch
    ) -> None:
        self.expiries: dict[str, Callable[[], float]] = {}
        """When each of this gateway's own certificates expires."""
        self._admission = admission
        self._shares = shares
        self._hub = hub
        self._latencies = coordinators.latencies
        self._store = store
        self.registry = CollectorRegistry()
        self.requests = Counter(
            "enbanc_http_requests", "Requests answered.", ["route", "status"], registry=self.registry
        )
        self.start_seconds = Histogram(
            "enbanc_start_seconds",
            "From a request to its durable session.",
            buckets=(0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30),
            registry=self.registry,
        )
        ProcessCollector(registry=self.registry)

    def scrape(self, views: Sequence[View], concerns: list[Concern]) -> list[Metric]:
        return [*self.registry.collect(), *self._collect(views, concerns)]

    def _collect(self, views: Sequence[View], concerns: list[Concern]) -> Iterator[Metric]:
        statuses = [view.status for view in views]
        servers = {(each.firm, str(each.server)): each for view in views for each in view.servers}
        yield GaugeMetricFamily("enbanc_streams", "Streams open on this gateway.", self._hub.readers)
        yield CounterMetricFamily(
            "enbanc_stream_repairs",
            "Times that a stream was caught up from the store.",
            self._hub.store_reads,
        )
        gauges = Gauges.of(statuses, self._admission.gate)
        for field, (name, meaning) in _SESSION_GAUGES.items():
            yield GaugeMetricFamily(f"enbanc_{name}", meaning, getattr(gauges, field))
        yield CounterMetricFamily(
            "enbanc_held_back_seconds",
            "Time that users over their share have waited.",
            self._shares.held_back_s,
        )
        yield GaugeMetricFamily("enbanc_coordinators", "Coordinators that this gateway hears.", len(statuses))
        yield from _coordinators(statuses)
        yield from _concerns(concerns, {firm for firm, _ in servers})
        yield from _cells(statuses)
        yield from _servers(views)
        yield from _caches(servers)
        yield from self._latencies.collect()
        yield from _store(self._store)
        expiries = {name: node.expires_at for name, node in self._store.nodes().items() if node}
        expiries |= {name: expiry() for name, expiry in self.expiries.items()}
        expiries |= {status.coordinator: status.expires_at for status in statuses}
        yield _certificates(expiries | {"/".join(name): each.expires_at for name, each in servers.items()})


def _coordinators(statuses: list[Status]) -> Iterator[Metric]:
    sessions = GaugeMetricFamily("enbanc_sessions", "Open sessions.", labels=["coordinator"])
    for status in statuses:
        sessions.add_metric([status.coordinator], status.sessions)
    yield sessions
    unread = sum(len(status.reading) + len(status.queue) for status in statuses)
    yield GaugeMetricFamily("enbanc_sessions_unread", "Those whose texts the firms have yet to read.", unread)
    lag = GaugeMetricFamily("enbanc_lag_seconds", "How long work waits for the loop.", labels=["coordinator"])
    moved = CounterMetricFamily(
        "enbanc_sessions_moved",
        "Sessions that the coordinator took over, by what was wrong with their owner.",
        labels=["coordinator", "reason"],
    )
    for status in statuses:
        lag.add_metric([status.coordinator], status.lag_s)
        for reason, count in status.moved.items():
            moved.add_metric([status.coordinator, reason], count)
    yield from (lag, moved)
    for name in sorted({name for status in statuses for name in status.counters}):
        counter = CounterMetricFamily(
            f"enbanc_engine_{name}", f"The coordinator's count of {name}.", labels=["coordinator"]
        )
        for status in statuses:
            counter.add_metric([status.coordinator], status.counters.get(name, 0))
        yield counter


def _cells(statuses: list[Status]) -> Iterator[Metric]:
    cell = GaugeMetricFamily("enbanc_coordinator_cell", "The number of its cell.", labels=["coordinator"])
    for status in statuses:
        cell.add_metric([status.coordinator], status.cell)
    yield cell


def _store(watch: StoreWatch) -> Iterator[Metric]:
    def gauge(name: str, meaning: str) -> GaugeMetricFamily:
        return GaugeMetricFamily(f"enbanc_store_{name}", meaning, labels=["node"])

    up = gauge("node_up", "Whether the node answers as a primary or a standby.")
    primary = gauge("node_primary", "Whether it answers as the primary.")
    flush = gauge("flush_seconds", "How long its disk has lately taken to flush.")
    behind = gauge("offsite_behind_seconds", "How far the off-site archive that it ships is behind.")
    for name, node in watch.nodes().items():
        up.add_metric([name], bool(node and node.role in ("primary", "standby")))
        primary.add_metric([name], bool(node and node.role == "primary"))
        if node:
            flush.add_metric([name], node.flush_s)
        if node and node.offsite and node.offsite.shipping:
            behind.add_metric([name], node.offsite.behind_s)
    yield from (up, primary, flush, behind)
    yield GaugeMetricFamily(
        "enbanc_store_problems", "Those of its nodes and archives.", len(watch.problems())
    )


def _concerns(concerns: list[Concern], connected: set[str]) -> Iterator[Metric]:
    problem = GaugeMetricFamily(
        "enbanc_problem", "1 for each that the status names.", labels=["kind", "name"]
    )
    for labels in (named := sorted({(each.kind, each.name) for each in concerns})):
        problem.add_metric(labels, 1)
    for kind in sorted(set(get_args(ConcernKind)).difference(kind for kind, _ in named)):
        problem.add_metric([kind, ""], 0)
    yield problem
    awaited = {name for kind, name in named if kind == "firm"}
    silent = GaugeMetricFamily("enbanc_firm_silent", "Whether sessions wait for the firm.", labels=["firm"])
    for firm in sorted(awaited | connected):
        silent.add_metric([firm], firm in awaited)
    yield silent


def _certificates(expiries: dict[str, float]) -> Metric:
    gauge = GaugeMetricFamily("enbanc_certificate_expiry_seconds", "In Unix time.", labels=["name"])
    for name, expires_at in expiries.items():
        if expires_at:
            gauge.add_metric([name], expires_at)
    return gauge


def _caches(servers: dict[tuple[str, str], ServerStatus]) -> Iterator[Metric]:
    for field, (name, meaning) in _CACHE_GAUGES.items():
        gauge = GaugeMetricFamily(f"enbanc_server_{name}", meaning, labels=["firm", "server"])
        for labels, server in servers.items():
            gauge.add_metric(labels, getattr(server.cache, field))
        yield gauge


def _servers(views: Sequence[View]) -> Iterator[Metric]:
    labels = ["coordinator", "firm", "server"]
    up = GaugeMetricFamily("enbanc_server_up", "Whether a connected server is serving.", labels=labels)
    links = {
        field: CounterMetricFamily(f"enbanc_server_{name}", meaning, labels=labels)
        for field, (name, meaning) in _LINK_TOTALS.items()
    }
    serving: dict[tuple[str, str, str], bool] = {}
    heard: defaultdict[tuple[str, str], list[ServerStatus]] = defaultdict(list)
    each_link = sum(len(view.servers) for view in views) <= _MOST_LINKS
    for status, servers, _ in views:
        for firm, (size, answers, waited_ms, stalls) in () if each_link else status.firms.items():
            for counter, amount in zip(
                links.values(), (size, answers, waited_ms / 1000, stalls), strict=True
            ):
                counter.add_metric([status.coordinator, firm, ""], amount)
        for server in servers:
            name = server.firm, str(server.server)
            for field, counter in links.items() if each_link else ():
                counter.add_metric([status.coordinator, *name], getattr(server, field))
            seen_as = status.coordinator * each_link, *name
            serving[seen_as] = serving.get(seen_as, False) or server.state == "serving"
            heard[name].append(server)
    for seen_as, is_up in serving.items():
        up.add_metric(seen_as, is_up)
    yield up
    yield from links.values()
    for total, meaning in _SERVER_TOTALS.items():
        counter = CounterMetricFamily(f"enbanc_server_{total}", meaning, labels=labels[1:])
        for name, seen in heard.items():  # Its coordinators hear the same total, some a little later.
            counter.add_metric(name, max(map(attrgetter(total), seen)))
        yield counter
