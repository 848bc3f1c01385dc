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

    def asked(self, now: float) -> None:
        if self.since is None:
            self.since = now

    def answered(self, now: float) -> None:
        if self.since is None:
            return
        wait, self.since = now - self.since, None
        self.count += 1
        self.total_s += wait
        self.stalls += self.count > 1 and wait > 2 * self.usual_s + _STALL_S
        self.usual_s += (wait - self.usual_s) * max(_SMOOTHING, 1 / self.count)
