"""The distilled drafter's guesses.

    p = (1 - c) * rows + c * cache

`cache` and `c` are as in the n-gram models. A row holds whole probabilities, each at least what backing
off would give, so `rows` is the largest that any row says, and each row can be searched on its own.

Only tokens whose uniform draw is below `_ODDS` times their probability are scored. So a list may be
short, and now and then lacks a token that belongs in it.
"""

from pathlib import Path
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import ASK, F32, I32, I64, U8, Batch, Lists, Records
from enbanc.decoding.codes import UNIT, code_of
from enbanc.decoding.lanes import DRAWS, LANES, lowest_bit, lucky_lanes
from enbanc.decoding.noise import STRIDE, boost, scramble
from enbanc.decoding.select import new_lists, position_key, prefix_of
from enbanc.jit import lean_kernel
from enbanc.models.base import Model
from enbanc.models.distilled.count import TOKEN_BITS
from enbanc.models.distilled.folder import PROBABILITIES, TOP_CODE, read_drafter
from enbanc.models.distilled.table import ORDERS, Table, entries_of, find_rows, new_table
from enbanc.models.distilled.tallies import Tallies, catch_up, cell_of, clear, first_cell, new_tallies
from enbanc.models.ngram.folder import CONTEXT
from enbanc.models.ngram.prefix import cache_share

_ODDS = 16
_RAREST = 5e-7
"""At temperature 1, tokens less likely than this win too seldom to be worth a look."""
_COOLEST = 0.7
"""At temperature T the limit is `_RAREST ** T`. Below this one, little more time would be saved."""
_CANDIDATE = np.dtype([("token", np.int32), ("probability", np.float32), ("score", np.float64)])
_MOST_CANDIDATES = 255


class _Candidates(NamedTuple):
    found: Records
    is_found: U8
    """By token. Between positions only banned tokens are set, so that they are never noted."""


@lean_kernel
def _note(candidates: _Candidates, count: int, token: int, probability: float) -> int:
    """Returns the new count. The first probability noted for a token stands."""
    found, is_found = candidates
    found[count]["token"], found[count]["probability"] = token, probability
    is_new = (is_found[token] == 0) & (count < _MOST_CANDIDATES)
    is_found[token] |= is_new
    return count + int(is_new)


@lean_kernel
def _search_rows(
    table: Table, rows: I64, key: int, heat: int, share: float, candidates: _Candidates
) -> tuple[int, float]:
    """Note the rows' lucky tokens. Returns how many they are, and the share that is left to the unigram."""
    count, rarest = 0, _RAREST ** max(heat / UNIT, _COOLEST)
    for length in range(ORDERS - 1, -1, -1):
        row = table.rows[rows[length]]
        end, odds = int(np.int64(row["start"] + row["size"])), np.float32(share * _ODDS * DRAWS / TOP_CODE**4)
        least_code = TOP_CODE * np.sqrt(np.sqrt(rarest / share))
        for first in range(row["start"], end, LANES):
            if table.codes[np.uint32(first)] < least_code:
                break
            lucky = lucky_lanes(table.tokens, table.codes, first, key, odds)
            lucky &= (1 << min(end - first, LANES)) - 1
            while lucky:
                at, lucky = first + lowest_bit(lucky), lucky & lucky - 1
                count = _note(candidates, count, table.tokens[at], share * PROBABILITIES[table.codes[at]])
        share *= row["backoff"]
    return count, share


@lean_kernel
def _write_list(found: Records, k: int, lists: Lists, index: int) -> None:
    start = end = lists.ends[index]
    for at in range(len(found)):
        rank = 0
        for other in range(len(found)):
            rank += found[other]["score"] > found[at]["score"]
        if rank < k and end - start < k:
            entry, place = found[at]["token"] << 16 | code_of(found[at]["probability"]), end
            while place > start and lists.entries[place - 1] > entry:
                lists.entries[place], place = lists.entries[place - 1], place - 1
            lists.entries[place], end = entry, end + 1
    lists.ends[index + 1], lists.cutoffs[index] = end, 0


@lean_kernel
def _guess(
    table: Table, tallies: Tallies, batch: Batch, rows: I64, candidates: _Candidates, lists: Lists
) -> None:
    for index in range(len(batch.asks)):
        ask, (trunk, branch) = batch.asks[index], prefix_of(batch, index)
        key, cached = position_key(ask), max(len(trunk) + len(branch) - 1, 0)
        each, first, width = (
            cache_share(cached),
            first_cell(ask["handle"]),
            catch_up(tallies, ask["handle"], trunk),
        )
        count, base = _search_rows(
            table, rows[index * ORDERS :], key, ask["heat"], float(1 - each * cached), candidates
        )
        odds = np.float32(each * _ODDS * DRAWS)
        for cell in range(first, first + width, LANES):
            lucky = lucky_lanes(tallies.tokens, tallies.counts, cell, key, odds)
            while lucky:
                token, lucky = tallies.tokens[cell + lowest_bit(lucky)], lucky & lucky - 1
                count = _note(candidates, count, token, base * table.unigram[token])
        for token in branch:
            if scramble(key, key + token * STRIDE) < odds:
                count = _note(candidates, count, token, base * table.unigram[token])
        for guess in candidates.found[:count]:
            token, times = guess["token"], 0
            for drafted in branch:
                times += drafted == token
            guess["probability"] += each * (times + tallies.counts[cell_of(tallies, first, width, token)])
            guess["score"] = guess["probability"] * boost(key, token, ask["heat"])
            candidates.is_found[token] = 0
        _write_list(candidates.found[:count], ask["k"], lists, index)


class DistilledDrafter(Model):
    """Its lists ignore `top_p` and `reach`, and their cut-offs bound nothing, so it cannot serve a firm."""

    context = CONTEXT

    def __init__(self, folder: Path) -> None:
        card, stored = read_drafter(folder)
        self.fingerprint, self.vocabulary = card.checksum[:16], card.vocabulary
        self._table, self._tallies = new_table(stored), new_tallies()
        self._candidates = _Candidates(
            np.zeros(_MOST_CANDIDATES + 1, _CANDIDATE), np.zeros(1 << TOKEN_BITS, np.uint8)
        )
        self._candidates.is_found[list(card.vocabulary.banned)] = 1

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
        clear(self._tallies, handle, 0)

    def _rows(self, batch: Batch) -> I64:
        rows = np.empty(len(batch.asks) * ORDERS, np.int64)
        find_rows(self._table, batch, rows)
        return rows
