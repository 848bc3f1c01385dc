"""How a server shares one model's `open_tokens` among its lanes, one for each coordinator and roster.

Sizes count a session's text and `DRAFTS`. Neither side waits for the other to confirm anything: the server
keeps its model within the budget whatever it is sent, so a message that comes late only costs some reading.
"""

from typing import Annotated

import msgspec
from msgspec import Meta

from enbanc.wire.frames import LANES

DRAFTS = 64
"""Tokens set aside for each session's tree of drafts."""
FILL = 0.8
"""New homes and copies fill only this share of a budget, so that those under way have room to grow."""

LAST_TICKET = 1 << 62

_Count = Annotated[int, Meta(ge=0, le=LAST_TICKET)]
_Lane = Annotated[int, Meta(ge=LANES[0], le=LANES[-1])]


class Claim(msgspec.Struct, frozen=True, tag=40):
    """What a lane needs beyond the sessions that it has open."""

    lane: _Lane
    ticket: tuple[_Count, _Count] = (0, 0)
    """The lowest goes first. Every firm is told the same one, so they all make room for the same lane."""
    wanted: _Count = 0
    """The size of the session that is next, if it awaits room and this server could be its home."""
    queued: _Count = 0
    """Of all that wait."""
    stuck: bool = False
    """Whether its roster has long lacked a firm. It then has only the room that no other lane wants."""
    lasting: _Count | None = None
    """While anybody awaits room: what its homes would take there without those whose turns are over."""
    total: _Count = 0
    """Roughly, of all its open sessions. Its homes and copies at one server can come to no more."""
    bulk: bool = False
    """Whether the session that is next is bulk work, which goes last and ends only bulk work's turns."""


class Lease(msgspec.Struct, frozen=True, tag=41):
    """A lane's room, until the next lease."""

    lane: _Lane
    whole: _Count
    """The model's `open_tokens`."""
    share: _Count
    """What its homes and copies may fill. The shares of all lanes add up to no more than `whole`."""
    opening: _Count
    """What its homes may come to with a new one."""
    ceiling: _Count
    """Beyond this its homes give way. It is `whole` unless the server is overfull."""
    pressed: bool = False
    """Whether a lawyer's session of some lane awaits room here."""
    last: _Count = 0
    """The highest ticket that waits. A lane that starts a session takes a higher one."""
    suffices: bool = True
    """If it is `pressed`: whether ending turns would let the first waiter in, so that they must end."""
    loan: _Count = 0
    """Until then, what its homes may come to with sessions that give way as soon as that is so."""
    bulk_opening: _Count | None = None
    """While only bulk work awaits room here: its `opening`. Then `suffices` and `loan` are for it alone."""

    def is_pressed(self, *, bulk: bool) -> bool:
        """Whether the first who awaits room here is of that kind."""
        return self.bulk_opening is not None if bulk else self.pressed
