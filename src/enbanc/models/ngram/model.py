"""The n-gram model's probabilities.

    p = (1 - c) * (public + adapted) / 2 + c * cache

`public` is the base. `adapted` is the model's own rows, which back off to all of `public`. `cache`
is the frequency of each token in the prefix. All of it is float32 arithmetic in a fixed order.
"""

import threading
from pathlib import Path

import numpy as np

from enbanc.decoding.arrays import F32, I32, Batch, Lists, Records
from enbanc.decoding.select import Scratch, new_lists, new_scratch, select_row
from enbanc.jit import kernel
from enbanc.models.base import Model
from enbanc.models.ngram.folder import Arrays, read_model
from enbanc.models.ngram.table import MAX_VOCABULARY, TOKEN_BITS, find

_CACHE_ONE_IN = 10
_CACHE_RAMP = 20  # a prefix of this many tokens gives the cache half of its full share
_NO_CONTEXT = 0
_LINE = 64


@kernel
def _contexts(trunk: I32, branch: I32, banned: I32, eos: int) -> tuple[int, int, int]:
    """The keys of the last one, two and three tokens. BOS reads as the EOS between two documents."""
    packed, length = 0, min(3, len(trunk) + len(branch))
    for back in range(length):
        token = branch[-1 - back] if back < len(branch) else trunk[len(branch) - 1 - back]
        for control in banned:
            token = eos if token == control else token
        packed |= (token & (MAX_VOCABULARY - 1)) << TOKEN_BITS * back
    one, two, three = 1 << TOKEN_BITS, 1 << 2 * TOKEN_BITS, 1 << 3 * TOKEN_BITS
    return (
        one | packed & (one - 1) if length >= 1 else _NO_CONTEXT,
        two | packed & (two - 1) if length >= 2 else _NO_CONTEXT,
        three | packed if length >= 3 else _NO_CONTEXT,
    )


@kernel
def _rows(slots: Records, contexts: tuple[int, int, int]) -> tuple[np.void, np.void, np.void]:
    one, two, three = contexts
    return slots[find(slots, one)], slots[find(slots, two)], slots[find(slots, three)]


@kernel
def _left_over(rows: tuple[np.void, np.void, np.void], share: np.float32) -> np.float32:
    for row in rows:
        share *= row["backoff"]
    return share


@kernel
def _add_rows(out: F32, entries: Records, rows: tuple[np.void, np.void, np.void], share: np.float32) -> None:
    for row in rows[::-1]:
        seen = entries[row["start"] : row["start"] + row["size"]]
        for at in range(len(seen)):
            out[seen[at]["token"]] += share * seen[at]["share"]
        share *= row["backoff"]


@kernel
def _add_cache(out: F32, tokens: I32, each: np.float32) -> None:
    for at in range(len(tokens)):
        token = np.uint32(tokens[at])
        if token < len(out):
            out[token] += each


@kernel
def _fill(out: F32, arrays: Arrays, trunk: I32, branch: I32, banned: I32, eos: int) -> None:
    contexts = _contexts(trunk, branch, banned, eos)
    public, own = _rows(arrays.public_slots, contexts), _rows(arrays.own_slots, contexts)
    # The first token is BOS, and is not cached.
    trunk, branch = (trunk[1:], branch) if len(trunk) else (trunk, branch[1:])
    cached = len(trunk) + len(branch)
    each = np.float32(1 / (_CACHE_ONE_IN * (cached + _CACHE_RAMP)))
    half = (np.float32(1) - each * np.float32(cached)) * np.float32(0.5)
    public_share = half + _left_over(own, half)
    unigram, unigram_share = arrays.unigram, _left_over(public, public_share)
    for token in range(len(out)):
        out[token] = unigram_share * unigram[token]
    _add_rows(out, arrays.public_entries, public, public_share)
    _add_rows(out, arrays.own_entries, own, half)
    _add_cache(out, trunk, each)
    _add_cache(out, branch, each)
    for control in banned:
        out[control] = 0


@kernel
def _score(
    arrays: Arrays, batch: Batch, banned: I32, eos: int, row: F32, scratch: Scratch, lists: Lists
) -> None:
    for position in range(len(batch.asks)):
        ask = batch.asks[position]
        trunk = batch.tokens[ask["trunk"] : ask["trunk"] + ask["trunk_size"]]
        branch = batch.tokens[ask["branch"] : ask["branch"] + ask["branch_size"]]
        _fill(row, arrays, trunk, branch, banned, eos)
        select_row(row, ask, banned, scratch, lists, position)


class _Workspace(threading.local):
    def __init__(self, size: int) -> None:
        self.scratch = new_scratch(size)
        memory = np.empty(size + _LINE, np.float32)
        self.row = memory[-memory.ctypes.data % _LINE // memory.itemsize :][:size]


class NgramModel(Model):
    """It keeps nothing between calls, so there is no cache to go stale."""

    thread_safe = True

    def __init__(self, folder: Path) -> None:
        card, self._arrays, self.fingerprint = read_model(folder)
        self.vocabulary, self.context = card.vocabulary, card.context
        self._banned = np.array(card.vocabulary.banned, np.int32)
        self._workspace = _Workspace(card.vocabulary.size)

    def probabilities(self, handle: int, prefix: I32) -> F32:
        row = np.empty(self.vocabulary.size, np.float32)
        trunk = np.array(prefix, np.int32)
        _fill(row, self._arrays, trunk, trunk[:0], self._banned, self.vocabulary.eos)
        return row

    def score(self, batch: Batch) -> Lists:
        lists, space = new_lists(batch.asks, self.vocabulary.size), self._workspace
        _score(self._arrays, batch, self._banned, self.vocabulary.eos, space.row, space.scratch, lists)
        return lists
