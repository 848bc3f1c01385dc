"""The distilled drafter's guesses. A list may be short, and now and then lacks a token that belongs in it."""

from pathlib import Path

import numpy as np

from enbanc.decoding.arrays import ASK, F32, I32, I64, Batch, Lists
from enbanc.decoding.codes import UNIT, code_of
from enbanc.decoding.noise import boost_of
from enbanc.decoding.penalties import drop, is_penalised, times_in
from enbanc.decoding.select import new_lists, position_key, prefix_of
from enbanc.jit import lean_kernel
from enbanc.models.base import Model
from enbanc.models.distilled.folder import PROBABILITIES, read_drafter
from enbanc.models.distilled.search import Candidates, Position, new_candidates, search
from enbanc.models.distilled.table import ORDERS, RowIndex, entries_of, find_rows, new_index
from enbanc.models.distilled.tallies import Tallies, catch_up, new_tallies, release
from enbanc.models.ngram.folder import CONTEXT
from enbanc.models.ngram.prefix import cache_share

_ODDS, _NUCLEUS_ODDS = 16, 128
"""Enough candidates to find the winner, and enough to tell where the nucleus ends."""
_RAREST = 5e-7
"""At temperature 1, tokens less likely than this win too seldom to be worth a look."""
_COOLEST = 0.7
"""At temperature T the limit is `_RAREST ** T`. Below this one, little more time would be saved."""
_FADING = 6
"""How sharply a token fades beyond the nucleus. Each firm cuts its own row, so the edge is blurred."""


@lean_kernel
def _leader_probability(found: Candidates, count: int) -> float:
    best = probability = 0.0
    for at in range(count):
        if found.scores[at] > best:
            best, probability = found.scores[at], found.probabilities[at]
    return probability


@lean_kernel
def _fade_tail(found: Candidates, count: int, outside: float) -> None:
    """Weaken the candidates that lie in the last `outside` of the probability.

    The candidates are a sample in which each rare one stands for `1 / _NUCLEUS_ODDS` of it.
    """
    probabilities, fades = found.probabilities, found.fades
    for at in range(count):
        rarer = np.float32(0)
        for other in range(count if probabilities[at] < outside else 0):
            stands_for = max(probabilities[other], np.float32(1 / _NUCLEUS_ODDS))
            rarer += stands_for if probabilities[other] < probabilities[at] else np.float32(0)
        fades[at] = min((rarer + probabilities[at]) / outside, 1.0) ** _FADING
    for at in range(count):
        probabilities[at] *= fades[at]
        found.scores[at] *= fades[at]


@lean_kernel
def _penalise(found: Candidates, count: int, ask: np.void, trunk: I32, branch: I32) -> None:
    for at in range(count):
        times = times_in(trunk[ask["prompt"] :], found.tokens[at]) + times_in(branch, found.tokens[at])
        found.scores[at] *= boost_of(-drop(times, ask["frequency"], ask["presence"]))


@lean_kernel
def _write_list(found: Candidates, count: int, k: int, lists: Lists, index: int) -> None:
    start = end = lists.ends[index]
    for at in range(count):
        rank, code = 0, code_of(found.probabilities[at])
        for other in range(count):
            rank += found.scores[other] > found.scores[at]
        if rank < k and end - start < k and code:
            entry, place = found.tokens[at] << 16 | code, end
            while place > start and lists.entries[place - 1] > entry:
                lists.entries[place], place = lists.entries[place - 1], place - 1
            lists.entries[place], end = entry, end + 1
    lists.ends[index + 1], lists.cutoffs[index] = end, 0


@lean_kernel
def _guess(
    table: RowIndex, tallies: Tallies, batch: Batch, rows: I64, found: Candidates, lists: Lists
) -> None:
    for index in range(len(batch.asks)):
        ask, (trunk, branch), own_rows = batch.asks[index], prefix_of(batch, index), rows[index * ORDERS :]
        place, cached = catch_up(tallies, ask["handle"], trunk), max(len(trunk) + len(branch) - 1, 0)
        position, outside = Position(place, cached, position_key(ask), ask["heat"]), 1 - ask["top_p"] / UNIT
        odds, rarest = _ODDS, _RAREST ** max(ask["heat"] / UNIT, _COOLEST)
        while True:
            count = search(found, table, tallies, own_rows, branch, position, odds, rarest)
            if odds == _NUCLEUS_ODDS:
                _fade_tail(found, count, outside)
            elif _leader_probability(found, count) < outside:  # a likelier leader is surely in the nucleus
                odds, rarest = _NUCLEUS_ODDS, min(rarest, _RAREST)
                continue
            break
        if is_penalised(ask):
            _penalise(found, count, ask, trunk, branch)
        _write_list(found, count, ask["k"], lists, index)


class DistilledDrafter(Model):
    """Its lists ignore `reach`, and their cut-offs bound nothing, so it cannot serve a firm."""

    context = CONTEXT

    def __init__(self, folder: Path) -> None:
        card, stored = read_drafter(folder)
        self.fingerprint, self.vocabulary = card.checksum[:16], card.vocabulary
        self._table, self._tallies = new_index(stored), new_tallies()
        self._candidates = new_candidates(card.vocabulary.banned)

    def probabilities(self, handle: int, prefix: I32) -> F32:
        table, size, asks = self._table, self.vocabulary.size, np.zeros(1, ASK)
        asks["trunk_size"] = len(prefix)
        row, share = np.zeros(size, np.float32), 1.0
        for found in self._rows(Batch(np.array(prefix, np.int32), asks))[::-1]:
            tokens, codes = table.tokens[entries_of(table, found)], table.codes[entries_of(table, found)]
            row[tokens] = np.where(row[tokens], row[tokens], share * PROBABILITIES[codes])
            share *= table.rows[found]["backoff"]
        cache = np.bincount(prefix[1:], minlength=size) * cache_share(len(prefix) - 1)
        mixed: F32 = (row * ((1 - cache.sum()) / row.sum()) + cache).astype(np.float32)
        return mixed

    def score(self, batch: Batch) -> Lists:
        lists = new_lists(batch.asks, self.vocabulary.size)
        _guess(self._table, self._tallies, batch, self._rows(batch), self._candidates, lists)
        return lists

    def forget(self, handle: int) -> None:
        release(self._tallies, handle)

    def _rows(self, batch: Batch) -> I64:
        rows = np.empty(len(batch.asks) * ORDERS, np.int64)
        find_rows(self._table, batch, rows)
        return rows
