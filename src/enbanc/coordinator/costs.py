"""Works out `Costs` from what the servers report. No clock, socket or await.

Nothing here goes by the speed that sessions get, since admission itself changes that. A stall, a failover or
a crowded machine therefore costs no seats.
"""

import math
import statistics
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from enbanc.coordinator.placement.lag import Lag
from enbanc.wire.costs import Costs
from enbanc.wire.link import ServerReport

ROUND = 1.8
"""A session's round, as a multiple of the median firm's empty one. It also waits for the pass under way, for
a probe and for the drafter. This and the next three are fitted: see journal/admission-by-costs.md."""
SCORED = 1.5
"""The tokens that a firm scores for each that is written, on a full cluster."""
_READ = 1.2
"""What a prompt's token costs, in tokens. Reading comes in lumps, which hold rounds up for longer."""
_DEPTH = 0.7
"""A round gains this share of the tokens that the drafter guesses in a row."""
_FIRST_GUESSES = 75, 100
"""Until it has shown otherwise, a drafter is taken to guess so many tokens of so many."""
_PERIOD_S, _SAMPLES, _MEMORY_S = 1.0, 10, 60.0
"""How often the servers are looked at, how many looks make a figure, and how long the rest is remembered."""
_PASSES = 3
"""An answer may wait for one pass, and take another and a probe. Any more time was spent in a queue."""
_BUSY = 0.95


class Server(NamedTuple):
    """One server of the cell."""

    firm: str
    report: ServerReport
    lag: Lag
    part: float = 1.0
    """The share of it that the cell has."""


class Own(NamedTuple):
    """What the coordinator knows of itself."""

    sessions: int
    busy_s: float
    """Its processor time so far."""
    lag_s: float = 0.0
    """How long work lately waits for its loop. On a crowded machine that delays answers, and no link does."""


class CostMeter:
    def __init__(self) -> None:
        self.costs = Costs()
        self._at, self._totals = -math.inf, (0, 0, 0, 0.0)
        self._right = self._guesses = 0.0
        self._token_s = defaultdict[str, deque[float]](lambda: deque(maxlen=_SAMPLES))
        """By firm. A server whose latest passes were all alike cannot tell, so the last figures stand."""
        self._bottleneck = _Bottleneck()

    def note(self, now: float, servers: Iterable[Server], counters: Mapping[str, int], own: Own) -> Costs:
        """`counters` are the engines'."""
        if (passed_s := now - self._at) < _PERIOD_S:
            return self.costs
        totals = counters["accepted"], counters["drafted"], counters["tokens"], own.busy_s
        right, guesses, written, ran_s = (new - old for new, old in zip(totals, self._totals, strict=True))
        self._at, self._totals, fading = now, totals, math.exp(-written / _FIRST_GUESSES[1] ** 2)
        # A drafter that is late with up to half of its guesses is short of processor, and no worse for it.
        self._guesses = self._guesses * fading + max(guesses, written / 2)
        self._right = self._right * fading + right
        firms = defaultdict[str, list[Server]](list)
        for server in servers:
            firms[server.firm].append(server)
        delay_s = max(map(_queueing_s, firms.values()), default=0.0) - 2 * own.lag_s
        look = _Look(written / passed_s, delay_s, ran_s / passed_s, own.sessions)
        carried = self._bottleneck.note(now, look)
        read_s = max((self._read_s(*each) for each in firms.items()), default=0.0)
        empty_s = [x.report.quickest_s for firm in firms.values() for x in firm if x.report.quickest_s]
        if read_s and empty_s:
            wrong = 1 - (self._right + _FIRST_GUESSES[0]) / (self._guesses + _FIRST_GUESSES[1])
            round_s = ROUND * statistics.median(empty_s) + self._bottleneck.distance_s
            idle_s = round_s * min(wrong / _DEPTH, 1)
            self.costs = Costs(SCORED * read_s, idle_s, _READ * read_s, carried)
        return self.costs

    def _read_s(self, firm: str, servers: list[Server]) -> float:
        """A server that has not been timed counts as the firm's others do."""
        if timed := [each.report.load.token_s for each in servers if each.report.load.token_s]:
            self._token_s[firm].append(statistics.median_low(timed))
        return statistics.median_low(self._token_s[firm] or [0]) / (sum(each.part for each in servers) or 1)


def _queueing_s(servers: list[Server]) -> float:
    """How long even the quickest of a firm's latest answers waited on its way."""
    asked = (each for each in servers if each.lag.oldest[0] < math.inf and each.report.quickest_s)
    return min((x.lag.least_s - x.report.round_trip_s - _PASSES * x.report.pass_s for x in asked), default=0)


class _Look(NamedTuple):
    tokens_s: float
    delay_s: float
    busy: float
    sessions: int


class _Bottleneck:
    """Nobody reports a link's rate. But while a queue stands on it, what passes is all that it can carry.

    TCP's BBR finds a rate in the same way. A stall does not count, since some answer soon comes quickly.
    """

    def __init__(self) -> None:
        self._looks = deque[_Look](maxlen=_SAMPLES)
        self._outputs = deque[float](maxlen=3 * _SAMPLES)
        self._saturated_at = -math.inf
        self._worst = 0, 0.0
        """The sessions and the delay when the queue was longest."""
        self.distance_s = 0.0
        """The part of the delay that stayed while a third of the sessions left, and so is no queue."""

    def note(self, now: float, look: _Look) -> float:
        """Returns `Costs.carried`."""
        self._looks.append(look)
        outputs, delays_s, busy, counts = zip(*self._looks, strict=True)
        self._outputs.append(statistics.fmean(outputs))
        self.distance_s *= 2 * look.delay_s > self.distance_s
        delay_s, sessions = statistics.median(delays_s), statistics.median_low(counts)
        most, longest_s = self._worst
        if len(outputs) < _SAMPLES or (min(delays_s) <= self.distance_s and min(busy) < _BUSY):
            self._worst = 0, 0.0
        else:
            self._saturated_at, has_shed = now, 3 * sessions < 2 * most
            if has_shed and delay_s > 0.8 * longest_s > 0:
                self.distance_s = delay_s - max(longest_s - delay_s, 0) * sessions / (most - sessions)
            if has_shed or sessions >= most or delay_s > 1.5 * longest_s:
                self._worst = sessions, delay_s
        return max(self._outputs) if now < self._saturated_at + _MEMORY_S else 0.0
