"""The messages by which a text goes ahead of its session's opening, in parts.

A text is its packed tokens, so it only grows at its end, and places in it are counted in bytes.
"""

import hashlib
import zlib
from typing import Annotated

import msgspec

from enbanc.forest.work import Count, Int64

PART = 8192
"""The most bytes in one."""
MARKED = 1024
"""The bytes between two marks of a text."""


def marks_of(text: bytes) -> list[int]:
    """A checksum of each whole stretch, by which a server finds how much of the text it has already."""
    return [zlib.crc32(text[end - MARKED : end]) for end in range(MARKED, len(text) + 1, MARKED)]


def digest_of(text: bytes) -> bytes:
    return hashlib.blake2b(text, digest_size=16).digest()


class Sought(msgspec.Struct, tag=52):
    """How much does the server have of these sessions' texts, from any connection?"""

    lane: Count
    sizes: dict[Int64, Count]
    """By handle."""
    dropped: tuple[Int64, ...] = ()
    """Texts that the lane will not finish. The server keeps any other until it opens or is erased."""
    kin: dict[Int64, tuple[Annotated[list[Int64], msgspec.Meta(max_length=2)], list[int]]] = {}
    """By handle, a long text's tags and marks. Its start may then come from a session with such a tag."""


class Found(msgspec.Struct, tag=53):
    """The answer. The server keeps each of these starts for the lane."""

    lane: Count
    starts: dict[Int64, tuple[Count, bytes]]
    """For each handle, the start's size and digest."""


class Part(msgspec.Struct, tag=54):
    """It replaces whatever the server keeps of this text from `start` on."""

    lane: Count
    handle: Int64
    start: Count
    data: bytes
