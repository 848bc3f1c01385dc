"""The n-gram back end. It finds almost every list without writing out a whole row."""

import threading
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from enbanc.decoding.allowed import UNGUIDED, Allowed, has, leave_empty, restrict
from enbanc.decoding.arrays import ASK, F32, F64, I32, Batch, Lists, Records, aligned
from enbanc.decoding.blend import EXACT
from enbanc.decoding.codes import UNIT, WHOLE
from enbanc.decoding.penalties import rewards
from enbanc.decoding.select import (
    Scratch,
    count_output,
    new_lists,
    new_scratch,
    position_key,
    prefix_of,
    select_among,
)
from enbanc.jit import inline_kernel, lean_kernel, prefetch
from enbanc.models.base import Model, States, Stretches
from enbanc.models.ngram.folder import Arrays, read_model
from enbanc.models.ngram.heads import HeadCache, Heads, count_trunk
from enbanc.models.ngram.luck import SHORT_ROW, Tiers, name_lucky, new_tiers
from enbanc.models.ngram.mixture import (
    ROWS,
    TERMS,
    Mixture,
    find_terms,
    name_all,
    new_mixture,
    row_of,
    spread,
    unname,
    weigh,
)
from enbanc.models.ngram.nucleus import Ranking, rank, sparse_nucleus
from enbanc.models.ngram.prefix import Counts, change_branch, new_counts
from enbanc.models.ngram.table import MAX_VOCABULARY
from enbanc.pinning import pinned

_LONGEST_SPARSE = 64
"""A longer list is found sooner in the whole row."""
_LEAST_SCORE = WHOLE * 1e-6
"""So is one that goes down to this score."""
_HEAT_STEP = UNIT // 8
_RISE, _FALL = 1.005, 0.92
"""A guess at the least score that matters settles where it is too high one time in eighteen."""


class _Tables(NamedTuple):
    arrays: Arrays
    tiers: Tiers
    ranking: Ranking
    banned: I32


class _Workspace(NamedTuple):
    mixture: Mixture
    counts: Counts
    scratch: Scratch
    row: F32
    guesses: F64
    """By temperature, the least score to look for first. It changes the time and never a list."""


