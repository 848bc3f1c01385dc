"""Keeps a model's caches within its `open_tokens`, whoever asks it for whatever.

Leases see to it that this seldom has to act. When it does, the text that it drops is read again if it is
needed, which changes no score. Only a text that is longer than the whole budget exceeds it, and alone.
"""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from enbanc.decoding.arrays import F32, I32, Batch, Lists, joined
from enbanc.models.base import Model, Saved, States, Stretches


class Pool:
    """The budget of one set of caches, under all its names and bans. Only the model's thread changes it."""

    def __init__(self, model: Model, tokens: int) -> None:
        self.tokens = tokens
        self._model = model
        self._sizes: dict[int, int] = {}  # by handle, the least recently used first
        self._held = 0

    def hold(self, sizes: Mapping[int, int]) -> None:
        """Make room for these handles' caches to have that many tokens."""
        for handle, size in sizes.items():
            before = self._sizes.pop(handle, 0)
            self._sizes[handle] = max(before, size)
            self._held += self._sizes[handle] - before
        while self._held > self.tokens and len(self._sizes) > len(sizes):
            self.forget(next(iter(self._sizes)))

    def forget(self, handle: int) -> None:
        self._held -= self._sizes.pop(handle, 0)
        self._model.forget(handle)

    def parts(self, batch: Batch) -> Iterator[Batch]:
        """The batch in runs that fit. Each has its room until the next is asked for."""
        sizes: dict[int, int] = {}
        start = total = 0
        for at, (handle, size) in enumerate(batch.asks[["handle", "trunk_size"]].tolist()):
            if size <= sizes.get(handle, 0):
                continue
            size = max(size, self._sizes.get(handle, 0))
            if sizes and handle not in sizes and total + size > self.tokens:
                self.hold(sizes)
                yield Batch(batch.tokens, batch.asks[start:at])
                sizes, start, total = {}, at, 0
            total += size - sizes.get(handle, 0)
            sizes[handle] = size
        self.hold(sizes)
        yield Batch(batch.tokens, batch.asks[start:])


class Pooled(Model):
    """Another model, for which room is made before each call."""

    def __init__(self, model: Model, pool: Pool) -> None:
        self._model, self._pool = model, pool
        self.fingerprint, self.vocabulary, self.context = model.fingerprint, model.vocabulary, model.context
        self.read_tokens, self.state_bytes = model.read_tokens, model.state_bytes
        self.open_tokens = pool.tokens

    def probabilities(self, handle: int, prefix: I32) -> F32:
        self._pool.hold({handle: len(prefix)})
        return self._model.probabilities(handle, prefix)

    def rows(self, batch: Batch) -> Iterator[F32]:
        for part in self._pool.parts(batch):
            yield from self._model.rows(part)

    def select(self, batch: Batch, banned: I32) -> Lists:
        lists = [self._model.select(part, banned) for part in self._pool.parts(batch)]
        return lists[0] if len(lists) == 1 else joined(lists)

    def read(self, handle: int, prefix: I32) -> None:
        self._pool.hold({handle: len(prefix)})
        self._model.read(handle, prefix)

    def forget(self, handle: int) -> None:
        self._pool.forget(handle)

    def save(self, handle: int, prefix: I32, start: int) -> Saved:
        self._pool.hold({handle: len(prefix)})
        return self._model.save(handle, prefix, start)

    def restore(self, handle: int, prefix: I32, states: Sequence[Saved]) -> None:
        self._pool.hold({handle: len(prefix)})
        self._model.restore(handle, prefix, states)

    def export(self, stretches: Stretches) -> States:
        parts = [self._model.export(each) for each in self._singly(stretches)]
        return parts[0] if len(parts) == 1 else np.concatenate(parts)

    def absorb(self, stretches: Stretches, states: States) -> None:
        for each in self._singly(stretches):
            self._model.absorb(each, states[: each.size])
            states = states[each.size :]

    def extend(self, handle: int, prefix: I32, start: int, states: States) -> None:
        self._pool.hold({handle: len(prefix)})
        self._model.extend(handle, prefix, start, states)

    def _singly(self, stretches: Stretches) -> Iterator[Stretches]:
        """Each has its room until the next is asked for."""
        for at, (handle, prefix, _) in enumerate(stretches.each()):
            self._pool.hold({handle: len(prefix)})
            yield Stretches(stretches.tokens, stretches.rows[at : at + 1])
