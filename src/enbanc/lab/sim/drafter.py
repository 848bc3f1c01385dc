"""A drafter that takes time, waited for as `Hurried` would."""

from enbanc.decoding.arrays import F32, I32, Batch, Lists
from enbanc.models.base import Model
from enbanc.models.drafters import LONGEST_WAIT_S, no_guesses
from enbanc.models.paced import Cached, Pace


class Waited(Model):
    def __init__(self, model: Model, pace: Pace, real_token_s: float) -> None:
        self.fingerprint, self.vocabulary, self.context = model.fingerprint, model.vocabulary, model.context
        self.now = 0.0
        """The coordinator's time. It sets this before a step, and each wait moves it on."""
        self._model, self._pace, self._real_token_s, self._cached = model, pace, real_token_s, Cached()
        self._allowance_s, self._returned_at, self._free_at = LONGEST_WAIT_S, 0.0, 0.0

    def probabilities(self, handle: int, prefix: I32) -> F32:
        return self._model.probabilities(handle, prefix)

    def score(self, batch: Batch) -> Lists:
        lasts_s = len(batch.asks) * self._real_token_s
        if not any(self._pace):
            self.now += lasts_s
            return self._model.score(batch)
        if self.now < self._free_at:
            return no_guesses(batch)
        allowance_s = min(LONGEST_WAIT_S, self._allowance_s + self.now - self._returned_at)
        lasts_s = max(lasts_s, self._pace.seconds(self._cached.run(batch)))
        waited_s, self._free_at = min(lasts_s, max(allowance_s, 0)), self.now + lasts_s
        self.now = self._returned_at = self.now + waited_s
        self._allowance_s = allowance_s - waited_s
        return self._model.score(batch) if waited_s == lasts_s else no_guesses(batch)
