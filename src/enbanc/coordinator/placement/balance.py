"""Evens out a firm's servers: the reading of texts that nobody holds, and the sessions that write.

Every coordinator of the cell sees the same totals and acts alone. So each moves only its own part of a
server's excess, and together they move it once.
"""

from collections.abc import Callable

import numpy as np

from enbanc.coordinator.placement.seating import Seating, crowd_of
from enbanc.coordinator.placement.servers import narrowed
from enbanc.decoding.arrays import F64, Flags
from enbanc.forest.trees import NONE

Able = Callable[[int], Flags]
"""By column, the servers that could take a slot from its home."""

_SLACK = 0.05
"""A move must shorten a server's reading by this share of the mean."""
_LEAST_PART = 1 / 3
"""A text moves if so much of it is within our part. Otherwise nobody might move a large one."""
_MOVED_TOKENS = 4096
"""One call begins to move this much to servers that do not hold it."""


def share_reading(seating: Seating, firm: int, own: F64, usable: Flags, able: Able, long_text: float) -> bool:
    """Pass paused texts to servers with less to read. `own` is our part of that. Returns whether any moved.

    A server reads its longest text first. So the long ones that it has not begun go first, then the shortest.
    """
    totals = own + seating.servers["others_unread"][firm]
    mean, moved = totals[usable].mean(), False
    parts = own * (1 - mean / np.maximum(totals, 1))
    slots, texts = seating.at_home(firm)
    places, sizes, held = seating.places[slots, firm], seating.slots["size"][slots], texts["held"]
    free = texts["said"] & (held < sizes) & (places["copy"] == NONE) & ~places["fresh"] & ~places["pinned"]
    begun = held >= np.minimum(sizes / 2, long_text / 4)
    order = np.lexsort((np.where(sizes >= long_text, -sizes, sizes), begun))
    for at in order[free[order]].tolist():
        home, size, left = places["home"][at], sizes[at], sizes[at] - held[at]
        if parts[home] >= left * (1 if begun[at] else _LEAST_PART):
            open_totals = np.where(usable & able(slots[at]), totals, np.inf)
            if open_totals[to := int(open_totals.argmin())] + size < totals[home] - _SLACK * mean:
                seating.move(slots[at], firm, to)
                seating.places["copy"][slots[at], firm] = NONE
                totals[to] += size
                totals[home] -= left
                parts[home] -= left
                moved = True
    return moved


def share_crowd(
    seating: Seating, firm: int, own: F64, slowness: F64, usable: Flags, able: Able, long_text: float
) -> bool:
    """Pass sessions to less crowded servers. `own` is our part of each crowd. Returns whether any moved.

    Any number go to a server that holds their text. Only a few go to another, once the last have arrived.
    """
    row, (slots, texts), moved = seating.servers[firm], seating.at_home(firm), False
    loads = (own + row["others_crowd"]) * slowness
    mean = (loads / slowness)[usable].sum() / (1 / slowness[usable]).sum()
    parts = own * (1 - mean / np.maximum(loads, 1e-9))
    places, sizes = seating.places[slots, firm], seating.slots["size"][slots]
    whole, order = texts["held"] >= sizes, np.argsort(sizes, kind="stable")
    tokens = _MOVED_TOKENS * bool((whole | places["fresh"]).all())
    waiting = order[(whole & ~places["pinned"])[order]].tolist()
    for must_hold in True, False:
        for at in list(waiting):
            home, copy, size = places["home"][at], places["copy"][at], sizes[at]
            weight = crowd_of(1, size, long_text)
            if parts[home] < _LEAST_PART * weight or not (must_hold or tokens > 0):
                continue
            after = loads + weight * slowness
            better = usable & (loads < mean) & (after < loads[home]) & able(slots[at])
            if must_hold:
                better &= (2 * seating.holdings(slots[at], firm) > size) | (np.arange(len(row)) == copy)
            if better.any():
                to = int(np.where(narrowed(better, row["share"] > 0), after, np.inf).argmin())
                seating.move(slots[at], firm, to)
                loads[to], loads[home] = after[to], loads[home] - weight * slowness[home]
                parts[home] -= weight
                tokens, moved = tokens - size * (not must_hold), True
                waiting.remove(at)
    return moved
