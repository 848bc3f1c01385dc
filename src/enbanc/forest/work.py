"""What a coordinator sends its workers: edits to the trees that they mirror."""

from typing import Annotated

import msgspec
import numpy as np
from msgspec import Meta

from enbanc.constraints.automaton import MAX_BYTES
from enbanc.decoding.arrays import F64, I64, U8
from enbanc.decoding.blend import EXACT, UNIFORM
from enbanc.decoding.codes import UNIT
from enbanc.forest import varint
from enbanc.forest.errors import ProtocolError
from enbanc.jit import kernel, lean_kernel

ADD, ADVANCE, DROP, REFINE, CLOSE = range(5)
"""An edit is four numbers: its kind, the node that it acts on, and two more.

ADD      parent, child, token    a new draft
DROP     node                    it and its descendants are no longer wanted
ADVANCE  child of the root       its token is decided: it joins the trunk, and its rivals go
REFINE   node                    a coarse list will not do: its level becomes `FINE`, unless it is higher
CLOSE    root                    the session is over
"""

ABSENT, STANDBY, STAND_IN, HOME = range(4)
"""A server's role in a session.

ABSENT    its mirror does not hold the session
STANDBY   it keeps the text's states. If it has no source it reads them, and scores a first token
STAND_IN  it scores the session for now, as the home does
HOME      it scores the session
"""

NO_SOURCE = 255

DRAFTS = 64
"""Tokens of a server's room that are set aside for each session's tree of drafts."""
FILL = 0.8
"""New homes and copies fill only this share of that room, so that those under way can grow."""
LAST_TURN = (1 << 56) - 1
"""A session's ticket is the number of its turn, plus a multiple of one more than this if it goes last."""


@lean_kernel
def works(role: int, source: int) -> bool:
    """Whether a server reads or scores a session, and does not only take its states."""
    return role > STANDBY or (role == STANDBY and source == NO_SOURCE)


MAX_NAMED = 64
FOLLOW_UPS = ((128, 4), (128, 16), (2048, 32), ((1 << 31) - 1, MAX_NAMED))
"""For each level from 2 on, the length of list that is asked for and the most tokens that are named.

Level 1 is what the session's terms say, and level 0 is that made coarse. A firm cuts both down to its cap.
"""
LEVELS = 1 + len(FOLLOW_UPS)

MAX_NODES = 1 << 21
MAX_SLOTS = 1 << 17
MAX_EDITS = 16 * MAX_NODES

Count = Annotated[int, Meta(ge=0, lt=1 << 31)]
Int64 = Annotated[int, Meta(ge=-(1 << 63), le=(1 << 63) - 1)]


class Terms(msgspec.Struct, frozen=True, array_like=True):
    """All that a firm learns of a session besides its text."""

    handle: Int64
    room: Count
    """The prompt's length plus `max_tokens`."""
    k: Annotated[int, Meta(ge=1, lt=1 << 31)]
    top_p: Annotated[int, Meta(ge=0, le=UNIT)]
    key: Int64
    heat: Annotated[int, Meta(ge=0, le=2 * UNIT)]
    reach: Count
    """Above 0 if tokens are proven. A first list then holds only entries within this factor of the best."""
    audit: Annotated[int, Meta(ge=0, le=1)]
    rebuild: Annotated[int, Meta(ge=EXACT, le=UNIFORM)] = EXACT
    """A plain reconstruction that the firm is to apply to its own `top_k` before it ranks the row."""
    top_k: Count = 0
    frequency: Annotated[int, Meta(ge=-2 * UNIT, le=2 * UNIT)] = 0
    presence: Annotated[int, Meta(ge=-2 * UNIT, le=2 * UNIT)] = 0
    """The penalties. A firm ranks under them only where tokens are proven."""
    prompt: Count = 0
    """The prompt's length, if there are penalties or a constraint. They bear on the tokens after it."""
    guide: Int64 = 0
    """The digest of its constraint, if it has one. The firm then rounds any row that it has rebuilt."""

    def values(self) -> tuple[int, ...]:
        return msgspec.structs.astuple(self)


class Open(msgspec.Struct, frozen=True, array_like=True):
    slot: Count
    root: Count
    terms: Terms
    prefix: bytes
    new: bool = False
    """Whether the session has just come to the engine. Otherwise it is under way, and has moved here."""
    carried: Count = 0
    """How many bytes of the text have gone ahead, as `wire/texts.py` describes. `prefix` is the rest."""

    @classmethod
    def of(cls, slot: int, root: int, terms: Terms, prefix: I64, *, new: bool = False) -> "Open":
        return cls(slot, root, terms, varint.pack(prefix), new)


