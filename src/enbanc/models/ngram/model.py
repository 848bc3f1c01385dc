"""The n-gram back end. It finds almost every list without writing out a whole row."""

import threading
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, I32, Batch, Lists, aligned
from enbanc.decoding.codes import UNIT
from enbanc.decoding.select import (
    Scratch,
    new_lists,
    new_scratch,
    position_key,
    prefix_of,
    select_among,
    select_row,
)
from enbanc.jit import lean_kernel
from enbanc.models.base import Model, States
from enbanc.models.ngram.folder import Arrays, read_model
from enbanc.models.ngram.luck import ODDS, Luck, lucky_at, new_luck, unlucky_score
from enbanc.models.ngram.mixture import Mixture, fill, new_mixture, spread


class _Workspace(NamedTuple):
    mixture: Mixture
    luck: Luck
    scratch: Scratch
    row: F32


@lean_kernel
def _score(arrays: Arrays, batch: Batch, banned: I32, eos: int, space: _Workspace, lists: Lists) -> None:
    """Choose among the named and the lucky tokens, and among all only if another could have mattered."""
    mixture, luck, scratch, row = space
    for index in range(len(batch.asks)):
        ask, (trunk, branch) = batch.asks[index], prefix_of(batch, index)
        lucky = lucky_at(luck, position_key(ask))
        count, base = fill(mixture, arrays, trunk, branch, lucky["tokens"][: lucky["count"]], banned, eos)
        if lucky["count"] and ask["k"] <= ODDS and ask["top_p"] >= UNIT:
            needed = select_among(mixture.probabilities[:count], mixture.tokens, ask, scratch, lists, index)
            if unlucky_score(luck, base, ask["heat"]) < needed:
                continue
        spread(row, mixture, count, arrays.unigram, base)
        select_row(row, ask, banned, scratch, lists, index)


class _PerThread(threading.local):
    def __init__(self, unigram: F32) -> None:
        size = len(unigram)
        self.space = _Workspace(
            new_mixture(size), new_luck(unigram), new_scratch(size), aligned(size).view(np.float32)
        )


class NgramModel(Model):
    """It keeps nothing of a prefix between calls, so there is no cache to go stale."""

    thread_safe = True
    state_bytes = 4
    """A token's whole state is the token."""

    def __init__(self, folder: Path) -> None:
        card, self._arrays, self.fingerprint = read_model(folder)
        self.vocabulary, self.context = card.vocabulary, card.context
        self._banned = np.array(card.vocabulary.banned, np.int32)
        self._thread = _PerThread(self._arrays.unigram)

    def probabilities(self, handle: int, prefix: I32) -> F32:
        arrays, mixture = self._arrays, self._thread.space.mixture
        trunk, row, no_more = (
            np.array(prefix, np.int32),
            np.empty_like(arrays.unigram),
            np.empty(0, np.uint16),
        )
        count, base = fill(mixture, arrays, trunk, trunk[:0], no_more, self._banned, self.vocabulary.eos)
        spread(row, mixture, count, arrays.unigram, np.float32(base))
        return row

    def save(self, handle: int, prefix: I32, start: int) -> States:
        return np.array(prefix[start:], np.int32)

    def restore(self, handle: int, prefix: I32, states: Sequence[States]) -> None:
        if not np.array_equal(np.concatenate([prefix[:0], *states]), prefix):
            raise ValueError("these are the states of another prefix")

    def score(self, batch: Batch) -> Lists:
        lists = new_lists(batch.asks, self.vocabulary.size)
        _score(self._arrays, batch, self._banned, self.vocabulary.eos, self._thread.space, lists)
        return lists
