"""Drafters: the only models that a coordinator opens. They can change the speed, never the text."""

import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import structlog

from enbanc.decoding.arrays import F32, I32, Batch, Lists
from enbanc.models.backends import load
from enbanc.models.base import Model
from enbanc.models.card import backend_of
from enbanc.models.distilled.folder import BACKEND as DISTILLED
from enbanc.models.distilled.model import DistilledDrafter
from enbanc.models.ngram.model import NgramModel

LONGEST_WAIT_S = 0.3


def open_any(folder: Path) -> Model:
    """Any model can draft, and a distilled one can do nothing else."""
    return DistilledDrafter(folder) if backend_of(folder) == DISTILLED else load(folder)


def load_drafter(folder: Path) -> Model:
    """The drafter in `folder`. Raises ModelError."""
    model = open_any(folder)
    return model if isinstance(model, NgramModel | DistilledDrafter) else Hurried(model)


class Hurried(Model):
    """Keeps a slow drafter from holding up the coordinator, as a network reading a long prompt would.

    The caller waits at most half of its time, and only briefly at a stretch. A late guess is an empty
    list. The work goes on in the background, and so warms the drafter's cache for later.
    """

    def __init__(self, model: Model, longest_wait_s: float = LONGEST_WAIT_S) -> None:
        self.fingerprint, self.vocabulary, self.context = model.fingerprint, model.vocabulary, model.context
        self._model = model
        self._thread = ThreadPoolExecutor(1, "drafter")
        self._late: Future[Lists] | None = None
        self._has_failed = False
        self._allowance_s = self._longest_wait_s = longest_wait_s
        self._returned_at = time.monotonic()

    def probabilities(self, handle: int, prefix: I32) -> F32:
        return self._thread.submit(self._model.probabilities, handle, prefix).result()

    def forget(self, handle: int) -> None:
        self._thread.submit(self._model.forget, handle)

    def score(self, batch: Batch) -> Lists:
        if self._late is None or self._late.done():
            called_at = time.monotonic()
            allowance_s = min(self._longest_wait_s, self._allowance_s + called_at - self._returned_at)
            guesses = self._thread.submit(self._guess, _own_copy(batch))
            in_time = wait([guesses], max(allowance_s, 0)).done
            self._returned_at = time.monotonic()
            self._allowance_s = allowance_s - (self._returned_at - called_at)
            if in_time:
                return guesses.result()
            self._late = guesses
        return no_guesses(batch)

    def _guess(self, batch: Batch) -> Lists:
        """A failure would end the coordinator, and then each one that took the session over."""
        try:
            return self._model.score(batch)
        except Exception as error:
            if not self._has_failed:  # The error's message may quote the text.
                structlog.get_logger().error("the drafter failed", error=type(error).__name__)
            self._has_failed = True
            return no_guesses(batch)


def no_guesses(batch: Batch) -> Lists:
    return Lists(np.zeros(len(batch.asks) + 1, np.int64), np.zeros(0, np.int64), np.zeros(len(batch.asks)))


def _own_copy(batch: Batch) -> Batch:
    """The caller edits its arrays once it has stopped waiting."""
    return Batch(batch.tokens.copy(), batch.asks.copy())
