"""A model as a server with a twin drives it, for `enbanc worker check`."""

from collections.abc import Iterator

import msgspec

from enbanc.decoding.arrays import Batch, Lists
from enbanc.models.base import Model, States, Stretches
from enbanc.models.relay import Relay
from enbanc.wire.twins import Parcel
from enbanc.worker import containment
from enbanc.worker.holdings import Holdings
from enbanc.worker.pool import Limits
from enbanc.worker.twins.parcels import contents, fill, unpacked

_ONE_TEXT = Limits(open_tokens=1, cache_tokens=1 << 20, cache_bytes=1 << 60)
"""Each text that is used parks all the others."""


def rehearsals(model: Model) -> Iterator[Model]:
    """With parking, and without."""
    return (_Rehearsed(model, limits) for limits in (_ONE_TEXT, Limits()))


class _Rehearsed(Relay):
    """Every pass has the probe for the last and is followed by an empty one. Exports go through a parcel."""

    def __init__(self, model: Model, limits: Limits) -> None:
        self._holdings = Holdings({"": model}, limits)
        super().__init__(self._holdings.models[model.fingerprint])

    def score(self, batch: Batch) -> Lists:
        lists = self._model.score(batch)
        containment.score(self._model, Batch(batch.tokens, batch.asks[:0]))
        self._holdings.prove(later=True)
        return lists

    def export(self, stretches: Stretches) -> States:
        fill(sent := Parcel(self.fingerprint, 0, 0, b"", "|u1", (), b""), self._model.export(stretches))
        parcel = msgspec.msgpack.decode(msgspec.msgpack.encode(sent), type=Parcel)
        return unpacked(self._model, parcel, contents(parcel))
