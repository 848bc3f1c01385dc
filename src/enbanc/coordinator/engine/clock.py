"""When the next batch goes out.

A batch waits until enough of the weight has answered the last one. That keeps the firms' passes in
step, makes them few and full, and lets each draft start from a well-informed guess.
"""

import operator
import statistics
from collections.abc import Collection, Iterable

import numpy as np

from enbanc.coordinator.engine.odds import breadth
from enbanc.coordinator.engine.sources import Source

QUORUM = 0.55
"""The share of the weight that a batch waits for among 24 equal firms. Among more, less tells as much."""
HEAD_START = 0.5
"""The part of the quorum at which drafting begins, so that little is left to draft at the end."""
PATIENCE = 1.4
"""Once half of the firms have answered, the rest get until this multiple of the time that took."""
LONGEST_S = 0.5
TURNS_S = (0.125, 0.075)
"""The time that a round's nodes must add for coordinators to begin taking turns, and to go on."""
_FADING = 0.25


class Clock:
    def __init__(self, units: list[int]) -> None:
        self._shares = (np.array(units) / sum(units)).tolist()
        self._quorum = QUORUM / (QUORUM + (1 - QUORUM) * breadth(np.array(units)) ** 0.6) - 1e-9
        self._awaited = 0
        self._running = False
        self._sent_at = self.deadline = -np.inf
        self.period = 0.0
        """How long rounds have taken lately."""
        self.load = 1.0
        """The share of that which an empty round would not take."""
        self.turns = False
        """Whether coordinators should form two groups, so that one is scored while the other uploads."""

    def start(self, sources: Collection[Source], serial: int | None, now: float) -> None:
        """Wait for the answers to the work of that serial. With none, the round asks for nothing."""
        was_running, self._running = self._running, serial is not None
        if serial is None:
            return
        if was_running and now >= self.deadline:  # a round cut short for a snapshot says nothing
            self.period += _FADING * (now - self._sent_at - self.period)
            known = [source.quickest_s for source in sources if source.quickest_s is not None] or [0.0]
            added_s = max(self.period - statistics.median(known), 0)
            self.load = added_s / max(self.period, 1e-9)
            self.turns = added_s > TURNS_S[self.turns]
        self._awaited, self._sent_at, self.deadline = serial, now, now + LONGEST_S

    def has_heard(self, source: Source) -> bool:
        return source.serial >= self._awaited

    def read(self, sources: Iterable[Source], now: float) -> tuple[bool, bool]:
        """Whether it is time to draft, and whether it is time to send."""
        heard = [0.0] * len(self._shares)  # the part of each firm's sessions
        for source in filter(self.has_heard, sources):
            heard[source.firm] = min(heard[source.firm] + 1 / source.duty.shares, 1)
        if 2 * sum(heard) >= len(heard):
            self.deadline = min(self.deadline, self._sent_at + PATIENCE * (now - self._sent_at))
        share = sum(map(operator.mul, heard, self._shares))
        if share >= self._quorum:
            self.deadline = -np.inf
        return share >= HEAD_START * self._quorum or now >= self.deadline, now >= self.deadline
