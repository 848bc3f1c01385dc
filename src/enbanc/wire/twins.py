"""What a firm's servers tell each other, on its own network. No coordinator sees any of it."""

from typing import Annotated

import msgspec
import numpy as np
from msgspec import Meta

from enbanc.decoding.arrays import Records
from enbanc.wire.errors import ProtocolError
from enbanc.wire.work import Count

MAX_TWINS = 63
"""A set of them is the bits of one number."""
MAX_MESSAGE = 1 << 30

WANT = np.dtype([("handle", "<i8"), ("slot", "<i4"), ("start", "<i4")])
"""Send this session's states from `start` on, as they come, or with `NONE` stop. The slot is the asker's."""
RUN = np.dtype([("handle", "<i8"), ("slot", "<i4"), ("start", "<i4"), ("end", "<i8"), ("digest", "<i8")])
"""The states of some tokens, for the asker's slot. The digest is of the whole text up to `end`."""

Twin = Annotated[int, Meta(ge=0, lt=MAX_TWINS)]
_Seconds = Annotated[float, Meta(ge=0, le=3600)]


class Greeting(msgspec.Struct, tag=1):
    """The first message. A server sends only on the connections that it has dialled."""

    server: Twin


class Wants(msgspec.Struct, array_like=True, gc=False):
    model: str
    feed: Count
    """The asker's own name for the mirror that has those slots."""
    wants: bytes


class Parcel(msgspec.Struct, array_like=True, gc=False):
    """The states of some runs, one after another."""

    model: str
    feed: Count
    runs: bytes
    dtype: Annotated[str, Meta(pattern=r"^[<>|][fiu]\d$")]
    shape: tuple[Count, ...]
    """Of `states`. The first axis is the token."""
    states: bytes
    wait_s: _Seconds = 0.0
    """Injected: how long it queues for its sender's port."""


class Beat(msgspec.Struct, tag=2, omit_defaults=True):
    next_s: _Seconds
    """The next will follow within this time, unless the server is frozen."""
    taken: list[_Seconds] = []
    """For each further parcel that the server has finished with, how long ago it arrived."""
    wants: list[Wants] = []
    parcels: list[Parcel] = []


def records(data: bytes, kind: np.dtype[np.void]) -> Records:
    if len(data) % kind.itemsize:
        raise ProtocolError("a twin's list is cut short")
    return np.frombuffer(bytearray(data), kind)
