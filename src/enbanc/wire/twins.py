"""What a firm's servers tell each other, on its own network. No coordinator sees any of it."""

from typing import TYPE_CHECKING, Annotated, Literal

import msgspec
import numpy as np
from msgspec import Meta

from enbanc.decoding.arrays import Records
from enbanc.forest.errors import ProtocolError
from enbanc.forest.work import NO_SOURCE, Count

MAX_TWINS = NO_SOURCE
"""A session's source is one byte."""
MAX_MESSAGE = 64 << 20
MAX_IN_BEAT = 128 << 10
"""A parcel with more bytes of states sends them on a pipe."""
MAX_ANNOUNCED = 4 << 30
"""The most bytes of states that a server awaits from one twin. An honest one's window is less."""
PIPES = 3
PIPE_MARK = b"P"
"""A pipe's first byte, before TLS, whose own first byte is never this."""
TICKET_BYTES = 16
PLAIN_NUMBERS = r"^[<>|][fiu]\d$"

WANT = np.dtype([("handle", "<i8"), ("slot", "<i4"), ("start", "<i4"), ("afresh", "?")])
"""Send this session's states from `start` on, as they come, or with `NONE` stop. The slot is the asker's.
What is already on its way is sent again only if it is asked for `afresh`."""
RUN = np.dtype([("handle", "<i8"), ("slot", "<i4"), ("start", "<i4"), ("end", "<i8"), ("digest", "<i8")])
"""The states of some tokens, for the asker's slot. The digest is of the whole text up to `end`."""

Twin = Annotated[int, Meta(ge=0, lt=MAX_TWINS)]
Doubt = tuple[Annotated[int, Meta(ge=0, le=255)], Annotated[int, Meta(ge=0, le=2**63 - 1)]]
"""A server, and the random number of a dispute that it was in, or of its process that failed its probes.

States spread, so a doubt voids all that its firm's servers had computed before they heard of it.
Whoever hears of one passes it on."""
LinkFault = Literal["slow", "cut"]
_Seconds = Annotated[float, Meta(ge=0, le=3600)]
if TYPE_CHECKING:
    _Buffer = bytes | memoryview
else:  # msgspec encodes either, but decodes only one.
    _Buffer = bytes


class Greeting(msgspec.Struct, tag=1):
    """The first message. A server sends only on the connections that it has dialled."""

    server: Twin
    ticket: bytes = b""
    """From the server that dialled: random bytes that its pipes will show."""
    doubts: frozenset[Doubt] = frozenset()
    """From that one too: as many of its doubts as fit, so that they hold before the two are linked."""
    seeks: frozenset[Twin] | None = None
    """And the twins that it lacks, if not all. Any other only says who it is."""


class Wants(msgspec.Struct, array_like=True, gc=False):
    model: str
    feed: Count
    """The asker's own name for the mirror that has those slots."""
    wants: bytes


class Parcel(msgspec.Struct, array_like=True, gc=False):
    """The states of some runs, one after another."""

    model: str
    feed: Count
    serial: Annotated[int, Meta(ge=0)]
    """Of the last work that the sender had. Until the receiver has that, it may not know the tokens."""
    runs: bytes
    dtype: Annotated[str, Meta(pattern=PLAIN_NUMBERS)]
    shape: tuple[Count, ...]
    """Of `states`. The first axis is the token."""
    states: _Buffer
    wait_s: _Seconds = 0.0
    """Injected: how long it queues for its sender's port."""
    piped: Count = 0
    """If above 0, `states` are sent empty, and this many bytes come on the next pipe in turn."""
    digest: int | None = None
    """Of `states` as the model gave them. Releases up to 0.4 send none."""
    as_bytes: bool = False
    """Whether the elements are no plain numbers, and the last axis has the bytes of each."""
    stamp: int = 0
    """Of the doubts that the sender had heard of when it chose these states."""


class Beat(msgspec.Struct, tag=2, omit_defaults=True):
    next_s: _Seconds | None = None
    """To the twin that watches the server: the next will follow within this time, unless it is frozen."""
    taken: list[_Seconds] = []
    """For each further parcel that the server has finished with, how long ago it arrived."""
    wants: list[Wants] = []
    parcels: list[Parcel] = []
    doubts: frozenset[Doubt] = frozenset()
    """All that the server has heard of, at first and whenever there are more."""
    last: bool = False
    """With those: the server has failed its probes, and ends once its twins have hung up."""


def records(data: bytes, kind: np.dtype[np.void]) -> Records:
    if len(data) % kind.itemsize:
        raise ProtocolError("a twin's list is cut short")
    return np.frombuffer(bytearray(data), kind)
