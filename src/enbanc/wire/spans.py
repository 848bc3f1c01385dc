"""How coordinators divide the firms' servers among them, and which coordinator a new session goes to.

A session has a *position* from 0 to 1, which each firm maps to one of its servers. Each coordinator keeps
to a *span* of positions, so that it hears from only a few servers of each firm. None of this is binding:
any coordinator can serve any session at any server.
"""

from collections import OrderedDict
from collections.abc import Mapping, Sequence
from typing import Generic, NamedTuple, TypeVar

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
_MOST_HAUNTS = 1 << 16
_Place = TypeVar("_Place")


class Span(msgspec.Struct, frozen=True, array_like=True):
    start: float = 0.0
    end: float = 1.0


def position_of(tag: int) -> float:
    return tag % 2**32 / 2**32


class Affinity(NamedTuple):
    """Where a session's text may be warm, and how much more load, as a share, it would put up with there."""

    position: float = 0.0
    loyalty: float = 0.0

    @classmethod
    def of(cls, tag: int, tokens: int, tuning: Tuning) -> "Affinity":
        return cls(position_of(tag), min(tokens / tuning.loyal_tokens, _MOST_LOYALTY))


class Haunts(Generic[_Place]):
    """Where the latest texts went, by their affinities' positions.

    A new text goes where the load is low, so that its tag alone could not find it again.
    """

    def __init__(self) -> None:
        self._places = OrderedDict[float, _Place]()

    def get(self, position: float) -> _Place | None:
        return self._places.get(position)

    def note(self, position: float, place: _Place) -> None:
        self._places[position] = place
        self._places.move_to_end(position)
        if len(self._places) > _MOST_HAUNTS:
            self._places.popitem(last=False)


class Bid(NamedTuple):
    """A coordinator that could take a new session."""

    sessions: int
    lag_s: float
    span: Span
    name: str = ""

    def burden(self, spare: int = 0) -> float:
        return (self.sessions + 1 + spare) * (_SLIGHT_LAG_S + self.lag_s) ** 2


def span_of(name: str, sessions: Mapping[str, int]) -> Span:
    """A coordinator's span is as wide as its share of the sessions, so that all servers get as many."""
    if name not in sessions:
        return Span()
    widths = {each: count + _IDLE_SESSIONS for each, count in sessions.items()}
    before, total = sum(width for each, width in widths.items() if each < name), sum(widths.values())
    return Span(before / total, (before + widths[name]) / total)


def choose(bids: Sequence[Bid], affinity: Affinity | None, former: str | None = None) -> int:
    """The `former` owner of the session's text, or else the least burdened whose span has its position.

    If that one is too busy, it is the least burdened of all. A text that nobody has had has no loyalty.
    """
    order = sorted(range(len(bids)), key=lambda index: bids[index].burden())
    if affinity:
        loyalty = 0 if former is None else affinity.loyalty
        bearable = (1 + _LENIENCY * loyalty) * bids[order[0]].burden(_SPARE_SESSIONS)
        wanted = [index for index in order if bids[index].name == former]
        wanted += [
            index for index in order if bids[index].span.start <= affinity.position < bids[index].span.end
        ]
        return next((index for index in wanted if bids[index].burden() <= bearable), order[0])
    return order[0]
