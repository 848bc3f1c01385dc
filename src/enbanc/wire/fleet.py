"""The messages by which a server gets a number, and gives it up."""

from typing import Annotated

import msgspec
from msgspec import Meta

Number = Annotated[int, Meta(ge=0, le=255)]
"""A server's, within its firm."""
Process = Annotated[int, Meta(ge=1, le=2**63 - 1)]
"""Chosen at random when a server starts."""
Marks = Annotated[tuple[Annotated[str, Meta(max_length=32)], ...], Meta(max_length=4)]
"""Digests of where a server runs. A process that shares one with a server that has ended succeeds it."""


class Apply(msgspec.Struct, tag=66):
    """Before `Hello`, from a server that has no number yet."""

    process: Process
    marks: Marks
    accused_as: frozenset[Number] = frozenset()
    """The numbers under which its own disk says that it is in dispute. A restored store may not know."""
    former: Number | None = None
    """Its number before it restarted by itself, if it did."""


class Allotted(msgspec.Struct, tag=67):
    """The answer. A server that has asked several coordinators keeps the first."""

    server: Number


class Leaving(msgspec.Struct, tag=68):
    """The firm is stopping this server, which is no loss. It is sent back once the store knows."""
