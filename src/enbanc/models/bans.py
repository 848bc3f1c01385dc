"""Scoring under a roster's bans, which need not be those of the model's own folder."""

from weakref import WeakValueDictionary

import msgspec

from enbanc.forest.errors import ProtocolError
from enbanc.models.base import Model
from enbanc.models.relay import Relay


class _Rebanned(Relay):
    """Another model, whose `select` is given other bans."""

    def __init__(self, model: Model, banned: tuple[int, ...]) -> None:
        super().__init__(model)
        self.vocabulary = msgspec.structs.replace(model.vocabulary, banned=banned)


_in_use: WeakValueDictionary[tuple[int, tuple[int, ...]], Model] = WeakValueDictionary()


def with_bans(model: Model, banned: tuple[int, ...] | None) -> Model:
    """`model`, never listing these tokens. Equal bans give one object, since caches are filed by it."""
    if banned is None or banned == model.vocabulary.banned:
        return model
    if not all(0 <= token < model.vocabulary.size for token in banned):
        raise ProtocolError("a banned token is not in the vocabulary")
    return _in_use.setdefault((id(model), banned), _Rebanned(model, banned))
