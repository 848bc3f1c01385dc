"""Makes a drafter's failure cost only its guesses."""

import numpy as np
import structlog

from enbanc.decoding.arrays import I32, Batch, Lists
from enbanc.models.base import Model


def no_guesses(positions: int) -> Lists:
    return Lists(np.zeros(positions + 1, np.int64), np.zeros(0, np.int64), np.zeros(positions))


class Guarded:
    """An exception would end the coordinator, and then each one that took the session over."""

    def __init__(self, model: Model) -> None:
        self.context, self._model, self._has_failed = model.context, model, False

    def score(self, batch: Batch) -> Lists:
        try:
            ends, entries, cutoffs = self._model.score(batch)
            ends, entries = np.ascontiguousarray(ends, np.int64), np.ascontiguousarray(entries, np.int64)
            if ends.shape == (len(batch.asks) + 1,) and 0 <= ends.min() <= ends.max() <= len(entries):
                return Lists(ends, entries, cutoffs)
            raise ValueError("the lists do not fit the batch")
        except Exception as error:
            self._note(error)
        return no_guesses(len(batch.asks))

    def read(self, handle: int, prefix: I32) -> None:
        try:
            self._model.read(handle, prefix)
        except Exception as error:
            self._note(error)

    def forget(self, handle: int) -> None:
        try:
            self._model.forget(handle)
        except Exception as error:
            self._note(error)

    def _note(self, error: Exception) -> None:
        if not self._has_failed:  # The error's message may quote the text.
            structlog.get_logger().error("the drafter failed", error=type(error).__name__)
        self._has_failed = True
