"""The base of models that stand in front of another."""

from collections.abc import Iterator, Sequence

from enbanc.decoding.allowed import Allowed
from enbanc.decoding.arrays import F32, I32, Batch, Lists
from enbanc.models.base import Model, Saved, States, Stretches


class Relay(Model):
    """It passes on every call but `score`, which selects under its own vocabulary's bans."""

    def __init__(self, model: Model) -> None:
        self._model = model
        self.fingerprint, self.context, self.read_tokens = model.fingerprint, model.context, model.read_tokens
        self.state_bytes, self.open_tokens = model.state_bytes, model.open_tokens
        self.vocabulary, self.pieces = model.vocabulary, model.pieces

    def _use(self) -> Model:
        """The other model, for a call in which it may compute."""
        return self._model

    def probabilities(self, handle: int, prefix: I32) -> F32:
        return self._use().probabilities(handle, prefix)

    def rows(self, batch: Batch) -> Iterator[F32]:
        return self._use().rows(batch)

    def select(self, batch: Batch, banned: I32) -> Lists:
        return self._use().select(batch, banned)

    def select_allowed(self, batch: Batch, banned: I32, allowed: Allowed) -> Lists:
        return self._use().select_allowed(batch, banned, allowed)

    def read(self, handle: int, prefix: I32) -> None:
        self._use().read(handle, prefix)

    def forget(self, handle: int) -> None:
        self._model.forget(handle)

    def save(self, handle: int, prefix: I32, start: int) -> Saved:
        return self._use().save(handle, prefix, start)

    def restore(self, handle: int, prefix: I32, states: Sequence[Saved]) -> None:
        self._use().restore(handle, prefix, states)

    def extend(self, handle: int, prefix: I32, start: int, states: States) -> None:
        self._use().extend(handle, prefix, start, states)

    def export(self, stretches: Stretches) -> States:
        return self._use().export(stretches)

    def absorb(self, stretches: Stretches, states: States) -> None:
        self._use().absorb(stretches, states)
