"""The events of a session's stream, as a gateway sends them and a client reads them."""

from typing import Literal

import msgspec

from enbanc.domain.session import FinishReason

WaitReason = Literal["queue", "bulk", "share", "room", "reading", "firm"]
"""The cluster is full; lawyers go before bulk work; its user is over her share; a firm's memory is full; the
firms are reading its text; or a firm does not answer."""


class Commit(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """Durable tokens from output position `start` on, and the text that they release."""

    start: int
    tokens: list[int]
    text: str
    thought: str = ""
    """What they release of the models' thought, which comes before the text and is no part of it."""


class Paused(msgspec.Struct, frozen=True):
    waiting_for: list[str]


class Resumed(msgspec.Struct, frozen=True):
    pass


class Queued(msgspec.Struct, frozen=True):
    """Where a session waits. It is no `Event`, since only a reader who asks is told."""

    place: int
    wait_s: int | None
    """The expected seconds until it starts, if recent starts support a figure."""
    wait_reason: WaitReason = "queue"


class Reading(msgspec.Struct, frozen=True):
    """How far the slowest firm has read a long prompt. Like `Queued`, only a reader who asks is told."""

    read: int
    total: int
    """Both are tokens. `read` includes those that were cached."""
    wait_s: int | None
    """The expected seconds until it is read, once that can be told."""


class Done(msgspec.Struct, frozen=True, omit_defaults=True):
    """The last event. Its `text` was held back until now, and ends the session's text."""

    finish_reason: FinishReason
    count: int
    text: str
    error: str | None = None
    unknown_placeholders: list[str] = []
    """Those in the session's whole text that the models made up, and that no name could replace."""
    thought: str = ""
    """The end of a thought that was stopped."""
    thought_tokens: int = 0


Event = Commit | Paused | Resumed | Done
