"""One message of a conversation, for rosters that have a chat template."""

import datetime
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

Effort = Literal["none", "minimal", "low", "medium", "high", "xhigh", "max"]
_Level = Literal[Effort, "auto", "enabled", "disabled"]
_Value = bool | Annotated[int, Meta(ge=-1, le=1 << 20)] | _Level | None
TemplateKwargs = Annotated[dict[str, _Value], Meta(max_length=16)]
"""Variables for the chat template. They hold no free text, which would reach the firms unmasked."""


class Turn(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    role: Literal["system", "user", "assistant"]
    content: str


def today() -> datetime.date:
    """The day that a chat template is told of, unless the request names one. All gateways go by UTC."""
    return datetime.datetime.now(datetime.UTC).date()
