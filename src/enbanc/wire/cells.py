"""What nodes say of the table of cells, and which coordinator a new session goes to. None of it binds."""

from collections.abc import Sequence
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta

from enbanc.tuning import Tuning

_Name = Annotated[str, Meta(min_length=1, max_length=256)]
_MOST_LOYALTY = 0.3
_SLIGHT_LAG_S = 0.01
"""A coordinator's share of the sessions falls with the square of this plus its lag. Much of a round's cost
does not depend on the sessions, so a slower machine must shed more than its share."""
_LENIENCY, _SPARE_SESSIONS = 2, 4
"""Lag is noisier than a count of sessions, so loyalty to a coordinator is this multiple of that to a server.
A difference of a few sessions does not count."""


class Cell(msgspec.Struct, tag=61, frozen=True):
    """Whom a server should dial. It follows `Welcome`, and comes again with each change."""

    speaker: _Name
    version: Annotated[int, Meta(ge=0)]
    """Of the table. A server heeds the highest that its links give."""
    running: Annotated[dict[_Name, Annotated[str, Meta(max_length=300)]], Meta(max_length=256)]
    """Every coordinator's address by its name, so that a server whose whole cell is lost can find another."""
    own: Annotated[frozenset[_Name], Meta(max_length=256)] = frozenset()
    """The coordinators of the server's cells."""
    stale: bool = False
    """The speaker cannot read the store, so the server should ask others too."""
    twins: frozenset[Annotated[int, Meta(ge=0, le=255)]] | None = None
    """The firm's servers that share the speaker's sessions with it, or None if that may be any."""
    released: bool = False
    """The speaker has no more use for this link, which the server ends once it has another."""
    spare: bool = False
    """The server already has the speaker, or has its own cell, so the speaker hangs up."""


class Place(msgspec.Struct, frozen=True, array_like=True):
    """The positions whose texts belong at a coordinator."""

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
    cell: int
    place: Place


def choose(bids: Sequence[Bid], affinity: Affinity | None) -> int:
    """The coordinator with the text's position, or else the least burdened of its cell, or else of all.

    The first two are passed over if they are too busy, so a text in great demand spreads. Cells have equal
    shares of the servers, so a coordinator's sessions count for more in a cell with more coordinators.
    """
    cells = [bid.cell for bid in bids]
    weights = [cells.count(bid.cell) * (_SLIGHT_LAG_S + bid.lag_s) ** 2 for bid in bids]
    burdens = [(bid.sessions + 1) * weight for bid, weight in zip(bids, weights, strict=True)]
    order = sorted(range(len(bids)), key=burdens.__getitem__)
    if affinity:
        least = burdens[order[0]] + _SPARE_SESSIONS * weights[order[0]]
        own = [at for at in order if bids[at].place.start <= affinity.position < bids[at].place.end]
        near = [at for at in order if own and cells[at] == cells[own[0]]]
        for at in *own, *near:
            if burdens[at] <= (1 + _LENIENCY * affinity.loyalty) * least:
                return at
    return order[0]
