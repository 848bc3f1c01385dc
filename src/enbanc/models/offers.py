"""What a server tells the coordinators of a model."""

import msgspec
from msgspec.structs import replace

from enbanc.models.base import Model
from enbanc.models.probe import probe
from enbanc.wire.link import Offer


def offers_of(model: Model, coordinators: int) -> list[Offer]:
    """Raises ValueError for an offer on which a coordinator would hang up, with the server's other models."""
    share = None if model.open_tokens is None else model.open_tokens // coordinators
    offers = [offer := Offer(model.fingerprint, model.vocabulary, model.context, probe(model), share)]
    offers += [replace(offer, model=former.fingerprint, successor=offer.model) for former in model.formers]
    try:
        msgspec.msgpack.decode(msgspec.msgpack.encode(offers), type=list[Offer])
    except (TypeError, OverflowError, msgspec.ValidationError) as error:
        raise ValueError(f"the model describes itself wrongly: {error}") from None
    return offers
