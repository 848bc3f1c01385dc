"""Fits a sparse 4-gram to counts of sampled text.

Sampled text is mostly the blend's own smoothing, so the usual estimators learn noise from it. Here a gram
is stored only for its *excess*: the count that neither the cache term nor the shorter context explains.
What is not stored is passed to the shorter context as its count. Each depends on the other, so the two are
fitted in turns. See journal/distilling.md.
"""

from collections.abc import Sequence
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, F64, I64
from enbanc.jit import lean_kernel
from enbanc.models.distilled.count import Level
from enbanc.models.distilled.folder import (
    ENTRY_BYTES,
    ROW_BYTES,
    Rows,
    Unsorted,
    bytes_of,
    packed,
    row_hashes,
)

_DISCOUNT = 1.1
"""Taken off each excess, since those that pass the test below are more often lucky than not."""
_SIGMAS = 1.3
"""An excess is worth only what it has beyond this many standard deviations of the explained count."""
_TILT = 0.15
"""Below a temperature of 1 a row's likelier tokens matter more: worth grows as this power of the count."""
_LEAST_PRICE = 0.3
"""The worth, in counts, that an entry needs even when there is room to spare."""
_FIRST_BACKOFF = 0.1
_TURNS = 6
_UNIGRAM_FLOOR = 0.005
"""The unigram gets at least this share of a token's count, whatever the rest seems to explain."""


class _Fit(NamedTuple):
    """The state of one level. The first three columns are by gram and the others by context."""

    probability: F32
    kept: F32
    """The excess that is stored, or 0."""
    taken: F32
    """The count that longer grams have kept."""
    backoff: F32
    total: F32
    """The count that neither the cache term nor longer contexts explain."""
    row_taken: F32


def _new_fit(grams: int, contexts: int) -> _Fit:
    by_gram, by_context = np.zeros((3, grams), np.float32), np.zeros((3, contexts), np.float32)
    by_context[0] = _FIRST_BACKOFF
    return _Fit(*by_gram, *by_context)


@lean_kernel
def _keep_row(level: Level, fit: _Fit, lower: _Fit, cached: F64, grams: range, price: float) -> float:
    """Choose what the `grams` of one context keep, given its back-off. Returns the sum."""
    context, most, kept, profit = level.context[grams.start], 1.0, 0.0, 0.0
    passed = fit.backoff[context] * fit.total[context]
    for gram in grams:
        most = max(most, level.counts[gram] - fit.taken[gram])
    for gram in grams:
        count = level.counts[gram] - fit.taken[gram]
        explained = (
            level.seen[context] * cached[level.tokens[gram]] + passed * lower.probability[level.shorter[gram]]
        )
        excess = count - explained - _DISCOUNT
        worth = excess - _SIGMAS * np.sqrt(explained)
        if worth > price:
            worth *= (count / most) ** _TILT
        fit.kept[gram] = excess if worth > price else 0
        kept, profit = kept + fit.kept[gram], profit + max(worth - price, 0)
    scale = 0.0 if profit * ENTRY_BYTES <= price * ROW_BYTES else min(1, (fit.total[context] - 0.5) / kept)
    for gram in grams:
        fit.kept[gram] *= scale
    return kept * scale


@lean_kernel
def _pass_down(level: Level, fit: _Fit, lower: _Fit, cached: F64, price: float) -> int:
    """Refit a level to the one below, and tell that one what is taken. Returns the bytes that it needs."""
    lower.taken[:], lower.row_taken[:] = 0, 0
    uncached, start, size = 1 - cached.sum(), 0, 0
    for context in range(len(level.seen)):
        end, kept = start, 0.0
        while end < len(level.context) and level.context[end] == context:
            end += 1
        fit.total[context] = max(level.seen[context] * uncached - fit.row_taken[context], 1)
        for _ in range(2):
            kept = _keep_row(level, fit, lower, cached, range(start, end), price)
            fit.backoff[context] = 1 - kept / fit.total[context]
        lower.row_taken[level.shorter_context[context]] += kept + fit.row_taken[context]
        for gram in range(start, end):
            lower.taken[level.shorter[gram]] += fit.kept[gram] + fit.taken[gram]
            size += ENTRY_BYTES * (fit.kept[gram] > 0)
        start, size = end, size + ROW_BYTES * (kept > 0)
    return size


@lean_kernel
def _build_up(level: Level, fit: _Fit, lower: _Fit) -> None:
    for gram in range(len(level.counts)):
        context, backed_off = level.context[gram], lower.probability[level.shorter[gram]]
        fit.probability[gram] = fit.kept[gram] / fit.total[context] + fit.backoff[context] * backed_off


class _Shard:
    def __init__(self, levels: Sequence[Level], unigram: F32) -> None:
        self.root = _new_fit(len(unigram), 1)._replace(probability=unigram)
        fits = [self.root, *(_new_fit(len(level.counts), len(level.seen)) for level in levels)]
        self._steps = list(zip(levels, fits[1:], fits, strict=False))
        for level, fit, _ in self._steps:
            fit.probability[:] = (level.counts - 1) / level.seen[level.context]

    def turn(self, cached: F64, price: float) -> int:
        size = sum(_pass_down(level, fit, lower, cached, price) for level, fit, lower in self._steps[::-1])
        for step in self._steps:
            _build_up(*step)
        return size

    def rows(self) -> list[Unsorted]:
        found = []
        for length, (level, fit, _) in enumerate(self._steps, 1):
            stored = fit.kept > 0
            used, sizes = np.unique(level.context[stored], return_counts=True)
            hashes = row_hashes(level.contexts[used], length)
            found.append(
                Unsorted(hashes, fit.backoff[used], sizes, level.tokens[stored], fit.probability[stored])
            )
        return found


def fit(counted: Sequence[Sequence[Level]], counts: I64, from_cache: F64, room: int, pool: Executor) -> Rows:
    """Rows of at most `room` bytes, from each shard's levels.

    `counts` says how often each token was written, and `from_cache` how often the cache term would have.
    """
    written = np.flatnonzero(counts)
    unigram = np.zeros(len(counts), np.float32)
    unigram[:] = sum(np.bincount(levels[0].tokens, minlength=len(counts)) for levels in counted)
    unigram /= max(unigram.sum(), 1)
    shards = list(pool.map(lambda levels: _Shard(levels, unigram), counted))
    cached, price, turns = from_cache / counts.sum(), _LEAST_PRICE, 0
    room -= bytes_of(rows=1, entries=len(written))
    while True:
        size = sum(pool.map(_Shard.turn, shards, [cached] * len(shards), [price] * len(shards)))
        left = counts - from_cache - sum(shard.root.taken for shard in shards)
        unigram[:] = np.maximum(left, _UNIGRAM_FLOOR * counts)
        unigram /= unigram.sum()
        turns += 1
        wasteful = size < 0.95 * room and price > _LEAST_PRICE
        if size <= room and turns >= (3 * _TURNS if wasteful else _TURNS):
            break
        # A gram seen twice is worth about nothing, and the size falls no faster than the count needed rises.
        price = max((price + 2) * size / (0.99 * room) - 2, _LEAST_PRICE)
    root = Unsorted(
        row_hashes(np.zeros(1, np.uint64), 0),
        np.ones(1, np.float32),
        np.array([len(written)]),
        written.astype(np.uint16),
        unigram[written],
    )
    # Of two rows with one hash the later is found, so the root comes last.
    return packed([*(rows for found in pool.map(_Shard.rows, shards) for rows in found), root])
