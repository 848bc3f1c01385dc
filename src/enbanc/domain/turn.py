"""One message of a conversation, for rosters that have a chat template."""

import datetime
from typing import Literal

import msgspec


class Turn(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    role: Literal["system", "user", "assistant"]
    content: str


def today() -> datetime.date:
    """The day that a chat template is told of, unless the request names one. All gateways go by UTC."""
    return datetime.datetime.now(datetime.UTC).date()
