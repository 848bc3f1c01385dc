"""Keeps a model's caches within its `open_tokens`, whoever asks it for whatever.

`cache/table.py` plans the room, so this seldom has to act by itself. When it does, the text that gives way
is parked, or else read again if it is needed, which changes no score. Only a text that is longer than the
whole budget exceeds it, and alone.

Where there is parking, every state outside the model has one form: `export` gives it, and `absorb` takes it.
"""

from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from enbanc.decoding.allowed import Allowed
from enbanc.decoding.arrays import F32, I32, Batch, Lists, joined
from enbanc.models.base import Model, Saved, States, Stretches
from enbanc.worker import containment
from enbanc.worker.seals import Sealed

_PARKING = 3 / 4
"""The share of the prefix cache that open sessions may take."""


class _Parked(NamedTuple):
    text: I32
    parts: list[Sealed]
    """Joined, they have a row for each token."""

    def has(self, prefix: I32) -> bool:
        return np.array_equal(self.text[: len(prefix)], prefix)

    def between(self, start: int, end: int) -> list[Sealed]:
        if (start, end) == (0, len(self.text)):
            return self.parts
        found, first = [], 0
        for part in self.parts:
            if first < end and start < first + len(part):
                found.append(part[max(start - first, 0) : end - first])
            first += len(part)
        return found


_NOTHING = _Parked(np.zeros(0, np.int32), [])


def _opened(parts: list[Sealed]) -> States:
    return np.concatenate([part.opened() for part in parts])


class Pool:
    """The budget of one set of caches, under all its names and bans. Only the model's thread changes it."""

    def __init__(self, model: Model, tokens: int, parking: int = 0) -> None:
        self.tokens = tokens
        self.parking = parking
        """How many more tokens of open sessions may be kept outside the model."""
        self._model = model
        self._texts: dict[int, I32] = {}  # by handle, the least recently used first
        self._parked: dict[int, _Parked] = {}
        self._held = 0

    @property
    def whole(self) -> int:
        return self.tokens + self.parking

    def is_parked(self, handle: int) -> bool:
        """Any thread may ask."""
        return handle in self._parked

    def hold(self, texts: Mapping[int, I32]) -> None:
        """Make room for these handles' caches to have those texts, and bring back what they have parked."""
        for handle, text in texts.items():
            before = self._texts.pop(handle, text[:0])
            self._texts[handle] = max(text, before, key=len)
            self._held += len(self._texts[handle]) - len(before)
        while self._held > self.tokens and len(self._texts) > len(texts):
            self.park(*next(iter(self._texts.items())))
        for handle in texts.keys() & self._parked.keys():
            if not containment.attempt("unpark", partial(self._bring_back, handle)):
                self._model.forget(handle)  # Half-copied states must never be scored from.

    def _bring_back(self, handle: int) -> None:
        text, parts = self._parked.pop(handle)
        self._model.absorb(Stretches.one(handle, text, 0), _opened(parts))

    def park(self, handle: int, text: I32) -> None:
        """Take the cache of a text out of the model. It is dropped if there is no parking."""
        if handle not in self._texts:
            return
        try:
            whole = Stretches.one(handle, text, 0)
            parts = [Sealed.of(self._model.export(whole))] if self.parking and len(text) else []
        finally:
            self.forget(handle)
        if parts:
            self._parked[handle] = _Parked(text, parts)

    def parked(self, handle: int, prefix: I32, start: int) -> States | None:
        """The states of `prefix[start:]`, if they are parked."""
        parked = self._parked.get(handle)
        if parked and start < len(prefix) and parked.has(prefix):
            return _opened(parked.between(start, len(prefix)))
        return None

    def add_parked(self, handle: int, prefix: I32, start: int, states: Sequence[States]) -> bool:
        """Keep the states of `prefix[start:]` outside the model, unless it holds the handle or must read."""
        parked = self._parked.get(handle, _NOTHING)
        if done := bool(self.parking and handle not in self._texts and parked.has(prefix[:start])):
            self._parked[handle] = _Parked(prefix, [*parked.between(0, start), *map(Sealed.of, states)])
        return done

    def forget(self, handle: int) -> None:
        self._held -= len(self._texts.pop(handle, ()))
        self._parked.pop(handle, None)
        self._model.forget(handle)

    def parts(self, batch: Batch) -> Iterator[Batch]:
        """The batch in runs that fit. Each has its room until the next is asked for."""
        texts: dict[int, I32] = {}
        start = total = 0
        for at, (handle, trunk, size) in enumerate(batch.asks[["handle", "trunk", "trunk_size"]].tolist()):
            if size <= len(texts.get(handle, ())):
                continue
            text = max(batch.tokens[trunk : trunk + size], self._texts.get(handle, _NOTHING.text), key=len)
            if texts and handle not in texts and total + len(text) > self.tokens:
                self.hold(texts)
                yield Batch(batch.tokens, batch.asks[start:at])
                texts, start, total = {}, at, 0
            total += len(text) - len(texts.get(handle, ()))
            texts[handle] = text
        self.hold(texts)
        yield Batch(batch.tokens, batch.asks[start:])


