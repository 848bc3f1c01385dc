"""Finds the few tokens that have a chance at one position, and scores them.

    p = (1 - c) * rows + c * cache

`cache` and `c` are as in the n-gram models. A row holds whole probabilities, each at least what backing
off would give, so `rows` is the largest that any row says, and each row can be searched on its own.

A token is a candidate if its uniform draw is below some `odds` times its probability, in a row or in the
cache. So about that many are, at most.
"""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, I32, I64, U8
from enbanc.decoding.lanes import DRAWS, LANES, lowest_bit, lucky_lanes
from enbanc.decoding.noise import STRIDE, boost, scramble
from enbanc.jit import lean_kernel
from enbanc.models.distilled.count import TOKEN_BITS
from enbanc.models.distilled.folder import PROBABILITIES, TOP_CODE
from enbanc.models.distilled.table import ORDERS, RowIndex
from enbanc.models.distilled.tallies import Tallies, cell_of, cells_of
from enbanc.models.ngram.prefix import cache_share

_MOST_CANDIDATES = 255


class Candidates(NamedTuple):
    tokens: I32
    probabilities: F32
    scores: F32
    fades: F32
    """Working memory."""
    is_found: U8
    """By token. Between positions only banned tokens are set, so that they are never noted."""


class Position(NamedTuple):
    place: int
    """Where the trunk's tally is."""
    cached: int
    """How many tokens the cache term counts."""
    key: int
    heat: int


def new_candidates(banned: tuple[int, ...]) -> Candidates:
    room, is_found = _MOST_CANDIDATES + 1, np.zeros(1 << TOKEN_BITS, np.uint8)
    is_found[list(banned)] = 1
    probabilities, scores, fades = np.zeros((3, room), np.float32)
    return Candidates(np.zeros(room, np.int32), probabilities, scores, fades, is_found)


@lean_kernel
def _note(found: Candidates, count: int, token: int, probability: float) -> int:
    """Returns the new count. The first probability noted for a token stands."""
    found.tokens[count], found.probabilities[count] = token, probability
    is_new = (found.is_found[token] == 0) & (count < _MOST_CANDIDATES)
    found.is_found[token] |= is_new
    return count + int(is_new)


@lean_kernel
def _search_rows(
    found: Candidates, table: RowIndex, rows: I64, key: int, share: float, odds: int, rarest: float
) -> tuple[int, float]:
    """Note the rows' candidates. Returns how many they are, and the share that is left to the unigram."""
    count = 0
    for length in range(ORDERS - 1, -1, -1):
        row = table.rows[rows[length]]
        end, scale = int(np.int64(row["start"] + row["size"])), np.float32(share * odds * DRAWS / TOP_CODE**4)
        least_code = TOP_CODE * np.sqrt(np.sqrt(rarest / share))
        for first in range(row["start"], end, LANES):
            if table.codes[np.uint32(first)] < least_code:
                break
            lucky = lucky_lanes(table.tokens, table.codes, first, key, scale)
            lucky &= ~(-2 << min(end - first, LANES) - 1)
            while lucky:
                at, lucky = first + lowest_bit(lucky), lucky & lucky - 1
                count = _note(found, count, table.tokens[at], share * PROBABILITIES[table.codes[at]])
        share *= row["backoff"]
    return count, share


@lean_kernel
def search(
    found: Candidates,
    table: RowIndex,
    tallies: Tallies,
    rows: I64,
    branch: I32,
    position: Position,
    odds: int,
    rarest: float,
) -> int:
    """Returns how many candidates there are. No row is read beyond the probability `rarest`."""
    place, cached, key, heat = position
    each, (first, width) = cache_share(cached), cells_of(tallies, place)
    count, base = _search_rows(found, table, rows, key, float(1 - each * cached), odds, rarest)
    scale = np.float32(each * odds * DRAWS)
    for cell in range(first, first + width, LANES):
        lucky = lucky_lanes(tallies.tokens, tallies.counts, cell, key, scale)
        while lucky:
            token, lucky = tallies.tokens[cell + lowest_bit(lucky)], lucky & lucky - 1
            count = _note(found, count, token, base * table.unigram[token])
    for token in branch:
        if scramble(key, key + token * STRIDE) < scale:
            count = _note(found, count, token, base * table.unigram[token])
    for at in range(count):
        token, times = found.tokens[at], 0
        for drafted in range(len(branch)):
            times += branch[drafted] == token
        found.probabilities[at] += each * (times + tallies.counts[cell_of(tallies, first, width, token)])
        found.scores[at], found.is_found[token] = found.probabilities[at] * boost(key, token, heat), 0
    return count
