"""The prefix cache's messages on a firm's link. They change when an answer comes, never what it says."""

import hashlib
from typing import Annotated

import msgspec
from msgspec import Meta

from enbanc.forest.work import Count, Int64

IDLE_S = 1800.0
"""How long a server keeps an ended session that nothing reuses, and how often tags change."""


def handle_of(session: str) -> int:
    """The name by which servers know a session."""
    return int.from_bytes(hashlib.sha256(session.encode()).digest()[:8], "little", signed=True)


class Erased(msgspec.Struct, tag=21):
    """These sessions were deleted: keep nothing of them."""

    handles: list[Int64]


class Published(msgspec.Struct, tag=22):
    """A text to keep read for every session of this lane's model. With no tokens, it is withdrawn."""

    lane: Count
    precedent: Annotated[str, Meta(max_length=64)]
    tokens: bytes = b""
    carried: Count = 0
    """So many bytes of it have gone ahead as parts, under the handle of its name."""


class Reused(msgspec.Struct, tag=23):
    """For some handles, the tokens that the server did not have to read. It precedes their first answer."""

    tokens: dict[Int64, Count]


class CacheUse(msgspec.Struct, frozen=True):
    """A server's prefix cache. The counts are of tokens, with a shared start counted once."""

    kept: Count = 0
    """For ended sessions and published precedents together."""
    published: Count = 0
    warm_precedents: Count = 0
    cold_precedents: Count = 0
    """Those that it has yet to read, or has no room for."""


CacheNews = Erased | Published
