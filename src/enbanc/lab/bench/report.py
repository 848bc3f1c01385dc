"""The figures of one run."""

from collections import Counter
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec
import numpy as np

from enbanc.lab.bench import breakdown, overload, prefill
from enbanc.lab.bench.batch import BatchReport
from enbanc.lab.bench.batch import lines as batch_lines
from enbanc.lab.bench.client import Attempt
from enbanc.lab.bench.gauges import Usage
from enbanc.lab.bench.load import Played
from enbanc.lab.bench.sessions import SessionResult, summarize

_PAUSES = 5
_LENGTHS = {"under 200": 200, "200-499": 500, "500-999": 1000, "1000 or more": float("inf")}


class Speeds(msgspec.Struct, frozen=True):
    sessions: int
    slowest_1pct: float
    median: float


class Spread(msgspec.Struct, frozen=True):
    p50: float
    p99: float


class BenchReport(msgspec.Struct, frozen=True, kw_only=True):
    """A figure that could not be measured is None."""

    setup: dict[str, Any]
    outcomes: dict[str, int]
    slowest_1pct: float
    median: float
    by_length: dict[str, Speeds]
    writing: Speeds
    """After the first token."""
    queued: int
    total_tokens_s: float | None
    first_token_s: Spread
    longest_pause_s: Spread
    bytes_per_token: float | None
    bytes_down_per_token: float | None
    scored_per_firm_per_token: float | None
    read_per_firm_per_token: float | None
    taken_per_firm_per_token: float | None
    """The tokens whose states passed between a firm's servers."""
    reused: float | None
    """The share of prompt tokens that no firm had to read."""
    acceptance: float | None
    repeated_8grams: float | None
    moved: dict[str, int]
    """The sessions that changed coordinator in the window, by what was wrong with their owners."""
    cpu_cores: dict[str, float]
    load_generator_cores: float
    compared: int
    wrong: list[str]
    counters: dict[str, float]
    memory_mb: list[dict[str, float]]
    sessions: list[SessionResult]
    curve: overload.Curve | None = None
    reading: prefill.Prefill | None = None
    time: breakdown.Breakdown | None = None
    batch: BatchReport | None = None
    """Its tokens count in the costs for each token, and in none of the speeds above."""


def assemble(
    setup: dict[str, Any],
    firms: int,
    played: Played,
    usage: Usage,
    compared: int,
    wrong: list[str],
    batch: BatchReport | None = None,
) -> BenchReport:
    sessions = [summarize(record) for record in played.records]
    bands: dict[str, list[SessionResult]] = {band: [] for band in _LENGTHS}
    for session in sessions:
        bands[next(band for band, limit in _LENGTHS.items() if session.length < limit)].append(session)
    received, totals = sum(record.in_window for record in played.records), dict(usage.totals)
    tokens = received + (batch.tokens if batch else 0)
    overall = _speeds([each.speed for each in sessions])
    writing = [speed for each in played.records if (speed := each.writing_speed) is not None]
    return BenchReport(
        setup=setup,
        outcomes=dict(Counter(session.outcome for session in sessions)),
        slowest_1pct=overall.slowest_1pct,
        median=overall.median,
        by_length={band: _speeds([x.speed for x in members]) for band, members in bands.items() if members},
        writing=_speeds(writing) if writing else Speeds(0, 0, 0),
        queued=sum(record.queued for record in played.records),
        total_tokens_s=_ratio(received, usage.seconds),
        first_token_s=_spread([session.first_token for session in sessions]),
        longest_pause_s=_spread([session.longest_pause for session in sessions]),
        bytes_per_token=_ratio(totals.get("link_up", totals.get("server_bytes_in")), tokens),
        bytes_down_per_token=_ratio(totals.get("link_down"), tokens),
        scored_per_firm_per_token=_ratio(totals.get("server_scored"), tokens * firms),
        read_per_firm_per_token=_ratio(totals.get("server_read"), tokens * firms),
        taken_per_firm_per_token=_ratio(totals.get("server_taken"), tokens * firms),
        reused=_ratio(totals.get("engine_cached_tokens"), totals.get("engine_prompt_tokens")),
        acceptance=_ratio(totals.get("engine_accepted"), totals.get("engine_drafted")),
        repeated_8grams=_repeated_8grams(played.records),
        moved={
            name.removeprefix("moved_"): round(count)
            for name, count in totals.items()
            if name.startswith("moved_") and count
        },
        cpu_cores={
            name.removeprefix("cpu_"): seconds / usage.seconds
            for name, seconds in totals.items()
            if name.startswith("cpu_")
        },
        load_generator_cores=played.busiest,
        compared=compared,
        wrong=[f"session {s.id}: {s.detail}" for s in sessions if s.outcome == "wrong"] + wrong,
        counters=totals,
        memory_mb=usage.memory,
        sessions=sessions,
        batch=batch,
    )


