"""Scoring under a roster's bans, which need not be those of the model's own folder."""

from collections.abc import Iterator, Sequence
from weakref import WeakValueDictionary

import msgspec

from enbanc.decoding.arrays import F32, I32, Batch, Lists
from enbanc.forest.errors import ProtocolError
from enbanc.models.base import Model, Saved, States, Stretches


class _Rebanned(Model):
    """Another model, whose `select` is given other bans."""

    def __init__(self, model: Model, banned: tuple[int, ...]) -> None:
        self._model = model
        self.fingerprint, self.context, self.read_tokens = model.fingerprint, model.context, model.read_tokens
        self.state_bytes, self.open_tokens = model.state_bytes, model.open_tokens
        self.vocabulary = msgspec.structs.replace(model.vocabulary, banned=banned)

    def probabilities(self, handle: int, prefix: I32) -> F32:
        return self._model.probabilities(handle, prefix)

    def rows(self, batch: Batch) -> Iterator[F32]:
        return self._model.rows(batch)

    def select(self, batch: Batch, banned: I32) -> Lists:
        return self._model.select(batch, banned)

    def read(self, handle: int, prefix: I32) -> None:
        self._model.read(handle, prefix)

    def forget(self, handle: int) -> None:
        self._model.forget(handle)

    def save(self, handle: int, prefix: I32, start: int) -> Saved:
        return self._model.save(handle, prefix, start)

    def restore(self, handle: int, prefix: I32, states: Sequence[Saved]) -> None:
        self._model.restore(handle, prefix, states)

    def extend(self, handle: int, prefix: I32, start: int, states: States) -> None:
        self._model.extend(handle, prefix, start, states)

    def export(self, stretches: Stretches) -> States:
        return self._model.export(stretches)

    def absorb(self, stretches: Stretches, states: States) -> None:
        self._model.absorb(stretches, states)


_in_use: WeakValueDictionary[tuple[int, tuple[int, ...]], Model] = WeakValueDictionary()


def with_bans(model: Model, banned: tuple[int, ...] | None) -> Model:
    """`model`, never listing these tokens. Equal bans give one object, since caches are filed by it."""
    if banned is None or banned == model.vocabulary.banned:
        return model
    if not all(0 <= token < model.vocabulary.size for token in banned):
        raise ProtocolError("a banned token is not in the vocabulary")
    return _in_use.setdefault((id(model), banned), _Rebanned(model, banned))
