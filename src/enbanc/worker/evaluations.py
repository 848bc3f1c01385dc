"""Answers evaluations between passes, a slice at a time, so that sessions hardly wait for them.

A passage discloses one named token for each position, so it needs a cap whose reserve has room for one.
"""

import secrets
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from enbanc.config import WorkerConfig
from enbanc.forest.errors import ProtocolError
from enbanc.models import likelihood
from enbanc.models.base import Model
from enbanc.wire.evaluation import Evaluate, Evaluated, Refusal
from enbanc.worker import containment
from enbanc.worker.disclosure import reserve
from enbanc.worker.effort import reading
from enbanc.worker.pacer import Pacer

_SLICE_TOKENS = 32
_PASSES_A_SLICE = 4
"""While sessions want passes."""
_MOST_WAITING = 256


@dataclass(slots=True)
class _Job:
    feed: int
    model: Model
    question: Evaluate
    handle: int = field(default_factory=lambda: secrets.randbits(63))
    codes: list[int] = field(default_factory=list)

    def advance(self, *, wanted: bool) -> Evaluated | None:
        """Score the next slice. Once there is an answer, the model has forgotten the passage."""
        number, tokens, start = self.question.number, self.question.tokens, len(self.codes) + 1

        def score() -> None:
            self.codes += likelihood.codes(self.model, self.handle, tokens, start, start + _SLICE_TOKENS)

        scored = wanted and containment.attempt("evaluate", score)
        if scored and len(self.codes) + 1 < len(tokens):
            return None
        containment.forget(self.model, self.handle)
        return Evaluated(number, self.codes) if scored else Evaluated(number, refusal="model_failed")


class Evaluations:
    """`is_open` tells whether a feed still has its lane, and `answer` sends on one that has."""

    def __init__(
        self,
        config: WorkerConfig,
        pacer: Pacer,
        is_open: Callable[[int], bool],
        answer: Callable[[int, Evaluated], None],
    ) -> None:
        self._config, self._pacer, self._is_open, self._answer = config, pacer, is_open, answer
        self._jobs: deque[_Job] = deque()
        self._passes = 0

    def ask(self, feed: int, model: Model, question: Evaluate) -> None:
        if max(question.tokens) >= model.vocabulary.size or len(question.tokens) > model.context:
            raise ProtocolError("a passage does not fit the model")
        if refusal := self._refusal(model):
            self._answer(feed, Evaluated(question.number, refusal=refusal))
        else:
            self._jobs.append(_Job(feed, model, question))

    async def take_turn(self, *, idle: bool) -> bool:
        """Call it after every pass, and when there is none. Returns whether it used the model."""
        self._passes += 1
        if not self._jobs or not (idle or self._passes >= _PASSES_A_SLICE):
            return False
        job, self._passes = self._jobs[0], 0
        wanted, left = self._is_open(job.feed), len(job.question.tokens) - 1 - len(job.codes)
        effort = reading(len(job.codes), len(job.codes) + min(left, _SLICE_TOKENS) * wanted)
        if answer := await self._pacer.run(lambda: job.advance(wanted=wanted), effort, self._pacer.now()):
            self._jobs.popleft()
            if self._is_open(job.feed):
                self._answer(job.feed, answer)
        return True

    def _refusal(self, model: Model) -> Refusal | None:
        config = self._config
        if config.evaluations == "never" or not reserve(config.max_entries, model.vocabulary.size):
            return "refused"
        return "firm_unavailable" if len(self._jobs) >= _MOST_WAITING else None
