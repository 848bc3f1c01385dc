"""When the next batch goes out.

A batch waits until enough of the weight has answered the last one. That keeps the firms' passes in
step, makes them few and full, and lets each draft start from a well-informed guess.
"""

from collections.abc import Iterable

import numpy as np

from enbanc.coordinator.engine.answers import Source
from enbanc.coordinator.engine.odds import breadth

QUORUM = 0.55
"""The share of the weight that a batch waits for among 24 equal firms. Among more, less tells as much."""
HEAD_START = 0.5
"""The part of the quorum at which drafting begins, so that little is left to draft at the end."""
PATIENCE = 1.4
"""Once half of the firms have answered, the rest get until this multiple of the time that took."""
LONGEST_S = 0.5
_FADING = 0.25


class Clock:
    def __init__(self, units: list[int]) -> None:
        self._shares = (np.array(units) / sum(units)).tolist()
        self._quorum = QUORUM / (QUORUM + (1 - QUORUM) * breadth(np.array(units)) ** 0.6) - 1e-9
        self._awaited = 0
        self.period = 0.0
        """How long rounds have taken lately."""
        self._fastest = np.inf
        self.running = False
        """Whether the last batch asked for anything, so that the next should follow as soon as it can."""
        self._sent_at = self.deadline = -np.inf

    def start(self, serial: int, now: float) -> None:
        """Wait for the answers to the work of that serial."""
        if self.running:
            self.period += _FADING * (now - self._sent_at - self.period)
        self._awaited, self._sent_at, self.deadline = serial, now, now + LONGEST_S
        self.running = True

    def stop(self) -> None:
        self.running = False

    @property
    def load(self) -> float:
        """The share of a round that an empty one would not take. The fastest so far stands for that."""
        return max(1 - self._fastest / self.period, 0.0) if self._fastest < np.inf and self.period else 1.0

    def has_heard(self, source: Source) -> bool:
        return source.serial >= self._awaited

    def read(self, sources: Iterable[Source], now: float) -> tuple[bool, bool]:
        """Whether it is time to draft, and whether it is time to send."""
        heard = {source.firm for source in sources if source.serial >= self._awaited}
        if 2 * len(heard) >= len(self._shares):
            self.deadline = min(self.deadline, self._sent_at + PATIENCE * (now - self._sent_at))
        share = sum(self._shares[firm] for firm in heard)
        if share >= self._quorum:
            self.deadline = -np.inf
            self._fastest = min(self._fastest, now - self._sent_at)
        return share >= HEAD_START * self._quorum or now >= self.deadline, now >= self.deadline
