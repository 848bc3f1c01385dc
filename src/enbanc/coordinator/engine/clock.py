"""When the next batch goes out.

A batch waits until enough of the weight has answered the last one. That keeps the firms' passes in
step, makes them few and full, and lets each draft start from a well-informed guess.
"""

import statistics
from collections.abc import Iterable

import numpy as np

from enbanc.coordinator.engine.answers import Source
from enbanc.coordinator.engine.odds import breadth

QUORUM = 1.0
"""The share of the weight that a batch waits for among 24 equal firms. Among more, less tells as much."""
HEAD_START = 0.5
"""The part of the quorum at which drafting begins, so that little is left to draft at the end."""
LONGEST_S = 1.5
"""Longer than any stall."""
TURNS = (0.72, 0.6)
"""The loads at which to begin taking turns, and to stop."""
_FADING = 0.25


class Clock:
    def __init__(self, units: list[int]) -> None:
        self._shares = (np.array(units) / sum(units)).tolist()
        self._quorum = QUORUM / (QUORUM + (1 - QUORUM) * breadth(np.array(units)) ** 0.6) - 1e-9
        self._awaited = 0
        self._running = False
        self._sent_at = self.deadline = -np.inf
        self._half_at = np.inf
        self._half_s = 0.0
        """How long half of the firms have taken lately. The rest of a round does not depend on its nodes."""
        self.period = 0.0
        """How long rounds have taken lately."""
        self.load = 1.0
        """The share of that which an empty round would not take."""
        self.turns = False
        """Whether coordinators should form two groups, so that one is scored while the other uploads."""

    def start(self, sources: Iterable[Source], serial: int | None, now: float) -> None:
        """Wait for the answers to the work of that serial. With none, the round asks for nothing."""
        was_running, self._running = self._running, serial is not None
        if serial is None:
            return
        if was_running:
            self.period += _FADING * (now - self._sent_at - self.period)
            known = [source.quickest for source in sources if source.quickest < np.inf] or [0.0]
            self._half_s += _FADING * (min(self._half_at, now) - self._sent_at - self._half_s)
            self.load = max(self._half_s - statistics.median(known), 0) / max(self.period, 1e-9)
            self.turns = self.load > TURNS[self.turns]
        self._awaited, self._sent_at, self.deadline = serial, now, now + LONGEST_S
        self._half_at = np.inf

    def asked_at(self, source: Source) -> float:
        """When a server was sent what it has yet to answer: its snapshot, or this round's batch."""
        if source.answers == 0 and source.heard_at is not None:
            return source.heard_at
        return -np.inf if self.has_heard(source) else self._sent_at

    def time(self, source: Source, asked_at: float, now: float) -> None:
        """A server has answered, perhaps what it was asked at that time."""
        if source.answers == 1 or self.has_heard(source):
            source.quickest = min(source.quickest, now - asked_at)

    def has_heard(self, source: Source) -> bool:
        return source.serial >= self._awaited

    def read(self, sources: Iterable[Source], now: float) -> tuple[bool, bool]:
        """Whether it is time to draft, and whether it is time to send."""
        heard = {source.firm for source in sources if source.serial >= self._awaited}
        if 2 * len(heard) >= len(self._shares):
            self._half_at = min(self._half_at, now)
        share = sum(self._shares[firm] for firm in heard)
        if share >= self._quorum:
            self.deadline = -np.inf
        return share >= HEAD_START * self._quorum or now >= self.deadline, now >= self.deadline
