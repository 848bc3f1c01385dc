"""The weighted blend of the firms' lists at one position, and the token that it defines."""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F64, I32, I64, Records
from enbanc.decoding.codes import WHOLE, entry_mass, entry_token
from enbanc.decoding.noise import mix
from enbanc.decoding.penalties import Penalty, penalised_boost
from enbanc.decoding.unlisted import Sweep, luckiest_unlisted, new_sweep
from enbanc.domain.roster import Roster
from enbanc.jit import lean_kernel

EXACT, RENORMALIZE, UNIFORM = range(3)

SPAN = [("start", np.int64), ("count", np.int32), ("cutoff", np.float32)]
"""The fields that locate one firm's list among the entries. A count of -1 is a list yet to come."""


class Blend(NamedTuple):
    """A roster's constants, and the working memory to blend one position at a time."""

    units: I64
    banned: I32
    seat: I32
    """Each token's place among the candidates, or -1."""
    tokens: I32
    sums: I64
    loudest: I64
    """The largest part of each sum that one firm gave."""
    scores: F64


def new_blend(roster: Roster) -> tuple[Blend, Sweep]:
    size = roster.vocabulary.size
    units, banned = np.array(roster.units(), np.int64), np.array(roster.vocabulary.banned, np.int32)
    seat, tokens = np.full(size, -1, np.int32), np.empty(size + 1, np.int32)
    sums, loudest = np.zeros((2, size + 1), np.int64)
    return Blend(units, banned, seat, tokens, sums, loudest, np.empty(size)), new_sweep(size)


@lean_kernel
def missing_mass(listed: I64) -> int:
    kept = 0
    for entry in listed:
        kept += entry_mass(entry)
    return max(WHOLE - kept, 0)


@lean_kernel
def rebuilding(mode: int, missing: int, unlisted: int) -> tuple[float, int]:
    """A plain reconstruction: the factor for the masses in the top K, and the mass of each other token."""
    if mode == RENORMALIZE:
        return WHOLE / (WHOLE - missing), 0
    return 1.0, missing // max(unlisted, 1)


@lean_kernel
def rebuilt_mass(entry: int, scale: float, fill: int) -> int:
    """An entry with code 0 stands for a token outside the top K."""
    mass = entry_mass(entry)
    return int(mass * scale) if mass else fill


@lean_kernel
def tally(
    blend: Blend, entries: I64, spans: Records, mode: int, key: int, heat: int, penalty: Penalty
) -> tuple[int, int, float]:
    """Rebuild and add up the lists that have come, and score every listed token.

    Returns the number of candidates, the sum that each unlisted token has, and the weighted dropped mass.
    """
    units, banned, seat, tokens, sums, loudest, scores = blend
    count, shared, dropped = 0, 0, 0
    for span in spans:  # The lists lie far apart. Touching them all first overlaps the cache misses.
        if span["count"] > 0:
            sums[0] += entries[span["start"]] ^ entries[span["start"] + span["count"] - 1]
    for firm in range(len(spans)):
        span = spans[firm]
        if span["count"] < 0:
            continue
        start, end = span["start"], span["start"] + span["count"]
        scale, fill = 1.0, 0
        if span["cutoff"] > 0 and mode != EXACT:
            missing = missing_mass(entries[start:end])
            dropped += units[firm] * missing
            scale, fill = rebuilding(mode, missing, len(seat) - len(banned) - span["count"])
        shared += units[firm] * fill
        unit = units[firm]
        for entry in entries[start:end]:  # Read as unsigned, a seat of -1 is beyond every place.
            token, free = np.uint32(entry_token(entry)), np.uint32(count)
            tokens[free], sums[free], loudest[free] = token, 0, 0
            seat[token] = place = min(np.uint32(seat[token]), free)
            count += place == free
            part = unit * (entry_mass(entry) if mode == EXACT else rebuilt_mass(entry, scale, fill) - fill)
            sums[place], loudest[place] = sums[place] + part, max(loudest[place], part)
    for at in range(count):
        seat[tokens[at]] = -1
        sums[at] += shared
        scores[at] = sums[at] * penalised_boost(key, tokens[at], heat, penalty)
    return count, shared, dropped / WHOLE / units.sum()


@lean_kernel
def leader(tokens: I32, scores: F64, count: int) -> int:
    """The place of the best candidate, with ties to the lowest token; -1 if there is none."""
    best = -1
    for at in range(count):
        if best < 0 or (scores[at], -tokens[at]) > (scores[best], -tokens[best]):
            best = at
    return best


@lean_kernel
def first_allowed(banned: I32) -> int:
    """The token that a blend of nothing but zeros defines."""
    token = 0
    while token in banned:
        token += 1
    return token


@lean_kernel
def decide(
    blend: Blend,
    sweep: Sweep,
    entries: I64,
    spans: Records,
    mode: int,
    key: int,
    position: int,
    heat: int,
    penalty: Penalty,
) -> tuple[int, float]:
    """The token that plain top-K lists define at `position`, and the weighted dropped mass."""
    position_key = mix(key, position)
    count, shared, dropped = tally(blend, entries, spans, mode, position_key, heat, penalty)
    if shared:
        # Unlisted tokens all have the same sum, so only the luckiest of them can win.
        token = luckiest_unlisted(sweep, blend.tokens[:count], blend.banned, position_key, heat, penalty)
        if token >= 0:
            blend.tokens[count] = token
            blend.scores[count] = shared * penalised_boost(position_key, token, heat, penalty)
            count += 1
    if count == 0:
        return first_allowed(blend.banned), dropped
    return int(blend.tokens[leader(blend.tokens, blend.scores, count)]), dropped
