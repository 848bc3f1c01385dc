"""Guesses that the session will repeat its own text, as a revision does. It needs no model.

The token that followed the longest earlier match is a candidate. How far to trust it, beside whatever the
drafter says, is learnt from verdicts in a table of counts that holds no text. See journal/copying.md.
"""

from typing import NamedTuple

import numpy as np

from enbanc.coordinator.draft_trees import Nodes, Trunks
from enbanc.coordinator.policy.evidence import UNSEEN
from enbanc.coordinator.policy.trigrams import fill, look_up
from enbanc.decoding.arrays import I32, Records
from enbanc.decoding.lanes import LANES, lanes_between, lowest_bit
from enbanc.decoding.noise import boost
from enbanc.drafter.messages import GUESSES
from enbanc.forest.arena import Runs
from enbanc.forest.trees import NONE
from enbanc.jit import inline_kernel, lean_kernel
from enbanc.pinning import pinned

_LENGTHS, _BOOSTS = 8, 4
_MATCHES = _LENGTHS * _BOOSTS * 2
"""Classes of match: by its length, by the token's boost, and by whether another token's was as long."""
_LEADING, _LISTED, _UNLISTED, _ALONE = range(4)
"""The token's place in the drafter's list. It is alone if there is no list."""
_MEMORY = 4000
"""About how many verdicts each cell remembers."""
_MOST_COMPARED = 2048
"""The tokens that one search may compare. A text that repeats itself would match in full everywhere."""
_LONG_TEXT, _SCANNED = 4096, 1024
"""A text that comes longer than the first is indexed, all but so many last tokens."""
_MOST_INDEXED = 64
"""The places that one search takes from the index."""

_CELL = np.dtype([(name, np.float64) for name in ("won", "lost", "due_to_win", "due_to_lose")])
"""How often the token was right and wrong, and how often it should have been by the drafter's chances."""


class Search(NamedTuple):
    indexes: Records
    """For each slot, the run of `numbers` that is its index. That of a short text is empty."""
    numbers: I32
    recent: I32
    """Working memory for a node's last tokens, last first."""
    ends: I32
    """And for the places where they may match."""


class Indexes:
    def __init__(self, longest_match: int) -> None:
        self._runs = runs = Runs()
        recent, ends = np.zeros(longest_match, np.int32), np.zeros(_MOST_COMPARED, np.int32)
        self.search = pinned(Search(runs.rows, runs.data, recent, ends))

    def renew(self, slot: int, text: I32) -> None:
        runs, (_, _, recent, ends) = self._runs, self.search
        indexed = len(text) - _SCANNED if len(text) > _LONG_TEXT and len(recent) >= 3 else 0
        fill(runs.renew(slot, 2 * indexed), text)
        if self.search.indexes is not runs.rows or self.search.numbers is not runs.data:
            self.search = pinned(Search(runs.rows, runs.data, recent, ends))


def new_copies() -> Records:
    """Before any verdict, a match adds nothing to a drafter, and by itself counts for more if it is long."""
    cells = np.ones((4, _MATCHES), _CELL)
    lengths = np.arange(_MATCHES) // (_BOOSTS * 2)
    cells[: _LISTED + 1] = 4
    cells["won"][_UNLISTED], cells["won"][_ALONE] = 0.02, 0.1 * 1.6**lengths
    return cells.ravel()


@inline_kernel
def _match_length(text: I32, end: int, recent: I32, most: int) -> int:
    length, most = 1, min(most, end + 1)
    while length < most and text[end - length] == recent[length]:
        length += 1
    return length


@inline_kernel
def _places(text: I32, first: int, token: int) -> int:
    """A bit for each of the `LANES` places from `first` on, set where the text has that token."""
    if first + LANES <= len(text):
        return int(lanes_between(text, first, token, token + 1))
    lanes = 0
    for at in range(first, len(text)):
        lanes |= int(text[at] == token) << at - first
    return lanes


