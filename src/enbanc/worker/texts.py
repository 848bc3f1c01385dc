"""The texts that go ahead of their sessions' openings, and those of connections that were lost.

So a text crosses the firm's link to this server once, however often the link fails or the session's
coordinator changes. It has no clock: `tick` tells it the time.
"""

from collections.abc import Callable, Iterable, Iterator, Set
from dataclasses import dataclass
from itertools import islice

import numpy as np
from msgspec.structs import replace

from enbanc.decoding.arrays import I32
from enbanc.forest import varint
from enbanc.forest.errors import ProtocolError
from enbanc.forest.prefixes import shared_length
from enbanc.forest.work import Open
from enbanc.wire.link import MAX_REQUEST
from enbanc.wire.reuse import Published, handle_of
from enbanc.wire.texts import MARKED, Found, Part, Sought, digest_of, marks_of
from enbanc.worker.cache.caches import ORPHAN_S

_MOST_KIN = 4


@dataclass(slots=True)
class _Text:
    data: bytearray
    touched_at: float


class Texts:
    def __init__(
        self, in_mirrors: Callable[[int], Iterator[bytes]], tagged: Callable[[int, list[int]], Iterator[I32]]
    ) -> None:
        """They give the texts of the open sessions with a handle, and of a feed's model with some tags."""
        self._in_mirrors, self._tagged = in_mirrors, tagged
        self._texts: dict[int, dict[int | None, _Text]] = {}
        """By handle and feed. What no feed is sending any more is under None, and only that expires."""
        self._now, self._bytes = 0.0, 0

    def seek(self, feed: int, sought: Sought) -> Found:
        starts = {}
        self._disown(feed, sought.dropped)
        for handle, size in sought.sizes.items():
            kept = (bytes(text.data) for text in self._texts.get(handle, {}).values())
            shared = self._shared(feed, *sought.kin[handle]) if handle in sought.kin else b""
            if start := max((shared, *kept, *self._in_mirrors(handle)), key=len)[:size]:
                self.keep(feed, handle, start)
            starts[handle] = len(start), digest_of(start)
        return Found(sought.lane, starts)

    def add(self, feed: int, part: Part) -> None:
        data = self._take(feed, part.handle, part.start)
        data += part.data
        self.keep(feed, part.handle, data)
        if self._bytes > MAX_REQUEST:
            raise ProtocolError("too many texts wait for their sessions")

    def complete(self, feed: int, opening: Open) -> Open:
        """The opening with its whole text."""
        start = self._take(feed, opening.terms.handle, opening.carried)
        return replace(opening, prefix=bytes(start) + opening.prefix, carried=0) if start else opening

    def complete_precedent(self, feed: int, news: Published) -> Published:
        start = self._take(feed, handle_of(news.precedent), news.carried)
        return replace(news, tokens=bytes(start) + news.tokens, carried=0)

    def leave(self, feed: int) -> None:
        self._disown(feed, list(self._texts))

    def keep(self, feed: int | None, handle: int, data: bytes | bytearray) -> None:
        self._take(feed, handle, 0)
        text = _Text(data if isinstance(data, bytearray) else bytearray(data), self._now)
        self._texts.setdefault(handle, {})[feed] = text
        self._bytes += len(data)

    def erase(self, handles: Iterable[int], spared: Set[int]) -> None:
        """The `spared` feeds' coordinators may still be sending them, and will say this themselves."""
        for handle in handles:
            for feed in self._texts.get(handle, {}).keys() - spared:
                self._take(feed, handle, 0)

    def tick(self, now: float) -> None:
        self._now = now
        for handle, texts in list(self._texts.items()):
            if None in texts and now - texts[None].touched_at >= ORPHAN_S:
                self._take(None, handle, 0)

    def _shared(self, feed: int, tags: list[int], marks: list[int]) -> bytes:
        """The longest start, with these marks, of the latest few texts that have one of the tags."""
        best = b""
        for tokens in islice(self._tagged(feed, tags), _MOST_KIN):
            text = varint.pack(tokens.astype(np.int64))
            best = max(
                best, text[: MARKED * shared_length(np.array(marks_of(text)), np.array(marks))], key=len
            )
            if len(best) >= MARKED * (len(marks) - 1):
                break
        return best

    def _disown(self, feed: int, handles: Iterable[int]) -> None:
        for handle in handles:
            if feed in (texts := self._texts.get(handle, {})):
                longest = max((texts[each].data for each in texts.keys() & {feed, None}), key=len)
                self.keep(None, handle, bytes(longest))
                self._take(feed, handle, 0)

    def _take(self, feed: int | None, handle: int, size: int) -> bytearray:
        """Remove a text, and return its start."""
        texts = self._texts.get(handle, {})
        data = texts.pop(feed).data if feed in texts else bytearray()
        self._bytes -= len(data)
        if not texts:
            self._texts.pop(handle, None)
        if len(data) < size:
            raise ProtocolError("the start of a text is missing")
        del data[size:]
        return data
