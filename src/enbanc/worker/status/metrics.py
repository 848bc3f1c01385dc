"""A server's own port for Prometheus, and for whatever starts and stops it."""

import asyncio
from collections.abc import Callable, Iterator

import structlog
from aiohttp import web
from prometheus_client import CollectorRegistry, Metric, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily
from prometheus_client.registry import Collector

from enbanc.wire import address
from enbanc.worker.status.snapshot import Snapshot
from enbanc.worker.status.words import describe

_RETRY_S = 10.0
_GAUGES = {
    "coordinators": ("coordinators", "Coordinators that use this server."),
    "sessions": ("sessions", "Open sessions that it holds, copies included."),
    "homes": ("homes", "Those that it scores."),
    "cache_tokens": ("cache_tokens", "Tokens kept for ended sessions and published precedents."),
    "cache_limit": ("cache_limit_tokens", "The most that it may keep."),
    "pass_s": ("pass_seconds", "The median of its latest passes."),
    "token_s": ("token_seconds", "What one more token adds to a pass, or 0 if that is not known."),
    "expires_at": ("certificate_expiry_seconds", "In Unix time."),
}
_COUNTERS = {
    "passes": ("passes", "Passes of the model."),
    "read": ("read_tokens", "Tokens read without being scored."),
    "scored": ("scored_tokens", "Tokens scored."),
}


class _Snapshots(Collector):
    def __init__(self, look: Callable[[], Snapshot]) -> None:
        self._look = look

    def collect(self) -> Iterator[Metric]:
        now = self._look()
        for family, fields in (GaugeMetricFamily, _GAUGES), (CounterMetricFamily, _COUNTERS):
            for field, (name, meaning) in fields.items():
                yield family(f"enbanc_worker_{name}", meaning, getattr(now, field))
        spent = CounterMetricFamily("enbanc_worker_time_seconds", "Where its time goes.", labels=["activity"])
        for activity, seconds in now.total_s.items():
            spent.add_metric([activity], seconds)
        held = GaugeMetricFamily(
            "enbanc_worker_open_tokens", "The room that its homes take.", labels=["model"]
        )
        limits = GaugeMetricFamily("enbanc_worker_open_limit_tokens", "All of that room.", labels=["model"])
        for room in now.rooms:
            held.add_metric([room.model], room.tokens)
            if room.limit is not None:
                limits.add_metric([room.model], room.limit)
        yield from (spent, held, limits)


async def serve_metrics(where: str, look: Callable[[], Snapshot]) -> None:
    """A port that is taken is tried again. It must not stop the server, and with it every firm's drafting."""
    registry = CollectorRegistry()
    registry.register(_Snapshots(look))
    ProcessCollector(registry=registry)

    async def metrics(_: web.Request) -> web.Response:
        kind = "text/plain; version=0.0.4; charset=utf-8"
        return web.Response(body=generate_latest(registry), headers={"Content-Type": kind})

    async def ready(_: web.Request) -> web.Response:
        now = look()
        return web.Response(status=200 if now.is_ready else 503, text=f"{next(describe(now))}\n")

    async def health(_: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    app = web.Application()
    app.router.add_get("/ready", ready)
    app.router.add_get("/health", health)
    app.router.add_get("/metrics", metrics)
    await (runner := web.AppRunner(app, access_log=None, shutdown_timeout=0.1)).setup()
    try:
        while True:
            site = web.TCPSite(runner, *address.split(where))
            try:
                await site.start()
                await asyncio.Event().wait()
            except OSError as error:
                structlog.get_logger().error("the metrics port cannot be opened", at=where, reason=str(error))
            await site.stop()
            await asyncio.sleep(_RETRY_S)
    finally:
        await runner.cleanup()
