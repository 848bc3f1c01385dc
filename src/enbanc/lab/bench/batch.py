"""`bench batch` and `--batch`: one more user's batch of `peak`'s kind of requests."""

import itertools
import random
import time
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import msgspec

from enbanc.client import Client
from enbanc.client.shapes import Batch
from enbanc.lab.bench.client import USED, Attempt
from enbanc.lab.bench.load import Timing
from enbanc.lab.bench.workloads import SHAPES, Generated, Precedents

NAME, USER, REQUESTS = "batch", "batch-user", 10_000
_ENDPOINT = "/v1/completions"
_POLL_S = 0.25


class BatchReport(msgspec.Struct, frozen=True, kw_only=True):
    requests: int
    completed: int
    failed: int
    """By the end of the run. The lines that were cancelled then are neither."""
    seconds: float
    tokens: int
    """What all its lines wrote in that much of the window."""
    compared: int = 0
    wrong: list[str] = []


def lines(report: BatchReport) -> Iterator[str]:
    yield f"batch: {report.completed:,} of {report.requests:,} lines completed, {report.failed:,} failed"
    yield from (f"WRONG: {line}" for line in report.wrong[:20])
    yield f"batch compared with the reference: {report.compared} lines, {len(report.wrong)} wrong"
    yield f"batch total: {report.tokens / report.seconds:,.0f} tokens/s over {report.seconds:.0f} s"


def draw(seed: int, precedents: Precedents, count: int, overrides: Mapping[str, Any]) -> list[dict[str, Any]]:
    """They are other requests than any workload's with this seed, from other templates."""
    requests = Generated(SHAPES["peak"], seed + 1, precedents, lanes=1).requests(0)
    return [{**request.body, **overrides} for request in itertools.islice(requests, count)]


class BatchLoad:
    def __init__(self, client: Client, bodies: list[dict[str, Any]]) -> None:
        self._client, self._bodies = client, bodies
        requests = (
            {"custom_id": str(number), "method": "POST", "url": _ENDPOINT, "body": {"model": "enbanc"} | body}
            for number, body in enumerate(bodies)
        )
        self._file = client.upload("bench.jsonl", msgspec.json.Encoder().encode_lines(requests))
        self._batch: Batch | None = None
        self._seconds, self._tokens = 0.0, 0

    @property
    def ended(self) -> bool:
        return self._batch is not None and self._batch.status not in ("in_progress", "cancelling")

    def play(self, timing: Timing, over: Callable[[], bool]) -> None:
        """Start the batch, and count its tokens at both ends of the window. It goes on until `close`."""
        origin = time.monotonic()
        self._batch = self._client.start_batch(self._file, _ENDPOINT)

        def count_at(when: float) -> tuple[float, int]:
            self._follow(lambda: time.monotonic() - origin >= when or over())
            now = time.monotonic()
            read = [(x.count, x.state, time.monotonic()) for x in self._client.history()]
            # The list takes a while to read, and only the counts of running sessions depend on when.
            times = [at for _, state, at in read if state == "running"] or [now]
            return sum(times) / len(times), sum(count for count, _, _ in read)

        (opened, before), (closed, after) = map(count_at, timing.window)
        self._seconds, self._tokens = closed - opened, after - before

    def close(self) -> None:
        if self._batch and not self.ended:
            self._client.cancel_batch(self._batch.id)
            self._follow(lambda: False)

    def report(
        self, seed: int, sample: int | None, compare: Callable[[list[Attempt]], list[str]]
    ) -> BatchReport:
        """Call it once closed. `compare` may stop the cluster."""
        assert self._batch
        done, errors = map(self._results, (self._batch.output_file_id, self._batch.error_file_id))
        chosen = random.Random(seed).sample(done, len(done) if sample is None else min(sample, len(done)))
        return BatchReport(
            requests=len(self._bodies),
            completed=len(done),
            failed=sum(each["error"]["code"] != "batch_cancelled" for each in errors),
            seconds=self._seconds,
            tokens=self._tokens,
            compared=len(chosen),
            wrong=compare([self._attempt(each) for each in chosen]),
        )

    def _follow(self, enough: Callable[[], bool]) -> None:
        while self._batch and not (self.ended or enough()):
            time.sleep(_POLL_S)
            self._batch = self._client.get_batch(self._batch.id)

    def _results(self, file: str | None) -> list[dict[str, Any]]:
        return msgspec.json.Decoder().decode_lines(self._client.download(file)) if file else []

    def _attempt(self, result: dict[str, Any]) -> Attempt:
        """The text is the result file's, and the tokens are its session's."""
        answer = result["response"]["body"]
        session = self._client.get(answer["id"])
        return Attempt(
            lane=0,
            user=USER,
            body={name: getattr(session, name) for name in USED} | self._bodies[int(result["custom_id"])],
            submitted=0,
            id=session.id,
            outcome="finished",
            tokens=session.tokens,
            text=[answer["choices"][0]["text"]],
            masking=session.masking,
        )
