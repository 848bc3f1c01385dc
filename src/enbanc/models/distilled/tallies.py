"""How often each token occurs in each session's trunk, counted once as the trunk grows."""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I32, U16, Records
from enbanc.jit import lean_kernel

_SESSIONS = 1 << 12
_CHOICES = 4
"""A handle may have any of this many places. If all are taken, it shares one and is often counted again."""
_NARROWEST, _WIDEST = 1 << 8, 1 << 12
_PLACE = np.dtype(
    [
        ("handle", np.int64),
        ("size", np.int32),  # of the trunk that was counted; 0 for none
        ("last", np.int32),  # its last token
        ("width", np.int32),  # of the hash table, a power of two
        ("distinct", np.int32),  # at most three quarters of the width
    ]
)


class Tallies(NamedTuple):
    """A hash table for each place. A count of 0 marks an empty cell. Unused pages are never touched."""

    places: Records
    tokens: U16
    counts: U16


def new_tallies() -> Tallies:
    return Tallies(np.zeros(_SESSIONS, _PLACE), *np.zeros((2, _SESSIONS * _WIDEST), np.uint16))


@lean_kernel
def cells_of(tallies: Tallies, place: int) -> tuple[int, int]:
    """The first cell of a place's table, and its width."""
    return place * _WIDEST, int(np.int64(tallies.places[place]["width"]))


@lean_kernel
def cell_of(tallies: Tallies, first: int, width: int, token: int) -> int:
    """The cell that holds `token`, or the empty one where it would go."""
    cell = token * 40503 >> 4
    for _ in range(width):
        at = first + (cell & width - 1)
        if tallies.tokens[at] == token or tallies.counts[at] == 0:
            break
        cell += 1
    return at


@lean_kernel
def _place_of(tallies: Tallies, handle: int) -> int:
    """The place that `handle` has, or else the one that it should take."""
    chosen = handle & _SESSIONS - 1
    for choice in range(_CHOICES):
        place = handle + choice & _SESSIONS - 1
        if tallies.places[place]["size"] == 0:
            chosen = place
        elif tallies.places[place]["handle"] == handle:
            return place
    return chosen


@lean_kernel
def _clear(tallies: Tallies, place: int, new_width: int) -> None:
    (first, width), state = cells_of(tallies, place), tallies.places[place]
    for at in range(first, first + width):
        tallies.tokens[at] = tallies.counts[at] = 0
    state["size"], state["last"], state["width"], state["distinct"] = 0, 0, new_width, 0


@lean_kernel
def release(tallies: Tallies, handle: int) -> None:
    place = _place_of(tallies, handle)
    if tallies.places[place]["handle"] == handle:
        _clear(tallies, place, 0)


@lean_kernel
def catch_up(tallies: Tallies, handle: int, trunk: I32) -> int:
    """Count what is new in `trunk`, but never its BOS. Returns the place of the tally."""
    place = _place_of(tallies, handle)
    state, size = tallies.places[place], tallies.places[place]["size"]
    if not (state["handle"] == handle and 0 < size <= len(trunk) and trunk[size - 1] == state["last"]):
        _clear(tallies, place, _NARROWEST)
        state["handle"] = handle
    while state["size"] < len(trunk):
        token, (first, width) = trunk[state["size"]], cells_of(tallies, place)
        at, has_room = cell_of(tallies, first, width, token), 4 * state["distinct"] < 3 * width
        if not has_room and width < _WIDEST:
            _clear(tallies, place, 2 * width)
            continue
        if state["size"] and (has_room or tallies.counts[at]):
            state["distinct"] += tallies.counts[at] == 0
            tallies.tokens[at], tallies.counts[at] = token, min(tallies.counts[at] + 1, 0xFFFF)
        state["size"], state["last"] = state["size"] + 1, token
    return place
