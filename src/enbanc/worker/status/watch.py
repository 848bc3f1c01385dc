"""Looks at a running server for its firm."""

import asyncio
import time
from collections import Counter
from typing import TYPE_CHECKING

from msgspec.structs import replace

from enbanc.chores import persist
from enbanc.wire.link import ServerReport
from enbanc.wire.ticks import until_tick
from enbanc.wire.versions import RELEASE
from enbanc.worker.status.local import answer_locally, contact_file
from enbanc.worker.status.snapshot import ModelRoom, Snapshot, stopping
from enbanc.worker.status.timesheet import MARK_S

if TYPE_CHECKING:
    from enbanc.worker.node import Worker

_ANSWERS_S = 5.0


class Watch:
    def __init__(self, worker: "Worker", report: ServerReport) -> None:
        """`report` is the one that the server keeps up to date, and sends its coordinators."""
        self._worker, self._report = worker, report
        self._askers = 0

    async def run(self) -> None:
        config = self._worker.config
        async with asyncio.TaskGroup() as group:
            group.create_task(self._answer())
            if where := config.metrics:
                from enbanc.worker.status.metrics import serve_metrics  # Only this needs a web server.

                group.create_task(persist(lambda: serve_metrics(where, self._snapshot)))
            while True:
                await asyncio.sleep(until_tick(MARK_S))
                self._worker.timesheet.mark(time.monotonic())

    async def _answer(self) -> None:
        worker = self._worker
        if worker.number is None:
            waiting = asyncio.create_task(
                answer_locally(contact_file(worker.folder, None), self._with_stopping)
            )
            try:
                await worker.numbered.wait()
            finally:
                waiting.cancel()
        await answer_locally(contact_file(worker.folder, worker.number), self._with_stopping)

    async def _with_stopping(self) -> Snapshot:
        """Only the coordinators know who could take over, so the next reports ask them."""
        asked_at = time.monotonic()
        self._askers, self._report.asks_cover = self._askers + 1, True
        try:
            while True:
                heard = [uplink.echo for uplink, *_ in self._worker.routes.values()]
                answers = [echo.cover if echo.sent_at > asked_at else None for echo in heard]
                if all(echo.sent_at > asked_at for echo in heard) or time.monotonic() > asked_at + _ANSWERS_S:
                    return replace(self._snapshot(), stopping=stopping(answers))
                await asyncio.sleep(0.05)
        finally:
            self._askers -= 1
            self._report.asks_cover = self._askers > 0

    def _snapshot(self) -> Snapshot:
        worker, report, now, held = self._worker, self._report, time.monotonic(), Counter[str]()
        for feed, (_, _, model) in worker.routes.items():
            held[model] += worker.scorer.held(feed)
        pools = {model: worker.holdings.pool(model) for model in sorted(held)}
        return Snapshot(
            firm=worker.config.firm,
            server=worker.number,
            release=RELEASE,
            leaving=worker.scorer.leaving,
            coordinators=len({uplink for uplink, *_ in worker.routes.values()}),
            sessions=worker.scorer.sessions,
            homes=worker.scorer.homes,
            rooms=[
                ModelRoom(model, held[model], pool.whole if pool else None) for model, pool in pools.items()
            ],
            cache_tokens=report.cache.kept,
            cache_limit=worker.config.cache_tokens,
            passes=report.passes,
            read=report.read,
            scored=report.scored,
            pass_s=report.pass_s,
            token_s=report.load.token_s,
            total_s=worker.timesheet.totals(now),
            recent_s=worker.timesheet.recent(now),
            expires_at=worker.credentials.identity.expires_at,
            twin_faults=report.twin_faults,
        )
