"""The n-gram back end. It finds almost every list without writing out a whole row."""

import threading
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, I32, U16, Batch, Lists, aligned
from enbanc.decoding.codes import UNIT
from enbanc.decoding.select import Scratch, new_lists, new_scratch, position_key, prefix_of, select_among
from enbanc.jit import lean_kernel
from enbanc.models.base import Model, States
from enbanc.models.ngram.folder import Arrays, read_model
from enbanc.models.ngram.luck import ODDS, Luck, lucky_tokens, new_luck, unlucky_score
from enbanc.models.ngram.mixture import Mixture, fill, new_mixture, spread
from enbanc.models.ngram.nucleus import Ranking, rank, sparse_nucleus
from enbanc.models.ngram.prefix import Counts, cache_share, count_trunk, new_counts


class _Workspace(NamedTuple):
    mixture: Mixture
    counts: Counts
    luck: Luck
    scratch: Scratch
    row: F32
    lucky: U16


@lean_kernel
def _score(
    arrays: Arrays, ranking: Ranking, controls: tuple[I32, int], batch: Batch, space: _Workspace, lists: Lists
) -> None:
    """Choose among the named and the lucky tokens, and among all only if another could have mattered."""
    mixture, counts, luck, scratch, row, lucky = space
    asks, head, counted = batch.asks, scratch.head, (-1, -1)
    for index in range(len(asks)):
        ask, prefix = asks[index], prefix_of(batch, index)
        if counted != (ask["trunk"], ask["trunk_size"]):
            counted = ask["trunk"], ask["trunk_size"]
            count_trunk(counts, prefix[0])
        sparse = ask["k"] <= ODDS and ask["top_p"] >= UNIT
        each = cache_share(max(len(prefix[0]) + len(prefix[1]) - 1, 0))
        found = lucky_tokens(luck, counts, each, position_key(ask), lucky) if sparse else 0
        # One call of each kernel serves every case, since each call would be compiled on its own.
        while True:
            also = lucky[:found] if found else counts.tokens[: counts.distinct[0]]
            count, base = fill(mixture, arrays, counts, prefix, also, controls, False)
            probabilities, tokens = mixture.probabilities[:count], mixture.tokens
            if ask["top_p"] < UNIT:
                size = sparse_nucleus(head, mixture, count, ranking, arrays.unigram, base, ask["top_p"])
                probabilities, tokens = head.probabilities[:size], head.tokens
            elif not found:
                spread(row, mixture, count, arrays.unigram, base)
                probabilities, tokens = row, scratch.every_token
            needed = select_among(probabilities, tokens, ask, scratch, lists, index)
            if not found or unlucky_score(luck, base, each, ask["heat"]) < needed:
                break
            found = 0


@lean_kernel
def _whole_row(
    arrays: Arrays, controls: tuple[I32, int], prefix: I32, mixture: Mixture, counts: Counts, row: F32
) -> None:
    count_trunk(counts, prefix)
    also = counts.tokens[: counts.distinct[0]]
    count, base = fill(mixture, arrays, counts, (prefix, prefix[:0]), also, controls, True)
    spread(row, mixture, count, arrays.unigram, base)


class _PerThread(threading.local):
    def __init__(self, unigram: F32) -> None:
        size = len(unigram)
        row, lucky = aligned(size).view(np.float32), np.empty(2 * size, np.uint16)
        self.space = _Workspace(
            new_mixture(size), new_counts(size), new_luck(unigram), new_scratch(size), row, lucky
        )


class NgramModel(Model):
    """It keeps nothing of a prefix between calls, so there is no cache to go stale."""

    thread_safe = True
    state_bytes = 4
    """A token's whole state is the token."""

    def __init__(self, folder: Path) -> None:
        card, self._arrays, self.fingerprint = read_model(folder)
        self.vocabulary, self.context = card.vocabulary, card.context
        self._controls = np.array(card.vocabulary.banned, np.int32), card.vocabulary.eos
        self._ranking, self._thread = rank(self._arrays.unigram), _PerThread(self._arrays.unigram)

    def probabilities(self, handle: int, prefix: I32) -> F32:
        space, row = self._thread.space, np.empty_like(self._arrays.unigram)
        _whole_row(self._arrays, self._controls, np.array(prefix, np.int32), space.mixture, space.counts, row)
        return row

    def save(self, handle: int, prefix: I32, start: int) -> States:
        return np.array(prefix[start:], np.int32)

    def restore(self, handle: int, prefix: I32, states: Sequence[States]) -> None:
        if not np.array_equal(np.concatenate([prefix[:0], *states]), prefix):
            raise ValueError("these are the states of another prefix")

    def score(self, batch: Batch) -> Lists:
        lists = new_lists(batch.asks, self.vocabulary.size)
        _score(self._arrays, self._ranking, self._controls, batch, self._thread.space, lists)
        return lists