class Limits(NamedTuple):
    """As in a worker's settings."""

    open_tokens: int | None = None
    cache_tokens: int = 0
    cache_bytes: int = 0

    def pool(self, model: Model) -> Pool | None:
        if not self.open_tokens:
            return None if model.open_tokens is None else Pool(model, model.open_tokens)
        cache = min(self.cache_tokens, self.cache_bytes // model.state_bytes) if model.state_bytes else 0
        return Pool(
            model, min(self.open_tokens, model.open_tokens or self.open_tokens), int(_PARKING * cache)
        )


class Pooled(Model):
    """Another model, for which room is made before each call."""

    def __init__(self, model: Model, pool: Pool) -> None:
        self._model, self._pool = model, pool
        self.fingerprint, self.vocabulary, self.context = model.fingerprint, model.vocabulary, model.context
        self.read_tokens, self.state_bytes = model.read_tokens, model.state_bytes
        self.open_tokens, self.pieces = pool.tokens, model.pieces

    def probabilities(self, handle: int, prefix: I32) -> F32:
        self._pool.hold({handle: prefix})
        return self._model.probabilities(handle, prefix)

    def rows(self, batch: Batch) -> Iterator[F32]:
        for part in self._pool.parts(batch):
            yield from self._model.rows(part)

    def select(self, batch: Batch, banned: I32) -> Lists:
        lists = [self._model.select(part, banned) for part in self._pool.parts(batch)]
        return lists[0] if len(lists) == 1 else joined(lists)

    def select_allowed(self, batch: Batch, banned: I32, allowed: Allowed) -> Lists:
        return joined([self._model.select_allowed(part, banned, allowed) for part in self._pool.parts(batch)])

    def score(self, batch: Batch) -> Lists:
        lists = [self._model.score(part) for part in self._pool.parts(batch)]
        return lists[0] if len(lists) == 1 else joined(lists)

    def read(self, handle: int, prefix: I32) -> None:
        self._pool.hold({handle: prefix})
        self._model.read(handle, prefix)

    def forget(self, handle: int) -> None:
        self._pool.forget(handle)

    def save(self, handle: int, prefix: I32, start: int) -> Saved:
        if self._pool.parking:
            return self.export(Stretches.one(handle, prefix, start))
        self._pool.hold({handle: prefix})
        return self._model.save(handle, prefix, start)

    def restore(self, handle: int, prefix: I32, states: Sequence[Saved]) -> None:
        if self._pool.parking:
            self._pool.forget(handle)
        if not self._pool.add_parked(handle, prefix, 0, states):
            self._pool.hold({handle: prefix})
            self._model.restore(handle, prefix, states)

    def export(self, stretches: Stretches) -> States:
        parts = []
        for (handle, prefix, start), alone in _singly(stretches):
            if (states := self._pool.parked(handle, prefix, start)) is None:
                self._pool.hold({handle: prefix})
                states = self._model.export(alone)
            parts.append(states)
        return parts[0] if len(parts) == 1 else np.concatenate(parts)

    def absorb(self, stretches: Stretches, states: States) -> None:
        for (handle, prefix, start), alone in _singly(stretches):
            own, states = states[: len(prefix) - start], states[len(prefix) - start :]
            if not self._pool.add_parked(handle, prefix, start, [own.copy()] if self._pool.parking else []):
                self._pool.hold({handle: prefix})
                self._model.absorb(alone, own)

    def extend(self, handle: int, prefix: I32, start: int, states: States) -> None:
        if not self._pool.add_parked(handle, prefix, start, [states]):
            self._pool.hold({handle: prefix})
            self._model.extend(handle, prefix, start, states)


def _singly(stretches: Stretches) -> Iterator[tuple[tuple[int, I32, int], Stretches]]:
    for at, each in enumerate(stretches.each()):
        yield each, Stretches(stretches.tokens, stretches.rows[at : at + 1])
