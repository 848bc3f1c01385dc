"""A constraint as it is stored and sent: a deterministic pushdown automaton over bytes, with a counter.

The format is frozen, since stored sessions are replayed from it. docs/decoding.md defines it. Nothing here
knows of JSON or of patterns, so a better compiler needs no new format.
"""

import struct
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I32

ACCEPTS, RETURNS, COUNTS, INSIDE = 1, 2, 4, 8
"""A state's flags. The text may end there; the stack is popped; the count grows by one; and no token should
end there, as after a forbidden word that only a further letter would make harmless."""
NO_CALL = 0
"""The start state is never called."""
NO_LIMIT = (1 << 31) - 1

MAX_STATES = 1 << 17
MAX_EDGES = 1 << 19
MAX_DEPTH = 64
MAX_BYTES = 1 << 17
"""Once it is packed. It crosses every firm's link in one piece."""

_VERSION = 1
_HEADER = struct.Struct("<BII")


class Edge(NamedTuple):
    first: int
    last: int
    target: int
    callee: int = NO_CALL
    """If there is one, `target` is pushed, and the automaton goes on from here with a count of 0."""


class State(NamedTuple):
    edges: Sequence[Edge]
    """In order of byte."""
    flags: int = 0
    least: int = 0
    most: int = NO_LIMIT
    """It can be entered only with a count between these two,"""
    deepest: int = MAX_DEPTH
    """and with at most so many states on the stack."""


class Automaton(NamedTuple):
    """The same as columns, for kernels."""

    flags: I32
    least: I32
    most: I32
    deepest: I32
    starts: I32
    """The edges of state `s` are those from `starts[s]` up to `starts[s + 1]`."""
    first: I32
    last: I32
    target: I32
    callee: I32


def pack(states: Sequence[State]) -> bytes:
    """Targets are relative to their states, so that like parts compress to nearly nothing."""
    own = [(*state[1:], len(state.edges)) for state in states]
    edges = [
        (first, last, target - number, callee)
        for number, state in enumerate(states)
        for first, last, target, callee in state.edges
    ]
    columns = b"".join(np.array(rows, "<i4").T.tobytes() for rows in (own, edges))
    return _HEADER.pack(_VERSION, len(own), len(edges)) + zlib.compress(columns)


def unpack(packed: bytes) -> Automaton:
    """Raises ValueError unless kernels can follow it without leaving its arrays."""
    try:
        version, states, edges = _HEADER.unpack_from(packed)
        if version != _VERSION or not 0 < states <= MAX_STATES or edges > MAX_EDGES:
            raise ValueError("the constraint is too large, or from a later release")
        size = 4 * (5 * states + 4 * edges)
        columns = zlib.decompressobj().decompress(packed[_HEADER.size :], size + 1)
    except (struct.error, zlib.error):
        raise ValueError("the constraint is damaged") from None
    if len(columns) != size:
        raise ValueError("the constraint is damaged")
    numbers = np.frombuffer(columns, "<i4").astype(np.int32)
    flags, least, most, deepest, degrees = numbers[: 5 * states].reshape(5, states)
    first, last, target, callee = numbers[5 * states :].reshape(4, edges)
    if degrees.min() < 0 or degrees.max() > 256 or degrees.sum() != edges or deepest.max() > MAX_DEPTH:
        raise ValueError("the constraint is damaged")
    target += np.repeat(np.arange(states, dtype=np.int32), degrees)
    if not all(((each >= 0) & (each < states)).all() for each in (target, callee)):
        raise ValueError("the constraint is damaged")
    starts = np.append(0, degrees.cumsum()).astype(np.int32)
    return Automaton(flags, least, most, deepest, starts, first, last, target, callee)


NOTHING = pack([State(())])
"""It allows no token at all."""
