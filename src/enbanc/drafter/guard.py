"""Makes a drafter's failure cost only its guesses."""

import contextlib
import itertools

import numpy as np
import structlog

from enbanc.constraints.guide import Follower, Guide, Speller
from enbanc.constraints.passes import Guided, Rules
from enbanc.decoding.arrays import I32, I64, Batch, Lists
from enbanc.decoding.codes import MAX_CODE, entry_token
from enbanc.decoding.penalties import drop, is_penalised, penalised_entry, times_in
from enbanc.jit import kernel
from enbanc.models.base import Model, score_within


def no_guesses(positions: int) -> Lists:
    return Lists(np.zeros(positions + 1, np.int64), np.zeros(0, np.int64), np.zeros(positions))


@kernel
def _penalised(batch: Batch, ends: I64, listed: I64) -> I64:
    if len(ends) != len(batch.asks) + 1 or not 0 <= ends.min() <= ends.max() <= len(listed):
        raise ValueError("the lists do not fit the batch")
    entries = listed.copy()
    for index, ask in enumerate(batch.asks):
        if is_penalised(ask):
            written = batch.tokens[ask["trunk"] + ask["prompt"] : ask["trunk"] + ask["trunk_size"]]
            branch = batch.tokens[ask["branch"] : ask["branch"] + ask["branch_size"]]
            for at in range(ends[index], ends[index + 1]):
                times = times_in(written, entry_token(listed[at])) + times_in(branch, entry_token(listed[at]))
                entries[at] = penalised_entry(listed[at], drop(times, ask["frequency"], ask["presence"]))
    return entries


class Guarded:
    """An exception would end the coordinator, and then each one that took the session over."""

    def __init__(self, model: Model) -> None:
        self.context, self._model, self._has_failed = model.context, model, False
        self._followers: dict[int, Follower] = {}
        """By handle."""

    def guide(self, handle: int, automaton: bytes, prompt: int) -> None:
        """Guess only within a session's constraint. A drafter that lacks its tokens' bytes cannot."""
        model = self._model
        with contextlib.suppress(ValueError):
            speller = Speller.of(model.pieces, model.vocabulary.ends, model.vocabulary.banned)
            self._followers[handle] = Follower(Guide.of(automaton, speller), prompt)

    def score(self, batch: Batch) -> Lists:
        """The masses bear the penalties, so whoever ranks these lists needs only the noise."""
        try:
            ends, entries, cutoffs = self._within(batch) if self._followers else self._model.score(batch)
            ends, entries = np.ascontiguousarray(ends, np.int64), np.ascontiguousarray(entries, np.int64)
            return Lists(ends, _penalised(batch, ends, entries), cutoffs)
        except Exception as error:
            self._note(error)
        return no_guesses(len(batch.asks))

    def _within(self, batch: Batch) -> Lists:
        """A forced token is listed as certain, so that the drafter looks beyond it."""
        rules, guided, start = Rules(), [], 0
        for handle, run in itertools.groupby(batch.asks["handle"].tolist()):
            places = range(start, start := start + len(list(run)))
            if follower := self._followers.get(handle):
                guided.append(Guided(places, follower))
        rules.add(batch, guided)
        ends, entries, cutoffs = score_within(self._model, batch, rules.allowed())
        forced = rules.forced()[batch.asks["allowed"]]
        entries = np.insert(entries[: ends[-1]], ends[:-1][forced >= 0], forced[forced >= 0] << 16 | MAX_CODE)
        return Lists(ends + np.append(0, np.cumsum(forced >= 0)), entries, cutoffs)

    def read(self, handle: int, prefix: I32) -> None:
        try:
            self._model.read(handle, prefix)
        except Exception as error:
            self._note(error)

    def forget(self, handle: int) -> None:
        self._followers.pop(handle, None)
        try:
            self._model.forget(handle)
        except Exception as error:
            self._note(error)

    def _note(self, error: Exception) -> None:
        if not self._has_failed:  # The error's message may quote the text.
            structlog.get_logger().error("the drafter failed", error=type(error).__name__)
        self._has_failed = True
