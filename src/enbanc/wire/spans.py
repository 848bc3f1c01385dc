"""How coordinators divide the firms' servers among them, and which coordinator a new session goes to.

A session has a *position* from 0 to 1, which each firm maps to one of its servers. Each coordinator keeps
to a *span* of positions, so that it hears from only a few servers of each firm. None of this is binding:
any coordinator can serve any session at any server.
"""

import statistics
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec

from enbanc.tuning import Tuning

_MOST_LOYALTY = 0.3
_IDLE_SESSIONS = 2
"""Added to each coordinator's sessions, so that an idle one has a span too."""
_SLIGHT_LAG_S = 0.01
"""A coordinator's share of the sessions falls with the square of this plus its lag. Much of a round's cost
does not depend on the sessions, so a slower machine must shed more than its share."""
_ALIKE, _LAGGARD = 0.4, 1.6
"""Coordinators within the first share of the usual count of sessions, and the second multiple of the usual
lag, are treated alike. Otherwise noise would shift all spans, and each would lie across two groups."""
_SPARE_SESSIONS = 4
"""A difference of a few sessions does not count."""


class Span(msgspec.Struct, frozen=True, array_like=True):
    start: float = 0.0
    end: float = 1.0


class Affinity(NamedTuple):
    """Where a session's text may be warm, and how much more load, as a share, it would put up with there."""

    position: float = 0.0
    loyalty: float = 0.0

    @classmethod
    def of(cls, tag: int, tokens: int, tuning: Tuning) -> "Affinity":
        return cls(tag % 2**32 / 2**32, min(tokens / tuning.loyal_tokens, _MOST_LOYALTY))


class Bid(NamedTuple):
    """A coordinator that could take a new session."""

    sessions: int
    lag_s: float
    span: Span

    def burden(self, bearable_lag_s: float, spare: int = 0) -> float:
        return (self.sessions + 1 + spare) * max(_SLIGHT_LAG_S + self.lag_s, bearable_lag_s) ** 2


def span_of(name: str, sessions: Mapping[str, int]) -> Span:
    """A coordinator's span is as wide as its share of the sessions, so that all servers get as many."""
    if name not in sessions:
        return Span()
    usual = statistics.median_low(sessions.values())
    alike = {
        each: usual if abs(count - usual) <= _ALIKE * usual else count for each, count in sessions.items()
    }
    widths = {each: count + _IDLE_SESSIONS for each, count in alike.items()}
    before, total = sum(width for each, width in widths.items() if each < name), sum(widths.values())
    return Span(before / total, (before + widths[name]) / total)


def choose(bids: Sequence[Bid], affinity: Affinity | None) -> int:
    """The least burdened of those whose spans have the session's position, unless that is too busy."""
    lag_s = _LAGGARD * (_SLIGHT_LAG_S + statistics.median_low(bid.lag_s for bid in bids))
    order = sorted(range(len(bids)), key=lambda index: bids[index].burden(lag_s))
    if affinity:
        bearable = (1 + affinity.loyalty) * bids[order[0]].burden(lag_s, _SPARE_SESSIONS)
        for index in order:
            bid = bids[index]
            if bid.span.start <= affinity.position < bid.span.end and bid.burden(lag_s) <= bearable:
                return index
    return order[0]
