"""When the next batch goes out, and which servers are late.

A batch is *in flight* until every firm has answered it, or the rest have had their time. It has then
*settled*, and a server that has not answered the last settled batch is *late*. Nothing waits for a late one.

Two batches may be in flight. Each carries the drafts of the sessions whose answers have just come, so the
sessions fall into two groups by themselves: the firms score one while the other's answers travel.
"""

import math
from collections import deque
from dataclasses import dataclass

from enbanc.coordinator.placement.source import Source
from enbanc.tuning import Tuning

_SMOOTHING = 0.25
_LONGEST_S = 10.0
_LEAST_GAP_S = 0.01
_WHOLE = 1 - 1e-9
_FIRST_NODES = 8
"""Until a batch has been timed, this many nodes are taken to double a round, as on the slowest firms."""


@dataclass(slots=True)
class _Batch:
    serial: int
    sent_at: float
    settles_at: float
    nodes: int
    heard: list[float]
    """For each firm, the part of the sessions that its servers have answered for."""
    firms: float = 0.0
    weight: float = 0.0
    """The share of the firms, and of the weight, that has answered."""


class Clock:
    def __init__(self, shares: list[float], tuning: Tuning) -> None:
        self._shares, self._tuning = shares, tuning
        self._in_flight: deque[_Batch] = deque()
        self._settled = 0
        self.sent_at = -math.inf
        """Of the last batch."""
        self.latency_s = 0.0
        """How long batches have lately taken to settle."""
        self.beat_at: float | None = None
        """While servers read long texts, a time at which a batch would just make one of their turns."""
        self._largest = 1, 0.0
        """The nodes of the largest batch that has settled, and its latency."""

    @property
    def timeout_s(self) -> float:
        """The longest that a batch waits for half of the firms. It grows for models whose passes are slow."""
        return min(max(self._tuning.timeout_s, 2 * self.latency_s), _LONGEST_S)

    def is_late(self, source: Source) -> bool:
        return source.lag.oldest[0] <= self._settled

    def node_s(self, fixed_s: float) -> float:
        """A rough time for one node, which puts all the load of the largest batch to its nodes."""
        nodes, latency_s = self._largest
        return max(latency_s - fixed_s, 0) / nodes if latency_s else fixed_s / _FIRST_NODES

    def start(self, serial: int, now: float, nodes: int = 0) -> None:
        self._in_flight.append(_Batch(serial, now, now + self.timeout_s, nodes, [0.0] * len(self._shares)))
        self.sent_at = now

    def hear(self, source: Source, serial: int, speed: float, now: float) -> bool:
        """A server has answered the work up to `serial`. Returns whether no batch was waiting for that.

        `speed` is the tokens a second that a session gets.
        """
        awaited = [batch for batch in self._in_flight if source.serial < batch.serial <= serial]
        patience = min(self._tuning.patience * speed * self.latency_s, self._tuning.most_patience)
        for batch in awaited:
            part = min(source.part, 1 - batch.heard[source.firm])
            batch.heard[source.firm] += part
            batch.firms += part / len(self._shares)
            batch.weight += part * self._shares[source.firm]
            if 2 * min(batch.firms, batch.weight) >= _WHOLE:
                allowed = 1 if batch.firms >= _WHOLE else 1 + patience
                batch.settles_at = min(batch.settles_at, batch.sent_at + allowed * (now - batch.sent_at))
        return not awaited

    def settle(self, now: float) -> bool:
        """Returns whether any batch has settled since the last call."""
        before = self._settled
        while self._in_flight and now >= self._in_flight[0].settles_at:
            batch = self._in_flight.popleft()
            latency_s, self._settled = batch.settles_at - batch.sent_at, batch.serial
            # The first counts whole. A part could be less than an empty round, and make drafts look free.
            self.latency_s += (_SMOOTHING if self.latency_s else 1) * (latency_s - self.latency_s)
            self._largest = max(self._largest, (batch.nodes, latency_s))
        return self._settled != before

    def next_at(self, wanted: bool) -> float:
        """When a batch may go if one is `wanted` now. Otherwise one is wanted when the next settles."""
        if self.beat_at is None or not wanted or self.sent_at == -math.inf:
            return self._usual_at(wanted)
        after = self.sent_at + _LEAST_GAP_S
        return min(self._usual_at(wanted), after + (self.beat_at - after) % self._tuning.turn_s)

    def _usual_at(self, wanted: bool) -> float:
        if wanted and len(self._in_flight) < self._tuning.in_flight:
            spacing_s = self._tuning.spacing * self.latency_s if self._in_flight else 0
            return self.sent_at + spacing_s
        return self._in_flight[0].settles_at if self._in_flight else math.inf
