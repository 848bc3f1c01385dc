"""Proves a token that others may equal, which no cut-off can do.

A firm ranks its row by score, and equal scores by id. So every token that it left out ranks after each
one that its list has by rank. The boosts are known to all, which makes that a bound on each token's mass.
The bounds are blended just as masses are, and that arithmetic is monotonic, so no margin is needed.

This looks at the whole vocabulary for each firm, so it is tried only when no follow-up is left.
"""

import numpy as np

from enbanc.decoding.arrays import F64, I64, Flags, Records
from enbanc.decoding.blend import EXACT, Blend, rebuilding, rebuilt_mass
from enbanc.decoding.codes import WHOLE, entry_mass, entry_token
from enbanc.decoding.noise import mix
from enbanc.decoding.penalties import Penalty, add_times, drop, dropped_boost
from enbanc.decoding.proof import UNPROVEN
from enbanc.jit import kernel, lean_kernel


@kernel
def _boosts(size: int, terms: np.void, position: int, penalty: Penalty) -> F64:
    key, times, boosts = mix(terms["key"], position), np.zeros(size, np.int32), np.empty(size)
    add_times(times, penalty.output, 1)
    for token in range(size):
        steps = drop(times[token], penalty.frequency, penalty.presence)
        boosts[token] = dropped_boost(key, token, terms["heat"], steps)
    return boosts


@lean_kernel
def _last_ranked(listed: I64, masses: I64, boosts: F64, named: Flags, cutoff: float) -> tuple[float, int]:
    """A score and a negated id, which those of every token that was left out are below.

    A named token may be listed whatever its rank, unless it is the best of all.
    """
    last, best = (cutoff, 1), (-1.0, 1)
    for at in range(len(listed)):
        token = entry_token(listed[at])
        rank = masses[at] * boosts[token], -token
        if rank > best:
            best = rank
        if rank < last and not named[token]:
            last = rank
    return best if len(listed) and best < last else last


@lean_kernel
def _most_mass(boost: float, token: int, last: tuple[float, int]) -> int:
    """The largest mass with which a token would still rank after `last`."""
    mass = int(min(last[0] / boost, 2.0 * WHOLE)) + 1
    while mass and (mass * boost, -token) >= last:
        mass -= 1
    return mass


@kernel
def prove_tie(
    blend: Blend, entries: I64, spans: Records, terms: np.void, position: int, penalty: Penalty, named: I64
) -> int:
    """As `prove`. `named` has every token that the firms were asked for by name at this position."""
    size = len(blend.seat)
    boosts, is_named = _boosts(size, terms, position, penalty), np.zeros(size, np.bool_)
    least, most, row = np.zeros(size, np.int64), np.zeros(size, np.int64), np.empty(size, np.int64)
    is_named[named] = True
    for firm in range(len(spans)):
        span, unit = spans[firm], blend.units[firm]
        listed, masses = entries[span["start"] :][: span["count"]], np.empty(span["count"], np.int64)
        scale, fill = rebuilding(terms["rebuild"], span["missing"], size - len(blend.banned) - terms["top_k"])
        for at, entry in enumerate(listed):
            masses[at] = entry_mass(entry) if terms["rebuild"] == EXACT else rebuilt_mass(entry, scale, fill)
        last = _last_ranked(listed, masses, boosts, is_named, np.float64(span["cutoff"]))
        for token in range(size):
            row[token] = min(_most_mass(boosts[token], token, last), WHOLE)
        for at, entry in enumerate(listed):
            row[entry_token(entry)] = masses[at]
            least[entry_token(entry)] += unit * masses[at]
        most += unit * row
    most[blend.banned] = 0
    leader = np.argmax(least * boosts)
    most[leader] = least[leader]
    return int(leader) if least[leader] and np.argmax(most * boosts) == leader else UNPROVEN
