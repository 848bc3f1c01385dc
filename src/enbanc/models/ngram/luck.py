"""Which tokens a position's noise favours enough to matter although no row names them.

A token is *lucky* if its uniform draw is at most `ODDS` times its unigram. So about that many are,
and one bound covers the scores of all the others. That depends on nothing but the position's key,
so every node at that position shares it, in this pass and in later ones. A token of the trunk is also
lucky if its draw is below `_PREFIX_ODDS` times what the cache term gives it.
"""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, I32, U16, Records, aligned
from enbanc.decoding.codes import UNIT, WHOLE
from enbanc.decoding.lanes import DRAWS, LANES, lowest_bit, lucky_lanes
from enbanc.decoding.noise import STRIDE, scramble
from enbanc.jit import lean_kernel
from enbanc.models.ngram.prefix import Counts
from enbanc.models.ngram.table import MAX_VOCABULARY

ODDS, _PREFIX_ODDS = 64, 512
_LUCKY = np.dtype([("key", np.int64), ("count", np.int16), ("tokens", np.uint16, 123)])  # 256 bytes
_REMEMBERED = 1 << 14
_COLUMNS = MAX_VOCABULARY // 32
"""The vocabulary is seen as a table, with a word for each column and a bit for each line."""
_ROUNDING = 1.01  # far more than codes and the noise's tables can add to a score


class Luck(NamedTuple):
    """One thread's working memory, and the positions that it has met lately."""

    limits: I32
    """The largest draw at which each token is lucky."""
    rarest: float
    positions: Records
    hits: I32
    columns: I32


def new_luck(unigram: F32) -> Luck:
    limits, hits, columns = aligned(len(unigram)), aligned(_COLUMNS), aligned(_COLUMNS)
    limits[:] = np.minimum(unigram.astype(np.float64) * ODDS * 2**31, 2**31 - 1)
    rarest = float(unigram[unigram > 0].min(initial=1))
    return Luck(limits, rarest, np.zeros(_REMEMBERED, _LUCKY), hits, columns)


@lean_kernel
def _sweep(luck: Luck, key: int, tokens: U16) -> int:
    limits, hits, columns = luck.limits, luck.hits, luck.columns
    for column in range(_COLUMNS):
        hits[column] = 0
    for first in range(0, len(limits), _COLUMNS):
        line, bit = limits[first : first + _COLUMNS], np.int32(1 << first // _COLUMNS)
        spread = np.uint32(key + first * STRIDE)
        for column in range(len(line)):
            hits[column] |= bit if scramble(key, spread) <= line[column] else np.int32(0)
            spread = np.uint32(spread + np.uint32(STRIDE))
    opened = count = 0
    for column in range(_COLUMNS):
        columns[np.uint32(opened)] = column
        opened += hits[column] != 0
    for column in columns[:opened]:
        lines = np.int64(np.uint32(hits[column]))
        while lines:
            if count == len(tokens):
                return 0
            last = (np.float64(lines).view(np.int64) >> 52) - 1023
            tokens[count], count, lines = last * _COLUMNS + column, count + 1, lines - (1 << last)
    return count


@lean_kernel
def lucky_tokens(luck: Luck, counts: Counts, each: np.float32, key: int, out: U16) -> int:
    """Write a position's lucky tokens, some perhaps twice. Returns how many, or 0 if they do not fit."""
    lucky: np.void = luck.positions[key & _REMEMBERED - 1]
    if lucky["key"] != key or lucky["count"] == 0:
        lucky["key"], lucky["count"] = key, _sweep(luck, key, lucky["tokens"])
    found, odds = int(np.int64(lucky["count"])), np.float32(each * _PREFIX_ODDS * DRAWS)
    for at in range(found):
        out[at] = lucky["tokens"][at]
    for first in range(0, counts.distinct[0] if found else 0, LANES):
        lanes = lucky_lanes(counts.tokens, counts.weights, first, key, odds)
        while lanes:
            out[found], found, lanes = counts.tokens[first + lowest_bit(lanes)], found + 1, lanes & lanes - 1
    return found


@lean_kernel
def unlucky_score(luck: Luck, base: np.float32, each: np.float32, heat: int) -> float:
    """A bound on the score of an unlucky token that no row names.

    It has `base` times its unigram, and `each` for every time that it occurs in the trunk. Its noise exceeds
    each part's limit, which is below 1. Up to a temperature of 1 the commonest such token does best, and
    above it the rarest.
    """
    common, cached = float(base) / ODDS, 1 / _PREFIX_ODDS
    if heat > UNIT:
        common *= (ODDS * luck.rarest) ** (1 - heat / UNIT)
        cached *= (_PREFIX_ODDS * float(each)) ** (1 - heat / UNIT)
    return float(_ROUNDING * WHOLE * (common + cached))
