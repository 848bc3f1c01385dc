"""When the next batch goes out.

A batch waits until most of the weight has answered the last one. That keeps the firms' passes in
step, makes them few and full, and lets each draft start from a well-informed guess.
"""

from collections.abc import Iterable

import numpy as np

from enbanc.coordinator.engine.answers import Source

QUORUM = 0.72
"""The share of the weight that a batch waits for."""
HEAD_START = 0.45
"""The share at which drafting begins, so that little is left to draft at the quorum."""
PATIENCE = 1.4
"""Once half of the firms have answered, the rest get until this multiple of the time that took."""
LONGEST_S = 0.5
STALLING = (0.035, 0.06)
"""Of the firms, the mean share a whole round behind at which to fall out of step, and back into step."""
_FADING = 0.02


class Clock:
    def __init__(self, units: list[int]) -> None:
        self._shares = (np.array(units) / sum(units)).tolist()
        self._awaited = self._previous = 0
        self._late = 2 * STALLING[0]
        self.in_step = True
        """Whether coordinators share passes. Taking turns hides the round trip, but meets more stalls."""
        self._sent_at = self.deadline = -np.inf

    def start(self, sources: Iterable[Source], serial: int, now: float) -> None:
        """Wait for the answers to the work of that serial."""
        on_time = {source.firm for source in sources if source.serial >= self._previous}
        self._late += _FADING * (1 - len(on_time) / len(self._shares) - self._late)
        self.in_step = self._late > STALLING[not self.in_step]
        self._previous, self._awaited = self._awaited, serial
        self._sent_at, self.deadline = now, now + LONGEST_S

    def read(self, sources: Iterable[Source], now: float) -> tuple[bool, bool]:
        """Whether it is time to draft, and whether it is time to send."""
        heard = {source.firm for source in sources if source.serial >= self._awaited}
        if 2 * len(heard) >= len(self._shares):
            self.deadline = min(self.deadline, self._sent_at + PATIENCE * (now - self._sent_at))
        share = sum(self._shares[firm] for firm in heard)
        if share >= QUORUM:
            self.deadline = -np.inf
        return share >= HEAD_START or now >= self.deadline, now >= self.deadline