@lean_kernel
def _candidates(text: I32, index: I32, recent: I32, ends: I32) -> int:
    """Write the places where a match could end, and return how many they are."""
    count = look_up(index, text, recent, ends[:_MOST_INDEXED]) if len(index) else 0
    for first in range(len(index) // 2, len(text) - 1, LANES):
        lanes = _places(text[:-1], first, recent[0])
        while lanes and count < len(ends):
            ends[count], count, lanes = first + lowest_bit(lanes), count + 1, lanes & lanes - 1
    return count


@lean_kernel
def _best_match(text: I32, ends: I32, recent: I32, known: int, belief: np.void) -> None:
    best, best_length, best_boost, best_score = NONE, 0, 0.0, 0.0
    longest, longest_other, longest_token, compared = 0, 0, NONE, 0
    for end in ends:
        if compared >= _MOST_COMPARED:
            break
        length, token = _match_length(text, end, recent, known), text[end + 1]
        compared += length
        if token != longest_token:
            longest_other = max(longest_other, min(length, longest))
        if length > longest:
            longest, longest_token = length, token
        lift = boost(belief["key"], token, belief["heat"])
        score = length**3 * lift
        if score > best_score:
            best, best_length, best_boost, best_score = token, length, lift, score
    belief["copied"] = best
    if best != NONE:
        contested = best_length <= (longest_other if best == longest_token else longest)
        length_class = min(int(1.45 * np.log2(best_length) + 0.1), _LENGTHS - 1)
        boost_class = int(best_boost > 0.7) + int(best_boost > 1.4) + int(best_boost > 4)
        belief["match"] = (length_class * _BOOSTS + boost_class) * 2 + int(contested)
        belief["stale"] = belief["untold"] = 1


@inline_kernel
def find_copy(nodes: Nodes, trunks: Trunks, belief: np.void, node: int, search: Search) -> None:
    """Look for the node's last tokens in its trunk, once."""
    indexes, numbers, recent, ends = search
    if belief["copied"] != UNSEEN or belief["missing"] < 1 or not len(recent):
        return
    slot, size = nodes.slot[node], nodes.size[node]
    text, known = trunks.tokens[trunks.start[slot] :][: trunks.size[slot]], min(len(recent), size)
    for back in range(known):
        if size - back > len(text):
            recent[back], node = nodes.token[node], nodes.parent[node]
        else:
            recent[back] = text[size - back - 1]
    index = numbers[indexes[slot]["start"] :][: indexes[slot]["size"]]
    _best_match(text, ends[: _candidates(text, index, recent, ends)], recent, known, belief)


@lean_kernel
def weigh_copy(belief: np.void, copies: Records) -> None:
    """Give the copied token its chance among the guesses, which stay in order."""
    guesses, chances, rank = belief["guesses"], belief["chances"], 0
    while rank < GUESSES - 1 and guesses[rank] != belief["copied"] and guesses[rank] != NONE:
        rank += 1
    listed = guesses[rank] == belief["copied"]
    if listed:
        place, due = _LISTED if rank else _LEADING, min(float(chances[rank]), 1 - 1e-6)
    else:
        place, due = _ALONE if guesses[0] == NONE else _UNLISTED, 0.5
    # The length of a match tells enough beside a listed token's chance, which already holds its boost.
    match = belief["match"] // (_BOOSTS * 2) * (_BOOSTS * 2) if listed else belief["match"]
    belief["copy_cell"], belief["copy_due"] = place * _MATCHES + match, due
    cell = copies[belief["copy_cell"]]
    weight = due * cell["won"] / cell["due_to_win"]
    chance = weight / (weight + (1 - due) * cell["lost"] / cell["due_to_lose"])
    for other in range(GUESSES):
        chances[other] *= (1 - chance) / (1 - due * listed)
    while rank < GUESSES - 1 and chances[rank + 1] > chance:
        guesses[rank], chances[rank], rank = guesses[rank + 1], chances[rank + 1], rank + 1
    while rank and chances[rank - 1] < chance:
        guesses[rank], chances[rank], rank = guesses[rank - 1], chances[rank - 1], rank - 1
    guesses[rank], chances[rank] = belief["copied"], chance


@lean_kernel
def learn_copy(belief: np.void, copies: Records, verdict: int) -> None:
    cell, won, fading = copies[belief["copy_cell"]], belief["copied"] == verdict, 1 - 1 / _MEMORY
    cell["won"] = max(cell["won"] * fading, 1e-3) + won
    cell["lost"] = max(cell["lost"] * fading, 1e-3) + (not won)
    cell["due_to_win"] = cell["due_to_win"] * fading + belief["copy_due"]
    cell["due_to_lose"] = cell["due_to_lose"] * fading + 1 - belief["copy_due"]
