"""A server's part in a hearing. It runs on the model's thread."""

import hashlib

import numpy as np
from msgspec.structs import replace

from enbanc.decoding.arrays import I64
from enbanc.decoding.codes import UNIT
from enbanc.forest import varint
from enbanc.forest.trees import Forest
from enbanc.models.bans import with_bans
from enbanc.models.base import Model
from enbanc.models.probe import probe
from enbanc.wire.hearing import Summons, Testimony
from enbanc.wire.reuse import handle_of
from enbanc.worker import containment

_HANDLE = handle_of("hearings")


def disputed_text(model: Model, summons: Summons) -> I64:
    prefix = varint.unpack(summons.prefix)
    if len(prefix) >= model.context or prefix.max(initial=0) >= model.vocabulary.size:
        raise ValueError("the text does not fit the model")
    return prefix


def read_ahead(model: Model, start: I64) -> None:
    """Read the start of the text for the next testimony."""
    containment.read(model, _HANDLE, start.astype(np.int32))


def give_testimony(model: Model, summons: Summons) -> Testimony:
    """The row is listed whole twice: under the session's own terms, and with no `top_p` to cut it."""
    prefix, served, digest = disputed_text(model, summons), with_bans(model, summons.banned), hashlib.sha256()
    terms = replace(summons.terms, handle=_HANDLE, k=model.vocabulary.size, room=len(prefix) + 1, guide=0)
    forest = Forest()
    forest.widen(2, 2)
    forest.open(0, 0, terms, prefix)
    forest.open(1, 1, replace(terms, top_p=UNIT, reach=0), prefix)
    try:
        lists, _ = containment.score(served, forest.batch(np.arange(2)))
    finally:
        containment.forget(model, _HANDLE)
    digest.update(lists.entries[: lists.ends[-1]].astype("<i8").tobytes())
    return Testimony(summons.number, probe(model), digest.hexdigest())
