"""How coordinators divide the firms' servers among them, and which coordinator a new session goes to.

A session has a *position* from 0 to 1, which each firm maps to one of its servers. Each coordinator keeps
to a *span* of positions, so that it hears from only a few servers of each firm. None of this is binding:
any coordinator can serve any session at any server.
"""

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
_LENIENCY, _SPARE_SESSIONS = 2, 4
"""Lag is noisier than a count of sessions, so loyalty to a coordinator is this multiple of that to a server.
A difference of a few sessions does not count."""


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

    def burden(self, spare: int = 0) -> float:
        return (self.sessions + 1 + spare) * (_SLIGHT_LAG_S + self.lag_s) ** 2


def span_of(name: str, sessions: Mapping[str, int]) -> Span:
    """A coordinator's span is as wide as its share of the sessions, so that all servers get as many."""
    if name not in sessions:
        return Span()
    widths = {each: count + _IDLE_SESSIONS for each, count in sessions.items()}
    before, total = sum(width for each, width in widths.items() if each < name), sum(widths.values())
    return Span(before / total, (before + widths[name]) / total)


def choose(bids: Sequence[Bid], affinity: Affinity | None) -> int:
    """The least burdened of those whose spans have the session's position, unless that is too busy."""
    order = sorted(range(len(bids)), key=lambda index: bids[index].burden())
    if affinity:
        bearable = (1 + _LENIENCY * affinity.loyalty) * bids[order[0]].burden(_SPARE_SESSIONS)
        for index in order:
            bid = bids[index]
            if bid.span.start <= affinity.position < bid.span.end and bid.burden() <= bearable:
                return index
    return order[0]
