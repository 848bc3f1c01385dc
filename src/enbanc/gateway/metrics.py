"""Prometheus metrics: the gateway's own, and those that coordinators report on their feeds."""

from collections.abc import Iterator

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, Metric, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from enbanc.gateway.admission import Admission
from enbanc.gateway.hub import Hub
from enbanc.wire.feed import Status
from enbanc.wire.feeds import Feeds

_SERVER_TOTALS = {
    "passes": "Passes that the server has run.",
    "scored": "Tokens that the server has scored.",
    "read": "Prefix tokens that the server has read without scoring them.",
}


class Metrics(Collector):
    def __init__(self, hub: Hub, feeds: Feeds, admission: Admission) -> None:
        self._admission = admission
        self._hub = hub
        self._feeds = feeds
        self.registry = CollectorRegistry()
        self.requests = Counter(
            "enbanc_http_requests", "Requests answered.", ["route", "status"], registry=self.registry
        )
        self.start_seconds = Histogram(
            "enbanc_start_seconds",
            "From a request to its durable session, queueing included.",
            buckets=(0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30),
            registry=self.registry,
        )
        self.https_expiry = Gauge(
            "enbanc_https_certificate_expiry_seconds",
            "When the HTTPS certificate expires, in Unix time.",
            ["gateway"],
            registry=self.registry,
        )
        ProcessCollector(registry=self.registry)
        self.registry.register(self)

    def collect(self) -> Iterator[Metric]:
        statuses = self._feeds.statuses
        yield GaugeMetricFamily("enbanc_streams", "Streams open on this gateway.", self._hub.readers)
        yield CounterMetricFamily(
            "enbanc_stream_repairs",
            "Times that a stream was caught up from the store.",
            self._hub.store_reads,
        )
        yield GaugeMetricFamily("enbanc_queued", "Requests waiting for a turn here.", self._admission.waiting)
        yield GaugeMetricFamily("enbanc_coordinators", "Coordinators that this gateway hears.", len(statuses))
        yield from _coordinators(statuses)
        yield from _servers(statuses)


def _coordinators(statuses: list[Status]) -> Iterator[Metric]:
    sessions = GaugeMetricFamily("enbanc_sessions", "Open sessions.", labels=["coordinator"])
    for status in statuses:
        sessions.add_metric([status.coordinator], status.sessions)
    yield sessions
    for name in sorted({name for status in statuses for name in status.counters}):
        counter = CounterMetricFamily(
            f"enbanc_engine_{name}", f"The coordinator's count of {name}.", labels=["coordinator"]
        )
        for status in statuses:
            counter.add_metric([status.coordinator], status.counters.get(name, 0))
        yield counter


def _servers(statuses: list[Status]) -> Iterator[Metric]:
    labels = ["coordinator", "firm", "server"]
    up = GaugeMetricFamily("enbanc_server_up", "Whether a connected server is serving.", labels=labels)
    received = CounterMetricFamily("enbanc_server_bytes_in", "Bytes from the server.", labels=labels)
    totals: dict[tuple[str, str, str], int] = {}
    for status in statuses:
        for server in status.servers:
            name = (server.firm, str(server.server))
            up.add_metric([status.coordinator, *name], server.state == "serving")
            received.add_metric([status.coordinator, *name], server.bytes_in)
            for total in _SERVER_TOTALS:  # Every coordinator hears the same total, some a little later.
                totals[total, *name] = max(totals.get((total, *name), 0), getattr(server, total))
    yield up
    yield received
    for total, meaning in _SERVER_TOTALS.items():
        counter = CounterMetricFamily(f"enbanc_server_{total}", meaning, labels=labels[1:])
        for (which, *server_labels), value in totals.items():
            if which == total:
                counter.add_metric(server_labels, value)
        yield counter
