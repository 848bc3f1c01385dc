"""The best of the tokens that no firm listed, to all of which `uniform` gives the same mass.

At a low temperature most of them tie, so bounds on their scores rule none out. Their draws still do: a
boost never rises with the draw, so a token beats an earlier one only if its draw is less.
"""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I32
from enbanc.decoding.noise import STRIDE, boost, scramble
from enbanc.decoding.penalties import Penalty, add_times, drop, dropped_boost
from enbanc.jit import lean_kernel

_BLOCK = 256
_OUT = -1
_MOST_DRAW = (1 << 31) - 1


class Sweep(NamedTuple):
    """Working memory, by token."""

    tokens: I32
    times: I32
    """Its count in the output, or `_OUT` if it needs no further look."""


def new_sweep(size: int) -> Sweep:
    return Sweep(np.arange(size, dtype=np.int32), np.zeros(size, np.int32))


@lean_kernel
def _least_draw(tokens: I32, key: int) -> int:
    least = np.int32(_MOST_DRAW)
    for at in range(len(tokens)):
        least = min(least, scramble(key, key + tokens[at] * STRIDE))
    return int(least)


@lean_kernel
def luckiest_unlisted(sweep: Sweep, listed: I32, banned: I32, key: int, heat: int, penalty: Penalty) -> int:
    """The token with the highest boost at the position of `key`, the lowest of equals; -1 if none is left."""
    tokens, times = sweep
    frequency, presence, output = penalty
    counted = output[: len(output) if frequency | presence else 0]
    times[:] = 0
    add_times(times, counted, 1)
    for token in listed:
        times[token] = _OUT
    for token in banned:
        times[token] = _OUT
    best, best_boost, least = -1, 0.0, _MOST_DRAW + 1
    for first in range(0, len(tokens), _BLOCK):
        block = tokens[first : first + _BLOCK]
        for token in block[: len(block) if _least_draw(block, key) < least else 0]:
            draw = scramble(key, key + token * STRIDE)
            if draw < least and times[token] == 0:
                least, its_boost = draw, boost(key, token, heat)
                if its_boost > best_boost:
                    best, best_boost = token, its_boost
    for token in counted:
        if times[token] > 0:
            its_boost = dropped_boost(key, token, heat, drop(times[token], frequency, presence))
            times[token] = _OUT
            if (its_boost, -token) > (best_boost, -best):
                best, best_boost = token, its_boost
    return int(best)