@inline_kernel
def _write_list(
    tables: _Tables,
    terms: np.void,
    ask: np.void,
    allowed: Allowed,
    space: _Workspace,
    lists: Lists,
    index: int,
) -> None:
    """Choose among the lucky tokens. If others could have mattered, look again for all that could."""
    (arrays, tiers, ranking, banned), (mixture, counts, scratch, row, guesses) = tables, space
    key, heat, head, base = position_key(ask), ask["heat"], scratch.head, terms["base"]
    step = min(heat // _HEAT_STEP, len(guesses) - 1)
    rule = allowed.rules[ask["allowed"]]
    is_narrow = ask["allowed"] and (rule["rebuild"] != EXACT or 2 * rule["count"] < len(row))
    is_short = ask["k"] <= _LONGEST_SPARSE and ask["top_p"] >= UNIT and not (rewards(ask) or is_narrow)
    least = guess = guesses[step] if is_short else 0.0
    while True:
        sparse = least >= _LEAST_SCORE
        if sparse:
            count = name_lucky(mixture, arrays, tiers, terms, counts, key, heat, least)
        else:
            count = name_all(mixture, arrays, terms, counts)
        weigh(mixture, count, arrays, terms, counts, banned, SHORT_ROW if sparse else MAX_VOCABULARY, False)
        probabilities, tokens = mixture.probabilities[:count], mixture.tokens
        if ask["allowed"] and sparse:
            for at in range(count):
                probabilities[at] *= has(allowed.bits[rule["start"] :], tokens[at])
        elif ask["top_p"] < UNIT and not ask["allowed"]:
            size = sparse_nucleus(head, mixture, count, ranking, arrays.unigram, base, ask["top_p"])
            probabilities, tokens = head.probabilities[:size], head.tokens
        elif not sparse:
            spread(row, mixture, count, arrays.unigram, base)
            probabilities, tokens = row, scratch.every_token
            if ask["allowed"]:
                restrict(row, allowed, ask["allowed"], ask["top_p"], scratch)
        unname(mixture, count)
        needed = select_among(probabilities, tokens, ask, scratch, lists, index)
        if not sparse or least <= needed:
            break
        least = needed
    if guess:
        guesses[step] = min(max(guess * (_RISE if least == guess else _FALL), _LEAST_SCORE), WHOLE)


@lean_kernel
def _score(
    tables: _Tables,
    eos: int,
    batch: Batch,
    allowed: Allowed,
    heads: Heads,
    terms: Records,
    space: _Workspace,
    lists: Lists,
) -> None:
    find_terms(tables.arrays, batch, tables.banned, eos, terms)
    counted, last_branch = (-1, -1), batch.tokens[:0]
    for index in range(len(terms)):
        for row in range(ROWS if index + 1 < len(terms) else 0):
            entries, _ = row_of(tables.arrays, terms[index + 1], row)
            for at in range(0, min(len(entries), 64), 10):
                prefetch(entries, at)
        ask, (trunk, branch) = batch.asks[index], prefix_of(batch, index)
        if ask["allowed"] and allowed.rules[ask["allowed"]]["count"] <= 1:
            leave_empty(lists, index)
            continue
        branch = branch if len(trunk) else branch[1:]  # The first token is BOS, and is not cached.
        if counted != (ask["trunk"], ask["trunk_size"]):
            counted, last_branch = (ask["trunk"], ask["trunk_size"]), branch[:0]
            start, end, head = heads.places[index]
            count_trunk(space.counts, trunk, heads.entries[start:end], head)
        change_branch(space.counts, last_branch, branch)
        last_branch = branch
        count_output(batch, index, space.scratch.times, 1)
        _write_list(tables, terms[index], ask, allowed, space, lists, index)
        count_output(batch, index, space.scratch.times, -1)


@lean_kernel
def _whole_row(
    arrays: Arrays, banned: I32, prefix: I32, heads: Heads, terms: Records, space: _Workspace, row: F32
) -> None:
    mixture, counts, (start, end, head) = space.mixture, space.counts, heads.places[0]
    count_trunk(counts, prefix, heads.entries[start:end], head)
    count = name_all(mixture, arrays, terms[0], counts)
    weigh(mixture, count, arrays, terms[0], counts, banned, MAX_VOCABULARY, True)
    spread(row, mixture, count, arrays.unigram, terms[0]["base"])
    unname(mixture, count)


class _PerThread(threading.local):
    def __init__(self, size: int) -> None:
        row, guesses = aligned(size).view(np.float32), np.full(2 * UNIT // _HEAT_STEP + 1, WHOLE / 256)
        self.space = pinned(_Workspace(new_mixture(size), new_counts(size), new_scratch(size), row, guesses))


class NgramModel(Model):
    thread_safe = True
    state_bytes = 4
    """A token's whole state is the token."""

    def __init__(self, folder: Path) -> None:
        card, self._arrays, self.fingerprint = read_model(folder)
        self.vocabulary, self.context = card.vocabulary, card.context
        unigram, banned = self._arrays.unigram, np.array(card.vocabulary.banned, np.int32)
        tiers, ranking = new_tiers(unigram), rank(unigram)
        self._tables = pinned(_Tables(self._arrays, tiers, ranking, banned))
        self.fixed_arrays = [*self._arrays, *tiers, *ranking, banned]
        self._thread = _PerThread(len(unigram))
        self._heads = HeadCache()

    def probabilities(self, handle: int, prefix: I32) -> F32:
        batch, row = Batch(np.array(prefix, np.int32), np.zeros(1, ASK)), np.empty_like(self._arrays.unigram)
        batch.asks["handle"], batch.asks["trunk_size"] = handle, len(prefix)
        space = self._thread.space
        heads = self._heads.of(batch, space.counts)
        _whole_row(self._arrays, self._tables.banned, batch.tokens, heads, self._terms(batch), space, row)
        return row

    def forget(self, handle: int) -> None:
        self._heads.forget(handle)

    def save(self, handle: int, prefix: I32, start: int) -> States:
        return np.array(prefix[start:], np.int32)

    def restore(self, handle: int, prefix: I32, states: Sequence[States]) -> None:
        if not np.array_equal(np.concatenate([prefix[:0], *states]), prefix):
            raise ValueError("these are the states of another prefix")

    def export(self, stretches: Stretches) -> States:
        return stretches.spelt()

    def absorb(self, stretches: Stretches, states: States) -> None:
        if not np.array_equal(states, stretches.spelt()):
            raise ValueError("these are the states of other tokens")

    def score(self, batch: Batch) -> Lists:
        return self._lists(batch, UNGUIDED)

    def select_allowed(self, batch: Batch, banned: I32, allowed: Allowed) -> Lists:
        if tuple(banned.tolist()) != self.vocabulary.banned:
            return super().select_allowed(batch, banned, allowed)
        return self._lists(batch, allowed)

    def _lists(self, batch: Batch, allowed: Allowed) -> Lists:
        lists, terms = new_lists(batch.asks, self.vocabulary.size), np.empty(len(batch.asks), TERMS)
        space = self._thread.space
        heads = self._heads.of(batch, space.counts)
        _score(self._tables, self.vocabulary.eos, batch, allowed, heads, terms, space, lists)
        return lists

    def _terms(self, batch: Batch) -> Records:
        terms = np.empty(len(batch.asks), TERMS)
        find_terms(self._arrays, batch, self._tables.banned, self.vocabulary.eos, terms)
        return terms
