"""The messages of a hearing, in which all of a firm's servers score a disputed position afresh."""

from typing import Annotated

import msgspec
from msgspec import Meta

from enbanc.forest.work import Count, Terms

_Digest = Annotated[str, Meta(max_length=256)]


class Summons(msgspec.Struct, tag=55):
    """It needs no lane, since a server in dispute has none."""

    number: Count
    model: str
    banned: tuple[Count, ...]
    terms: Terms
    prefix: bytes


class Testimony(msgspec.Struct, tag=56):
    """Only digests leave the firm."""

    number: Count
    probe: _Digest
    """As in the server's offer, but of what the model gives now."""
    row: _Digest
    """Of the position's whole row, computed with no cache."""
