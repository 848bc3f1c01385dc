"""What a server holds of each text, as it tells a coordinator in its answers. Only changes are sent.

It decides where a session is scored, and never a token.
"""

from typing import Annotated

import msgspec
from msgspec import Meta

from enbanc.forest.work import Count, Int64

WHOLE = (1 << 31) - 1
"""In place of a count, for a text that is held to its end, or so nearly that the rest costs nothing. A text
grows with every token, so this spares a word for each."""
MOST_KEPT = 1 << 15
"""Of orphans, and of tags."""

_Kept = Annotated[dict[Int64, Count], Meta(max_length=2 * MOST_KEPT)]


class Stock(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    slots: bytes = b""
    """Packed pairs: a slot, and the tokens held plus one, or 0 for `WHOLE`. The first answer after a slot's
    opening always has it."""
    unread: Count = 0
    """The tokens that it has yet to read of the other coordinators' sessions under way."""
    orphans: _Kept = {}
    """By handle, the tokens that it keeps of sessions whose connection was lost. 0 withdraws one."""
    tagged: _Kept = {}
    """By prefix-cache tag, the most that it holds of a long text, open or ended. 0 withdraws one."""
