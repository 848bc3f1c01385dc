"""One message of a conversation, for rosters that have a chat template."""

from typing import Literal

import msgspec


class Turn(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    role: Literal["system", "user", "assistant"]
    content: str
