"""Names every token whose score could reach a given least score, and few others.

A probability is a sum of terms, so the least score is divided between them. A token is *lucky* in a term
if that term alone, under the position's noise, could give it the term's part. One that is lucky in none
scores less than the whole.
"""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, F64, I32, I64, Records, aligned
from enbanc.decoding.codes import UNIT, WHOLE
from enbanc.decoding.lanes import DRAWS, LANES, draws_at_most, entries_reaching, lowest_bit, owned_words
from enbanc.decoding.noise import STRIDE, unscramble
from enbanc.decoding.select import as_bound
from enbanc.jit import inline_kernel
from enbanc.models.ngram.folder import Arrays
from enbanc.models.ngram.mixture import ROWS, Mixture, name, name_row, row_of
from enbanc.models.ngram.prefix import Counts

SHORT_ROW = LANES
"""A row of at most this size is named whole, and takes no part of the score."""
_UNIGRAM_PART = 0.65
_ROUNDING = 1.01  # far more than sums, codes and the noise's tables can add to a score
_TIER_GROWTH = 1.4
_WORDS_A_TOKEN = 1.5
"""The rest of the vocabulary is found by its draws once they are fewer than this many for each of a tier."""


class Tiers(NamedTuple):
    """The vocabulary in falling order of unigram, cut into whole lanes."""

    tokens: I32
    spreads: I32
    """Each token times `STRIDE`."""
    edges: I64
    tops: F64
    """The base 2 logarithm of each tier's largest unigram."""


def new_tiers(unigram: F32) -> Tiers:
    tokens = np.pad(np.argsort(-unigram, kind="stable"), (0, -len(unigram) % LANES), "edge")
    spreads, edges = aligned(len(tokens)), [0]
    spreads[:] = (tokens * STRIDE).astype(np.int32)
    while edges[-1] < len(tokens):
        edges.append(min((int(edges[-1] * _TIER_GROWTH) // LANES + 2) * LANES, len(tokens)))
    tops = np.log2(np.maximum(unigram[tokens[edges[:-1]]], 1e-30), dtype=np.float64)
    return Tiers(tokens.astype(np.int32), spreads, np.array(edges), tops)


@inline_kernel
def _name_in_row(out: Mixture, count: int, entries: Records, key: int, heat: int, least: float) -> int:
    """Name those whose share times boost could be `least`. The row must have at least `LANES` entries."""
    floor = as_bound(least * WHOLE, heat)
    for block in range(0, len(entries), LANES):
        first = min(block, len(entries) - LANES)
        lanes = entries_reaching(entries, first, key, heat, floor)
        while lanes:
            count, lanes = (
                name(out, count, entries[np.uint32(first + lowest_bit(lanes))]["token"]),
                lanes & lanes - 1,
            )
    return count


@inline_kernel
def _name_in_unigram(out: Mixture, count: int, tiers: Tiers, key: int, heat: int, least: float) -> int:
    """Name those whose unigram times boost could be `least`.

    A token needs a draw below `(unigram / least) ** (1 / temperature)`. For rare tokens there are fewer
    such draws than tokens, so the hash is run backwards to see which token has each.
    """
    octaves, steepness = np.log2(least), UNIT / max(heat, 1)
    for tier in range(len(tiers.tops)):
        start, end = tiers.edges[tier], tiers.edges[tier + 1]
        exponent = min(max((tiers.tops[tier] - octaves) * steepness, -40.0), 0.0)
        # A float's bits, read as its logarithm, make a power of 2 that is never too small.
        power = np.int64((exponent + 1023) * 2.0**52).view(np.float64)
        limit = min(int(power * DRAWS * _ROUNDING), (1 << 31) - 1)
        if 2 * limit < min(_WORDS_A_TOKEN * (end - start), len(tiers.tokens) - start):
            for first in range(0, 2 * limit + 2, LANES):
                lanes = owned_words(first, key, len(out.seats))
                while lanes:
                    count, lanes = (
                        name(out, count, unscramble(key, first + lowest_bit(lanes))),
                        lanes & lanes - 1,
                    )
            break
        for first in range(start, end, LANES):
            lanes = draws_at_most(tiers.spreads, first, key, limit)
            while lanes:
                count, lanes = name(out, count, tiers.tokens[first + lowest_bit(lanes)]), lanes & lanes - 1
    return count


@inline_kernel
def name_lucky(
    out: Mixture,
    arrays: Arrays,
    tiers: Tiers,
    terms: np.void,
    counts: Counts,
    key: int,
    heat: int,
    least: float,
) -> int:
    """Name every token whose score is `least` or more. Returns how many are named."""
    least, parts = least / (WHOLE * _ROUNDING), 1
    for size in terms["sizes"]:
        parts += size > SHORT_ROW
    part, count = least * (1 - _UNIGRAM_PART) / parts, 0
    for row in range(ROWS):
        entries, share = row_of(arrays, terms, row)
        if len(entries) <= SHORT_ROW:
            count = name_row(out, count, entries)
        else:
            count = _name_in_row(out, count, entries, key, heat, part / np.float64(share))
    count = _name_in_row(
        out, count, counts.entries[: max(counts.size[0], LANES)], key, heat, part / terms["each"]
    )
    return _name_in_unigram(out, count, tiers, key, heat, least * _UNIGRAM_PART / terms["base"])
