"""What a node costs, in the chance that it must have of being of use.

Part of a batch's latency is fixed: the round trip and the least that a pass takes. The rest, its *load*,
grows with the nodes, whether the time goes to drafting, scoring or uploading them. Tokens come fastest when
the last node added yields as many, for its time, as the whole batch does. So the price is the tokens that a
node has lately yielded, times the load. Nothing describes the hardware: both are measured.

That rule alone has a trap. Drafts that lose lower the yield, and so the price, which sends more of them. But
the best batch is no slower than one of roots alone, each of which yields a token. So the price is never below
the load that such a batch would have, which follows the number of sessions at once.
"""

import math
import statistics
from collections.abc import Collection

import numpy as np

from enbanc.coordinator.placement.source import Source
from enbanc.decoding.arrays import F64, I64
from enbanc.tuning import Tuning

_YIELD_S, _SPEED_S = 2.0, 8.0
"""About how long the two averages remember."""
_LEAST_PRICE = 5e-4
"""For each session: however light the load seems, a batch stays a few thousand nodes."""
_MOST_PRICE = 0.8
"""It is lower with few sessions, so that an even split never leaves the firms with nothing to do."""
_OVERLAP = 1.5
"""A server's time counts this much more than the fixed time, part of which a second batch in flight hides."""


def load_of(latency_s: float, fixed_s: float) -> float:
    return max(1 - fixed_s / latency_s, 0) if latency_s else 1


def roots_s(sessions: int, sources: Collection[Source], guessed_token_s: float) -> float:
    """What one node of each session adds to a round. The guess serves until a server has timed a token."""
    timed = [s.token_s * (s.part * sessions + s.elsewhere) for s in sources if s.token_s and s.part]
    return _OVERLAP * statistics.median(timed) if timed else sessions * guessed_token_s


def long_texts(sources: Collection[Source], sizes: I64) -> tuple[float, F64]:
    """The share of the servers' time that goes to long reads, and each session's cost for a node against
    the mean. Both are the servers' own measurements.
    """
    if not (timed := [s for s in sources if s.token_s and s.part and (s.pair_s or s.diverted)]):
        return 0, np.ones(len(sizes))
    diverted = sum(s.diverted * s.part for s in timed) / sum(s.part for s in sources)
    costs = 1 + sizes * statistics.median(s.pair_s / s.token_s for s in timed)
    return diverted, costs / costs.mean()


class _Ratio:
    """The ratio of two sums that both fade with time."""

    def __init__(self, top: float, bottom: float, memory_s: float) -> None:
        self._top, self._bottom, self._memory_s = 0.0, 0.0, memory_s
        self._prior = top, bottom

    def add(self, top: float, bottom: float, passed_s: float) -> None:
        fading = math.exp(-passed_s / self._memory_s)
        self._top, self._bottom = self._top * fading + top, self._bottom * fading + bottom

    @property
    def value(self) -> float:
        return (max(self._top, 0) + self._prior[0]) / (self._bottom + self._prior[1])


class Market:
    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self._yield, self._speed = _Ratio(2, 8, _YIELD_S), _Ratio(2, 0.1, _SPEED_S)
        self._reading = _Ratio(0, 0.1, _SPEED_S)
        """The prompt tokens that have lately been read in a second, for each session."""

    @property
    def speed(self) -> float:
        """The tokens a second that a session has lately got."""
        return self._speed.value

    def lasting_speed(self, usual_reading: float) -> float:
        """What `speed` will be once the firms read only this many prompt tokens for each one written.

        It is never less than `speed`. In a rush it is several times more, since the time that now goes to
        prompts will then go to drafts.
        """
        cost = self._tuning.written_cost
        return max((cost * self.speed + self._reading.value) / (cost + usual_reading), self.speed)

    def note(self, gains: F64, voices: F64, nodes: float, read: float, passed_s: float) -> None:
        """`gains` are each session's tokens, with drafts counted by their chance: decided ones alone would
        stop with every stalled firm. They count by `voices`, as `nodes` and `read` must, so that one
        user's many slow sessions set neither the usual speed nor the price.
        """
        self._yield.add(float(gains @ voices), nodes, passed_s)
        self._speed.add(float(gains @ voices), sessions_s := float(voices.sum()) * passed_s, passed_s)
        self._reading.add(read, sessions_s, passed_s)

    def price(self, sessions: int, latency_s: float, fixed_s: float, bare_s: float = 0) -> float:
        """`bare_s` is what roots alone would add to `fixed_s`."""
        tuning, load = self._tuning, load_of(latency_s, fixed_s)
        price = tuning.price * (1 + latency_s / tuning.slow_round_s) * load**1.25 * self._yield.value
        least = max(load_of(fixed_s + bare_s, fixed_s) if fixed_s else 0, sessions * _LEAST_PRICE)
        return min(max(price, least), _MOST_PRICE, sessions / (sessions + 2))
