"""A session: what was asked for, how far it has got, and who wrote each token."""

import enum
from collections.abc import Sequence
from typing import Any, Literal

import msgspec

from enbanc.domain.layouts import own_words
from enbanc.domain.masks import Masking
from enbanc.domain.settings import Settings
from enbanc.domain.turn import Turn

FinishReason = Literal["stop", "length", "cancelled", "roster_retired", "failed"]
ServiceTier = Literal["default", "flex"]
State = Literal["queued", "running", "paused", "finished", "cancelled", "failed"]
PREFILL = "prefill_"
"""Starts the id of a session that only has the firms read its prompt, ahead of those that will share it."""
LAST_TOKENS = 240
_PREVIEW = 200


class Detail(enum.Enum):
    """How much of a long prompt a read must bring. A short one always comes whole."""

    STATE = enum.auto()
    """What lists and streams need: its length, preview, masks and `LastTokens`. Its texts are empty."""
    TEXT = enum.auto()
    """Also `prompt_text` and `messages`."""
    MASKING = enum.auto()
    """Also the masked texts: all but the tokens."""
    WHOLE = enum.auto()


class LastTokens(Sequence[int]):
    """Stands for a prompt of which only the end was read. It raises if it is asked for any other token."""

    def __init__(self, length: int, last: Sequence[int]) -> None:
        self._positions, self._known = range(length), dict(enumerate(last, length - len(last)))

    def __len__(self) -> int:
        return len(self._positions)

    def __getitem__(self, index: Any) -> Any:
        if isinstance(index, slice):
            return [self._known[at] for at in self._positions[index]]
        return self._known[self._positions[index]]


class NewSession(msgspec.Struct, frozen=True, kw_only=True):
    """The part of a session that is fixed when it is created."""

    user: str
    """The id of the user it belongs to."""
    roster: str
    prompt: list[int]
    settings: Settings
    prompt_text: str = ""
    messages: tuple[Turn, ...] = ()
    """The conversation that the roster's chat template made the prompt from, if any."""
    masking: Masking | None = None
    """If set, `prompt` spells the masking's text, and `prompt_text` and `messages` hold the real words."""
    absent_names: tuple[tuple[str, str], ...] = ()
    """Those that its sources hid and its prompt lacks, with their kinds. Its continuations hide them."""
    matter: str = ""
    """The user's own label."""
    parent: str | None = None
    """The session that this one continues or retries."""
    clause_start: int = 0
    """How many characters of the prompt are precedent. The clause's own words follow them."""
    instructions_length: int | None = None
    """The characters of a response's `instructions`. They open the prompt, or are the first message."""
    request_digest: bytes = b""
    """Identifies the body that came with its idempotency key, if it had one."""
    servers_registered: bool = False
    """Whether every server that could answer for it is in the store's register. Release 0.1 kept none."""
    bulk: bool = False
    """Whether it was asked for as bulk work, which gives way to all other sessions."""

    @property
    def service_tier(self) -> ServiceTier:
        return "flex" if self.bulk else "default"

    @property
    def preview(self) -> str:
        """The start of the clause, or of the last instruction."""
        instructions = [message.content for message in self.messages if message.role == "user"]
        if instructions:
            return own_words(instructions[-1])[:_PREVIEW]
        return self.prompt_text[self.clause_start : self.clause_start + _PREVIEW]


class Session(NewSession, frozen=True, kw_only=True):
    """A session as the store holds it."""

    id: str
    created_at: float
    """Unix time on the creator's clock. It is shown and ages sessions out, but never orders them."""
    count: int = 0
    """How many output tokens are committed."""
    dropped: float = 0.0
    """The weighted dropped mass, summed over the committed tokens."""
    owner: str | None = None
    """The coordinator that is writing it."""
    epoch: int = 0
    """Grows whenever the owner changes."""
    finish_reason: FinishReason | None = None
    failure: str | None = None
    """Why the session failed, in words for its user."""
    cached_tokens: int = 0
    """How many of the prompt's tokens no firm had to read. It is 0 until the first commit."""
    stored_preview: str = ""
    """Set if it was read without its texts."""

    @property
    def preview(self) -> str:
        return self.stored_preview or super().preview

    @property
    def open(self) -> bool:
        return self.finish_reason is None

    @property
    def state(self) -> State:
        """The durable state. Only the owner knows whether a running session is paused."""
        match self.finish_reason:
            case None:
                return "queued" if self.owner is None else "running"
            case "stop" | "length":
                return "finished"
            case "cancelled":
                return "cancelled"
            case _:
                return "failed"


class Transcript(msgspec.Struct, frozen=True):
    """A session with its output tokens from `start` up to `session.count`."""

    session: Session
    start: int
    tokens: list[int]
    servers: bytes = b""
    """Each firm's server number for the last of those tokens."""


class Span(msgspec.Struct, frozen=True):
    """A run of tokens that the same servers produced."""

    start: int
    count: int
    servers: bytes
    """Each firm's server number, in roster order."""
