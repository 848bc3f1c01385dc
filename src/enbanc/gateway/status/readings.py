"""The coordinators' running totals, turned into what happened between two moments."""

from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from enbanc.domain.health import Point
from enbanc.gateway.status.gauges import Gauges
from enbanc.wire.feed import Status


@dataclass
class Interval:
    """What was counted in the `seconds` up to `at`, and the highest reading of each gauge."""

    at: float
    seconds: float
    gauges: Gauges = field(default_factory=Gauges)
    counts: Counter[str] = field(default_factory=Counter)
    firms: defaultdict[str, Counter[str]] = field(default_factory=lambda: defaultdict(Counter))
    silent_s: dict[str, float] = field(default_factory=dict)
    """For how long each firm paused sessions. A firm with no link has no waits to count."""

    def point(self) -> Point:
        tokens = self.counts["committed"]
        return Point(
            at=self.at,
            **self.gauges._asdict(),
            tokens_per_s=self.per_second(tokens),
            acceptance=_ratio(self.counts["accepted"], self.counts["drafted"]),
            bytes_per_token=_ratio(sum(firm["bytes_in"] for firm in self.firms.values()), tokens),
            skew=_ratio(self.counts["dropped_ppm"] / 1e6, tokens),
        )

    def per_second(self, count: float) -> float:
        return _ratio(count, self.seconds) or 0.0

    def latency_ms(self, firm: str) -> float | None:
        counts = self.firms.get(firm, Counter())
        latency = _ratio(counts["waited_ms"], counts["answers"] or counts["waited_ms"] > 0)
        if firm in self.silent_s:
            latency = max(latency or 0, 1000 * self.silent_s[firm])
        return None if latency is None else round(latency, 1)

    def stalls(self, firm: str) -> int:
        return max(self.firms[firm]["stalls"], int(firm in self.silent_s))


class Readings:
    """The latest `keep` intervals. The last grows with each reading until it is `span_s` long."""

    def __init__(self, keep: int, span_s: float) -> None:
        self._span_s = span_s
        self.intervals: deque[Interval] = deque(maxlen=keep)
        self._totals: dict[tuple[object, ...], Mapping[str, int]] = {}

    def take(
        self,
        statuses: Sequence[Status],
        gauges: Gauges,
        at: float,
        seconds: float,
        silent_s: Mapping[str, float],
    ) -> None:
        interval = Interval(at, seconds, gauges, silent_s=dict(silent_s))
        before, self._totals = self._totals, {}

        def count(into: Counter[str], totals: Mapping[str, int], *source: object) -> None:
            self._totals[source] = totals
            # Nobody knows when the totals of a source seen for the first time grew.
            earlier = before.get(source, totals)
            restarted = any(total < earlier.get(name, 0) for name, total in totals.items())
            into.update(totals)
            into.subtract({} if restarted else earlier)

        for status in statuses:
            count(interval.counts, status.counters, status.coordinator)
            for firm, totals in status.firms.items():
                count(interval.firms[firm], totals._asdict(), status.coordinator, firm)
        if before or self.intervals:
            self._keep(interval)

    def _keep(self, interval: Interval) -> None:
        if self.intervals and round(self.intervals[-1].seconds) < self._span_s:
            interval = merge([self.intervals.pop(), interval])
        self.intervals.append(interval)


def merge(intervals: Iterable[Interval]) -> Interval:
    """Consecutive intervals as one."""
    whole = Interval(0, 0)
    for interval in intervals:
        whole.at, whole.gauges = interval.at, Gauges._make(map(max, whole.gauges, interval.gauges))
        whole.seconds += interval.seconds
        whole.counts.update(interval.counts)
        for firm, counts in interval.firms.items():
            whole.firms[firm].update(counts)
        for firm, seconds in interval.silent_s.items():
            whole.silent_s[firm] = whole.silent_s.get(firm, 0) + seconds
    return whole


def _ratio(part: float, whole: float) -> float | None:
    return part / whole if whole else None
