"""What a server tells the coordinators of a model."""

import msgspec

from enbanc.models.base import Model
from enbanc.models.probe import bare_probe, earlier_probes, probe
from enbanc.wire.link import Offer


def offers_of(model: Model) -> list[Offer]:
    """Raises ValueError for an offer on which a coordinator would hang up, with the server's other models."""
    offers = [
        Offer(
            each.fingerprint,
            each.vocabulary,
            each.context,
            probe(each),
            each.open_tokens,
            successor="" if each is model else model.fingerprint,
            bare_probe=bare_probe(each) if each.vocabulary.splitter else "",
            unportable=model.unportable,
            earlier_probes=earlier_probes(each),
        )
        for each in (model, *model.formers)
    ]
    try:
        msgspec.msgpack.decode(msgspec.msgpack.encode(offers), type=list[Offer])
    except (TypeError, OverflowError, msgspec.ValidationError) as error:
        raise ValueError(f"the model describes itself wrongly: {error}") from None
    return offers
