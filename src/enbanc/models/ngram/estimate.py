"""Two standard estimators of interpolated n-gram models (Chen and Goodman, 1998).

Everything is counted in integers, and each probability comes from a fixed sequence of IEEE
operations, so the tables are the same bytes on every machine.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, F64, I32, I64
from enbanc.domain.roster import Vocabulary
from enbanc.models.ngram.table import ORDER, SLOT, Table, entry_type, hashed, token_bits

_FALLBACK_DISCOUNTS = (0.0, 0.5, 1.0, 1.5)


class Base(NamedTuple):
    """A complete model: every token that may be written has some probability in `unigram`."""

    unigram: F32
    table: Table


class _Counts(NamedTuple):
    """The distinct grams of one length, in order. Those that share a context make a row."""

    length: int
    size: int
    """The vocabulary's."""
    contexts: I64
    tokens: I64
    counts: I64

    def rows(self) -> tuple[I64, I64, I64]:
        """The context, start and size of each row."""
        return np.unique(self.contexts, return_index=True, return_counts=True)


def kneser_ney(documents: Sequence[I32], order: int, vocabulary: Vocabulary) -> Base:
    """Modified Kneser-Ney, down to a uniform distribution."""
    counts = _count(documents, order, vocabulary)
    levels = [_discounted(counts)]
    while counts.length > 1:
        # A shorter gram counts once for each token that was seen before it.
        length = counts.length - 1
        shorter = counts.contexts % (1 << token_bits(counts.size) * (length - 1))
        counts = _distinct(length, counts.size, shorter, counts.tokens)
        levels.append(_discounted(counts))
    root, seen = levels.pop()
    unigram = np.full(
        vocabulary.size, root["backoff"][0] / np.float32(vocabulary.size - len(vocabulary.banned))
    )
    unigram[seen["token"]] += seen["share"]
    unigram[list(vocabulary.banned)] = 0
    return Base(unigram, hashed(levels, vocabulary.size))


def witten_bell(documents: Sequence[I32], vocabulary: Vocabulary) -> Table:
    """Witten-Bell, down to the bigram. What that leaves over goes to the model being adapted."""
    levels = []
    for length in range(ORDER, 1, -1):
        counts = _count(documents, length, vocabulary)
        _, starts, sizes = counts.rows()
        levels.append(_level(counts, counts.counts, sizes, np.add.reduceat(counts.counts, starts) + sizes))
    return hashed(levels, vocabulary.size)


def _count(documents: Sequence[I32], length: int, vocabulary: Vocabulary) -> _Counts:
    """Read the documents as one stream with EOS around each."""
    boundary = np.array([vocabulary.eos])
    parts = [part for document in documents for part in (document, boundary)]
    stream = np.concatenate([boundary, *parts], dtype=np.int64)
    tokens = stream[length - 1 :]
    contexts = np.zeros_like(tokens)
    for offset in range(length - 1):
        contexts = contexts << token_bits(vocabulary.size) | stream[offset : offset + len(tokens)]
    return _distinct(length, vocabulary.size, contexts, tokens)


def _distinct(length: int, size: int, contexts: I64, tokens: I64) -> _Counts:
    """A whole gram may not fit in 64 bits, so its context's rank stands in for the context."""
    distinct, ranks = np.unique(contexts, return_inverse=True)
    grams, counts = np.unique(ranks * size + tokens, return_counts=True)
    return _Counts(length, size, distinct[grams // size], grams % size, counts)


def _discounted(counts: _Counts) -> Table:
    _, starts, _ = counts.rows()
    kinds, discounts = np.minimum(counts.counts, 3), _discounts(counts.counts)
    once, twice, more = (np.add.reduceat(kinds == kind, starts, dtype=np.int64) for kind in (1, 2, 3))
    spared = discounts[1] * once + discounts[2] * twice + discounts[3] * more
    return _level(counts, counts.counts - discounts[kinds], spared, np.add.reduceat(counts.counts, starts))


def _discounts(counts: I64) -> F64:
    """What to take off a count of 0, 1, 2 and 3 or more. A text too small to tell gets fixed values."""
    times = [int(np.count_nonzero(counts == count)) for count in range(5)]
    if not all(times[1:]):
        return np.array(_FALLBACK_DISCOUNTS)
    ratio = times[1] / (times[1] + 2 * times[2])
    discounts = [count - (count + 1) * ratio * times[count + 1] / times[count] for count in (1, 2, 3)]
    return np.array([0.0, *discounts] if min(discounts) > 0 else _FALLBACK_DISCOUNTS)


def _level(counts: _Counts, kept: F64 | I64, spared: F64 | I64, totals: I64) -> Table:
    """Rows not yet hashed. Each gram keeps a part of its row's total, and the rest is spared."""
    contexts, starts, sizes = counts.rows()
    rows = np.zeros(len(contexts), SLOT)
    rows["context"] = contexts | 1 << token_bits(counts.size) * (counts.length - 1)
    rows["start"], rows["size"], rows["backoff"] = starts, sizes, spared / totals
    entries = np.zeros(len(kept), entry_type(counts.size))
    entries["token"], entries["share"] = counts.tokens, kept / np.repeat(totals, sizes)
    return Table(rows, entries)
