"""Reads the published precedents, one at a time, and keeps them on the shelf.

A text is only ever read here, never taken from a session that began with it.
So whether it is warm says nothing about who has used it.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np

from enbanc.decoding.arrays import I32
from enbanc.forest import varint
from enbanc.forest.errors import ProtocolError
from enbanc.models.base import Model
from enbanc.wire.reuse import Published, handle_of
from enbanc.worker.cache.chores import Chore
from enbanc.worker.cache.shelf import Entry, Shelf
from enbanc.worker.effort import Effort, reading

_HANDLE = handle_of("published precedents")
_GRACE_S = 60.0
"""How long a coordinator's list outlives its connection, so that a restart leaves the texts warm."""


@dataclass(slots=True, eq=False)
class _Text:
    entry: Entry
    listings: int = 0
    """How often the coordinators list it. It goes when none does."""
    read: int = 0
    warm: bool = False


class Library:
    def __init__(self, shelf: Shelf, chores: list[Chore], has_room: Callable[[Model, int], bool]) -> None:
        """Reading waits while a model has no room for the text beside its open sessions."""
        self._has_room = has_room
        self._shelf = shelf
        self._chores = chores
        self._texts: dict[tuple[Model, bytes], _Text] = {}
        self._listed: dict[int, dict[str, tuple[Model, bytes]]] = {}
        self._left_at: dict[int, float] = {}
        self._queue: dict[_Text, None] = {}
        """The texts to read, in order. One that did not fit returns here once it does."""

    @property
    def warm(self) -> int:
        return sum(text.warm for text in self._texts.values())

    @property
    def cold(self) -> int:
        return len(self._texts) - self.warm

    def hear(self, feed: int, model: Model, news: Published) -> None:
        self._withdraw(feed, news.precedent)
        if news.tokens and model.state_bytes:
            key = model, news.tokens
            if key not in self._texts:
                self._texts[key] = _Text(Entry(model, _HANDLE, _checked(news.tokens, model)))
                self._queue[self._texts[key]] = None
            self._texts[key].listings += 1
            self._listed.setdefault(feed, {})[news.precedent] = key

    def leave(self, feed: int, now: float) -> None:
        self._left_at[feed] = now

    def expire(self, now: float) -> None:
        for feed in [feed for feed, left_at in self._left_at.items() if now - left_at >= _GRACE_S]:
            for precedent in list(self._listed.get(feed, ())):
                self._withdraw(feed, precedent)
            del self._left_at[feed]
            self._listed.pop(feed, None)

    def begin_again(self) -> None:
        for text in self._texts.values():
            self._stop_reading(text)
            if text.warm:
                self._shelf.drop(text.entry)
                text.entry, text.warm = Entry(text.entry.model, _HANDLE, text.entry.tokens), False
        self._queue = dict.fromkeys(self._texts.values())

    def retry(self) -> None:
        """Queue the cold texts that fit now. The shelf's room changes with parking and with withdrawals."""
        for text in self._texts.values():
            if not text.warm and text not in self._queue and self._fits(text):
                self._queue[text] = None

    @property
    def can_read(self) -> bool:
        text = next(iter(self._queue), None)
        return text is not None and self._has_room(text.entry.model, len(text.entry.tokens))

    def _fits(self, text: _Text) -> bool:
        return self._shelf.fitting(text.entry.model, text.entry.tokens) == len(text.entry.tokens)

    def read(self, allowance: int | None, now: float) -> Effort:
        """Read up to `allowance` tokens. None is as many as suit a pass of their own."""
        total, efforts = 0, []
        while text := next(iter(self._queue), None):
            model, tokens = text.entry.model, text.entry.tokens
            room = (max(model.read_tokens // 8, 1) if allowance is None else allowance) - total
            if room <= 0 or not self._has_room(model, len(tokens)):
                break
            if not text.read and not self._begin(text, now):
                continue
            size = min(len(tokens) - text.read, room)
            efforts.append(reading(text.read, text.read + size))
            text.read, total = text.read + size, total + size
            if text.read < len(tokens):
                self._chores.append(partial(model.read, _HANDLE, tokens[: text.read]))
            else:
                self._shelf.keep(text.entry)
                text.warm = True
                self._stop_reading(text)
        return Effort(*map(sum, zip(*efforts, strict=True)))

    def _begin(self, text: _Text, now: float) -> bool:
        """Start from what another published text has in common with it. False if there is no room."""
        model, tokens = text.entry.model, text.entry.tokens
        if not self._fits(text):
            del self._queue[text]
            return False
        text.read, elder = self._shelf.longest(model, tokens)
        if elder:
            self._shelf.lend(elder, text.read, _HANDLE, now)
        return True

    def _stop_reading(self, text: _Text) -> None:
        self._queue.pop(text, None)
        if text.read:
            text.read = 0
            self._chores.append(partial(text.entry.model.forget, _HANDLE))

    def _withdraw(self, feed: int, precedent: str) -> None:
        if (key := self._listed.get(feed, {}).pop(precedent, None)) is None:
            return
        text = self._texts[key]
        text.listings -= 1
        if text.listings:
            return
        del self._texts[key]
        self._stop_reading(text)
        if text.warm:
            self._shelf.drop(text.entry)
            self.retry()


def _checked(packed: bytes, model: Model) -> I32:
    tokens = varint.unpack(packed)
    if len(tokens) >= model.context or tokens.max() >= model.vocabulary.size:
        raise ProtocolError("a precedent does not fit the model")
    return tokens.astype(np.int32)
