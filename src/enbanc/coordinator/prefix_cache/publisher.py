"""Gets published precedents to one server, in whatever room the sessions' texts leave on its link."""

from collections import deque
from collections.abc import Callable, Iterable

import msgspec
from msgspec.structs import replace

from enbanc.wire.reuse import Published, handle_of
from enbanc.wire.texts import PART, Part
from enbanc.wire.window import Window


class Publisher:
    def __init__(self, window: Window, tell: Callable[[msgspec.Struct], None]) -> None:
        self._window, self._tell = window, tell
        self._queue: deque[Published] = deque()
        self._sent = 0
        """Of the first in the queue."""

    @property
    def is_busy(self) -> bool:
        return bool(self._queue)

    def add(self, news: Iterable[Published]) -> None:
        self._queue.extend(news)
        self.carry()

    def carry(self) -> None:
        """Send what there is room for."""
        while self._queue and (size := min(self._window.room, PART)):
            news, start = self._queue[0], self._sent
            if start + size < len(news.tokens):
                self._sent += size
                self._window.spend(size)
                self._tell(Part(news.lane, handle_of(news.precedent), start, news.tokens[start : self._sent]))
            else:
                self._queue.popleft()
                self._sent = 0
                self._window.spend(len(news.tokens) - start)
                self._tell(replace(news, tokens=news.tokens[start:], carried=start))
