"""How long a server keeps its coordinator waiting."""

from dataclasses import dataclass

_STALL_S = 0.15
_SMOOTHING = 0.05


@dataclass(slots=True)
class Waits:
    """A wait runs from the first request after an answer to the next answer."""

    count: int = 0
    total_s: float = 0.0
    stalls: int = 0
    usual_s: float = 0.0
    since: float | None = None
    counted_s: float = 0.0
    """How much of the present wait is in the totals already."""

    def asked(self, now: float) -> None:
        if self.since is None:
            self.since, self.counted_s = now, 0.0

    def note_stall(self, now: float) -> None:
        """Counts it while it lasts, since it may never end."""
        if self.since is not None and self.count and now - self.since > 2 * self.usual_s + _STALL_S:
            self.stalls += not self.counted_s
            self.total_s += now - self.since - self.counted_s
            self.counted_s = now - self.since

    def absorb(self, other: "Waits") -> None:
        self.count += other.count
        self.total_s += other.total_s
        self.stalls += other.stalls

    def answered(self, now: float) -> None:
        if self.since is None:
            return
        self.note_stall(now := max(now, self.since + self.counted_s))
        wait, self.since = now - self.since, None
        self.count += 1
        self.total_s += wait - self.counted_s
        self.usual_s += (wait - self.usual_s) * max(_SMOOTHING, 1 / self.count)