def lines(report: BenchReport) -> Iterator[str]:
    def shown(value: float | None, form: str) -> str:
        return "not measured" if value is None else format(value, form)

    yield "sessions: " + ", ".join(f"{count:,} {outcome}" for outcome, count in report.outcomes.items())
    for band, speeds in report.by_length.items():
        yield (
            f"  {band} tokens ({speeds.sessions:,}): "
            f"median {speeds.median:.1f}, 1st percentile {speeds.slowest_1pct:.1f} tokens/s"
        )
    yield f"queued: {report.queued:,} sessions"
    yield f"total: {shown(report.total_tokens_s, ',.0f')} tokens/s"
    yield from waits(report)
    yield f"bytes into the coordinators per token: {shown(report.bytes_per_token, ',.0f')}"
    yield f"bytes to the firms per token: {shown(report.bytes_down_per_token, ',.0f')}"
    yield f"tokens scored per firm per token: {shown(report.scored_per_firm_per_token, '.2f')}"
    yield f"tokens read per firm per token: {shown(report.read_per_firm_per_token, '.2f')}"
    if report.taken_per_firm_per_token:
        yield f"states handed over per firm per token: {report.taken_per_firm_per_token:.2f}"
        alarms, false = (report.counters.get(f"server_{name}", 0) for name in ("alarms", "false_alarms"))
        yield f"twins reported as frozen: {alarms:,.0f} times, {false:,.0f} of them falsely"
    yield f"prompt tokens reused: {shown(report.reused, '.1%')}"
    yield f"draft acceptance: {shown(report.acceptance, '.1%')}"
    yield f"repeated 8-grams: {shown(report.repeated_8grams, '.1%')}"
    reasons = ", ".join(f"{count:,} {reason}" for reason, count in report.moved.items())
    yield f"sessions moved: {sum(report.moved.values()):,}" + (f" ({reasons})" if reasons else "")
    cores = {**report.cpu_cores, "busiest load generator": report.load_generator_cores}
    yield "CPU cores: " + ", ".join(f"{role} {used:.2f}" for role, used in cores.items())
    yield from breakdown.lines(report.time) if report.time else ()
    yield from overload.lines(report.curve) if report.curve else ()
    yield from batch_lines(report.batch) if report.batch else ()
    yield from (f"WRONG: {line}" for line in report.wrong[:20])
    yield f"compared with the reference: {report.compared} sessions, {len(report.wrong)} wrong"
    if hollow := report.setup.get("hollow"):
        yield f"NOT A REAL CLUSTER: {hollow}"
    yield f"median: {report.median:.2f} tokens/s"
    yield f"slowest 1%: {report.slowest_1pct:.2f} tokens/s"


def waits(report: BenchReport) -> Iterator[str]:
    """How long lawyers waited before their first token, and after it."""
    first, pause, writing = report.first_token_s, report.longest_pause_s, report.writing
    yield f"first token: p50 {first.p50:.2f} s, p99 {first.p99:.2f} s"
    yield from prefill.lines(report.reading) if report.reading else ()
    yield f"after the first token: median {writing.median:.1f}, 1st percentile {writing.slowest_1pct:.1f}"
    yield f"longest pause: p50 {pause.p50:.2f} s, p99 {pause.p99:.2f} s"
    longest = sorted(report.sessions, key=lambda session: -session.longest_pause)[:_PAUSES]
    yield "  longest of all: " + ", ".join(f"{x.longest_pause:.2f} s at {x.paused_at:.1f}" for x in longest)
    if killed := report.setup.get("killed"):
        yield f"  killed: {killed} at {report.setup['killed_at_s']:.1f}"


def _speeds(speeds: Sequence[float]) -> Speeds:
    """The 1st percentile is a real session's speed, never interpolated upwards."""
    return Speeds(len(speeds), float(np.percentile(speeds, 1, method="lower")), float(np.median(speeds)))


def _spread(seconds: Sequence[float]) -> Spread:
    return Spread(float(np.median(seconds)), float(np.percentile(seconds, 99, method="higher")))


def _ratio(part: float | None, whole: float | None) -> float | None:
    return part / whole if part is not None and whole else None


def _repeated_8grams(records: Sequence[Attempt]) -> float | None:
    """The share of output 8-grams that came earlier in the same output. Looping text is easy to draft."""
    total = distinct = 0
    for record in records:
        grams = list(zip(*(record.tokens[shift:] for shift in range(8)), strict=False))
        total, distinct = total + len(grams), distinct + len(set(grams))
    return _ratio(total - distinct, total)
