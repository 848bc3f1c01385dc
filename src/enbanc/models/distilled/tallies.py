"""How often each token occurs in each session's trunk, counted once as the trunk grows."""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I32, U16, Records
from enbanc.jit import lean_kernel

_SESSIONS = 1 << 12
"""Handles that are equal modulo this share a place, and each is then counted again in its turn."""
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
def first_cell(handle: int) -> int:
    return (handle & _SESSIONS - 1) * _WIDEST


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
def clear(tallies: Tallies, handle: int, width: int) -> None:
    place, first = tallies.places[handle & _SESSIONS - 1], first_cell(handle)
    for at in range(first, first + place["width"]):
        tallies.tokens[at] = tallies.counts[at] = 0
    place["handle"], place["size"], place["width"], place["distinct"] = handle, 0, width, 0


@lean_kernel
def catch_up(tallies: Tallies, handle: int, trunk: I32) -> int:
    """Count what is new in `trunk`, but never its BOS. Returns the width of the table."""
    place, first = tallies.places[handle & _SESSIONS - 1], first_cell(handle)
    size = place["size"]
    if not (place["handle"] == handle and 0 < size <= len(trunk) and trunk[size - 1] == place["last"]):
        clear(tallies, handle, _NARROWEST)
    while place["size"] < len(trunk):
        token, width = trunk[place["size"]], place["width"]
        at, has_room = cell_of(tallies, first, width, token), 4 * place["distinct"] < 3 * width
        if not has_room and width < _WIDEST:
            clear(tallies, handle, 2 * width)
            continue
        if place["size"] and (has_room or tallies.counts[at]):
            place["distinct"] += tallies.counts[at] == 0
            tallies.tokens[at], tallies.counts[at] = token, min(tallies.counts[at] + 1, 0xFFFF)
        place["size"], place["last"] = place["size"] + 1, token
    return int(place["width"])
