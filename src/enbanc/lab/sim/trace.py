"""Scores recorded from real models, and a model that replays them at almost no cost.

A position keeps its few best candidates, renumbered from 0, with each model's score under the session's
noise. Replayed at temperature 0, where the noise is 1, they give the same guesses and the same winner.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from enbanc.coordinator.verify.terms import FIRST_LIST, REACH
from enbanc.decoding.arrays import ASK, F32, F64, I32, I64, U16, Batch, Lists, Records
from enbanc.decoding.codes import code_of, entry_mass, entry_token
from enbanc.decoding.noise import boost, mix
from enbanc.decoding.rule import Rule
from enbanc.domain.roster import Vocabulary
from enbanc.domain.settings import Settings
from enbanc.jit import kernel
from enbanc.models.base import Model, States, Stretches
from enbanc.models.ngram.folder import CONTEXT

CANDIDATES = 12
_FROM_DRAFTER = 6
_FROM_BLEND = CANDIDATES - _FROM_DRAFTER


class Opening(NamedTuple):
    prompt: Sequence[int]
    settings: Settings


@kernel
def _spread(lists: Lists, index: int, ask: np.void, scores: F64) -> None:
    key = mix(ask["key"], ask["trunk_size"])
    for entry in lists.entries[lists.ends[index] : lists.ends[index + 1]]:
        scores[entry_token(entry)] = entry_mass(entry) * boost(key, entry_token(entry), ask["heat"])


@kernel
def _keep(scores: F64, weights: F64, codes: U16) -> None:
    """`scores` has a row for each firm and then each drafter, and a column for each token listed."""
    blend = (scores[: len(weights)] * weights.reshape(-1, 1)).sum(axis=0)
    kept = list(np.argsort(-blend)[:_FROM_BLEND])
    guessed = [np.argsort(-row) for row in scores[len(weights) :]]
    for rank in range(min(_FROM_DRAFTER, len(blend))):
        for order in guessed:
            if order[rank] not in kept and len(kept) < CANDIDATES:
                kept.append(order[rank])
    whole = 1.01 * scores.sum(axis=1).max()
    for place, at in enumerate(kept):
        for model in range(len(scores)):
            codes[model, place] = code_of(scores[model, at] / whole)


def record(
    firms: Sequence[Model],
    weights: Sequence[float],
    drafters: Sequence[Model],
    openings: Sequence[Opening],
    length: int,
) -> U16:
    """Write `length` tokens after each opening. Returns codes by model, position and candidate.

    The drafters are the last models, and candidate 0 is the token written.
    """
    size, shares = firms[0].vocabulary.size, np.array(weights, np.float64)
    tokens = np.concatenate([[*opening.prompt, *[0] * length] for opening in openings]).astype(np.int32)
    asks, start = np.zeros(len(openings), ASK), 0
    for handle, (ask, (prompt, settings)) in enumerate(zip(asks, openings, strict=True)):
        rule = Rule.of(settings, size)
        ask["handle"], ask["trunk"], ask["trunk_size"] = handle, start, len(prompt)
        ask["k"], ask["reach"], ask["top_p"] = FIRST_LIST, REACH, rule.top_p
        ask["key"], ask["heat"] = rule.key, rule.heat
        start += len(prompt) + length
    codes = np.zeros((len(openings), length, len(firms) + len(drafters), CANDIDATES), np.uint16)
    scores = np.zeros((len(firms) + len(drafters), size))
    for position in range(length):
        guesses = asks.copy()
        guesses["k"], guesses["reach"] = _FROM_DRAFTER, 0
        heard = [firm.score(Batch(tokens, asks)) for firm in firms]
        heard += [drafter.score(Batch(tokens, guesses)) for drafter in drafters]
        for index, ask in enumerate(asks):
            for row, lists in zip(scores, heard, strict=True):
                _spread(lists, index, ask, row)
            entries = np.concatenate(
                [lists.entries[lists.ends[index] : lists.ends[index + 1]] for lists in heard]
            )
            listed = np.unique(entries >> 16)
            tokens[ask["trunk"] + ask["trunk_size"]] = listed[
                np.argmax(shares @ scores[: len(firms), listed])
            ]
            _keep(np.ascontiguousarray(scores[:, listed]), shares, codes[index, position])
            scores[:, listed] = 0
        asks["trunk_size"] += 1
    return np.ascontiguousarray(codes.reshape(-1, len(scores), CANDIDATES).transpose(1, 0, 2))


@kernel
def _replay(codes: U16, asks: Records) -> tuple[I64, I64]:
    ends, entries, end = np.zeros(len(asks) + 1, np.int64), np.empty(len(asks) * CANDIDATES, np.int64), 0
    for index, ask in enumerate(asks):
        row = codes[(ask["handle"] % len(codes) + ask["trunk_size"] + ask["branch_size"]) % len(codes)]
        least = max(np.sort(row)[-ask["k"]], 1) if ask["k"] < CANDIDATES else 1
        for token in range(CANDIDATES):
            entries[end] = token << 16 | row[token]
            end += row[token] >= least
        ends[index + 1] = end
    return ends, entries[:end]


class Replay(Model):
    """Each session follows the recording from a place of its own, whichever branch it is on."""

    vocabulary = Vocabulary("replay", size=CANDIDATES + 1, eos=CANDIDATES, banned=())
    context = CONTEXT
    state_bytes = 4

    def __init__(self, name: str, codes: U16) -> None:
        self.fingerprint, self._codes = name, codes

    def probabilities(self, handle: int, prefix: I32) -> F32:
        raise NotImplementedError("a recording holds lists, not rows")

    def save(self, handle: int, prefix: I32, start: int) -> States:
        return prefix[start:].copy()

    def restore(self, handle: int, prefix: I32, states: Sequence[States]) -> None:
        """A recording needs no state."""

    def export(self, stretches: Stretches) -> States:
        return stretches.spelt()

    def absorb(self, stretches: Stretches, states: States) -> None:
        """Nor here."""

    def score(self, batch: Batch) -> Lists:
        return Lists(*_replay(self._codes, batch.asks), np.zeros(len(batch.asks)))
