"""Counts the 2-, 3- and 4-grams of hundreds of millions of tokens, in bounded memory.

A gram's key holds its context's tokens, the latest first, and then the token that followed. Every
gram that depends on another has the same latest token, so text is counted in shards by that token.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from enbanc.decoding.arrays import I64, U16
from enbanc.jit import kernel

TOKEN_BITS = 16
LENGTHS = (1, 2, 3)
"""The lengths of context."""
SHARDS = 64

Keys = NDArray[np.uint64]
_TOKEN = np.uint64(TOKEN_BITS)
_LAST = np.uint64((1 << TOKEN_BITS) - 1)


class Level(NamedTuple):
    """The grams of one length that were seen often enough, in order of key, and their contexts."""

    contexts: Keys
    seen: I64
    """How often each context was seen, whatever followed."""
    shorter_context: I64
    """Each context without its oldest token, as an index into the level below."""
    tokens: U16
    counts: I64
    context: I64
    """The index of each gram's context."""
    shorter: I64
    """Each gram without its oldest token, as an index into the level below."""


def count_shard(texts: Sequence[U16], shard: int, least: int) -> list[Level]:
    """A level for each of `LENGTHS`, with the grams seen `least` times. Below them is the vocabulary."""
    keys = np.concatenate([_longest_grams(text, shard) for text in texts])
    tables = []
    for _ in LENGTHS:
        keys.sort()
        tables.append(_runs(keys, least))
        keys = _without_oldest(keys)
    levels: list[Level] = []
    lower = np.zeros(0, np.uint64)
    for grams, counts, context, contexts, seen in reversed(tables):
        tokens = (grams & _LAST).astype(np.uint16)
        if levels:
            shorter = np.searchsorted(lower, _without_oldest(grams))
            shorter_context = np.searchsorted(levels[-1].contexts, contexts >> _TOKEN)
        else:
            shorter, shorter_context = tokens.astype(np.int64), np.zeros(len(contexts), np.int64)
        levels.append(Level(contexts, seen, shorter_context, tokens, counts, context, shorter))
        lower = grams
    return levels


@kernel
def _without_oldest(grams: Keys) -> Keys:
    shorter: Keys = grams >> _TOKEN & ~_LAST | grams & _LAST
    return shorter


@kernel
def _longest_grams(text: U16, shard: int) -> Keys:
    places, count = np.empty(len(text), np.uint32), 0
    latest = text[2:-1]
    for at in range(len(latest)):
        places[np.uint32(count)] = at
        count += latest[at] % SHARDS == shard
    keys = np.empty(count, np.uint64)
    for index in range(count):
        key = np.uint64(0)
        for offset in (2, 1, 0, 3):
            key = key << _TOKEN | text[places[index] + offset]
        keys[index] = key
    return keys


@kernel
def _runs(keys: Keys, least: int) -> tuple[Keys, I64, I64, Keys, I64]:
    """The frequent grams among sorted keys, their counts and `context`; then `contexts` and `seen`."""
    room = len(keys) // least + 1
    grams, contexts = np.empty(room, np.uint64), np.empty(room, np.uint64)
    counts, context, seen = np.empty(room, np.int64), np.empty(room, np.int64), np.empty(room, np.int64)
    found = rows = gram_start = row_start = row_first = 0
    for at in range(len(keys)):
        key, end = keys[at], at + 1
        following = keys[end] if end < len(keys) else ~key
        grams[found], counts[found], context[found] = key, end - gram_start, rows
        found += (following != key) & (end - gram_start >= least)
        gram_start = end if following != key else gram_start
        closes = following >> _TOKEN != key >> _TOKEN
        contexts[rows], seen[rows] = key >> _TOKEN, end - row_start
        rows += closes & (found > row_first)
        row_start, row_first = (end, found) if closes else (row_start, row_first)
    return (
        grams[:found].copy(),
        counts[:found].copy(),
        context[:found].copy(),
        contexts[:rows].copy(),
        seen[:rows].copy(),
    )
