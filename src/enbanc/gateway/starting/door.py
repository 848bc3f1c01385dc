"""When a request may begin to be tokenized, masked and saved, all of which takes the event loop's time."""

import asyncio
import time
from collections import OrderedDict

from enbanc.domain.request import SessionRequest

_AT_ONCE = 16
"""Requests that begin in two turns of the loop. A crowd of them in one turn would hold up every stream."""
_SHORT_TURN_S, _PATIENCE_S = 0.002, 0.05
"""The loop has time to spare if a turn takes no longer than the first. One request begins in the second
however busy it is."""
_OPENING, _MOST_OPENINGS = 2000, 1 << 15
"""A text is known by so many of its first characters, and so many texts are remembered."""


class Door:
    """A new text that will only join a queue gains nothing by haste, so it gets the loop's spare time.

    Streams, cancellations, the queue's reviews and requests that may start at once then never wait for it.
    """

    def __init__(self) -> None:
        self._at_once, self._one_by_one = asyncio.Semaphore(_AT_ONCE), asyncio.Lock()
        self._openings = OrderedDict[int, None]()

    def is_known(self, user: str, request: SessionRequest) -> bool:
        """Whether she has lately sent such a text. The tokens would tell better, but they cost too much."""
        text = request.messages[0].content if request.messages else request.prompt
        key = hash((user, *text[:_OPENING]) if isinstance(text, list) else (user, text[:_OPENING]))
        known, self._openings[key] = key in self._openings, None
        self._openings.move_to_end(key)
        if len(self._openings) > _MOST_OPENINGS:
            self._openings.popitem(last=False)
        return known

    async def enter(self) -> None:
        async with self._at_once:
            await asyncio.sleep(0)

    async def enter_in_spare_time(self) -> None:
        async with self._one_by_one:
            began = time.monotonic()
            while (turn_at := time.monotonic()) < began + _PATIENCE_S:
                await asyncio.sleep(0)
                if time.monotonic() < turn_at + _SHORT_TURN_S:
                    return
