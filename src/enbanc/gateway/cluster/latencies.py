"""Histograms of how long sessions take.

Every gateway hears every commit, and times only the sessions that it accepted, read or not. So the gateways'
histograms add up, and each figure is from one clock, even across a queue or a change of coordinator.
"""

from bisect import bisect_left
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import accumulate
from typing import NamedTuple

from prometheus_client.core import HistogramMetricFamily
from prometheus_client.utils import floatToGoString

from enbanc.store.tables.queue import Ticket
from enbanc.wire.feed import SavedTokens

_LONG = 8192
"""A prompt with more tokens to read takes seconds on a sound cluster, so the service level leaves it out."""
_FEWEST_TOKENS = 16
"""After its first commit, for a session to have a speed. Fewer may come in one lucky round."""
_FORGET_S, _SWEEP_S = 3600.0, 600.0
"""No commit tells of a cancellation, so a session that has had none for this long is dropped."""
_WAITS = 0.05, 0.1, 0.25, 0.5, 0.75, 1, 2.5, 5, 7.5, 10, 20, 40, 80, 160, 320, 640, 2560
_GAPS = 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.75, 1, 2.5, 5, 10, 20, 40, 80
_SPEEDS = 1, 2.5, 5, 7.5, 10, 12.5, 15, 17.5, 20, 25, 30, 40, 50, 75, 100, 200, 400, 1000


class _Histogram:
    """The client library's own takes two locks for an observation, and is several times slower."""

    def __init__(self, name: str, meaning: str, bounds: tuple[float, ...]) -> None:
        self.name, self.meaning, self._bounds = name, meaning, [*map(float, bounds), float("inf")]
        self._counts, self.total = [0] * len(self._bounds), 0.0

    def observe(self, value: float) -> None:
        self._counts[bisect_left(self._bounds, value)] += 1
        self.total += value

    def buckets(self) -> list[tuple[str, int]]:
        return list(zip(map(floatToGoString, self._bounds), accumulate(self._counts), strict=True))


class _Tier(NamedTuple):
    first: _Histogram
    gaps: _Histogram
    whole: _Histogram
    speed: _Histogram


def _tier() -> _Tier:
    return _Tier(
        _Histogram("time_to_first_token_seconds", "From a request to its session's first commit.", _WAITS),
        _Histogram("inter_commit_latency_seconds", "From one commit of a session to its next.", _GAPS),
        _Histogram("e2e_request_latency_seconds", "From a request to its session's last commit.", _WAITS),
        _Histogram("session_tokens_per_second", "An ended session's speed after its first commit.", _SPEEDS),
    )


@dataclass(slots=True)
class _Timed:
    tier: _Tier
    asked_at: float
    last_at: float
    count: int = 0
    first_at: float = 0.0
    first_count: int = 0
    """0 if that commit has not come, or was missed."""


class Latencies:
    def __init__(self) -> None:
        self._tiers = {name: _tier() for name in ("ordinary", "long", "bulk")}
        self._sessions: dict[str, _Timed] = {}
        self._sweep_at = 0.0

    def follow(self, session: str, asked_at: float, ticket: Ticket) -> None:
        if asked_at > self._sweep_at:
            self._sweep_at, oldest = asked_at + _SWEEP_S, asked_at - _FORGET_S
            self._sessions = {name: timed for name, timed in self._sessions.items() if timed.last_at > oldest}
        tier = self._tiers["bulk" if ticket.tier else "long" if ticket.unread > _LONG else "ordinary"]
        self._sessions.setdefault(session, _Timed(tier, asked_at, asked_at))

    def hear(self, commits: Iterable[SavedTokens], now: float) -> None:
        for commit in commits:
            if (timed := self._sessions.get(commit.session)) is None:
                continue
            if commit.tokens:
                if not commit.start:
                    timed.tier.first.observe(now - timed.asked_at)
                    timed.first_at, timed.first_count = now, len(commit.tokens)
                elif commit.start == timed.count:  # or this gateway has missed some
                    timed.tier.gaps.observe(now - timed.last_at)
                timed.last_at, timed.count = now, commit.start + len(commit.tokens)
            if commit.ended:
                del self._sessions[commit.session]
                timed.tier.whole.observe(now - timed.asked_at)
                later, seconds = timed.count - timed.first_count, timed.last_at - timed.first_at
                if timed.first_count and later >= _FEWEST_TOKENS and seconds:
                    timed.tier.speed.observe(later / seconds)

    def collect(self) -> Iterator[HistogramMetricFamily]:
        for alike in zip(*self._tiers.values(), strict=True):
            family = HistogramMetricFamily(f"enbanc_{alike[0].name}", alike[0].meaning, labels=["tier"])
            for tier, histogram in zip(self._tiers, alike, strict=True):
                family.add_metric([tier], histogram.buckets(), histogram.total)
            yield family