class Tagged(msgspec.Struct, frozen=True, array_like=True):
    """This session may reuse, and be reused by, those with which it has a prefix-cache tag in common."""

    handle: Int64
    tags: Annotated[list[Int64], Meta(max_length=2)]
    expendable: bool = False
    """Once the session has ended, a full cache drops it before the others."""
    ticket: Int64 = 0
    """Where room is short, the lowest goes first. A session with no tags may have one too."""


class Guidance(msgspec.Struct, frozen=True, array_like=True):
    """A constraint. A mirror works out its digest, and keeps it while any of its sessions has that."""

    automaton: Annotated[bytes, Meta(max_length=MAX_BYTES)]
    ends: Annotated[tuple[Count, ...], Meta(max_length=256)]
    """The roster's tokens that end a text."""


class FollowUp(msgspec.Struct, frozen=True, array_like=True):
    """A node's next question: the list of that level, and the named tokens whether it holds them or not."""

    node: Count
    level: Annotated[int, Meta(ge=2, le=LEVELS)]
    named: Annotated[list[Count], Meta(max_length=MAX_NAMED)]
    """In order of importance, since a firm's cap may not cover them all."""


class Edits(msgspec.Struct, frozen=True, array_like=True):
    """As `forest/changes.py` packs them."""

    count: Annotated[int, Meta(ge=1, le=MAX_EDITS)]
    named: Count
    added: Count
    """How many of them name their node, and how many add one."""
    data: bytes


class Work(msgspec.Struct, frozen=True, array_like=True):
    """One step's changes, or with `mirror` a snapshot that starts a mirror afresh.

    Tags are applied first, then opens, edits and follow-ups. A mirror that holds no session, and is to hold
    none, is sent nothing, so its serials may jump.
    """

    serial: Annotated[int, Meta(ge=0, le=(1 << 63) - 1)]
    mirror: Int64 | None
    nodes: Annotated[int, Meta(ge=0, le=MAX_NODES)]
    slots: Annotated[int, Meta(ge=0, le=MAX_SLOTS)]
    opens: list[Open]
    edits: Edits | None = None
    follow_ups: list[FollowUp] = []
    roles: bytes = b""
    """The changes to this server's role in each slot. Until it is told otherwise, it is the home."""
    awaited: bool = False
    """Whether the sender waits for an answer, even one with no lists."""
    urgencies: bytes = b""
    """For each slot that the server `works` on, the worth of serving it first. Empty if all are equal."""
    tags: list[Tagged] = []
    """Of the sessions that it opens, and of those that the mirror held if theirs have changed."""
    skipped: Annotated[int, Meta(ge=0)] = 0
    """How many serials since this mirror's last were never sent to it. Any other gap is a lost message."""
    sources: bytes = b""
    """The changes to the twin from which each slot's states are taken, which at first is `NO_SOURCE`."""
    guides: list[Guidance] = []
    """Those of the sessions that it opens, unless the mirror has them."""

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @staticmethod
    def decode(payload: bytes) -> "Work":
        try:
            return _DECODER.decode(payload)
        except (msgspec.DecodeError, RecursionError) as error:
            raise ProtocolError(f"malformed work: {error}") from None


def pack_urgencies(urgencies: F64) -> bytes:
    """One byte each, on a logarithmic scale. Coordinators' urgencies can be compared with each other."""
    codes = np.searchsorted(_URGENCIES, urgencies)
    return np.minimum(codes, len(_URGENCIES) - 1).astype(np.uint8).tobytes()


def own_urgencies(packed: bytes, roles: bytes, sources: bytes) -> bytes:
    """Of those for all slots, the ones for a server with these roles. It may have no sources."""
    columns = (np.frombuffer(each, np.uint8) for each in (packed, roles, sources))
    return _own(*columns).tobytes() if packed else b""


def unpack_urgencies(packed: bytes, roles: U8, sources: U8) -> F64:
    """By slot."""
    if not packed:
        return np.ones(len(roles))
    urgencies, whole = _spread(np.frombuffer(packed, np.uint8), roles, sources)
    if not whole:
        raise ProtocolError("the urgencies are not one for each session")
    return urgencies


@kernel
def _own(codes: U8, roles: U8, sources: U8) -> U8:
    own, count = np.empty(len(roles), np.uint8), 0
    for slot, role in enumerate(roles):
        own[count] = codes[slot]
        count += works(role, sources[slot] if len(sources) else NO_SOURCE)
    return own[:count]


@kernel
def _spread(codes: U8, roles: U8, sources: U8) -> tuple[F64, bool]:
    urgencies, count = np.ones(len(roles)), 0
    for slot, role in enumerate(roles):
        if works(role, sources[slot]):
            urgencies[slot], count = _URGENCIES[codes[min(count, len(codes) - 1)]], count + 1
    return urgencies, count == len(codes)


_URGENCIES = 2 ** (np.arange(256) / 8 - 14)
_DECODER = msgspec.msgpack.Decoder(Work)
